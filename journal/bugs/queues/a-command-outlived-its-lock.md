# A command of `--exec` outlived its lock
<!-- index: Consumer groups and queues | after a restart or a signal, one job ran on two workers at once -->

**Found by** an independent test that followed the documents. After a clean restart the renewal was refused, the command was left running, and 30 s later a second worker began the same job. A worker that got SIGTERM exited before its command, and stayed in its group for 45 s.

**Cause.** Nothing tied the command's life to the lock. Stopping it when a renewal fails isn't enough, since a commit can wait a minute for a silent cluster.

**Fix.** The worker keeps a `Lock` by its own clock, from before the request that took or renewed it. A thread of the `Job` sends SIGTERM a sixth of the lock before its end, at most 5 s, and SIGKILL at a fifth of that.
A failed renewal or a signal begins that at once. A message whose lock may be old is renewed before its command starts. `StopRequest` holds the exit back until the worker has left its group, in `quire consume` too.

An independent test of this fix gave a worker its job 26 s late, over a slow link. The lock was counted from the last empty poll, so two workers ran the job. Empty polls no longer count, and the first job after a quiet spell is renewed before it starts.

**Cost.** That round trip. In a group that forbids renewals, a job now has five sixths of its lock, and a late reply can still mislead the worker. A worker that is killed or frozen stops nothing.

**Tests.** `StoppedJobsTest` and `JobRunnerTest`.
