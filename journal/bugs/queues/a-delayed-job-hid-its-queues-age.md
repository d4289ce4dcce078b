# A delayed job hid the age of those behind it
<!-- index: Consumer groups and queues | "Oldest" was the first unfinished message's timestamp, which lay ahead -->

**Found by** an independent test of the console. Behind a job that was due in 50 minutes, three ordinary ones had waited eight minutes, and "Oldest" said 0 s.

**Cause.** The age came from the timestamp of the batch with the first unfinished offset.

**Fix.** It passes over messages that aren't due, and takes the batch's arrival if that is earlier than its timestamp. Arrivals rise with offsets, so no later message has been there for longer.

**Cost.** A delayed job that has fallen due counts from its arrival, and not from its timestamp. Otherwise it would hide older ones again at that moment.

**Test.** `QueueFiguresTest.aJobThatIsDatedAhead…`.
