# A moved leader recorded its old address
<!-- index: The controller | after a whole cluster moved, a restarted controller could wait for ever -->

Found by CI: `SeedsTest.theWholeClusterMovesThoughNoControllerIsASeed` failed once.

**How it showed.** After all nodes had moved, a controller that was no seed restarted, and waited for the other two for good. The test restarts node 4, whatever its role.
A script that restarts the *leader* hung in 2 of its first 7 runs, and in none of 8 after the fix.

**Cause.** Three faults, in a row:

1. Voters found each other at their new addresses, but each still took its *own* from the roster. So the metadata had the leader at its old address. When the leader
   restarted, the other two had elected one of themselves, and would then follow a voter only to where the metadata had it.
2. The new leader tried to mend that with a new roster, and wrote its own old address into it. That also marked its real address as outdated, so nobody could reach it again.
3. The restarted voter never learnt of that roster. It asked its callers only at the addresses in its own roster, and ignored a moved voter that showed another roster.

The third also kept a former controller from taking a seat after a move, and hung a move if a voter had missed the last change of controllers.

**Fix.** A node takes its own address from its settings (`AddressBook`). It asks a caller at every address that it knows for it. While it has no leader, it also learns a
later roster from a voter that it finds elsewhere (`RosterFollower`).

**Wrong guesses.** A stale `controllers.known`, and two voters that forget each other's new addresses in turn. Neither was needed for the hang.

**Test.** `MovedVotersTest`. All three cases failed before the fix.

**Cost.** None.
