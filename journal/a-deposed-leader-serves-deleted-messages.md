# A deposed leader serves deleted messages

**Open.**

**How it showed.** A leader's packets to its peers were dropped. Its successor confirmed a DeleteRecords 3 s later. Within the next 0.2 s the old leader
answered two raw fetches with messages below the new start. A second later it began to turn clients away.

**Cause.** A leader asks its followers whether it still leads before it gives an offset or says "out of range", but not before it serves messages. Those were
committed, so only a deletion can make them wrong.

**What a fix takes.** A confirmation begun after each fetch has arrived, which adds a round trip between nodes to fetches, or a lease that DeleteRecords waits
out, which would make an answer depend on clocks. Neither has been tried.

**Test.** `DeposedLeaderFetchTest`, expected to fail. The simulator checks that what a deposed leader serves was committed, but not that it is still retained.
