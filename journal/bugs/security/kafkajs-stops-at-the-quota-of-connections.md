# kafkajs stopped at the quota of connections
<!-- index: Clients, groups and tenants | it takes a close in the middle of SASL for a failed login -->

Found by an independent test of clients.

**How it showed.** A running kafkajs consumer needed a node at which its tenant had all its connections, for five seconds. It crashed, and didn't restart.

**Cause.** The node hung up instead of sending SASL's last reply. kafkajs turns any error during that exchange into one that it never retries.

**Fix.** A right password gets its reply, and the connection is closed after it, unserved.

**What remains.** A node still hangs up where it can't accept the password: after too many wrong ones from that address, or if it hasn't heard of the login. No answer to that is one that kafkajs retries.

**Test.** `QuotaTest.aConnectionTooManyIsClosedUntilAnotherLeaves`. The fix costs nothing.
