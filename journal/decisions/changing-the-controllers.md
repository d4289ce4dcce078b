# Controllers change by ending one Raft group and beginning the next
<!-- index: The controller | rosters, tickets and vouchers; full disks and torn writes under a voter -->

**The problem.** With one of three nodes dead, a clean restart of a second stopped all writes until the third returned. [The gate](controller-vote-gate.md)
needs a majority besides the starting voter, and the voters could never change.

## Changing the voters

| option | verdict |
|---|---|
| Ratis's `setConfiguration`, through a joint configuration | Read, not built. The gate would need a new argument for surveys that span configurations. In Ratis's source, a voter refuses a candidate outside its own configuration, which an old disk would do wrongly. A snapshot brings the leader's latest configuration, and the stored one has no checksum |
| Each generation is a Raft group with fixed members, whose last command names the next | Built. The gate's argument holds unchanged within a generation, and a roster is only ever a committed fact. It costs an election for each change, in which journals keep serving but nothing fails over |

- A node enters a roster only with a snapshot from that last command or later. One that loses its seat keeps the snapshot too. The first plan let it
  drop its log on hearsay, which could leave the last commands on one disk.
- The gate would make a new roster wait for all three, so one crash just after a change would stop it. So the leader first asks each process for a **ticket**, and names
  it in the roster. That process ran before the roster existed, so no earlier one can have voted under it.
- The model then got stuck at seed 100: a newcomer had restarted before using its ticket, and counted as a second lost disk beside one that really was. Part of the ticket is now kept on disk.
- Most of a new roster must be voting already. Otherwise a power cut halfway would leave a majority of disks that count as lost.
- Rosters are ordered by accepted losses, and then by generation. Otherwise an absent voter would bring back a history that the operator gave up.

## Vouchers

A voter that stops cleanly leaves its term and log end with one peer, in memory. The peer shows them to one later start. A disk that matches has forgotten nothing.
The vote isn't needed, since a restarted voter never votes in a term that it knew. A voucher bears the peer's stamp, so one that arrives after a later start is refused.
Among five, a start can pass the gate without asking the holder, so there are none.

`VoteGateTest` runs rosters and vouchers with old disks. It must also find a loss when every voter skips the gate of a new roster, when a voucher is shown twice, and when both peers hold one.

## Disks

- Ratis renames an empty file over its term when the write fails, and has no hook there. A voter now marks each term in a file that is written in place,
  before it says anything in that term. That costs one more flush for each term.
- Each command says how much was committed when it was proposed. A hole is damage only if a whole entry behind it shows that the missing one was committed.

## The rules in 0.4.0

Controllers catch up before they vote, too (`quorum.gate.VoteGate`). An election is given up after 0.7 to 1 s. On slow disks it gets the time of four flushes more, up to 7 s (`ElectionTimeout`).
Each generation of them, a **roster**, is a Raft group whose members never change. Its last command names the next, which begins with a snapshot
(`quorum.roster.Seating`). `VoterKeeper` replaces a voter that stays down, and spreads them over racks.
A node on an empty disk exchanges only greetings until its voter, or most of its seeds, count for one cluster (`peer.ClusterDiscovery`). An empty seed counts for a cluster that
misses it, once a seed or a controller of that cluster has answered. Until a node is registered, it asks its seeds each second who the controllers are, and where.
A voter that is silent at its roster's address is sought where it has called from (`quorum.roster.MovedVoters`).
