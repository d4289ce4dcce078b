# `consume --group` gave up when its coordinator froze

**How it showed.** Found by a tester of the command line's fixes. With one node of three frozen, the command exited 3 after 30 s, though the others had taken over in seconds.

**Cause.** Its consumer gave one request as long as a whole call, so a commit to the frozen node left no time for another.

**Fix.** A request gets 10 s, as those of the command line's other clients do.

**Test.** `ConsumeThroughAFreezeTest`. **Cost.** A fetch that takes over 10 s is sent again.
