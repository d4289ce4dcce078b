# The front end in the simulator: written, and not yet applied
<!-- index: Reviews and checks | four commits, kept as a patch, that run the real Produce and Fetch under simulated faults -->

The simulator calls `Broker` directly, so the real Produce and Fetch meet a real engine only on the real clock. [The patch](the-front-end-in-the-simulator.patch) changes that.
It is not applied, because no real node has run with it. It was made on 13ea13c0; apply it with `git am -3`, before any work on the data path, and delete it and this entry.

| Commit | What it does |
|---|---|
| 1 | Runs 164 more schedules with all features together, in 14 core-minutes. It stands alone |
| 2 | Hands the front end its clock, threads and sockets, and bans clocks there in `LayeringTest`. It touches 62 files |
| 3 | Takes a peer's question once though it arrives twice. The new schedules found a forwarded write stored twice that way. By reading, real links never repeat a message |
| 4 | Sends Kafka's bytes to a front end on each simulated node, from seed 20,000,001. It checks for leaked buffers, and adds three planted bugs |

**Checked,** on somewhat earlier commits: `quire-kafka`'s tests, 200 seeds with the front end and the 164 others pass. Ten seeds replay exactly in two JVMs, and eight old seeds keep their digests.
The three planted bugs, applied by hand, were each caught within six seeds.

**Before it lands,** run `bin/test`, and `bin/plant-bugs overtake-a-waiting-write miss-a-commit-between-polls leak-an-abandoned-fetch`. Time a real node with and without it.

**Left out:** logins, quotas on rates, `read_committed`, reads from followers, compression, Metadata and ListOffsets, Sarama and kafkajs.
Two more planted bugs went uncaught on a few seeds: dropping `requireLeaderships` from `DelayedFetch.confirmAndAnswer`, and having `wasTurnedAway` ignore the base offset.
