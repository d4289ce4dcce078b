# A split keeps clients on one side
<!-- index: Fetches and metadata | each side names only its own leaders, so clients wait for the other's; still open -->

**How it shows.** Six nodes were split in halves for 50 s, while clients reached them all. A node on the side without the controllers' quorum had led two partitions.
It went on serving one, whose replicas were all on its side. The other got a new leader across the split. Clients that used both mostly had only one of them.
Found by a tester of the [paced closes](closes-stall-a-healthy-journal.md), who measured waits and didn't check for loss. It is still open.

| longest wait on the partition with a new leader, four runs each | before the pacing | with it |
|---|--:|--:|
| librdkafka clients that waited over 10 s | 4 of 28 | 6 of 28 |
| of those, for the whole 50 s | 1 | 5 |
| Java's consumer | 4.8 to 9.7 s | 7.7 to 18.5 s |
| Java's producers, at worst | 26 s | 34 s |

On both builds, most clients that crossed over lost the partition that the small side still served, for 24 to 47 s. Producers of that partition alone waited 0.1 s.
Producers of the other alone waited 4.7 s with librdkafka, and with Java 5.1 and 7.3 s before the pacing and 20.4 s with it, in one run.

**Cause.** Each side names no leader for the other's partition, and the controllers' side lists only its own nodes. A client believes whichever it asked last.
We infer, and haven't traced, that it keeps asking a node that it is connected to. Nor have we traced why Java's producers are slow.

**Why it stays.** The small side can't learn of the new leader, so all it can do is close connections, and it can't tell a split from a lost quorum. We have tried both ways.
Closing at once stalled librdkafka on healthy journals in every run without a quorum, and still left clients on the small side. Pacing the closes ended that stall,
but may make this one worse: a connection that lives as long as the client's back-off is replaced at once, so the client is hardly ever without it.
The sample is too small to be sure, and we kept the pacing.

The controllers can't tell a leader that is cut off with its followers from a dead one. Naming it all the same would send every client of a dead node there.

**Guessing the leader works, but is a wrong answer.** We built it ([the patch](a-split-keeps-clients-on-one-side.patch)), and split six nodes for 30 s under ten default librdkafka producers that used both partitions.
These waited over 10 s:

| build | on the small side's partition | on the one with a new leader |
|---|--:|--:|
| As it is | 3 of 10 | 6 of 10 |
| The controllers' side names a leaderless journal's preferred leader, and lists that node | 0 of 10 | 9 of 10 |
| Besides, a leader that has stood down names one of its followers at random; two runs | 0 of 20 | 0 of 20 |

The second step names several leaders for one epoch, which breaks a promise that checkers and clients rely on. The first tells every tool that an offline partition has a leader, lists a dead node, and alone helps no partition that has a quorum.
A wait is better than a wrong answer, so neither was kept. A cure that tells no lie would have the small side give up its journals, which it mustn't when the controllers have merely lost their quorum.

**Tests**, both expected to fail. `StoodDownLeaderTest.aClientThatCrossesOver…` shows the controllers' side, and `DismissalsTest.aClientThatIsServedStillHasToAsk…` the pacing.
Neither runs a real client, and none shows the wait of Java's producers.
