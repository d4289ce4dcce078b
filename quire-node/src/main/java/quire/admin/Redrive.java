package quire.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import quire.feature.queues.delivery.QueueSettings;
import quire.http.ApiException;
import quire.model.entry.BatchBytes;

/** Writes a share group's dead letters to the partitions that they came from. The consumer group GROUP-redrive remembers which it has. */
public final class Redrive {
    /** @param finished whether no dead letter is left that was there when it began */
    public record Result(
            String group, String deadLetterTopic, long redriven, long notTheGroups, boolean dryRun, boolean finished) {}

    private final String group;
    private final long most;
    private final boolean isDryRun;
    private final ReadLimits limits;
    private long redriven;
    private long others;

    public Redrive(String group, long most, boolean isDryRun, ReadLimits limits) {
        this.group = group;
        this.most = most;
        this.isDryRun = isDryRun;
        this.limits = limits;
    }

    /** Empty if it has none. */
    public static String deadLetterTopic(Admin admin, String group) throws InterruptedException {
        var resource = new ConfigResource(ConfigResource.Type.GROUP, group);
        return Objects.requireNonNull(
                        Answers.await(admin.describeConfigs(List.of(resource)).all())
                                .get(resource))
                .get(QueueSettings.DEAD_LETTER_TOPIC)
                .value();
    }

    /** It stops at the present ends, or messages that die again would go round for ever. */
    public Result run(Admin admin, ClientFactory clients) throws InterruptedException {
        var origins = new LetterOrigins(
                group,
                QueueReport.fetch(admin, clients, group).partitions().stream()
                        .map(each -> new TopicPartition(each.topic(), each.partition()))
                        .collect(Collectors.toSet()));
        String topic = deadLetterTopic(admin, group);
        if (topic.isEmpty()) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "group " + group + " has no dead-letter topic; its setting " + QueueSettings.DEAD_LETTER_TOPIC
                            + " names one");
        }
        boolean isFinished = true;
        try (var letters = new TopicReader(admin, clients, topic, limits);
                Producer<byte[], byte[]> producer =
                        clients.producer(Map.of("max.request.size", BatchBytes.MAX_BYTES))) {
            Map<TopicPartition, Long> done = Offsets.committed(admin, group + "-redrive");
            Map<TopicPartition, Long> starts = Offsets.at(OffsetSpec.earliest(), admin, letters.partitions());
            for (var end :
                    Offsets.at(OffsetSpec.latest(), admin, letters.partitions()).entrySet()) {
                TopicPartition partition = end.getKey();
                long offset = Math.max(starts.getOrDefault(partition, 0L), done.getOrDefault(partition, 0L));
                if (offset < end.getValue()) {
                    // First, so that a login that may not commit writes nothing that the next run would write again.
                    remember(admin, partition, offset);
                }
                while (offset < end.getValue() && redriven < most && !limits.isOverdue()) {
                    List<Future<?>> sent = new ArrayList<>();
                    offset = letters.readSome(partition, offset, end.getValue(), letter -> {
                        Optional<ProducerRecord<byte[], byte[]>> original = origins.restore(letter);
                        redriven += original.isPresent() ? 1 : 0;
                        others += original.isPresent() ? 0 : 1;
                        original.filter(_ -> !isDryRun).map(producer::send).ifPresent(sent::add);
                        return redriven < most && !limits.isOverdue();
                    });
                    for (Future<?> each : sent) {
                        Answers.await(each);
                    }
                    remember(admin, partition, offset);
                }
                isFinished &= offset >= end.getValue();
            }
        }
        return new Result(group, topic, redriven, others, isDryRun, isFinished);
    }

    private void remember(Admin admin, TopicPartition partition, long offset) throws InterruptedException {
        if (!isDryRun) {
            Answers.await(admin.alterConsumerGroupOffsets(
                            group + "-redrive", Map.of(partition, new OffsetAndMetadata(offset)))
                    .all());
        }
    }
}
