package quire.groups.coordinator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.api.assignor.GroupAssignment;
import org.apache.kafka.coordinator.group.api.assignor.GroupSpec;
import org.apache.kafka.coordinator.group.api.assignor.MemberAssignment;
import org.apache.kafka.coordinator.group.api.assignor.ShareGroupPartitionAssignor;
import org.apache.kafka.coordinator.group.api.assignor.SubscribedTopicDescriber;
import org.apache.kafka.coordinator.group.modern.MemberAssignmentImpl;

/**
 * Gives each partition at least two of a share group's workers, so that none waits for the session of one that has vanished.
 * Every worker gets a part of each of its topics, and keeps what it had as far as its share goes.
 */
public final class QueueAssignor implements ShareGroupPartitionAssignor {
    private static final int LEAST_WORKERS = 2;

    /** One subscriber of one topic. */
    private record Worker(String id, Set<Integer> had, Set<Integer> gets) {}

    /** Kafka's only one has this name, which tools show. */
    @Override
    public String name() {
        return "simple";
    }

    @Override
    public GroupAssignment assign(GroupSpec group, SubscribedTopicDescriber topics) {
        Map<String, Map<Uuid, Set<Integer>>> byMember = new HashMap<>();
        Map<Uuid, List<Worker>> byTopic = new HashMap<>();
        for (String id : new TreeSet<>(group.memberIds())) {
            Map<Uuid, Set<Integer>> gets = new HashMap<>();
            byMember.put(id, gets);
            for (Uuid topic : group.memberSubscription(id).subscribedTopicIds()) {
                Set<Integer> had = group.memberAssignment(id).partitions().getOrDefault(topic, Set.of());
                var worker = new Worker(id, had, new HashSet<>());
                gets.put(topic, worker.gets());
                byTopic.computeIfAbsent(topic, _ -> new ArrayList<>()).add(worker);
            }
        }
        byTopic.forEach((topic, workers) -> share(
                IntStream.range(0, topics.numPartitions(topic))
                        .filter(partition -> group.isPartitionAssignable(topic, partition))
                        .boxed()
                        .toList(),
                workers));
        Map<String, MemberAssignment> members = new HashMap<>();
        byMember.forEach((id, gets) -> {
            gets.values().removeIf(Set::isEmpty);
            members.put(id, new MemberAssignmentImpl(gets));
        });
        return new GroupAssignment(members);
    }

    private static void share(List<Integer> partitions, List<Worker> workers) {
        if (partitions.isEmpty()) {
            return;
        }
        int each = Math.min(workers.size(), Math.max(LEAST_WORKERS, Math.ceilDiv(workers.size(), partitions.size())));
        Map<Integer, Integer> places = new TreeMap<>();
        partitions.forEach(partition -> places.put(partition, each));
        int share = each * partitions.size() / workers.size();
        // Each partition first keeps one, so that the places left for a newcomer are in different partitions.
        for (int spared : List.of(each - 1, 0)) {
            for (Worker worker : workers) {
                for (int partition : worker.had()) {
                    if (worker.gets().size() < share
                            && places.getOrDefault(partition, 0) > spared
                            && worker.gets().add(partition)) {
                        places.merge(partition, -1, Integer::sum);
                    }
                }
            }
        }
        var leastBusy = new PriorityQueue<>(
                Comparator.<Worker>comparingInt(worker -> worker.gets().size()).thenComparing(Worker::id));
        leastBusy.addAll(workers);
        places.forEach((partition, free) -> fill(partition, free, leastBusy));
    }

    private static void fill(int partition, int places, PriorityQueue<Worker> leastBusy) {
        List<Worker> asked = new ArrayList<>();
        for (int filled = 0; filled < places; ) {
            asked.add(leastBusy.remove());
            filled += asked.getLast().gets().add(partition) ? 1 : 0;
        }
        leastBusy.addAll(asked);
    }
}
