# The audit chose between two histories
<!-- index: Recovery from a loss | after lost metadata it could set aside acknowledged messages that no preview had named; now it asks -->

Found by reading the known issues against the rule that a loss is never larger than what the operator was shown.

**How it showed.** Old copies of the controllers went on with a partition that had moved elsewhere. When the loss was accepted, `RepairPlan` picked one of the two histories, and set the other aside. The preview can't always name a fork, so it had often said nothing.
The known issue had only forgotten journals, in the middle of a move. But between two known journals the higher piece always won, and took all that was written on the fork, and all from before the move.

**Cause.** Nothing in a piece says which metadata it was written under. [Three rules](lost-metadata-empties-a-table.md) had each guessed better than the last, and each lost something else.

**Fix.** The plan [never chooses](../../../docs/internals/accepted-loss.md#forks). It goes on only if the highest piece's history has every message, and otherwise waits for `quire controller keep-side`.
`onlyAddsTo`, the rule for forked journals, and the notion of a piece "in a forgotten journal" are gone.

| Option | Verdict |
|---|---|
| Ask only about pieces in forgotten journals | It leaves the same loss between known journals |
| Ask in the preview, before the era | The journals' logs aren't elected by then, and while the voters wait no controller runs |
| Keep forks and choices in the metadata | It takes cluster version 3, and a loss can strike before that. A choice is needed only for the seconds until the pieces are gone |
| Remember the kept piece, and route to it | A route can't go back, and a move that was under way puts a new piece on top of the chosen one. So the choice is the set of pieces that was shown |
| **Ask from the controller's memory, drop the shown pieces, and then repair as usual** | Chosen. It needs no new format |

**What else had to change.**

- One side's retention could have another journal free a piece that it listed as empty, though that piece had gone on with the other side's messages. Those weren't even set aside. No piece is now freed, and no partition cleaned, while routes are in doubt.
- A sealed piece reported no list, so a history that ended in the middle of a move seemed to have no past. The highest piece in each journal now reports it, after lost metadata only.
- Two histories can use the same epochs. So a piece whose messages the list no longer retains counts only if it was sealed at just the listed end, and has no later timestamp.

**What it broke at first.** A restore uses the same audit, and its backups are of different moments, so it stopped to ask about pieces that an older backup still had. Three simulated schedules showed that. A restore now asks nothing.

**Cost.** An old disk that brings back a piece with deleted messages looks like a fork, and the operator is asked. That happens in 3 of `RandomLossesTest`'s 20 seeds, each of which loses a journal and the metadata at once.
That test now answers, and checks that one side gives up only deleted messages. A piece is given up whole, with what both histories share of it.

**Left.** Two histories within one journal are settled by its election, as before.

**Tests.** `ForkedPartitionsTest`, `RandomForksTest`, and `ForgottenNodesTest` on real processes.
