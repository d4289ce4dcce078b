# An independent check of the promises
<!-- index: Reviews and checks | the promises against the checker, power cuts on separate machines, and the counts -->

Done by someone who wrote neither the broker nor the fault test: list what the design, the interface and the documents
promise, see whether the checker would notice each being broken, and then run it. It was done three times. The
[second review](#the-second-review) followed segment reuse, the faster restart, pipelined catch-up and balancing by load.
The [third](#the-third-review) is of the release, and shows memory, open files and disk use levelling off.

## The promises against the checker

| Promised | Finding |
|---|---|
| Flushed on at least two nodes | **Gap.** When all flushes hang, the leader's does too, so a follower that acknowledges early is hardly exposed: three `POWER_CUT_ALL_MID_FLUSH` showed that planted bug on 2 offsets. Three of the new `POWER_CUT_ALL_ONE_DISK_LOST` gave 1,043 sightings. |
| Order, no gaps or duplicates, nothing uncommitted or changed, retention | Covered. |
| Latest and start offsets, "out of range", "no such topic", leader epochs, group offsets, refusals | Covered, with a **gap**: a probe that no node ever answered passed every check, and one had once used a version that the broker doesn't speak. That now fails the run. |
| Metadata lists who is truly in sync | **Gap**, closed for a killed node, and in the third review for one that is catching up, with readiness and `safe-to-stop`. |
| Writes resume in 10 s, or 60 s; SIGTERM; a returning node catches up before it votes or answers | Covered. |
| Safety doesn't rest on clocks | Only by hand, below. |
| Offsets by timestamp, DeleteRecords, deleted and reused topic names | **Gap**, closed in the second review by `--thorough`; for a reused name's group offsets, in the third. |
| Authentication, quotas, `accept-loss`, `retention.bytes`, `safe-to-stop` beside damage | Not in the recorded workload, so not checked under random faults. |
| Flat cost, quick restarts, quiet tenants | Benchmarks, not this test. |

## Separate machines
Six four-core virtual machines, five of them controllers, and `bin/faults record --partitions 200` on a seventh. For
the power cuts each disk was held to 150 operations a second. With six nodes, each both leads and follows.

| Faults | Writes acknowledged | Result |
|---|---|---|
| At `377ba21`: power cut to one node 4 times, and to all twice | 1,128,108 | All kept. Longest stall 2.9 s; 9.7 s after all. |
| At `1e534fe`: to one node 3 times, the first the controllers' leader; to all 3 times, with two nodes back 12 s late | 460,253 | All kept. Longest stall 3.3 s; 17.4 s after all, the 12 s included. |
| `acknowledge-before-the-flush.patch`: to all twice, with two nodes late | 311,503 | **Caught**: 16 sightings of an offset with two messages. The recording was stopped before its final read. |
| At `377ba21`, ten clock jumps: one node by 5 to 200 hours either way; all by +200, -206 and +6; two pairs 6 hours apart | 455,576 | All kept. Nothing expired early, and no node was taken for dead. |

## Real faults
Only runs that were checked to their end are counted.

| Commit | Where | Faults | Broken |
|---|---|---|---|
| `377ba21`, `25a11d1`, `1e534fe` | 30 nodes and 150,000 partitions: 16 faults on one machine, 24 scripted ones on six | 40 | Nothing. Longest stall 5.2 s. |
| `377ba21` | Three clusters at once on an eight-core virtual machine, at a load of 70 | 96 | Stalls of up to 13.1 s; a false alarm. |
| `17c0658` to `d7b30b0` | `FaultTest`, its campaigns on two cores, and disk faults on three nodes | 168 | Four runs with stalls over 10 s; [one loss](../bugs/storage/unscrubbed-checkpoints.md). |
| `d9626a5`, with that fixed | The same seed again, and other series | 64 | Nothing. |
| `1e534fe` | Three to seven nodes, with each of the 38 kinds four times or more. Includes `FaultTest`, and its campaigns on two cores. | 361 | Nothing. Longest stall 5.4 s; 17.0 s after a lost quorum. |

The last row's times leave out `FaultTest` itself, which prints them only when it fails. In 148 of its faults, on
machines of four cores, the nodes had only the quick compiler; they now get both unless there are just two cores.

## What it found
- [Damaged checkpoints](../bugs/storage/unscrubbed-checkpoints.md) went unnoticed until a restart. Fixed.
- **A comma in `--data`**, by accident: Ratis split the path there, and the controllers never started. Now refused.
- **A false alarm** of a group offset that fell. The answer had come in 0.1 ms, 5 s after a call that timed out: the
  classic consumer keeps such a request and hands its answer to the next call. The recorder now dates it from the first.
- **A race in `DECOMMISSION`'s script**, which gave an order about a node that had rightly been forgotten.

### Stalls on starved machines
In each overdue stall that we traced, the machine had no CPU to spare. Mostly the hot producer was already seconds behind
when the fault came: it has about 150 messages in flight at most, so it falls behind once a commit takes 0.3 s. In one run
it was 6.8 s behind, and the journals moved 2.3 s after the fault. Once, on two cores that another campaign was also using,
healthy nodes were taken for dead, and writes waited 11.0 s. A 30-node run on a machine at a load of 118 had a stall of
10.4 s, with the journals moved after 1.7 s; it was cut short, and is not counted above.

An earlier stall of 12.5 s with `--nodes 3 --hot-rate 2000`, at a load of 140, has the same shape. 62 such faults on a
virtual machine, itself shared with other campaigns, kept the limit: 9.5 s and 6.2 s once each, and otherwise 5.5 s at most.

Two cores alone were enough to fail. Over the three power cuts of `FaultTest`, compilers took 178 of 406 s of CPU, and
cold starts 42 and 53 s. With only the quick compiler it was 20 of 116 s, and 12 and 15 s, so
[the launcher now chooses that](../decisions/less-inlining.md) on two cores. No limit, wait, load or seed was changed.

## The second review
It found [one loss of acknowledged messages](../bugs/storage/files-found-at-start.md), with three causes, which `50cc880` and `28df893`
fixed. No limit, wait, load or seed was changed. All campaigns had `--thorough`, but for those of a single fault.

### Separate machines
Four-core virtual machines with a 1 GiB heap, and the clients on another. Beside `bin/faults record --partitions 100`,
`quire bench --partitions 5000` wrote 20 or 30 MB/s that expired within seconds, so that segments were being reused
whenever the power went. It checks its own messages. The disks were not slowed, unlike in the first review.

| Commit | Run | Faults | Acknowledged: recorder; bench | Result |
|---|---|---|---|---|
| `91282ab` | 6 nodes, 8 minutes | Power cut to one node 5 times and to all 6 times, some while starting | 761,907; 14.7 M | All kept. Longest stall 2.1 s; 5.3 s after all. |
| `d304af8` | 5 nodes, 32 minutes | 48 drawn at random: 14 power cuts (5 repeated while starting), 8 kills (5 repeated), 6 clean restarts, 8 pauses, 12 network cuts | 3,696,521; 38.4 M | All kept. Longest stall 3.5 s. |
| `28df893` | 6 nodes, 14 minutes | 20: power cut to one node 6 times and to all 4 times (once repeated while starting, once soon after all were killed and their files copied), 2 kills, 2 clean restarts, 2 pauses, 3 network cuts | 1,491,973; 26.1 M | All kept. Longest stall 3.0 s; 5.0 s after all. |
| `5d0c791`, after a quiet log began to truncate reused files | 6 nodes, 3 minutes; the bench stopped halfway, so that the log fell quiet | Power cut to one node twice and to all twice | 267,477; 2.6 M | All kept. Longest stall 1.9 s; 4.1 s after all. |

### Does it level off?
The 32-minute run, with quiet topics kept 5 minutes, on the node that was never restarted:

| Minutes | 0-4 | 4-8 | 8-12 | 12-16 | 16-20 | 20-24 | 24-28 | 28-32 |
|---|---|---|---|---|---|---|---|---|
| Resident memory, highest, MiB | 588 | 702 | 769 | 957 | 1,036 | 1,038 | 798 | 854 |
| Open files and sockets, highest | 238 | 245 | 249 | 248 | 253 | 251 | 261 | 267 |
| Threads, highest | 70 | 69 | 69 | 72 | 70 | 71 | 71 | 70 |
| Disk, mean, MiB | 454 | 699 | 757 | 773 | 871 | 853 | 904 | 962 |

Threads are level, and open files nearly so. **Memory and disk were not quite level**, and the workload isn't either: it
adds a topic every second, and every few seconds a new producer writes to each partition.

- **Memory.** From minute 21 we forced a collection every 150 s, which is why resident memory falls. The live heap went from
  68 to 88 MiB in ten minutes, 14 of those 20 MiB in arrays of longs, which is how producers are kept. The restarted nodes
  ended at 1,033 to 1,295 MiB resident. Producers are capped by the heap's size, but this run didn't reach the cap. So we ran
  three nodes with `--heap 256m --partitions 2000` through 170 pauses, with a collection each minute. They reached it in three
  minutes, and for the next eleven one stayed at 127,000-137,000 producers, 42-47 MiB live, and 402-433 MiB resident.
- **Disk.** In the last 24 minutes it grew by 205 MiB while the cluster took about 29 GB. The other four nodes' means stayed
  between 837 and 1,161 MiB. Dead bytes may reach 768 MiB before they are split out, so this is within the design, but the run
  was too short to show the plateau.

### Campaigns on one machine
On eight-core virtual machines, with three, five and seven nodes. Those of disk faults had 4,000 to 6,000 hot messages a
second, kept 3 s, so that segments were reused.

| Commit | Faults | Broken | Longest stall; after a lost quorum |
|---|---|---|---|
| `91282ab` | 84, with all 39 kinds | **The loss**, in one campaign of three | 3.1 s; 6.8 s in the other two |
| `d304af8`, before the fix | 152, with all 39 kinds | Nothing | 3.5 s; 7.4 s |
| The fix, just before it landed | The failing campaign's 20, with the same seed | Nothing | 0.9 s; 3.6 s |
| `28df893` | 356: 186 with all 40 kinds, and the 170 pauses above | Nothing | 4.5 s; 11.0 s |
| `5d0c791` | 30, of 14 kinds, mostly of disks | Nothing | 3.0 s; 5.5 s |

The simulator passed 20,000 new seeds at `d304af8`, 20,000 with the fix, and 25,000 at `28df893`, where all 12 planted bugs
were caught (compiled with `javac`, since those machines had no Maven repository). It passed 15,000 more at `5d0c791`.

Two checks had been changed by others, and are as strict as before: the test of a new replica that meets damage, which was
mirrored because a follower is now asked first, and the generator's matching of acknowledgements that come out of order.

### Left open
- One benchmark search under overload, on 30 nodes at `5bb5b80`, counted 3 misplaced messages among 29.8 M. That matching is
  the likely cause, but it was not reproduced. The runs above counted none among 81 M.
- If a topic is deleted while a group's shard is loading, its offsets may stay in the shard until the next load.
  `CommittedOffsetsTest` shows that they are not served.
- The review had at most seven nodes, no overload and no clock jumps.

## The third review
Of `844615a`. It found one leak, one flaw in the test itself, and [a consumer that got stuck](#campaigns).

### Half an hour on separate machines
Five two-core virtual machines, all controllers, with `-Xmx384m`, and the clients on a sixth with four cores:

```
bin/faults record --bootstrap NODES --seconds 1860 --thorough --partitions 2500 --steady-partitions 100 \
  --quiet-retention-ms 180000 history.jsonl
quire bench --bootstrap NODES --partitions 5000 --rate 10000 --duration 1860s --hot-retention 10s --quiet-retention 120s \
  --connections 16 --hot-clients 4 --threads 2 --groups 20 --producer-churn 20 --request-timeout 3s --seed 201
```

A third client created and deleted 75 topics a second. That, the small heap and the short retention bring the broker to its
bounds early: on producers, on deleted names, and on the controllers' log. Only the recorder's one new topic a second is unbounded.

There were 46 faults, drawn at random, one node at a time: 15 power cuts (5 repeated while starting), 7 kills (4 repeated),
7 clean restarts, 6 pauses and 11 network cuts. **Every promise was kept**, over 4,048,146 acknowledged writes and 15.1 M
messages read, and the longest stall was 3.2 s. The bench verified all its 18,691,865 messages, with a longest stall of 5.1 s.
Each SIGTERM exited 0 within 1.9 s, and no node logged an error.

Two nodes were paused and cut off, but never restarted. Each cell gives both, from the end of the first minute:

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Live heap, mean, MiB | 48, 53 | 62, 62 | 65, 64 | 66, 63 | 68, 68 | 68, 65 |
| Resident memory, highest, MiB | 428, 442 | 474, 484 | 494, 513 | 497, 491 | 505, 526 | 502, 510 |
| Direct memory, highest, MiB | 62, 66 | 70, 66 | 66, 66 | 66, 66 | 66, 66 | 67, 67 |
| Threads, highest | 61, 61 | 61, 66 | 65, 61 | 62, 63 | 65, 62 | 62, 62 |
| Open files and sockets, highest | 240, 236 | 227, 230 | 228, 227 | 232, 229 | 240, 232 | 240, 237 |
| … sockets between nodes | 15, 14 | 14, 15 | 16, 14 | 15, 13 | 15, 13 | 16, 13 |
| … the store's files | 53, 52 | 54, 54 | 54, 51 | 55, 51 | 62, 53 | 66, 59 |
| Disk, mean, MiB | 316, 314 | 394, 359 | 358, 391 | 356, 437 | 370, 434 | 376, 442 |
| … segments and spares | 195, 195 | 230, 192 | 188, 223 | 188, 260 | 195, 260 | 192, 260 |
| … sorted files | 78, 76 | 99, 103 | 101, 101 | 99, 108 | 102, 102 | 111, 111 |
| … indexes and tables of contents | 4, 4 | 5, 5 | 5, 5 | 5, 5 | 5, 5 | 5, 5 |
| … checkpoints | 12, 12 | 28, 27 | 31, 31 | 33, 32 | 33, 33 | 32, 32 |
| … the controller's log and snapshots | 2, 2 | 4, 4 | 3, 3 | 3, 3 | 5, 4 | 4, 4 |

**They level off**, while the cluster took about 21 GB. The live heap was measured by forcing a collection, each minute on the
first node and every five on the second. The restarted nodes stayed under 69 MiB live, 564 MiB resident, 241 open files and 592 MiB of disk.

- The heap's last 1 to 3 MiB came with 900 more topics; class histograms show those, and byte arrays, and nothing else of size.
- The second node's step of 65 MiB is one more spare segment. Spares are limited to 14, and went when the load ended.
- The store's open files rose by 7 to 13 at the end: small sorted files, three descriptors each, that wait until there are
  [eight of a size](../../docs/internals/storage.md#freeing-space). This run didn't show those being merged, nor reach the bound on dead bytes.

### The leak
A rehearsal at `57a1ff3`, with 44 faults, was as level but for one series. Sockets between nodes went from 15 to 22 and 24,
and stayed there when the load ended. One node held connections that its peer no longer had. When two nodes dial at once, each
only reads one of the connections, so when the other end vanished in a cut, nothing ever showed it. This probably explains
part of the second review's 238 to 267. `26033f4` has the kernel probe idle connections; the table above is with that.

### The rehearsal failed its check
It reported 72,953 messages as lost, since the final read had not finished 1,964 partitions in its 90 s. The stock consumer
reports "out of range" for one partition at a time, and the reader handled 120 a second while 2,400 partitions were expiring
under it, so most were out of range again before their next fetch. Nothing else was broken, but the messages had expired by the
time we knew, so **that run proves nothing about them**.

Since `d92224e` the reader then asks for all its start offsets at once, records them for the checker to judge, and skips only to
those. Another person checked that this is as strict. No limit or wait was changed, and the recorder's options are the same.
The final run had new seeds, and three times the topic churn, from its start.

### New checks
Each caught a bug planted for it, but for readiness, where none was tried.

- `RETURN_CUT_OFF` holds a node in catch-up. It must not be listed in sync, be ready, or be counted on by `safe-to-stop`.
- With `--thorough`, a group commits to the topic that keeps being recreated, and must never read an earlier life's offset.

With `--thorough` the swept partitions are also read every minute, or short retention would remove their messages unread.

### Campaigns
Each was a five-node cluster with `--thorough` and a new seed, alone on one of those machines. There were 123 faults in 18 campaigns,
with each of the 41 kinds three times. The longest stall was 5.2 s, and 20.3 s after a lost quorum. The simulator passed 9,000 new seeds.

**One campaign broke `NOTHING_LOST`.** It ran on two cores:

```
bin/faults --thorough --seed 8212 --faults 5 \
  --kinds POWER_CUT,POWER_CUT_ALL,POWER_CUT_ALL_MID_FLUSH,POWER_CUT_ALL_ONE_DISK_LOST,POWER_CUT_ALL_AFTER_COPY
```

During `POWER_CUT_ALL_AFTER_COPY`, ten messages were acknowledged on each of the recreated topic's three partitions. After the restart
on copied files, the latest offset of each was 10. The power then went, while a stock consumer was reading them. It got one partition before
the cut and one after, but nothing of the third in over three minutes, and no exception. No node logged a warning, and every other partition was
read to its end. Nothing else had asked about that partition, and the disks were deleted with the run. So the history can't tell
whether the messages were lost, the broker left a fetch unserved, or the client was stuck.

We tried to reproduce it with 17 recreated topics in place of one, keeping the consumers' logs: 42 more faults of that kind, and the
same seed once. No reader got stuck, and every promise was kept. That doesn't clear it. Reading the fetch path and the checkpoints found no cause at first.
A later reading found [a bug in fetch sessions](../bugs/reads/a-session-that-changed-its-names.md) that gives just this, and loses nothing. It is fixed.

### Tests that others changed
We read every change to an existing test from `57a1ff3` to `844615a`. None is less strict. Most follow a renaming, or add cases.

- `STRAGGLER` is stricter: the straggler itself must be relieved, where any node's relief used to pass.
- Two new tests changed with the behaviour that they test. An overlong topic name in a fetch now closes the connection. A failover
  after idleness must now be timed to within 300 ms, where it used to go uncounted; its idle time fell from 2 minutes to 20 s.

### After the last fix
Repeated at `68b19ea` by another reader, who also read that fix and the one other change since.

There were 150 faults in 13 campaigns, with each of the 41 kinds three times or more, and no promise was broken. The longest stall was 3.6 s, and
22.3 s after a lost quorum. Seed 8212 passed, but it had done so once before the fix too.

The half hour on separate machines was repeated too, with new seeds and about 45 faults. Every promise was kept over 4,039,562 acknowledged writes, with a
longest stall of 3.3 s. The bench verified all 18,403,137 messages; its longest stall was 5.9 s, and one new producer took 10.4 s to write. Over the last
twenty minutes the two nodes that never restarted had means of 62 to 68 MiB of live heap, 457 to 484 MiB resident, 216 to 225 open files and 365 to 434 MiB of disk.

### Left open
- That the ten unread messages were that bug's doing is an inference. An unexpected exception in a disk read would look the same, since it isn't logged.
- One of the bench's 37,200 short-lived producers took 12.3 s to get an id and write. It tries nodes blindly, with 3 s for each, which
  would explain it, but we didn't trace it. The checker times only producers that were already running.
- A restarted node was ready after 10 to 15 s, and twice after 37 s, when it had been restarted four times or more in a few minutes.
- No fault of the half hour took a quorum away; the campaigns did that. There were five nodes, no overload and no clock jumps.
