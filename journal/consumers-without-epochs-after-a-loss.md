# Partly open: consumers that don't ask about epochs skip messages after an accepted loss

**How it shows.** A consumer has read up to offset 100, the partition goes back to 50, and new messages take it to 120. A client that asks
about epochs returns to 50. Any other goes on from 100, and never sees 50 to 99.

**Fixed, for commits that carry an epoch.** Recent librdkafka commits one, but doesn't ask about it when it resumes. So the coordinator asks the
partition's leader, and answers with 50 (`LostOffsets`, `LostOffsetsTest`). The stored commit is unchanged. Java's client still gets 100, since it
finds out by itself, and can tell its application.

**Cost.** Nothing until a loss is accepted. From then on, fetching a commit from before the loss costs a question to the partition's leader, and is refused
while there is none. For a partition that has ever moved, so does any commit from before its present leader. Such an offset reads back lower than it was
committed. Questions between front ends now begin with their kind.

**Still open, for clients that know nothing of epochs.** A running one's fetch is the same, byte for byte, as that of one which has read the new messages
up to 100, so no answer is right for both. Stamping its commits with the epoch of the moment would fail too: it commits its old position again after the loss.
The two can differ only if offsets are never used again. Nothing that survives says how many were lost, so the partition would have to jump
far ahead, and leave a gap, where we promise contiguous offsets. Starting it beyond the gap would keep that promise, but give up all that
survived. We built neither.

**Test.** `OldDisksTest.aConsumerThatKnowsNoEpochs…`, which is expected to fail. The runbook says how to move such groups back.
