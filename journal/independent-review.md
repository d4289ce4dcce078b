# An independent check of the promises

Done by someone who wrote neither the broker nor the fault test: list what the design, the interface and the documents
promise, see whether the checker would notice each being broken, and then run it. It was done twice. The
[second review](#the-second-review) followed segment reuse, the faster restart, pipelined catch-up and balancing by load.

## The promises against the checker

| Promised | Finding |
|---|---|
| Flushed on at least two nodes | **Gap.** When all flushes hang, the leader's does too, so a follower that acknowledges early is hardly exposed: three `POWER_CUT_ALL_MID_FLUSH` showed that planted bug on 2 offsets. Three of the new `POWER_CUT_ALL_ONE_DISK_LOST` gave 1,043 sightings. |
| Order, no gaps or duplicates, nothing uncommitted or changed, retention | Covered. |
| Latest and start offsets, "out of range", "no such topic", leader epochs, group offsets, refusals | Covered, with a **gap**: a probe that no node ever answered passed every check, and one had once used a version that the broker doesn't speak. That now fails the run. |
| Metadata lists who is truly in sync | **Gap**, closed for a killed node. Not checked for one that is catching up. |
| Writes resume in 10 s, or 60 s; SIGTERM; a returning node catches up before it votes or answers | Covered. |
| Safety doesn't rest on clocks | Only by hand, below. |
| Offsets by timestamp, DeleteRecords, deleted and reused topic names | **Gap**, closed in the second review by `--thorough`. |
| Authentication, quotas, group offsets of a reused name, `accept-loss` | Not in the recorded workload, so not checked under random faults. |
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
| `17c0658` to `d7b30b0` | `FaultTest`, its campaigns on two cores, and disk faults on three nodes | 168 | Four runs with stalls over 10 s; [one loss](unscrubbed-checkpoints.md). |
| `d9626a5`, with that fixed | The same seed again, and other series | 64 | Nothing. |
| `1e534fe`, the last round | Three to seven nodes, with each of the 38 kinds four times or more. Includes `FaultTest`, and its campaigns on two cores. | 361 | Nothing. Longest stall 5.4 s; 17.0 s after a lost quorum. |

The last row's times leave out `FaultTest` itself, which prints them only when it fails. In 148 of its faults, on
machines of four cores, the nodes had only the quick compiler; they now get both unless there are just two cores.

## What it found
- [Damaged checkpoints](unscrubbed-checkpoints.md) went unnoticed until a restart. Fixed.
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
[the launcher now chooses that](less-inlining.md) on two cores. No limit, wait, load or seed was changed.

## The second review
It found [one loss of acknowledged messages](files-found-at-start.md), with three causes, which `50cc880` and `28df893`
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
| `5d0c791`, the last round, after a quiet log began to truncate reused files | 6 nodes, 3 minutes; the bench stopped halfway, so that the log fell quiet | Power cut to one node twice and to all twice | 267,477; 2.6 M | All kept. Longest stall 1.9 s; 4.1 s after all. |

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
| `5d0c791`, the last round | 30, of 14 kinds, mostly of disks | Nothing | 3.0 s; 5.5 s |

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
