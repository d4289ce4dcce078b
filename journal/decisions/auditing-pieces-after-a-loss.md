# Auditing pieces after an accepted loss
<!-- index: Recovery | one repair loop for lost pieces and lost routes -->

**Problem.** Once partitions move, a partition's truth lies in its route, its open piece's list and several journals. An
accepted loss can take any of them back to any earlier time. Listing the outcomes gave more than a dozen: a lost seal, tail
or whole piece, before or after the handoff; a lost open piece, with or without a predecessor; a lost trim or drop; a route
that is missing, behind, or leads to a sealed piece. They also combine. Several leave a partition waiting for ever, and one
forks it: after lost metadata, a partition whose first piece was dropped looks unwritten, and would start again at 0.

These options were compared by reasoning. Only the last was built.

| option | against |
|---|---|
| Repair a hole when a read meets it | Messages vanish at some later time that the operator didn't choose. It finds no orphan and no lost route |
| Each leader checks its lists when it sees another journal's loss | It must remember what it has checked, across failovers and handoffs in flight. A run of lost pieces still needs somebody to ask every journal |
| Take the route's piece number back to the survivor's, and let the usual move finish | Messages in flight rely on those numbers only rising |
| **The controller compares reports from all journals, and repairs until they agree** | No partition moves until every journal works. After lost metadata, none is served |

The audit never asks what was lost, so combined losses need no code of their own. Its only durable state is that it is
under way. A report follows an entry that the leader commits for the purpose, so it includes all that was in flight.

## What had to be added

- **A late order to drop a piece.** A leader trims, tells the old journal, and loses the trim. Its piece is continued again, the
  audit passes, and then the order arrives and makes a hole. A scenario showed it. Such orders now carry their sender's epoch.
- **Empty pieces are no holes.** The first version moved the start past any listed piece that was missing. But retention drops
  empty pieces from the middle of a list, so that would have thrown away healthy history.
- **Epochs.** During the audit clients are told the stale route's epoch. A recovered route with a negative shift can give a lower
  one, which the Java client ignores. Changing the shift would have put it at odds with the piece's, so the journal's epoch is raised.
- **Evidence.** A store shows lost metadata by an unknown epoch or topic, and a move makes neither. Sending pieces in every hello
  would make restarts cost in proportion to them, and a dropped piece shows nothing. So one small entry names the metadata
  before each seal and continuation.

## What was left out

- A route could record how far the partition had got when it moved, so that one with no surviving piece needn't start from 0.
  But all offsets since the move would still be used again, and an empty journal's other partitions start from 0 as well.
- If old controllers served a partition in its old place before anybody noticed, there are two branches. The later piece always
  wins. Preferring the branch that was written last would need to tell them apart by epochs that both have used.
- A journal that goes back unnoticed starts no audit, because giving up healthy older pieces needs an operator's word.
  `quire journal accept-loss --moved` is that word.

## How it was checked

`LostPiecesTest` and `LostRoutesTest` have a story for each outcome. `RandomLossesTest` sends any of three journals and the metadata back
to random times, three times in a row, and passed 1,000 seeds. Of eleven deliberate breakages, two went unnoticed at first, and have stories
now. Writing one of them showed that an audit could end while only a journal's leader knew of a seal that was still to be made.

## The rules in 0.4.0

| What the audit finds | What is done |
|---|---|
| The open piece is shorter | Nothing. It jumps, as a partition that never moved would. |
| An earlier piece has lost its seal | Its journal seals it again. |
| The route's piece is missing, and the one before is there | It is continued again, as in any move. |
| Both are missing | The highest piece that survives hands over, with its producers. If there is none, all before the jump is a gap. |
| A listed piece is missing, ends sooner than the list says, or starts later | What it lacks is recorded as a gap. |
| A listed piece has gone on with other messages | It becomes a gap, and its journal [sets it aside](../../docs/runbooks/set-aside-messages.md) before it drops it. |
| A piece that nothing lists, such as one whose drop was lost | It is set aside, and dropped. |
| After lost metadata, a piece beyond the route | The highest piece gives the route, if its history has all the messages. Otherwise the partition has [forked](../../docs/internals/accepted-loss.md#forks). |
| The route's piece is sealed | It is continued in its own journal. |

Until a hole has been recorded, reads of it fail with a retriable error. The epoch that clients see never falls: if a recovered route would give a
lower one than the stale route did, the same commit raises its journal's epoch.

Old copies of the controllers can go on with a partition that had moved elsewhere. Nothing in a piece says which metadata it was written under, so the audit never chooses between histories.
A **history** is a last piece, and the pieces that it lists (`Histories`). A piece belongs to it only if it is no longer than its row says, and if either the row retains all its messages, or it was sealed at just the row's end.

After lost metadata, a partition is repaired as above only if its highest piece's history has every message that any journal holds of it. Otherwise:

1. The active controller publishes a `Fork`, with each history as a side, and the pieces that keeping it gives up. The audit can't end, so nothing is served.
2. An operator [keeps a side](../../docs/runbooks/lost-metadata.md#if-a-partition-has-forked). The choice consists of the pieces that were shown, and no other messages go.
3. Unless the route names that side's last piece, it goes beyond all pieces, since a route never goes back and no journal drops the piece that one names.
4. The other pieces are set aside and dropped. The partition then has one history, and is repaired as usual.

A restore asks nothing: its backups are of one history, and it states its own losses.
Neither the fork nor the choice is in the metadata, so the next controller asks again about whatever is left. While routes are in doubt no partition is cleaned, and no journal frees a piece on another's word, since that list may be another history's.

### Noticing a lost route

A move changes no journal's epoch and makes no topic, so a lost route would leave nothing in the stores for the controller
to notice. Leaders therefore write the name of their metadata's state before each seal and continuation (`MetadataSeen`), and a node
that starts tells the controller the latest that it holds.
