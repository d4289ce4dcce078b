package quire.cli.topic;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.admin.Answers;
import quire.cli.support.CommandFailure;
import quire.cli.support.KafkaClients;
import quire.cli.support.MessagePrinter;
import quire.cli.support.StopRequest;

@Command(name = "consume", description = "Print a topic's messages, one to a line.", footer = """

        Examples:
          quire topic consume acme.orders --until-end
          quire topic consume acme.orders --partition 2 --from 1000 --count 5 --json
          quire topic consume acme.orders --group acme.billing""")
final class ConsumeCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final int QUIET_POLLS = 25;

    @Parameters(paramLabel = "TOPIC")
    String topic;

    @Option(
            names = {"-p", "--partition"},
            paramLabel = "N",
            description = "Default: all.")
    @Nullable
    Integer partition;

    @Option(names = "--from", paramLabel = "start|end|OFFSET", description = "Where to begin. Default: start.")
    String from = "start";

    @Option(
            names = {"-g", "--group"},
            paramLabel = "GROUP",
            description = "Join this group, resume from its offsets and commit what is printed.")
    @Nullable
    String group;

    @Option(
            names = {"-n", "--count"},
            paramLabel = "N",
            description = "Stop after this many messages.")
    long remaining = Long.MAX_VALUE;

    @Option(
            names = {"-e", "--until-end"},
            description = "Stop at the topic's present end, instead of waiting for more.")
    boolean untilEnd;

    @Option(
            names = "--json",
            description =
                    "Print each message as JSON, with its key and offset. Bytes that aren't UTF-8 come as keyBase64 or valueBase64.")
    boolean json;

    @Mixin
    KafkaClients clients;

    private final Membership membership = new Membership();

    /** Tells a member that has been given no partitions from one that is yet to be given its own. */
    private static final class Membership implements ConsumerRebalanceListener {
        boolean isSettled;

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            isSettled = false;
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            isSettled = true;
        }
    }

    @Override
    public Integer call() throws InterruptedException {
        boolean fromOffset = from.matches("\\d{1,18}");
        if (!fromOffset && !from.equals("start") && !from.equals("end")) {
            throw new CommandFailure(
                    CommandFailure.MISUSED, "--from takes start, end or an offset, not '" + from + "'");
        }
        if (group != null && (fromOffset || partition != null)) {
            throw new CommandFailure(
                    CommandFailure.MISUSED,
                    "a group chooses its own partitions and offsets; leave out --group or those");
        }
        try (var stop = new StopRequest();
                Consumer<byte[], byte[]> consumer = clients.consumer(consumerSettings(fromOffset));
                SameTopic same = untilEnd ? new SameTopic(topic, clients) : null) {
            List<TopicPartition> partitions = partitions(consumer);
            Map<TopicPartition, Long> ends = untilEnd ? consumer.endOffsets(partitions) : Map.of();
            if (group != null) {
                consumer.subscribe(List.of(topic), membership);
            } else {
                consumer.assign(partitions);
            }
            if (fromOffset) {
                partitions.forEach(each -> consumer.seek(each, Long.parseLong(from)));
            }
            printUntil(ends, consumer, same, stop);
        }
        return 0;
    }

    private Map<String, Object> consumerSettings(boolean fromOffset) {
        var settings = new HashMap<String, Object>();
        settings.put("enable.auto.commit", false);
        settings.put("auto.offset.reset", fromOffset ? "none" : from.equals("end") ? "latest" : "earliest");
        // Closing a consumer waits for the fetches that it has outstanding.
        settings.put("fetch.max.wait.ms", (int) POLL.toMillis());
        if (untilEnd && group == null) {
            // Each poll costs a look-up of the topic. A member, though, must print each within its poll interval.
            settings.put("max.poll.records", Integer.MAX_VALUE);
        }
        if (group != null) {
            settings.put("group.id", group);
            // After a commit to a frozen node, the search for its successor can go to that node too.
            settings.put("request.timeout.ms", 10_000);
        }
        return settings;
    }

    private List<TopicPartition> partitions(Consumer<?, ?> consumer) {
        List<TopicPartition> found = consumer.partitionsFor(topic).stream()
                .filter(info -> partition == null || partition == info.partition())
                .map(info -> new TopicPartition(topic, info.partition()))
                .toList();
        if (found.isEmpty()) {
            throw partition == null
                    ? Answers.noSuchTopic(topic)
                    : new CommandFailure("there is no partition " + partition + " of " + topic);
        }
        return found;
    }

    private void printUntil(
            Map<TopicPartition, Long> ends,
            Consumer<byte[], byte[]> consumer,
            @Nullable SameTopic same,
            StopRequest stop)
            throws InterruptedException {
        var printer = new MessagePrinter(json);
        int quietPolls = 0;
        while (remaining > 0 && !stop.hasCome() && !(untilEnd && hasReached(ends, consumer))) {
            var printed = new HashMap<TopicPartition, OffsetAndMetadata>();
            ConsumerRecords<byte[], byte[]> polled = consumer.poll(POLL);
            if (same != null && (!polled.isEmpty() || quietPolls == QUIET_POLLS - 1)) {
                same.require();
            }
            for (ConsumerRecord<byte[], byte[]> message : polled) {
                if (remaining-- <= 0) {
                    break;
                }
                printer.print(message);

                printed.put(
                        new TopicPartition(topic, message.partition()),
                        new OffsetAndMetadata(message.offset() + 1, message.leaderEpoch(), ""));
            }
            if (!printer.flush()) {
                return;
            }
            if (group != null && !printed.isEmpty()) {
                consumer.commitSync(printed);
            }
            quietPolls = printed.isEmpty() ? quietPolls + 1 : 0;
            if (untilEnd && quietPolls == QUIET_POLLS) {
                requireStillThere(ends, consumer);
                quietPolls = 0;
            }
        }
        // A position can also reach the end by being reset.
        if (same != null && quietPolls > 0) {
            same.require();
        }
    }

    /** A consumer waits for ever for a topic that is gone, or a cluster that is. */
    private void requireStillThere(Map<TopicPartition, Long> ends, Consumer<?, ?> consumer) {
        Map<TopicPartition, Long> now = consumer.endOffsets(partitions(consumer));
        if (ends.entrySet().stream().anyMatch(end -> now.getOrDefault(end.getKey(), 0L) < end.getValue())) {
            throw new CommandFailure(topic + " was deleted or lost messages while it was read");
        }
    }

    private boolean hasReached(Map<TopicPartition, Long> ends, Consumer<?, ?> consumer) throws InterruptedException {
        if (group != null && (!membership.isSettled || consumer.assignment().isEmpty())) {
            return membership.isSettled
                    && othersKeep(ends.keySet(), group, consumer.groupMetadata().memberId());
        }
        return consumer.assignment().stream().allMatch(each -> consumer.position(each) >= ends.getOrDefault(each, 0L));
    }

    /** A member also has no partitions while it waits for another to let go of them. */
    private boolean othersKeep(Set<TopicPartition> partitions, String groupId, String self)
            throws InterruptedException {
        try (Admin admin = clients.admin()) {
            ConsumerGroupDescription found = Objects.requireNonNull(
                    Answers.await(admin.describeConsumerGroups(List.of(groupId)).all())
                            .get(groupId));
            return found.groupState() == GroupState.STABLE
                    && found.members().stream()
                            .filter(member -> !member.consumerId().equals(self))
                            .flatMap(member -> member.assignment().topicPartitions().stream())
                            .collect(Collectors.toSet())
                            .containsAll(partitions);
        }
    }
}
