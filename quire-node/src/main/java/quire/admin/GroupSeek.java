package quire.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;
import quire.http.ApiException;

/**
 * Moves the committed offsets of a group that has no members.
 *
 * @param place see {@link Offsets#ofPlace}
 * @param topics none for those in which the group has committed
 * @param onlyPartitions none for all
 * @param backOnly skips nothing: it leaves a partition that is behind the place, and begins one with no commit at its start
 */
public record GroupSeek(
        String group,
        String place,
        List<String> topics,
        List<Integer> onlyPartitions,
        boolean backOnly,
        boolean dryRun) {
    public record Move(
            String topic, int partition, @Nullable Long from, long to) {}

    public List<Move> run(Admin admin, ClientFactory clients) throws InterruptedException {
        return run(admin, clients, () -> {});
    }

    /** @param requireWanted throws if whoever asked has given up. It is run before the commit, and for as long as that is being tried. */
    public List<Move> run(Admin admin, ClientFactory clients, Runnable requireWanted) throws InterruptedException {
        try (var calls = new GroupCalls(admin, clients)) {
            return run(admin, calls, requireWanted);
        }
    }

    private List<Move> run(Admin admin, GroupCalls calls, Runnable requireWanted) throws InterruptedException {
        var commits = calls.commits(group);
        Map<TopicPartition, Long> committed = Offsets.of(commits);
        var moves = new ArrayList<Move>();
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();

        Set<TopicPartition> partitions = partitions(admin, commits.keySet());
        Map<TopicPartition, Long> targets = Offsets.ofPlace(place, admin, partitions);
        if (backOnly) {
            Map<TopicPartition, Long> unread = Offsets.at(OffsetSpec.earliest(), admin, partitions);
            unread.putAll(committed);
            targets.replaceAll((at, target) -> Math.min(target, unread.getOrDefault(at, 0L)));
        }
        targets.forEach((at, offset) -> {
            moves.add(new Move(at.topic(), at.partition(), committed.get(at), offset));
            // A commit keeps its epoch, by which Java's consumer notices that messages before it were lost.
            if (!backOnly
                    || !(commits.get(at) instanceof OffsetFetchResponsePartitions commit)
                    || commit.committedOffset() < 0) {
                offsets.put(at, new OffsetAndMetadata(offset));
            } else if (offset < commit.committedOffset()) {
                offsets.put(
                        at,
                        new OffsetAndMetadata(offset, RequestUtils.getLeaderEpoch(commit.committedLeaderEpoch()), ""));
            }
        });
        if (!dryRun && offsets.isEmpty()) {
            requireNoMembers(calls);
        } else if (!dryRun) {
            try {
                requireWanted.run();
                Answers.await(admin.alterConsumerGroupOffsets(group, offsets).all(), requireWanted);
            } catch (UnknownMemberIdException e) {
                throw GroupDetails.stillActive(group);
            }
        }
        return moves;
    }

    /** They may be beyond their commits, so the operator mustn't hear that there was nothing to move. */
    private void requireNoMembers(GroupCalls calls) throws InterruptedException {
        if (calls.members(group).stream().anyMatch(found -> !found.members().isEmpty())) {
            throw GroupDetails.stillActive(group);
        }
    }

    private Set<TopicPartition> partitions(Admin admin, Set<TopicPartition> committed) throws InterruptedException {
        Set<TopicPartition> partitions = new HashSet<>();
        if (topics.isEmpty()) {
            PartitionCounts.fetch(
                            admin,
                            committed.stream()
                                    .map(TopicPartition::topic)
                                    .distinct()
                                    .toList())
                    .all()
                    .forEach(partitions::add);
        }
        for (String topic : topics) {
            TopicDetails.describe(admin, topic)
                    .partitions()
                    .forEach(each -> partitions.add(new TopicPartition(topic, each.partition())));
        }
        if (partitions.isEmpty()) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "group " + group + " has committed nothing; name what it reads with --topic");
        }
        partitions.removeIf(each -> !onlyPartitions.isEmpty() && !onlyPartitions.contains(each.partition()));
        if (partitions.isEmpty()) {
            throw new ApiException(ApiException.CONFLICT, "none of the topics has a partition in " + onlyPartitions);
        }
        return partitions;
    }
}
