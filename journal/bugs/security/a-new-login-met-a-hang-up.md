# A new login met a hang-up, and kafkajs stopped
<!-- index: Security and isolation | a node catches up before a SCRAM challenge, and judges a PLAIN password again -->

**Found by** a review of the known issues, as one that takes no fault.

**The problem.** A node that found a password wrong asked a controller before saying so. If the answer brought the login, it hung up, so that the client would try again. kafkajs takes that for a wrong password.

**Fix.** A PLAIN password is judged once more, on the same connection. SCRAM can't be: the client has already used a made-up salt. So every SCRAM login waits for a sync before its challenge. The sync begins at SaslHandshake, so it overlaps a round trip, and a node's logins share it.

| rejected | why |
|---|---|
| Waiting only for unknown names | The time would show which logins exist, and a new password has a new salt too |
| Confirming a new login only once all nodes have it | A node that was paused or cut off at that moment would still lack it |

**Cost.** Up to 2 s for a SCRAM login while the controller is silent and the node hasn't noticed yet. After that, logins don't wait.

**Tests.** `StaleLoginTest`, and `StaleAclsTest.aLoginThatTheNodeHasYetToHearOf…`.
