# A starved engine goes before the bucket's threads
<!-- index: Threads and CPU | slow acknowledgements, not late moves, stalled the campaign with a bucket -->

This entry is of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md).

The product doesn't do this. A later trial [paced the uploads instead](../bugs/replication/uploads-starve-the-engine.md).

**Problem.** `FaultTest`'s case with a bucket failed in 4 of 7 runs on four cores, with hot writes waiting up to 16 s.

**A wrong guess** was that hot partitions moved too late. The history shows each of them getting exactly 15 messages for each round trip: five requests of three messages.
Each is offered 46 a second, so the producer falls behind whenever an acknowledgement takes over 0.33 s. Everybody's took 0.5 to 1.3 s. So throttled, the partitions were below
the rate that counts as hot. The first three to move got no more than the others for the next ten seconds.

**Cause.** About forty threads were ready to run, and Linux shares cores equally among threads. A cold engine needed all of its tenth of a core.
In 11 s, the nodes' virtual threads ran for 8.6 s, their compilers for 12.8, the S3 server for 5.5, and the five engines for 4.3.

| cores | uploads | change | longest wait in each run, s |
|---|---|---|---|
| 4 | at 4ecd9dfd | none | 3.3 on a calmer machine, 12.4 |
| 4 | the same | one carrier for virtual threads | 4.3 |
| 4 | the same | the optimising compiler (C2) at `nice` 10 | 6.9 |
| 4 | the same | both of those | 4.0 |
| 4 | the same | C2 and the carriers at 10 | 4.1 |
| 3 | one checksum (58e0b1e8) | none | 15.1 |
| 3 | the same | the bucket's threads at 10 | 6.7 |
| 3 | the same | **those and C2 at 10** | 3.5 |
| 3 | cheaper requests (227e807f) | the bucket's threads at 5 | 10.3, 11.8 |
| 3 | the same | those and C2 at 5, while a script sampled the threads | 15.6 |
| 3 | the same | **those and C2 at 10** | 4.5 |

The machine's other cores were busy, so these are noisy. Three cores make the case harder than the test's four. Cheaper requests alone gave 2.2 and 1.9 s on four.

**Chosen:** both at 10 (`SchedulerHints.relieveStarvedEngine`). One carrier would let one slow look-up of a name, or one pattern, hold up all virtual threads.

**Cost.** A collection waits for threads that get little CPU. On three cores, reaching a safepoint took 20 ms on average and 396 at worst, against 12 and 111 at `nice` 5.
A saturated node would also warm up and upload more slowly, which wasn't measured. So it is done only on a node with a bucket, and only once its engine has waited three times as long as it ran.
