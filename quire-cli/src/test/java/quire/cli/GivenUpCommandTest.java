package quire.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.model.Entry;
import quire.model.OffsetRange;
import quire.model.Payload;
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
        var records = MemoryRecords.withRecords(
                offset, Compression.gzip().build(), 3, new SimpleRecord(text.getBytes(UTF_8)));
        return new Entry(offset, 3, 1000, new Payload.Batch(9, Utils.toArray(records.buffer())));
    }

    private Path file() {
        return folder.resolve("given-up-9-0-1-e3");
    }

    @Test
    void itPrintsThem() {
        assertThat(run(0).lines()).containsExactly("acme.orders-3 0 paid", "acme.orders-3 1 shipped");
    }

    @Test
    void itFailsAtDamage() throws IOException {
        byte[] whole = Files.readAllBytes(file());
        Files.write(file(), Arrays.copyOf(whole, whole.length - 1));

        assertThat(run(1).lines()).containsExactly("acme.orders-3 0 paid");
    }

    private String run(int expectedExitCode) {
        PrintStream original = System.out;
        var printed = new ByteArrayOutputStream();
        System.setOut(new PrintStream(printed, true, UTF_8));
        try {
            assertThat(Quire.commandLine().execute("journal", "given-up", file().toString()))
                    .isEqualTo(expectedExitCode);
        } finally {
            System.setOut(original);
        }
        return printed.toString(UTF_8);
    }
}
