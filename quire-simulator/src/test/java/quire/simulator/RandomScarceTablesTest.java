package quire.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.model.metadata.AdminCommand;
import quire.spi.BucketSettings;

/**
 * A table is rewritten, moved and trimmed at random, and cleaned on disks that others keep too scarce for a copy of it. {@link CleaningHistory}
 * checks each swap, and this checks what is read and restored.
 */
class RandomScarceTablesTest {
    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("random.scarce.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyKeyKeepsItsLastValue(long seed) {
        var story = new Story(seed);
        for (int round = 0; round < 3; round++) {
            story.write();
            story.cleanOnScarceDisks();
        }
        story.finish();
    }

    private static final class Story {
        private final Random random;
        private final SimulatedCluster cluster;
        private final SimulatedPartition table;
        private final List<Integer> journals;
        private final boolean hasBackups;
        private final int keys;
        private final Map<String, KeyedRecord> latest = new TreeMap<>();
        private int writes;

        Story(long seed) {
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            hasBackups = seed % 2 == 1;
            keys = random.nextInt(12, 60);
            Blueprint blueprint = SimulatedCluster.withNodes(3).seed(seed);
            if (hasBackups) {
                blueprint.bucket(new BucketSettings(600_000, 1000, 16 << 10, 16 << 10, 1 << 20, 600_000));
            }
            cluster = blueprint.start();
            var settings = Map.of(
                    "cleanup.policy",
                    random.nextBoolean() ? "compact" : "compact,delete",
                    "max.compaction.lag.ms",
                    "100",
                    "delete.retention.ms",
                    "" + random.nextInt(100, 20_000));
            table = cluster.createTopic("bank.table", 1, settings).getFirst();
            // The room that counts as scarce goes by the size of the disk.
            cluster.createPartition("shop.orders").fill(300);
            journals = List.of(
                    table.journal(), cluster.createPartition("shop.invoices").journal());
        }

        void write() {
            holdCleaning(true);
            cluster.healAndSettle();
            cluster.runFor(ofSeconds(5));
            cluster.awaitPreferredLeaders();
            for (int bursts = random.nextInt(1, 4); bursts > 0; bursts--) {
                int first = random.nextInt(keys);
                int count = random.nextInt(1, keys + 1);
                IntStream.range(0, random.nextInt(10, 80)).forEach(_ -> put((first + random.nextInt(count)) % keys));
                if (random.nextInt(4) == 0) {
                    table.moveTo(journals.get(random.nextInt(2)));
                }
            }
        }

        private void put(int key) {
            String text = "key" + key + "=" + (random.nextInt(8) == 0 ? "" : writes++ + "x".repeat(2000));
            long offset = table.produce(text).awaitAcknowledged();
            var record = new KeyedRecord(offset, 0, 0, text);
            latest.put(record.key(), record);
        }

        void cleanOnScarceDisks() {
            keepScarceFor(3);
            // Followers tell of their room when they acknowledge something.
            table.produce("nudge=");
            holdCleaning(false);
            for (int step = 0; step < 6; step++) {
                keepScarceFor(random.nextInt(1, 6));
                cluster.runFor(ofMillis(random.nextInt(1000)));
                switch (random.nextInt(10)) {
                    case 0 -> cluster.node(random.nextInt(3)).restart();
                    case 1 -> table.requestMove(journals.get(random.nextInt(2)));
                    case 2 -> trim();
                    case 3, 4 -> restore();
                    default -> {}
                }
            }
            holdCleaning(true);
            cluster.healAndSettle();
            check(table.readRecords());
        }

        private void keepScarceFor(int seconds) {
            for (int second = 0; second < seconds; second++) {
                for (SimulatedNode node : cluster.nodes()) {
                    node.fillDisk(node.copyDisk().usedBytes() / random.nextInt(5, 7));
                }
                cluster.runFor(ofSeconds(1));
            }
        }

        private void trim() {
            if (table.isServed()) {
                long offset = random.nextLong(
                        table.startOffset(), (table.startOffset() + table.history.nextOffset()) / 2 + 1);
                table.trimVia(table.leader(), offset);
                latest.values().removeIf(record -> record.offset() < offset);
            }
        }

        /** The latest writes are seconds old, but the backups of a journal on a full disk may be older. */
        private void restore() {
            if (hasBackups) {
                Remains.Restored restored =
                        Remains.of(cluster).restore(-1, OptionalLong.empty(), BackupWorkload::keepingAll);
                Map<String, KeyedRecord> read = CleaningHistory.lastOfEachKey(
                        Remains.readAll(restored.cluster().partition(table.id()))
                                .values());
                long statedMicros =
                        (restored.completeMillis() - cluster.wallMillis()) * World.MILLI + cluster.world.now();
                latest.forEach((key, written) -> {
                    if (table.history.sentAt(written.offset()) + World.SECOND < statedMicros) {
                        assertHas(written, read);
                    }
                });
            }
        }

        private void check(Collection<KeyedRecord> records) {
            Map<String, KeyedRecord> read = CleaningHistory.lastOfEachKey(records);
            latest.values().forEach(written -> assertHas(written, read));
        }

        private static void assertHas(KeyedRecord written, Map<String, KeyedRecord> read) {
            KeyedRecord found = read.get(written.key());
            assertThat(found == null ? written.isTombstone() : found.offset() == written.offset())
                    .as("%s is the last of its key, and not %s", written, found)
                    .isTrue();
        }

        /** With room, all that earlier passes have left over goes too. */
        void finish() {
            holdCleaning(false);
            cluster.runFor(ofSeconds(120));
            List<KeyedRecord> read = table.readRecords();
            check(read);
            assertThat(read.stream().map(KeyedRecord::key)).doesNotHaveDuplicates();
            assertThat(read.subList(0, Math.max(0, read.size() - 1))).noneMatch(KeyedRecord::isTombstone);
        }

        private void holdCleaning(boolean holds) {
            cluster.administer(new AdminCommand.ConfigureTopic(
                    table.topic().number(), Map.of("min.compaction.lag.ms", holds ? "3600000" : "0"), List.of()));
        }
    }
}
