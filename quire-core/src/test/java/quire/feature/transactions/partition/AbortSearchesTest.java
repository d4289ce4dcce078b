package quire.feature.transactions.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quire.feature.transactions.protocol.ProducerSession;
import quire.model.OffsetRange;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Marker;
import quire.model.entry.Payload;
import quire.partition.JournalState;

/** A search for the marker of a transaction whose abort is no longer listed. */
class AbortSearchesTest {
    private static final long PIECE = 1 << 20;
    private static final long PRODUCER = 7;

    private final List<BatchBytes> log = new ArrayList<>();
    private final CompletableFuture<List<BatchBytes>> read = new CompletableFuture<>();
    private final CompletableFuture<Aborts> search;
    private JournalState state = new JournalState();

    AbortSearchesTest() {
        apply(new Payload.EpochStart(1, Payload.EpochStart.FORMAT));
        for (int serial = 0; serial < 3; serial++) {
            apply(new PartitionEntry.BeginTransaction(PIECE, "acme", new ProducerSession("a", PRODUCER, 0), serial));
            append(new BatchBytes(ByteBuffer.allocate(BatchBytes.HEADER_BYTES)
                    .put(22, (byte) 0x10)
                    .putLong(43, PRODUCER)
                    .putInt(53, -1)
                    .putInt(57, 1)
                    .array()));
            apply(new PartitionEntry.AbortTransaction(PRODUCER, List.of(PIECE), 1));
            append(new Marker(PRODUCER, 0, false).toBatch());
        }
        search = new AbortSearches(Runnable::run)
                .find(() -> state, new OffsetRange(PIECE, 0, 1), Aborts.Patience.BRIEF, (_, _) -> read);
    }

    private void append(BatchBytes batch) {
        batch.stamp(log.size(), 1);
        log.add(batch);
        apply(new Payload.Batch(PIECE, batch));
    }

    private void apply(Payload payload) {
        state.apply(new Entry(state.position(), 1, 0, payload));
    }

    @Test
    void findsItByReading() {
        assertThat(search).isNotDone();

        read.complete(log);

        assertThat(search.resultNow().cover(log.getFirst())).isTrue();
    }

    @Test
    void failsIfTheReplicaIsReplacedByOneWithoutThoseBatches() {
        var cleaned = new BatchBytes(
                ByteBuffer.allocate(BatchBytes.HEADER_BYTES).putInt(23, 5).array());

        state = new JournalState();
        read.complete(List.of(cleaned));

        assertThat(search).isCompletedExceptionally();
    }
}
