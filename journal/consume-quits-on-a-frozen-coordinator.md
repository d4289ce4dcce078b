# `consume --group` gave up when its coordinator froze

**How it showed.** Found by a tester of the command line's fixes. With one node of three frozen, the command exited 3 after 30 s, though the others had taken over in seconds.

**Cause.** Its consumer gave one request as long as a whole call, so a commit to the frozen node left no time for another.

**Fix.** A request gets 20 s of the 30. We first gave it 10, and a tester of that showed that a message of 900 kB then never arrived over 512 kbit/s.

**Test.** `ConsumeThroughAFreezeTest`. **Cost.** A fetch that takes over 20 s, instead of 30, is sent again for ever. Over such a link, give `-X request.timeout.ms=60000`.
