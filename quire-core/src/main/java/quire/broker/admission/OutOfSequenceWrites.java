package quire.broker.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import quire.broker.AppendResult;
import quire.broker.LedJournal;
import quire.broker.Outcome;
import quire.broker.status.Telemetry;

/** Answers the batches that neither follow their producer's last one nor repeat a recent one. */
final class OutOfSequenceWrites {
    /** A repeat of 70 bytes can take megabytes of reading, so a tenant's further ones are told to try again. */
    private static final int SEARCHES_PER_TENANT = 16;

    private final Map<String, Integer> searches = new HashMap<>();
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
        String tenant = write.topic().tenant();
        if (searches.getOrDefault(tenant, 0) == SEARCHES_PER_TENANT) {
            write.refuse(Outcome.TIMED_OUT, telemetry);
            return;
        }
        searches.merge(tenant, 1, Integer::sum);
        long startOffset = led.startOffset(write.pieceId());
        DuplicateBatchSearch.Reader reader = (offset, bytes) -> led.read(write.topic(), write.route(), offset, bytes);
        var search = new DuplicateBatchSearch(write.batch(), startOffset, reader);
        search.backFrom(latestOffset)
                .whenCompleteAsync(
                        (original, failure) -> {
                            searches.computeIfPresent(tenant, (_, count) -> count == 1 ? null : count - 1);
                            ProducedBatch searched = write.afterSearching(search.bytesRead());
                            if (failure != null) {
                                searched.refuse(Outcome.TIMED_OUT, telemetry);
                            } else if (original.isPresent()) {
                                searched.done().accept(new AppendResult(Outcome.OK, original.getAsLong(), startOffset));
                            } else {
                                refuseAsOutOfOrder(searched);
                            }
                        },
                        engine);
    }
}
