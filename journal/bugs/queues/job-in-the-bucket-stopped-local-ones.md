# One job in a bucket that was down stopped the local ones
<!-- index: Consumer groups and queues | Old messages are served only just after the bucket has answered -->

An independent test of queues found that workers got 0 of 10 local jobs in 45 s.

**Cause.** The oldest message was always lent, or swept, first. Its read failed after 10 s, and the whole loan was given back.

**Fix.** A queue whose new messages are local serves those in the bucket only within 2 s of a successful `BucketProbe`. That covers loans, sweeps and dead letters. Reads from the bucket have their own errands, so they hold up no other queue's.

Backing off after a failure would still have stalled a worker for 10 s at each try. **Cost:** one more read a second while such messages are due.

The probe first ran even while the dead-letter topic was missing, so an idle cluster read for ever. The simulator's seed 986 found that.

**Tests.** `QueueTest.oldMessageInABucketThatIsDown…` and `DelaySweepTest.stretchThatCannotBeRead…`.
