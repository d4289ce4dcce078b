package quire.simulator;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.model.PieceIds;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Topic;

/**
 * Whatever the bucket has lost or damaged, and wherever a copying of it was cut, a restore is whole to its stated time or says what is
 * missing. {@code -Drestore.seeds=1000} runs more seeds, and {@code -Drestore.first} others.
 */
class RestoreProofTest extends RestoreStory {
    private final List<SimulatedPartition> live = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(0);

    /** A restore doesn't read ordinary topics' messages, so only {@code quire tier verify} can name a wrong bit among them. */
    private boolean hasFlippedBits;

    static IntStream seeds() {
        int first = Integer.getInteger("restore.first", 1);
        return IntStream.range(first, first + Integer.getInteger("restore.seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRestoreIsWholeToItsStatedTimeOrSaysWhatIsMissing(int seed) {
        random = new SplittableRandom(seed);
        SimulatedCluster old = start(seed);
        for (int i = 0; i < 3; i++) {
            live.addAll(old.createTopic("shop.orders" + i, 1 + i % 2, Map.of()));
            live.addAll(old.createTopic("shop.table" + i, 1 + i % 2, COMPACTED));
        }
        writeFor(PERIOD_MILLIS, live.stream().filter(_ -> random.nextInt(4) > 0).toArray(SimulatedPartition[]::new));
        work(old, 60);

        Remains remains = random.nextInt(3) == 0 ? copyUntilCut(old) : damaged(old);

        Remains.Restored restored;
        try {
            restored =
                    remains.restore(remains.successor(-seed), OptionalLong.empty(), true, BackupWorkload::keepingAll);
        } catch (RuntimeException refusal) {
            assertThat(refusal).hasMessageFindingMatch("has no backup|no cluster has used|/catalog/");
            return;
        }
        // Any partition may have been in a journal that has no backup.
        if (restored.missing().stream().noneMatch(line -> line.startsWith("journal "))) {
            check(restored);
        }
    }

    private void check(Remains.Restored restored) {
        SimulatedCluster cluster = restored.cluster();
        List<String> named = new ArrayList<>(restored.missing());
        // Only the catalog's backups have a deleted topic's name.
        if (named.stream().anyMatch(line -> line.matches("a (short-lived )?topic .*"))) {
            messages.stream()
                    .filter(message -> !live.contains(message.partition()))
                    .forEach(message -> named.add(message.topic() + ":"));
        }
        if (hasFlippedBits) {
            cluster.topology().journals().stream()
                    .flatMap(row -> Remains.verify(cluster, row.id()).stream())
                    .filter(fault -> !fault.why().contains("map"))
                    .flatMap(fault -> Stream.ofNullable(cluster.consensus
                            .committed()
                            .catalog()
                            .topicOfPartition(PieceIds.partitionOf(fault.pieceId()))))
                    .map(Topic::name)
                    .filter(topic -> topic.contains("orders"))
                    .forEach(topic -> named.add(topic + ":"));
        }
        assertComplete(
                new Remains.Restored(cluster, restored.completeMillis(), named),
                cluster.partitions().stream()
                        .filter(partition -> partition.topic().name().contains("table")
                                || named.stream()
                                        .noneMatch(line -> line.startsWith(
                                                partition.topic().name() + ":")))
                        .toList());
    }

    /** With lulls, in which the journals' maps are written out as runs. */
    private void work(SimulatedCluster old, int mostSteps) {
        for (int steps = random.nextInt(mostSteps / 4, mostSteps); steps > 0; steps--) {
            SimulatedPartition partition = live.get(random.nextInt(live.size()));
            write(partition);
            int journal = random.nextInt(old.topology().journals().size());
            switch (random.nextInt(100)) {
                case 0 -> {
                    if (partition.topic().partitionCount() == 1 && live.remove(partition)) {
                        deleteTopic(partition);
                    }
                }
                case 1 -> deleteRecords(partition, random.nextLong(partition.history.nextOffset() + 1));
                case 2 -> {
                    old.node(random.nextInt(3)).kill();
                    old.runFor(ofMillis(random.nextInt(2000)));
                    old.healAndSettle();
                }
                case 3, 4, 5, 6 -> {
                    old.administer(new AdminCommand.ConfigureTopic(
                            partition.topic().number(),
                            Map.of(Topic.MAX_MESSAGE_BYTES, "" + (100_000 + steps)),
                            List.of()));
                    old.runFor(ofMillis(random.nextLong(3 * PERIOD_MILLIS)));
                }
                case 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18 -> {
                    old.runFor(ofMillis(random.nextInt(1500)));
                    partition.requestMove(journal);
                }
                default -> old.runFor(ofMillis(random.nextInt(300)));
            }
        }
    }

    /** As docs/runbooks/lost-region.md has it, while the cluster runs on. Each step goes in the order of the keys. */
    private Remains copyUntilCut(SimulatedCluster old) {
        Map<String, byte[]> copy = new TreeMap<>();
        int steps = random.nextInt(2, 10);
        for (int step = 0; step < steps; step++) {
            boolean isOfBackups = step % 3 == 1;
            List<Map.Entry<String, byte[]>> fresh = Remains.of(old).objects().entrySet().stream()
                    .filter(object ->
                            object.getKey().contains("/backup/") == isOfBackups && !copy.containsKey(object.getKey()))
                    .toList();
            fresh.stream()
                    .limit(step == steps - 1 ? random.nextInt(fresh.size() + 1) : fresh.size())
                    .forEach(object -> copy.put(object.getKey(), object.getValue()));
            work(old, random.nextBoolean() ? 4 : 60);
        }
        Remains remains = Remains.of(old);
        remains.objects().clear();
        remains.objects().putAll(copy);
        return remains;
    }

    private Remains damaged(SimulatedCluster old) {
        work(old, 60);
        Remains remains = Remains.of(old);
        for (int blows = random.nextInt(1, 4); blows > 0; blows--) {
            String folder = "/" + random.nextInt(old.topology().journals().size()) + "/";
            Predicate<String> isBackup = key -> key.contains("/backup/");
            Stream<String> keys = List.copyOf(remains.objects().keySet()).stream();
            double share = random.nextDouble() * random.nextDouble();
            (switch (random.nextInt(6)) {
                        case 0 -> keys.filter(_ -> random.nextDouble() < share / 2);
                        case 1 ->
                            keys.filter(isBackup.negate())
                                    .filter(key -> key.contains(folder) && random.nextDouble() < 2 * share);
                        case 2 -> keys.filter(isBackup).filter(_ -> random.nextDouble() < share);
                        case 3 ->
                            keys.filter(isBackup)
                                    .filter(key -> key.contains(folder))
                                    .skip(1)
                                    .limit(random.nextInt(1, 20));
                        case 4 ->
                            keys.filter(key -> key.contains("/catalog/"))
                                    .skip(random.nextInt(2))
                                    .limit(random.nextInt(1, 5));
                        default ->
                            keys.filter(isBackup)
                                    .filter(key -> key.contains(folder))
                                    .limit(random.nextInt(1, 4));
                    })
                    .forEach(key -> strike(key, remains.objects()));
        }
        return remains;
    }

    private void strike(String key, Map<String, byte[]> objects) {
        byte[] bytes = objects.remove(key);
        if (bytes == null || bytes.length == 0) {
            return;
        }
        switch (random.nextInt(4)) {
            case 0 -> objects.put(key, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
            case 1 -> {
                byte[] flipped = bytes.clone();
                flipped[random.nextInt(bytes.length)] ^= 1;
                objects.put(key, flipped);
                hasFlippedBits |= !key.contains("/backup/");
            }
            default -> {}
        }
    }
}
