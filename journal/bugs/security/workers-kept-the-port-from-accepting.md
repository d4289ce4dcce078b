# Workers kept the port from accepting
<!-- index: Security and isolation | on a larger machine, a crowd of hellos made every login wait over a second -->

**Seen.** Beside `bin/neighbours hello-crowd`, logins took a steady 1.2 s on a 32-core machine, and 0.3 s on seven busy cores. Telling the nodes there that they had ten cores reproduced it.

**Cause.** Each worker gives the accepting loop a handshake and waits for it. The loop runs tasks for as long as it has any, so with four workers it seldom got back to accepting, and everybody queued in the kernel.

**Fix.** A worker's task now waits for the loop's next round, and a round accepts 16 connections from each socket for each worker. On a machine with a load of about 100,
the strangers that were turned away in 10 s went from 42,000 to 86,000 with the first, and to 108,000 with both. On the 32-core machine the p99 fell only from 1,256 to 926 ms.

**Left.** In a crowd's first second its addresses are as new as an honest caller's, so a few honest logins from new addresses are displaced: 2 of 400 on that machine, where the run before the fix had none.
