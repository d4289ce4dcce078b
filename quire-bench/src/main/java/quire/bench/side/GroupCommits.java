package quire.bench.side;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import quire.bench.wire.Cluster;
import quire.bench.wire.ErrorCodes;
import quire.bench.wire.RequestSender;

/**
 * Groups that each commit a rising number for all of one tenant's partitions. Before each commit, and at the end, a
 * group reads its offsets back: they must be what it was last told had been saved. The wait covers both steps.
 *
 * <p>The groups have no members, like consumers that assign their own partitions, so nothing rebalances.
 *
 * <p>A wait includes the backlog that an outage leaves. {@code longestShardGapMs} doesn't: it is the longest that a partition of the
 * offsets topic confirmed no commit, which tells something only if each has many groups.
 */
final class GroupCommits extends SideLoad {
    /** They only look for coordinators, which would connect each shard's own client to every node. */
    private static final int FINDERS = 32;

    private final List<Group> groups;
    private final long intervalNanos;
    private final AtomicLongArray lastCommitNanos;

    GroupCommits(SideLoads shared, int count, Duration interval) {
        super(shared);
        intervalNanos = interval.toNanos();
        // The first request makes a new cluster create its offsets topic, which is no part of a commit's wait.
        shared.cluster.coordinatorOf(idOf(0));
        var offsetsTopic = shared.cluster
                .metadata(List.of(Topic.GROUP_METADATA_TOPIC_NAME))
                .topics()
                .iterator()
                .next();
        long[] byShard = new long[Math.max(1, offsetsTopic.partitions().size())];
        Arrays.fill(byShard, System.nanoTime());
        lastCommitNanos = new AtomicLongArray(byShard);
        // A connection's requests are served one by one, so one that waits for its shard to load would hold up other
        // shards'.
        List<RequestSender> callers = newCallers(byShard.length);
        List<RequestSender> finders = newCallers(FINDERS);
        groups = IntStream.range(0, count)
                .mapToObj(number -> new Group(number, callers, finders.get(number % FINDERS)))
                .toList();
        groups.getFirst().readBack();
    }

    private List<RequestSender> newCallers(int count) {
        return Stream.generate(shared::newCaller).limit(count).toList();
    }

    private Cluster.Topic topicOf(int group) {
        return shared.layout.topic(shared.groupNumber(group) % shared.layout.tenants());
    }

    private String idOf(int group) {
        return topicOf(group).name() + "-group" + shared.groupNumber(group);
    }

    @Override
    void begin(long measureFrom) {
        long start = System.nanoTime();
        for (int number = 0; number < groups.size(); number++) {
            Group group = groups.get(number);
            long first = start + intervalNanos * number / groups.size();
            spawn(() -> {
                for (long due = first; awaitDue(due); due += intervalNanos) {
                    group.readBack();
                    group.commit();
                    done(due);
                }
                // Not before the trial is over, or a late loss would go unseen and this would add to the load.
                awaitEnd();
                group.readBack();
            });
        }
    }

    private final class Group {
        private final String id;
        private final Cluster.Topic topic;
        private final List<Integer> partitions;
        private final int shard;
        private final RequestSender sender;
        private final RequestSender finder;
        private @Nullable InetSocketAddress coordinator;
        private long committed = -1;

        Group(int number, List<RequestSender> callersByShard, RequestSender finder) {
            this.finder = finder;
            topic = topicOf(number);
            id = idOf(number);
            shard = Utils.abs(id.hashCode()) % callersByShard.size();
            sender = callersByShard.get(shard);
            partitions = IntStream.range(0, topic.partitions()).boxed().toList();
        }

        void readBack() {
            var asked = new OffsetFetchRequestTopics().setName(topic.name()).setPartitionIndexes(partitions);
            var request = new OffsetFetchRequestData()
                    .setGroups(
                            List.of(new OffsetFetchRequestGroup().setGroupId(id).setTopics(List.of(asked))));
            var offsets = retry(node -> sender.call(node, request, new OffsetFetchResponseData())
                            .map(response -> response.groups().getFirst())
                            .filter(group -> ErrorCodes.succeeded(group.errorCode(), "read the offsets of " + id))
                            .map(group -> group.topics().getFirst().partitions())
                            .filter(answers -> answers.stream()
                                    .allMatch(answer ->
                                            ErrorCodes.succeeded(answer.errorCode(), "read the offsets of " + id))))
                    .stream()
                    .mapToLong(OffsetFetchResponsePartitions::committedOffset)
                    .summaryStatistics();
            if (offsets.getMin() < committed) {
                violation("wentBackwards");
            }
            committed = Math.max(committed, offsets.getMax());
        }

        void commit() {
            var offsets = partitions.stream()
                    .map(index -> new OffsetCommitRequestPartition()
                            .setPartitionIndex(index)
                            .setCommittedOffset(committed + 1))
                    .toList();
            var request = new OffsetCommitRequestData()
                    .setGroupId(id)
                    .setTopics(List.of(
                            new OffsetCommitRequestTopic().setName(topic.name()).setPartitions(offsets)));
            retry(node -> sender.call(node, request, new OffsetCommitResponseData())
                    .filter(response -> response.topics().getFirst().partitions().stream()
                            .allMatch(answer -> ErrorCodes.succeeded(answer.errorCode(), "commit for " + id))));
            committed++;
            noteMillisSince("longestShardGapMs", lastCommitNanos.getAndSet(shard, System.nanoTime()));
        }

        private <T> T retry(Function<InetSocketAddress, Optional<T>> attempt) {
            while (true) {
                if (coordinator == null) {
                    coordinator = shared.cluster.coordinatorOf(id, finder);
                }
                Optional<T> answer = attempt.apply(coordinator);
                if (answer.isPresent()) {
                    return answer.get();
                }
                coordinator = null;
                backOff();
            }
        }
    }
}
