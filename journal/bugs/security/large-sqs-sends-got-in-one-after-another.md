# Large SQS sends on slow disks ended a node
<!-- index: Security and isolation | a send stopped being an overdraft, so the next one got in too -->

Found by an independent test of limits.

**How it showed.** 600 tenants each had one send of 1 MB under way, while flushes took 500 ms. The node that they asked ran out of heap in about 20 s, with 501 MiB held of a pool of 85.

**Cause.** When the pool is full, two requests at a time get in as overdrafts. A parsed send shrank its reservation by the method that is meant for a group's join, which also ends the overdraft. That let the next one in, without end.
It was also charged for two copies of its body, and keeps three.

**Fix.** A send stays an overdraft until it is answered, as a Produce request does, and is charged for three copies.

**Test.** `AdmissionTest`.

**Cost.** A tenant has two thirds as many large sends under way as before. A crowd's sends wait for memory, where they used to take it.
