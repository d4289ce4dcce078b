# A moved queue kept its room in the old journal
<!-- index: Consumer groups and queues | after a few moves, a tenant's queues could be down to one message at a time -->

**Found by** `SqsInFlightTest`, while it moved a row of 120,000 ranges. It held for share groups too.

**Cause.** A sealed piece keeps its queues' rows, since any replica may be asked for the handoff, any number of times. Nothing told it when the successor had committed them.
So all that was in flight at a move counted against the tenant's room there until retention took the piece, four days later by default. Quire's own balancing was enough to fill that room.

**Fix.** The old journal's leader asks the partition's present leader, with a question that only a confirmed leader which serves the partition answers (`SealedRowCutter`).
It then commits `CutSealedRow`, and the row forgets all from its fifth unfinished message on, or from its first bundle or fifth stretch of delayed messages. That leaves under 400 bytes and the group's name.
Rows from earlier releases are cut once the upgrade is finalised.

| rejected | why |
|---|---|
| Not counting sealed rows | They would still take the heap, without a bound |
| Dropping the row | A restore or an accepted loss can continue a sealed piece again. A group that starts at the end would then skip all its unfinished jobs |
| Keeping only the first unfinished offset | After such a loss, one stuck message would bring back every later one. Four spare the usual case |
| Joining ranges across their gaps | A row could then have millions of unfinished messages, beyond what a leader may hold |
| Having the successor tell the old journal | It would have to remember whom it has told, through failovers and further moves. The old journal's state already says what is left to do |

**Cost.** If the new journal is lost whole, or a restore has the old journal's backup from after the cut and the new one's from before the move, the queue goes back to the cut and not to the move.
The finished messages between the two come again, and those that were hidden are visible. None is lost.

**Tests.** `SqsInFlightTest` moves a queue away and back, delays a handoff, loses the new journal, and finalises an upgrade. Each random schedule ends only when no sealed piece has a whole row (`Inspector`). Without the cut, 7 of 100 fail.
