# Slow flushes passed for broken links
<!-- index: The controller | a leader was demoted for its links when every disk was slow; the test had passed by its seed -->

**Found** when unrelated changes shifted the simulator's draws, and `NodeHealthTest.disksThatAllSlowDownAlike…` failed. On 0.3.0 its story fails with 10 of the seeds 1 to 12, and passes with the one that it used.

**Cause.** A leader asks a follower for a sign of life only when it has had nothing to send. So one that keeps getting entries answers only as it flushes, and with flushes of 2 s it seems out of reach.
The leader of a busy journal then has two stalled links, and its followers one each, which is how the controller tells whose links are broken.

**Fix.** The controller doesn't count such a report against a link while the peer's own flushes have lately taken over half a second. A disk that is slow by itself is still judged as a disk.
The cost is that a node with both slow flushes and broken links is demoted for its disk, or by its own reports, and no longer by its peers'.

**Not chosen.** Having the leader ask whenever a follower has been silent would remove the cause. But the same count drops members from in-sync sets, so it changes every slow-disk failover. That belongs with one verdict on a node's health.

The test now runs five seeds, its old one among them.
