package quire.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import quire.model.Outcome;
import quire.model.metadata.AdminCommand;
import quire.spi.BucketSettings;

/** Keeps what a cluster has acknowledged and deleted, and holds a restore to that. */
abstract class RestoreStory {
    static final long PERIOD_MILLIS = 3000;
    static final BucketSettings SETTINGS = new BucketSettings(500, PERIOD_MILLIS, 16 << 10, 2 << 10, 1 << 20, 600_000);
    static final Map<String, String> COMPACTED =
            Map.of("cleanup.policy", "compact,delete", "max.compaction.lag.ms", "500");

    record Message(SimulatedPartition partition, String topic, long offset, String key, long acknowledgedMillis) {}

    /** Of all that lies before the offset. */
    record Deletion(SimulatedPartition partition, long offset, long askedMillis) {}

    final List<Message> messages = new ArrayList<>();
    final List<Deletion> deletions = new ArrayList<>();

    static SimulatedCluster start(long seed) {
        return SimulatedCluster.withNodes(3).seed(seed).bucket(SETTINGS).start();
    }

    void write(SimulatedPartition partition) {
        String key = "key" + messages.size() % 7;
        Attempt attempt = partition.produce(key + "=" + partition + " " + messages.size());
        if (attempt.awaitOutcome() == Outcome.OK) {
            messages.add(new Message(
                    partition,
                    partition.topic().name(),
                    attempt.awaitAcknowledged(),
                    key,
                    partition.cluster.wallMillis()));
        }
    }

    void writeFor(long millis, SimulatedPartition... partitions) {
        for (long passed = 0; passed < millis; passed += 100) {
            Stream.of(partitions).forEach(this::write);
            partitions[0].cluster.runFor(ofMillis(100));
        }
    }

    void deleteTopic(SimulatedPartition partition) {
        deletions.add(new Deletion(partition, Long.MAX_VALUE, partition.cluster.wallMillis()));
        partition.cluster.administer(
                new AdminCommand.DeleteTopic(partition.topic().number()));
    }

    void deleteRecords(SimulatedPartition partition, long offset) {
        partition.cluster.runUntil(partition::isServed, ofSeconds(60));
        deletions.add(new Deletion(partition, offset, partition.cluster.wallMillis()));
        var _ = partition.trimVia(partition.leader(), offset);
        partition.cluster.runFor(ofMillis(200));
    }

    static Remains.Restored restore(SimulatedCluster old, OptionalLong asOfMillis) {
        return Remains.of(old).restore(-1, asOfMillis, BackupWorkload::keepingAll);
    }

    void assertComplete(Remains.Restored restored) {
        assertComplete(restored, restored.cluster().partitions());
    }

    /** @param readable the others have holes, at which a consumer would wait */
    void assertComplete(Remains.Restored restored, List<SimulatedPartition> readable) {
        Map<Long, NavigableMap<Long, KeyedRecord>> read = new HashMap<>();
        readable.forEach(partition -> read.put(partition.id(), Remains.readAll(partition)));
        assertThat(messages.stream()
                        .filter(message -> message.acknowledgedMillis < restored.completeMillis())
                        .filter(message ->
                                restored.missing().stream().noneMatch(line -> line.startsWith(message.topic + ":")))
                        .filter(message -> deletions.stream()
                                .noneMatch(deletion -> deletion.partition == message.partition
                                        && deletion.offset > message.offset
                                        && deletion.askedMillis < restored.completeMillis()))
                        .filter(message ->
                                read
                                        .getOrDefault(message.partition.id(), new TreeMap<>())
                                        .tailMap(message.offset)
                                        .values()
                                        .stream()
                                        .noneMatch(record -> record.offset() == message.offset
                                                || (message.topic.contains("table")
                                                        && record.text().startsWith(message.key)))))
                .isEmpty();
    }
}
