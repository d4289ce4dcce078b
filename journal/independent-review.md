# An independent check of the promises

Done by someone who wrote neither the broker nor the fault test: list what the design, the interface and the documents
promise, see whether the checker would notice each being broken, and then run it.

## The promises against the checker

| Promised | Finding |
|---|---|
| Flushed on at least two nodes | **Gap.** When all flushes hang, the leader's does too, so a follower that acknowledges early is hardly exposed: three `POWER_CUT_ALL_MID_FLUSH` showed that planted bug on 2 offsets. Three of the new `POWER_CUT_ALL_ONE_DISK_LOST` gave 1,043 sightings. |
| Order, no gaps or duplicates, nothing uncommitted or changed, retention | Covered. |
| Latest and start offsets, "out of range", "no such topic", leader epochs, group offsets, refusals | Covered, with a **gap**: a probe that no node ever answered passed every check, and one had once used a version that the broker doesn't speak. That now fails the run. |
| Metadata lists who is truly in sync | **Gap**, closed for a killed node. Not checked for one that is catching up. |
| Writes resume in 10 s, or 60 s; SIGTERM; a returning node catches up before it votes or answers | Covered. |
| Safety doesn't rest on clocks | Only by hand, below. |
| Offsets by timestamp, DeleteRecords, deleted and reused topic names, authentication | Not in the recorded workload, so not checked under real faults. |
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
