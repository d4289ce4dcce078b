# A stand-in listed its transactions twice
<!-- index: Producers | behind the door, `listTransactions` gave 18 rows for 12 ids -->

**Found by** an independent test of groups and the front door.

**How it showed.** While the door couldn't reach one node, Java's `listTransactions` gave 18 rows for 12 ids, with no error.

**Cause.** The client asks every node, and adds up the answers. The node to which the door sent the missing one's port answered with its own transactions again.

**Fix.** A stand-in hangs up on ListTransactions, as it does on the other questions about one node.

**Cost.** The call waits until the client's metadata no longer names the missing node.

**Test.** `FrontDoorTest.aStandInRedirectsButDoesNotList…`.
