# Fetches waited behind hot entries
<!-- index: Fetches and metadata | a consumer that was behind got one reply for each round trip through the hot link's queue -->

**Found by** [measuring a backlog](../../experiments/where-the-time-goes-in-a-backlog.md). [An earlier trace](consumers-that-stayed-behind.md) had seen the same wait, and left it.

**How it showed.** While hot producers worked off a backlog, their consumers got up to a fifth less than was written. With fetches of 1 MiB they got a quarter of it: one reply in 128 ms.

**Cause.** A leader must be confirmed after a fetch has arrived. The question travelled with the journal's entries, and in an overload those queue on the hot link for 50 ms or more.
Producers keep five requests in flight, but a consumer has one, so only consumers were slowed.

**Fix.** While entries are on their way to a follower of a hot journal, the question goes ahead by the quiet journals' connection (`FollowerFeed.sendRoundAhead`).
It is an append of nothing at position 0, with which every log agrees. So it needs no new kind of message, and followers of 0.4.0 answer it.

An answer also counts as a sign of life, which could hide a hot link that has stopped. So a question goes ahead only if the follower has flushed something in the same tick.

A review found that the first version multiplied what is sent again after a lost message. A follower reports a gap once, until an append fits its log, and this one always fits.
So it reported the same gap after each question, and each time its leader sent all the rest again: entries went 6 to 15 times in the simulator. No question goes ahead now while there is a gap, and they go two or three times.

**Test.** `ConfirmationsBehindEntriesTest` delays the hot links by 80 ms. A confirmation took 81 ms, and now takes under 20. It also checks that a stopped link isn't hidden, and counts what is sent again.

| three nodes of one core, overloaded, with 1 MiB fetched for each partition | read, as a part of what was acknowledged, in alternate turns of 5 s |
|---|---|
| Without | 0.82, 0.95, 0.96, 0.97 |
| With | 0.98, 0.97, 0.99, 0.98 |

**Cost.** One small message to each follower for each round, which used to ride on entries.
