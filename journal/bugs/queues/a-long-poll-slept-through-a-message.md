# A long poll slept through a message
<!-- index: Consumer groups and queues | its one wake was lost with a connection -->

**Found by** a review of the design, and shown by an independent test: a connection between two nodes broke just as a message came, and 6 of 6 polls answered "empty" 17 s later.

**Cause.** The leader sent one wake, and forgot the watch.

**Fix.** It repeats the wake each second until that node asks, or the watch has run out. An empty queue [costs no more](../../decisions/calls-that-take-effect-once.md#wakes) than before.

**Test.** `SqsLostCallsTest.aLongPollWhoseWakeIsLostGetsItsMessageSoon`.

**Cost.** Up to 25 small messages, if a node's polls have all gone when a message comes.
