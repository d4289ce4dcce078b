package quire.broker.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quire.broker.LedJournal;
import quire.broker.RetryContext;
import quire.model.OffsetGaps;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.BatchFormat;
import quire.spi.CleanerHost;

class LogSearchTest {
    private static final Topic TOPIC = new Topic("orders", 1, 1, 0, new int[1], Map.of());

    private final List<WeakReference<byte[]>> read = new ArrayList<>();

    @Test
    void aFinishedSearchKeepsNoBatchThatItHasRead() {
        var repeat = new ProducedBatch(
                TOPIC, new Route(0, 0, 0, 0, 0, 0), new BatchBytes(batch()), -1, RetryContext.NONE, _ -> {}, 0);
        LogSearch search = LogSearch.forOriginal(repeat, 0, CleanerHost.of(formatThatOnlyDigests(), Runnable::run));

        search.runLeg(journalWithOneBatch(), Runnable::run).join();
        System.gc();

        assertThat(read).hasSize(1).allMatch(batch -> batch.refersTo(null));
        assertThat(search.found()).isNotNull();
    }

    private static byte[] batch() {
        return ByteBuffer.allocate(256 << 10).putInt(57, 1).array();
    }

    private BatchFormat formatThatOnlyDigests() {
        return (BatchFormat) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {BatchFormat.class}, (_, method, _) -> {
                    assertThat(method.getName()).isEqualTo("fingerprintOfMessages");
                    return 1L;
                });
    }

    private LedJournal journalWithOneBatch() {
        return (LedJournal) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LedJournal.class},
                (_, method, _) -> switch (method.getName()) {
                    case "startOffset", "cleanedEnd" -> 0L;
                    case "gaps" -> OffsetGaps.NONE;
                    case "readForWrite" -> readBatch();
                    default -> null;
                });
    }

    private CompletableFuture<List<CommittedBatch>> readBatch() {
        byte[] batch = batch();
        read.add(new WeakReference<>(batch));
        return CompletableFuture.completedFuture(List.of(new CommittedBatch(0, 0, 0, new BatchBytes(batch))));
    }
}
