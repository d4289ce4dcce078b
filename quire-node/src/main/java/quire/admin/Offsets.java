package quire.admin;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import quire.input.InputException;

/** Offsets of partitions from many topics, in the order that people read them. */
public final class Offsets {
    public static final Comparator<TopicPartition> ORDER =
            Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition);

    private Offsets() {}

    public static Map<TopicPartition, Long> committed(Admin admin, String group) throws InterruptedException {
        Map<TopicPartition, Long> offsets = new TreeMap<>(ORDER);
        Answers.await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
                // The admin client gives null for a negative offset.
                .forEach((partition, commit) ->
                        offsets.compute(partition, (_, _) -> commit == null ? null : commit.offset()));
        return offsets;
    }

    /** Consumers take a negative offset for none. */
    static Map<TopicPartition, Long> of(Map<TopicPartition, OffsetFetchResponsePartitions> commits) {
        Map<TopicPartition, Long> offsets = new TreeMap<>(ORDER);
        commits.forEach((partition, commit) -> offsets.put(partition, commit.committedOffset()));
        offsets.values().removeIf(offset -> offset < 0);
        return offsets;
    }

    /** @param place start, end, a time, or an offset, which is kept within what each partition holds */
    static Map<TopicPartition, Long> ofPlace(String place, Admin admin, Collection<TopicPartition> partitions)
            throws InterruptedException {
        Map<TopicPartition, Long> starts = at(OffsetSpec.earliest(), admin, partitions);
        Map<TopicPartition, Long> targets = at(OffsetSpec.latest(), admin, partitions);
        if (place.equals("start")) {
            return starts;
        } else if (place.matches("\\d{1,18}")) {
            targets.replaceAll((at, end) -> Math.clamp(Long.parseLong(place), starts.getOrDefault(at, 0L), end));
        } else if (!place.equals("end")) {
            // A partition with no message since then stays at its end.
            at(OffsetSpec.forTimestamp(millisOf(place)), admin, partitions)
                    .forEach((at, offset) -> targets.computeIfPresent(at, (_, end) -> offset < 0 ? end : offset));
        }
        return targets;
    }

    /** Kafka gives negative times other meanings. */
    private static long millisOf(String place) {
        try {
            return Math.max(0, Instant.parse(place).toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException _) {
            throw new InputException(
                    "the place must be start, end, an offset or a time like 2027-01-04T09:00:00Z, not '" + place + "'");
        }
    }

    public static Map<TopicPartition, Long> at(OffsetSpec place, Admin admin, Collection<TopicPartition> partitions)
            throws InterruptedException {
        return at(_ -> place, admin, partitions);
    }

    public static Map<TopicPartition, Long> at(
            Function<TopicPartition, OffsetSpec> places, Admin admin, Collection<TopicPartition> partitions)
            throws InterruptedException {
        Map<TopicPartition, Long> offsets = new TreeMap<>(ORDER);
        Answers.await(admin.listOffsets(partitions.stream().collect(Collectors.toMap(partition -> partition, places)))
                        .all())
                .forEach((partition, found) -> offsets.put(partition, found.offset()));
        return offsets;
    }
}
