# Comparing with Apache Kafka
<!-- index: Testing and measuring | the same random requests to Apache Kafka and to Quire, and how it was blind at first -->

Each review found about ten wrong answers, and five of the last ten showed at once when the same requests went to Kafka. So
`bin/differential` sends random sequences to both.

## One Kafka node, not three

A request for several partitions has to be split by leader, and two clusters never agree on leaders. With three Kafka nodes,
the two sides would get different requests, and a fetch's rule about its first batch couldn't be compared at all. One node
leads everything, so it can be sent exactly the parts that Quire's nodes get. It is also one JVM rather than three. Three
nodes were not tried. The price is that `NOT_LEADER_OR_FOLLOWER` and its hints are not compared.

That node reloads all its groups when it restarts, and a reload has visible effects. So every kind of restart goes through
all of Quire's nodes too. Restarts take most of a round's 25 to 60 s, so 24 sequences share them, each as its own tenant.

## Symbols and facts

A sequence is the protocol's own fields, with symbols such as `'current'` where an id or epoch belongs, so any subsequence can
be played. Answers are flattened whole, and every field is compared unless the normaliser names it. An epoch stands for the
number of restarts before it. Kafka's one node and Quire's journals count differently, and Quire may move a leader at any time.

Pipelined requests go to both in one write, except that the test waits after a change to Kafka's metadata: Kafka confirms
those before its broker has applied them.

## Moves

Once a tenant's topics were born in one journal, no request was split among leaders any more. So new partitions are now moved
apart, and two in three of the data requests that begin a pipeline are preceded by a move of about half their topics' partitions.
A hash of the request decides which, so seeds give the same sequences as before, and a shortened one keeps its moves.

The normaliser didn't change. The client did in two ways. A move adds an epoch within an era, so `'previous'` and `'first'` now name
an era's last epoch, which ends where Kafka's one epoch does. And both sides open new fetch sessions after a move. A change of
epoch that no move explains still counts as a failover.

Moves go only to quiet journals, which the policy has no reason to leave, and none is possible while one of the three nodes is down.
A sequence waits for its own move, so a request that races a move is not compared: Kafka has nothing like the refusals that are then
allowed. The fault test covers that. The first two rounds agreed at once, over 12,506 requests and 2,965 moves.

## What went wrong

- **It compared no messages at first.** Kafka's JSON converter writes every `records` field as empty, so both sides always
  agreed, for over 200,000 requests. The planted starvation gave it away by not being found. I first blamed a warm cache,
  and tried to flush it with 100 MB of filler. The final check now fails if it can't read up to a partition's end.
- Timestamps from 1970 made Kafka forget producers at each restart.
- Killing all nodes and starting only two is an outage by design, so a node is left down only after a rolling restart.
- `ready` doesn't mean that leadership has gone home, when traffic is light. 6 of 24 sequences met a move, until the test
  waited for each partition's first replica to lead.
- Three differences were Kafka's own doing. Replaying its metadata, it gives a topic the settings of a deleted one of the same
  name, so the test waits for a snapshot before stopping it. It forgets a producer whose messages were deleted. And once
  it never answered an AlterConfigs that named a topic twice.
- The coordinator library, which both sides run, changes a group's existence in memory before it writes, or without ever
  writing: a commit that stores nothing makes a group, and a former member's JoinGroup drops an empty group of the consumer
  protocol. What is seen then depends on other groups' writes to the shard. The sequences keep clear of both.
- An hour's run found one difference, in a DescribeGroups right behind the last member's LeaveGroup while another member had
  an id but hadn't joined: a timer of no length ends that rebalance, and on replay each side said both `PreparingRebalance` and
  `Empty`. A description with no members now counts as `Empty` in either state, which also blurs a rebalance that was under
  way before the last member left and can last, so only ListGroups, which ends every sequence, still compares that state.

## What it found in Quire

DescribeQuorum closed the connection in versions 0 and 1. A topic or setting that a request named twice was changed twice.
A topic deleted by id went unnamed in the answer. zstd was accepted in versions from before it. Three refusals had other
codes than Kafka's. The rest is in [docs/use/clients.md](../../docs/use/compatibility.md#differences-from-apache-kafka).

## Four known bugs, put back

Each alone, as a patch in `quire-simulator/mutations`, with `--seed 1` on a busy 32-core machine. Times include starting both
sides. Differences are reported when a round ends.

| patch | found in | sequences of 24 that differed | first shown by |
|---|---|---|---|
| `offsets-lose-their-topic` | the first round, 46 s | 7 | an offset missing from OffsetFetch |
| `requests-overtake` | the first round, 43 s | 11 | DeleteRecords of a partition that Kafka no longer had |
| `fresh-records-go-first` | the first round, 42 s | 7 | no records for a fetch's first partition |
| `list-the-current-epoch` | the first round, 34 s | 14 | a look-up by time, in the wrong era |

The last was shrunk to four lines. Each attempt that needs a restart takes 10 s or more, and 150 s shared among several
kinds of mismatch left the first two long. So the time now goes first to the shortest finding, and whole APIs are cut
before single requests.

## Long runs

Two runs that were meant to last an hour ended after 55 and 40 minutes, and 920,000 requests, when Kafka ran out of open files.
The likely cause is that it first clears away deleted topics 30 s after a start, and the test restarts it more often than that.
It is now told to begin after a second, and held about 490 files through a later six-minute run. A later run, with
partitions moving, did last an unbroken hour: [its figures](../experiments/figures-for-moving-partitions.md#safety).

The first run found the race that is described above. The second found that ConsumerGroupDescribe, pipelined behind DeleteTopics,
could still name the deleted topic in a member's assignment, because the coordinator hears of deletions on another thread. I
first made the test wait and listed the difference. A reviewer pointed out that this broke the promise of order, and that the
wait would hide other stale answers. So the wait is gone, and the answer is checked against the catalog.

At c16482c, six runs of ten minutes side by side (seeds from 3000, 3100 and so on) sent over 600,000 requests, and found no difference.

## The method in 0.4.0

`bin/differential` sends the same random requests to Apache Kafka 4.4 and to three Quire nodes, in every version that
Quire advertises, pipelined and not, with restarts between them. It compares every answer, and at the end all topics,
settings, messages, groups and offsets. Ids, nodes and epochs are compared by what they mean. Each round ends with random transactions in both protocols, one request at a time. `bin/test` runs one round
without logins, and one as tenants with [short names](../../docs/use/names.md).
Quire's partitions [move](../../docs/internals/moving-partitions.md) between the requests, while Kafka's stay, so most reads cross several pieces.

```sh
bin/differential --seed 100 --duration 1h   # prints each difference as a short sequence of requests
bin/differential --as-tenants               # each sequence is a tenant, and all use the same short names
bin/differential --replay FILE              # plays such a sequence again
```

Kafka runs as one node, so the test doesn't compare what a node says about a partition or group that it doesn't lead. Nor
does it log in to Kafka, wait for anything to expire, subscribe by pattern, or compare the words of error messages. A fetch may
return fewer batches than Kafka's, but the first partition that has any always gets one, unless the node has had no memory to read it into for a second or more. It then gets a retriable error, or for kafkajs no messages.
