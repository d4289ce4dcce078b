# A job cost its whole batch
<!-- index: Consumer groups and queues | a worker that took one job at a time was throttled far below its quota -->

**Found by** an independent test of the console: reading 3 MB with `quire queue consume` left 2,018 refusals "over its quota bytes-out".

**Cause.** With `--count`, that command takes one job at a time, as many workers do. A batch was cut down to the worker's jobs only from 64 KiB, so each job of 1 KB came with its whole batch of 16 KB.
Reading 2.3 MB was billed as 37 MB. At `bytes-out=300KB`, a worker got 18 jobs a second, and 827 of its 878 fetches were throttled. The count was true, and the charge was wrong.

**Fix.** Batches are cut down from 4 KiB.

| rejected | why |
|---|---|
| Charging only for the worker's own jobs | The node would still send up to 64 times its tenant's quota |
| Having the command take more jobs at once | It would lock jobs beyond its count, and other workers would pay as before |

**Cost.** Such a fetch parses its batch beside the event loop, which counts toward `requests`. That hasn't been measured.

**Test.** `LoanRecordsTest.aWorkerPaysForItsOwnMessages…`.
