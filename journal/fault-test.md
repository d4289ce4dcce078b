# The fault test: what it is made of, and how we know that it can fail

The test of real processes was written before the broker ran, from the promises alone. That left a question: would a
clean result mean anything?

## A control
We pointed it at Apache Kafka 4.4 (five nodes, three replicas, two in sync, no flush) through a stand-in launcher.

| Faults | Writes acknowledged | The checker's findings |
|---|---|---|
| A slow disk, a short pause | 25,579 | Only 99 answers of "no such topic" just after a confirmed creation, from nodes whose metadata lagged. No false alarm about messages or offsets. |
| A power cut of all nodes, then a leader cut off from its peers | 28,075 | 10,906 sightings of an offset that held two messages, 1,053 stale latest offsets, 183 fallen start offsets, 2,690 wrong "out of range", 868 lowered group offsets, and a stall of 13.1 s. |

Kafka doesn't promise to survive a power cut without flushing, so the second row is no criticism of it. It shows that
the power cut really drops unflushed data, and that the checks notice.

## Choices
- **A power cut on one machine.** A killed process keeps its page cache, so kills never test a flush. Each node gets an
  ext4 file system on a loop device, and the shutdown ioctl stops it without writing data or journal. Copying the image
  was rejected without a trial: the copy races with write-back, so it can show a state that no power cut leaves. This
  doesn't model a device that reorders or tears writes; the simulator does.
- **A slow disk** is a preloaded library that delays `fsync`. Freezing the file system or throttling by cgroup would
  reach more calls, but both leave state behind if the test is killed, and a frozen file system leaves processes that
  can't be killed. So slow reads and slow buffered writes are not covered.
- **Cleanup is the kernel's job.** The campaign is process 1 of private process, mount and network namespaces.
- **Raw probes beside stock clients.** A stock client leaves a deposed node at the first hint, and shakes hands before
  it asks anything. The probes do neither, so a paused node always wakes to a fresh question.

## A blind spot, found by planting a bug
We made leaders and followers count entries as flushed as soon as they were appended, and cut the power of three nodes
twice. **The test passed**, with 20,199 writes acknowledged. The broken broker still flushed promptly, and stopping the
nodes takes longer than a flush does. We had assumed that a power cut would do.

`POWER_CUT_ALL_MID_FLUSH` first makes all flushes hang for half a second, in which a sound broker acknowledges nothing.
Two such cuts showed the planted bug as 2,550 sightings of an offset with two messages; the real broker passed three.
Power cuts on separate machines are likely to have the same blind spot unless their disks are slowed first.
