package quire.broker.admission;

import java.util.concurrent.Executor;
import quire.broker.AppendResult;
import quire.broker.LedJournal;
import quire.broker.Outcome;
import quire.broker.status.Telemetry;

/** Answers the batches that neither follow their producer's last one nor repeat a recent one. */
final class OutOfSequenceWrites {
    private final LedJournal led;
    private final Executor engine;
    private final Telemetry telemetry;

    OutOfSequenceWrites(LedJournal led, Executor engine, Telemetry telemetry) {
        this.led = led;
        this.engine = engine;
        this.telemetry = telemetry;
    }

    /** Some clients can't survive this answer, and the batches in the gap may have gone to a newer leader. */
    void refuseAsOutOfOrder(ProducedBatch write) {
        led.confirm()
                .thenAccept(leading ->
                        write.refuse(leading ? Outcome.OUT_OF_ORDER_SEQUENCE : Outcome.NOT_LEADER, telemetry));
    }

    /** What it finds is committed, so the answer holds even if this node has stopped leading by then. */
    void answerFromLog(ProducedBatch write, long latestOffset) {
        long startOffset = led.startOffset(write.partitionId());
        DuplicateBatchSearch.Reader reader =
                (offset, bytes) -> led.read(write.topic(), write.partition(), offset, bytes);
        new DuplicateBatchSearch(write.batch(), startOffset, reader)
                .backFrom(latestOffset)
                .whenCompleteAsync(
                        (original, failure) -> {
                            if (failure != null) {
                                write.refuse(Outcome.TIMED_OUT, telemetry);
                            } else if (original.isPresent()) {
                                write.done().accept(new AppendResult(Outcome.OK, original.getAsLong(), startOffset));
                            } else {
                                refuseAsOutOfOrder(write);
                            }
                        },
                        engine);
    }
}
