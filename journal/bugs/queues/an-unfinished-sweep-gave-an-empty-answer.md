# An unfinished sweep gave an empty answer
<!-- index: Consumer groups and queues | an SQS receive missed a visible message behind many delayed ones -->

**How it showed.** Behind 40,000 delayed messages, a receive without a wait answered after a second that there was none, though one was visible.

**Cause.** It waited for the sweep, and took the end of its patience, or a failed read, for the sweep's end.

**Fix.** If the sweep hasn't passed all that was visible when the wait began, a receive that finds nothing is refused, and its node asks again for up to 10 s (`DelayReader.catchUp`, `SqsCallsTest`).
