package quire.admin;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.delivery.QueueSettings;
import quire.http.ApiException;
import quire.input.InputException;

/** Makes a share group that loses no job, with its topics, and changes its settings. After a failure it can be run again. */
public record QueueSetup(Admin admin, ClientFactory clients, String group) {
    public static final String DEAD_LETTER_SUFFIX = "-dead";

    private static final String START = "share.auto.offset.reset";

    /** @param deadLetterTopic empty if it has none */
    public record Created(String queue, String topic, int partitions, String deadLetterTopic) {}

    /**
     * The group begins at the topic's oldest message, so its jobs are counted before it has a worker.
     *
     * @param topic is made unless it exists, like the dead-letter topic
     * @param partitions null for the topic's own, or the nodes' default
     * @param chosen settings that replace the safe ones. An empty dead-letter topic stands for none.
     */
    public Created create(String topic, @Nullable Integer partitions, Map<String, String> chosen)
            throws InterruptedException {
        if (chosen.containsKey(START)) {
            throw new InputException("a new queue begins at its topic's oldest message, so it takes no " + START);
        }
        requireFreeName();
        var settings = new LinkedHashMap<>(Map.of(
                START,
                "earliest",
                QueueSettings.ISOLATION,
                "read_committed",
                QueueSettings.DEAD_LETTER_TOPIC,
                group + DEAD_LETTER_SUFFIX));
        settings.putAll(chosen);
        String deadLetterTopic = settings.getOrDefault(QueueSettings.DEAD_LETTER_TOPIC, "");
        requireApart(deadLetterTopic, List.of(topic));
        validate(settings, List.of());

        Predicate<String> exists = clients.visibleTopics(admin);
        if (partitions != null && exists.test(topic) && partitions != partitionsOf(topic)) {
            throw new ApiException(
                    ApiException.CONFLICT, "topic " + topic + " exists, with another count of partitions");
        }
        createMissing(
                exists,
                new NewTopic(topic, Optional.ofNullable(partitions), Optional.empty()),
                lettersTopic(deadLetterTopic));
        configure(settings, List.of(), false);

        int count = partitionsOf(topic);
        List<TopicPartition> all = IntStream.range(0, count)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        Answers.await(admin.alterShareGroupOffsets(group, Offsets.at(OffsetSpec.earliest(), admin, all))
                .all());
        return new Created(group, topic, count, deadLetterTopic);
    }

    /** A new dead-letter topic is made unless it exists. */
    public void alter(Map<String, String> set, Collection<String> unset) throws InterruptedException {
        QueueReport queue = QueueReport.fetchAny(admin, clients, group);
        if (queue.sqs()) {
            throw new ApiException(
                    ApiException.CONFLICT, group + " is an SQS queue, so change it with SetQueueAttributes");
        }
        requireApart(
                set.getOrDefault(QueueSettings.DEAD_LETTER_TOPIC, ""),
                queue.partitions().stream().map(QueueReport.OfPartition::topic).toList());
        validate(set, unset);
        if (set.get(QueueSettings.DEAD_LETTER_TOPIC) instanceof String topic) {
            createMissing(clients.visibleTopics(admin), lettersTopic(topic));
        }
        configure(set, unset, false);
    }

    /** Starting a group that has begun would deliver its finished jobs again. */
    private void requireFreeName() throws InterruptedException {
        try (var calls = new GroupCalls(admin, clients)) {
            Optional<Integer> workers = calls.workerCount(group);
            if (workers.isPresent()
                    && (workers.get() > 0 || !calls.queues(group).isEmpty())) {
                throw new ApiException(ApiException.CONFLICT, "queue " + group + " already exists");
            }
            if (workers.isEmpty() && calls.members(group).isPresent()) {
                throw new ApiException(ApiException.CONFLICT, "a consumer group has the name " + group);
            }
            if (!calls.sqsQueues(List.of(group)).isEmpty()) {
                throw new ApiException(ApiException.CONFLICT, "an SQS queue has the name " + group);
            }
        }
    }

    private static void requireApart(String deadLetterTopic, List<String> topics) {
        if (!deadLetterTopic.isEmpty() && topics.contains(deadLetterTopic)) {
            throw new InputException(
                    "the queue reads " + deadLetterTopic + ", so its dead letters would come to it again");
        }
    }

    /** So that a mistake leaves no topic behind. The dead-letter topic may not exist yet. */
    private void validate(Map<String, String> set, Collection<String> unset) throws InterruptedException {
        var others = new LinkedHashMap<>(set);
        others.remove(QueueSettings.DEAD_LETTER_TOPIC);
        configure(others, unset, true);
    }

    private void configure(Map<String, String> set, Collection<String> unset, boolean validateOnly)
            throws InterruptedException {
        Answers.await(admin.incrementalAlterConfigs(
                        Map.of(new ConfigResource(ConfigResource.Type.GROUP, group), SettingChanges.of(set, unset)),
                        new AlterConfigsOptions().validateOnly(validateOnly))
                .all());
    }

    private static NewTopic lettersTopic(String name) {
        return new NewTopic(name, Optional.of(1), Optional.empty());
    }

    /** It asks for nothing that would be refused, since a tenant is shown its refusals, and may use topics that it may not create. */
    private void createMissing(Predicate<String> exists, NewTopic... wanted) throws InterruptedException {
        List<NewTopic> missing = Stream.of(wanted)
                .filter(topic -> !topic.name().isEmpty() && !exists.test(topic.name()))
                .toList();
        Answers.await(admin.createTopics(missing, new CreateTopicsOptions().validateOnly(true))
                .all());
        Answers.await(admin.createTopics(missing).all());
    }

    private int partitionsOf(String topic) throws InterruptedException {
        return TopicDetails.describe(admin, topic).partitions().size();
    }
}
