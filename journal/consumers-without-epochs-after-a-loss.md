# Open: consumers without epochs skip messages after an accepted loss

**How it shows.** A consumer has read up to offset 100, the partition goes back to 50, and new messages take it to 120. A client that asks
about epochs returns to 50. Any other goes on from 100, and never sees 50 to 99.

**Why it is still so.** That consumer's fetch is the same, byte for byte, as that of one which has read the new messages up to 100, so no
answer is right for both. Correcting committed offsets would help only consumers that restart, and such clients commit no epoch to correct them by.
The two can differ only if offsets are never used again. Nothing that survives says how many were lost, so the partition would have to jump
far ahead, and leave a gap, where we promise contiguous offsets. Starting it beyond the gap would keep that promise, but give up all that
survived. We built neither.

**Test.** `OldDisksTest.aConsumerThatKnowsNoEpochs…`, which is expected to fail. The runbook says how to move such groups back.
