package quire.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Outcome;
import quire.model.metadata.Topic;
import quire.spi.BucketSettings;

/** The bucket has lost or damaged a part of a table or a groups' shard, which nobody could get past by deleting records. */
class DamagedBackupTest {
    private static final String TABLE = "shop.table";
    private static final String CLEANED = "shop.cleaned";
    private static final int ROWS = 30;

    private final SimulatedCluster old = SimulatedCluster.withNodes(3)
            .bucket(new BucketSettings(500, 300, 16 << 10, 2 << 10, 1 << 20, 120_000))
            .start();

    /** Each third lies in an object of its own, unless it has been cleaned. */
    private SimulatedPartition fill(String topic) {
        Map<String, String> settings = switch (topic) {
            case TABLE -> Map.of("cleanup.policy", "compact");
            case CLEANED -> Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "500");
            default -> Map.of(Topic.RETENTION_MS, "-1");
        };
        SimulatedPartition partition = old.createTopic(topic, 1, settings).getFirst();
        for (int i = 0; i < ROWS; i++) {
            partition.produce(row(i)).awaitAcknowledged();
            old.runFor(ofSeconds(i % 10 == 9 ? 3 : 0));
        }
        return partition;
    }

    /** All of them don't fit in one object. */
    private static String row(int number) {
        return "key%02d=value%02d".formatted(number, number) + ".".repeat(1200);
    }

    private static void flipABitOf(String text, Map<String, byte[]> objects) {
        objects.replaceAll((_, bytes) -> {
            byte[] changed = bytes.clone();
            int at = new String(bytes, ISO_8859_1).indexOf(text);
            if (at >= 0) {
                changed[at] ^= 1;
            }
            return changed;
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {TABLE, CLEANED, Topic.GROUPS})
    void aRestoreNamesATopicWithAFlippedBit(String topic) {
        fill(topic);
        Remains remains = Remains.of(old);
        flipABitOf(row(25), remains.objects());
        SimulatedCluster fresh = remains.successor(-1);

        assertThatThrownBy(() -> remains.restore(fresh, OptionalLong.empty(), false, UnaryOperator.identity()))
                .hasMessageContaining("nothing has been changed");
    }

    @Test
    void aTakeOverKeepsTheOldBackupsIfATableHasBeenDamagedSinceTheRestore() {
        fill(TABLE);
        SimulatedCluster restored = Remains.of(old)
                .restore(-1, OptionalLong.empty(), UnaryOperator.identity())
                .cluster();
        restored.runFor(ofSeconds(3));
        flipABitOf(row(25), restored.bucket().objects());

        assertThatThrownBy(() -> Remains.takeOver(restored)).hasMessageContaining("aren't whole yet");
    }

    @ParameterizedTest
    @CsvSource({
        TABLE + ", 25, false",
        TABLE + ", 25, true",
        TABLE + ", 5, false",
        TABLE + ", 15, true",
        CLEANED + ", 25, false",
        CLEANED + ", 5, true",
        Topic.GROUPS + ", 25, true",
        Topic.GROUPS + ", 5, false"
    })
    void aRestoreThatAcceptsTheLossServesWhatItKeepsAndCanTakeThePrefixOver(String topic, int struck, boolean isLost) {
        long id = fill(topic).id();
        Remains remains = Remains.of(old);
        if (isLost) {
            remains.objects().values().removeIf(bytes -> new String(bytes, ISO_8859_1).contains(row(struck)));
        } else {
            flipABitOf(row(struck), remains.objects());
        }

        Remains.Restored restored =
                remains.restore(remains.successor(-1), OptionalLong.empty(), true, UnaryOperator.identity());

        assertThat(restored.missing()).singleElement().asString().startsWith(topic + ":");
        SimulatedPartition partition = restored.cluster().partition(id);
        restored.cluster().runUntil(() -> partition.produce("new=1").awaitOutcome() == Outcome.OK, ofSeconds(30));
        List<String> read = Remains.readAll(partition).values().stream()
                .map(KeyedRecord::text)
                .toList();
        assertThat(read).doesNotContain(row(struck)).endsWith("new=1");
        // A cleaning packs the rows anew, into one object with 24 of them and one with the other 6.
        int keptCount = topic.equals(CLEANED) ? 6 : struck == 15 ? 10 : 20;
        int firstKept = struck < 10 ? ROWS - keptCount : 0;
        assertThat(read)
                .doesNotHaveDuplicates()
                .containsSequence(IntStream.range(firstKept, firstKept + keptCount)
                        .mapToObj(DamagedBackupTest::row)
                        .toList());
        restored.cluster().runFor(ofSeconds(3));
        Remains.takeOver(restored.cluster());
        assertThat(Remains.readAll(partition).values()).map(KeyedRecord::text).isEqualTo(read);
    }
}
