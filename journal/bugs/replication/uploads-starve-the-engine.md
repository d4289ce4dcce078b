# Uploads starved the engine
<!-- index: Replication and health | slow acknowledgements, not late moves, failed the campaign with a bucket -->

**Found by** `FaultTest`, whose case with a bucket failed in about half its runs on four cores. Hot writes waited up to 16 s.

**A wrong guess** was that hot partitions moved too late. Each got exactly 15 messages for each round trip: five requests of three. Each is offered about 45 a second, so its producer
falls behind whenever an acknowledgement takes over 0.33 s. Everybody's took 0.5 to 1.3 s. So throttled, the partitions were below the rate that counts as hot, and they moved once the delays had passed.

**Cause.** Linux shares cores equally among threads. Each node had about seven busy with the bucket, which also kept the compilers and the S3 server busy. The five engines ran for 35 s and waited 235 s.

Four cores passed four times of four on the machine at hand, so the options were compared on three, in one run each:

| change | longest wait, s | usual acknowledgement, ms | virtual threads' CPU, cores |
|---|--:|--:|--:|
| The bucket's threads and the optimising compiler at `nice` 10 | 17.8 | 350 to 700 | 0.5 |
| The same, with one carrier for virtual threads | 4.3 | 100 to 180 | 0.17 |
| **One upload every four ticks while the engine is starved** | 3.2 | 110 to 180 | 0.18 |

An earlier trial had chosen `nice` alone, having seen 15.1 s fall to 3.5 and 4.5. That didn't repeat: seven threads at a ninth of a share still take much. It also can't be undone without root,
and slows consumers' reads and the dialling of peers. One carrier would let one slow look-up of a name hold up all virtual threads.

**Fix.** `StarvationMeter` and `UploadPace`. Reads aren't paced.

**Cost.** While a node is starved, its uploads and backups are later, and its objects larger.

**Tests.** `FaultTest`, unchanged; `UploadPaceTest`; `StarvationMeterTest`.
