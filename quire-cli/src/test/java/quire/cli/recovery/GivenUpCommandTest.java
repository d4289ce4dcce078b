package quire.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.cli.Quire;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.PieceKey;
import quire.model.OffsetRange;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Entry;
import quire.model.entry.Marker;
import quire.model.entry.Payload;
import quire.storage.Store;
import quire.storage.StoreConfig;
import quire.storage.StoreThreads;
import quire.storage.disk.FileDisk;
import quire.storage.logstore.LogStore;

class GivenUpCommandTest {
    @TempDir
    Path folder;

    @BeforeEach
    void aNodeSetTwoMessagesAsideAndDroppedItsReplica() throws IOException {
        Queue<Runnable> tasks = new ArrayDeque<>();
        var threads = new StoreThreads(tasks::add, tasks::add, tasks::add);
        Store store = LogStore.open(FileDisk.at(folder), StoreConfig.tiny(4), threads, new SplittableRandom(1));
        store.replica(12).append(entry(0, "paid"));
        store.replica(12).append(entry(1, "shipped"));
        store.replica(12).commit(2);
        for (long millis = 0; !store.setAside(12, new OffsetRange(9, 0, 2), "acme.orders-3", false); millis += 100) {
            assertThat(millis).isLessThan(10_000);
            store.tick(millis);
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
        store.drop(12);
        store.close();
    }

    private static Entry entry(long offset, String text) {
        return new Entry(offset, 3, 1000, new Payload.Batch(9, batch(offset, text)));
    }

    private static BatchBytes batch(long offset, String text) {
        Header[] headers = {new RecordHeader("via", new byte[] {-1}), new RecordHeader("via", null)};
        var records = MemoryRecords.withRecords(
                offset, Compression.gzip().build(), 3, new SimpleRecord(7, null, text.getBytes(UTF_8), headers));
        return new BatchBytes(Utils.toArray(records.buffer()));
    }

    private Path file() {
        return folder.resolve("given-up-9-0-1-e3");
    }

    @Test
    void quarantinedMessagesArePrinted() {
        assertThat(run(0).lines()).containsExactly("acme.orders-3 0 paid", "acme.orders-3 1 shipped");
    }

    @Test
    void quarantinedMessagesAreWholeAsJson() throws IOException {
        var json = new ObjectMapper();

        assertThat(json.readTree(run(0, "--json").lines().findFirst().orElseThrow()))
                .isEqualTo(json.readTree("""
                {"partition": "acme.orders-3", "offset": 0, "timestamp": 7, "keyBase64": null, "valueBase64": "cGFpZA==",
                 "headers": [{"key": "via", "valueBase64": "/w=="}, {"key": "via", "valueBase64": null}]}"""));
    }

    @Test
    void aTransactionsMessagesAreShownWithItsOutcomeAndItsMarkerIsNot() throws IOException {
        List<String> texts = List.of("cancelled", "refunded", "pending");
        for (int i = 0; i < texts.size(); i++) {
            var records = MemoryRecords.withTransactionalRecords(
                    Compression.NONE,
                    7,
                    (short) 0,
                    i,
                    new SimpleRecord(texts.get(i).getBytes(UTF_8)));
            append(new BatchBytes(Utils.toArray(records.buffer())), 2 + 2 * i);
            if (i < 2) {
                append(new Marker(7, 0, i == 1).toBatch(), 3 + 2 * i);
            }
        }

        assertThat(run(0).lines().skip(2))
                .containsExactly(
                        "acme.orders-3 2 [aborted] cancelled",
                        "acme.orders-3 4 [committed] refunded",
                        "acme.orders-3 6 [undecided] pending");
    }

    private void append(BatchBytes batch, int offset) throws IOException {
        batch.stamp(offset, 3);
        Files.write(file(), batch.array(), StandardOpenOption.APPEND);
    }

    @Test
    void itFailsAtDamage() throws IOException {
        byte[] whole = Files.readAllBytes(file());
        Files.write(file(), Arrays.copyOf(whole, whole.length - 1));

        assertThat(run(1).lines()).containsExactly("acme.orders-3 0 paid");
    }

    @Test
    void messagesThatWereLeftInTheBucketArePrintedOnceEach() throws IOException {
        upload(1, 9, 0, "paid", "shipped");
        upload(2, 9, 1, "shipped", "delivered");
        upload(3, 10, 0, "another partition's");
        upload(4, 9, 2, "returned in another history");

        assertThat(run(bucket(), 0, "--partition-id", "9").lines())
                .containsExactly("9 0 paid", "9 1 shipped", "9 2 delivered", "9 2 returned in another history");
        assertThat(run(bucket(), 1, "--partition-id", "11")).isEmpty();
        assertThat(run(bucket(), 1)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 40})
    void anObjectThatIsCutShortFailsTheCommandAfterTheOthersMessages(int bytesLeft) throws IOException {
        Path cut = upload(1, 9, 0, "paid");
        upload(2, 9, 1, "shipped");
        Files.write(cut, Arrays.copyOf(Files.readAllBytes(cut), bytesLeft));

        assertThat(run(bucket(), 1, "--partition-id", "9").lines()).containsExactly("9 1 shipped");
    }

    private Path bucket() {
        return folder.resolve("bucket");
    }

    private Path upload(long sequence, long piece, long firstOffset, String... texts) throws IOException {
        var name = new ObjectName(-5, 12, 3, 77, sequence);
        var writer = new ObjectWriter(name, 100);
        long offset = firstOffset;
        long bytesBefore = 0;
        for (String text : texts) {
            BatchBytes batch = batch(offset++, text);
            writer.add(new PieceKey(piece, 0), new CommittedBatch(piece, 1000, bytesBefore, batch));
            bytesBefore += batch.length();
        }
        Path file = bucket().resolve("production").resolve(name.key());
        Files.createDirectories(file.getParent());
        try (var out = Files.newOutputStream(file)) {
            for (ByteBuffer part : writer.finish().object().parts()) {
                out.write(Utils.toArray(part));
            }
        }
        return file;
    }

    private String run(int expectedExitCode, String... options) {
        return run(file(), expectedExitCode, options);
    }

    private String run(Path source, int expectedExitCode, String... options) {
        String[] args = Stream.concat(Stream.of("journal", "given-up", source.toString()), Stream.of(options))
                .toArray(String[]::new);
        PrintStream original = System.out;
        var printed = new ByteArrayOutputStream();
        System.setOut(new PrintStream(printed, true, UTF_8));
        try {
            assertThat(Quire.commandLine().execute(args)).isEqualTo(expectedExitCode);
        } finally {
            System.setOut(original);
        }
        return printed.toString(UTF_8);
    }
}
