# A blank node joined the cluster that dialled it

**Open.** Found by a test of [requests meant for one node](a-new-node-at-an-old-address.md), whose stranger had not yet joined its own cluster. That test now waits until it has.

**How it showed.** A node with an empty disk started at the address of another cluster's lost node, and with its id. That cluster's controllers were still dialling the address, and the node
registered with them, though `--controllers` named others.

**Cause, by inference.** It knows no cluster yet, and takes a caller for one of its controllers by the caller's id alone. No fix has been tried.

**Test.** `UsageTest.aBlankNode…`, expected to fail.
