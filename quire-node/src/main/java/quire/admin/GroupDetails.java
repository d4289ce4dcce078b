package quire.admin;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.jspecify.annotations.Nullable;
import quire.http.ApiException;
import quire.kafka.api.query.MessageCount;
import quire.kafka.names.TopicNames;

/** A consumer group's members, offsets and lag. */
public record GroupDetails(
        String group,
        String protocol,
        String state,
        int coordinator,
        long lag,
        List<Member> members,
        List<Partition> partitions) {

    /** The part of the lag that is certain. Only its consumers know where they began in a partition that has no commit. */
    public long committedLag() {
        return partitions.stream()
                .filter(partition -> partition.committed() != null)
                .mapToLong(Partition::lag)
                .sum();
    }

    public record Member(String id, String client, String host) {
        /** Clients choose their ids, of up to 32 KiB. */
        private static final int LONGEST_ID = 400;

        public Member {
            id = shortened(id);
            client = shortened(client);
        }

        /** A member's id ends in its unique part. */
        private static String shortened(String id) {
            return id.length() <= LONGEST_ID
                    ? id
                    : id.substring(0, LONGEST_ID / 2) + "..." + id.substring(id.length() - LONGEST_ID / 2);
        }
    }

    /**
     * @param committed null if the group has committed nothing here, or a negative offset
     * @param lag the messages that are still retained and not yet committed
     * @param member the id of the member that reads it now, if any
     */
    public record Partition(
            String topic,
            int partition,
            @Nullable Long committed,
            long end,
            long lag,
            @Nullable String member) {}

    public static GroupDetails fetch(Admin admin, ClientFactory clients, String group) throws InterruptedException {
        try (var calls = new GroupCalls(admin, clients)) {
            // Before the ends, so that a busy group can't seem to be ahead of them.
            var commits = calls.commits(group);
            GroupMembers members = calls.members(group).orElseThrow(() -> noSuchGroup(group));
            Set<String> topics =
                    commits.keySet().stream().map(TopicPartition::topic).collect(Collectors.toCollection(HashSet::new));
            if (!members.members().isEmpty()) {
                Predicate<String> isVisible = clients.visibleTopics(admin);
                members.members()
                        .forEach(each -> each.assignment().forEach((topic, _) -> {
                            if (topic.length() <= TopicNames.LONGEST
                                    && !topics.contains(topic)
                                    && isVisible.test(topic)) {
                                topics.add(topic);
                            }
                        }));
            }
            return measure(admin, group, members, commits, PartitionCounts.fetch(admin, topics));
        }
    }

    private static GroupDetails measure(
            Admin admin,
            String group,
            GroupMembers description,
            Map<TopicPartition, OffsetFetchResponsePartitions> commits,
            PartitionCounts existing)
            throws InterruptedException {
        Map<TopicPartition, String> readers = new HashMap<>();
        description
                .members()
                .forEach(each -> each.assignment().forEach((topic, partition) -> {
                    if (existing.has(topic, partition)) {
                        readers.put(
                                new TopicPartition(topic, partition),
                                each.member().id());
                    }
                }));
        Map<TopicPartition, Long> committed = Offsets.of(commits);
        Set<TopicPartition> all = new HashSet<>(readers.keySet());
        existing.all().filter(commits::containsKey).forEach(all::add);
        Map<TopicPartition, Long> lags =
                Offsets.at(at -> MessageCount.from(committed.getOrDefault(at, 0L)), admin, all);
        List<Partition> partitions = Offsets.at(OffsetSpec.latest(), admin, all).entrySet().stream()
                .map(end -> {
                    TopicPartition at = end.getKey();
                    long lag = lags.getOrDefault(at, 0L);
                    return new Partition(
                            at.topic(), at.partition(), committed.get(at), end.getValue(), lag, readers.get(at));
                })
                .toList();
        return new GroupDetails(
                group,
                Answers.word(description.type()),
                Answers.word(description.state()),
                description.coordinator(),
                partitions.stream().mapToLong(Partition::lag).sum(),
                description.members().stream()
                        .map(GroupMembers.Assigned::member)
                        .toList(),
                partitions);
    }

    public static ApiException noSuchGroup(String group) {
        return new ApiException(
                ApiException.NOT_FOUND, "there is no group " + group, "; `quire group list` shows those that exist");
    }

    public static ApiException stillActive(String group) {
        return new ApiException(
                ApiException.CONFLICT,
                "group " + group + " has members; stop them first",
                " (`quire group describe " + group + "` lists them)");
    }
}
