package quire.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.jspecify.annotations.Nullable;
import quire.http.ApiException;
import quire.kafka.api.query.MessageCount;

/** A consumer group's members, offsets and lag. */
public record GroupDetails(
        String group,
        String protocol,
        String state,
        int coordinator,
        long lag,
        List<Member> members,
        List<Partition> partitions) {

    public record Member(String id, String client, String host) {}

    /**
     * @param committed null if the group has committed nothing here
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

    public static GroupDetails fetch(Admin admin, String group) throws InterruptedException {
        ConsumerGroupDescription description = describe(admin, group);
        Map<TopicPartition, String> readers = new HashMap<>();
        for (MemberDescription member : description.members()) {
            member.assignment().topicPartitions().forEach(partition -> readers.put(partition, member.consumerId()));
        }
        // Before the ends, so that a busy group can't seem to be ahead of them.
        Map<TopicPartition, Long> committed = Offsets.committed(admin, group);
        Set<TopicPartition> all = new TreeSet<>(Offsets.ORDER);
        all.addAll(committed.keySet());
        all.addAll(readers.keySet());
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
                Answers.word(description.groupState()),
                description.coordinator().id(),
                partitions.stream().mapToLong(Partition::lag).sum(),
                description.members().stream()
                        .map(member -> new Member(member.consumerId(), member.clientId(), member.host()))
                        .toList(),
                partitions);
    }

    public static ApiException noSuchGroup(String group) {
        return new ApiException(
                ApiException.NOT_FOUND, "there is no group " + group + "; `quire group list` shows those that exist");
    }

    public static ApiException stillActive(String group) {
        return new ApiException(
                ApiException.CONFLICT,
                "group " + group + " has members; stop them first (`quire group describe " + group + "` lists them)");
    }

    private static ConsumerGroupDescription describe(Admin admin, String group) throws InterruptedException {
        try {
            return Objects.requireNonNull(
                    Answers.await(admin.describeConsumerGroups(List.of(group)).all())
                            .get(group));
        } catch (GroupIdNotFoundException e) {
            throw noSuchGroup(group);
        }
    }
}
