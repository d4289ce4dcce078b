package quire.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.api.assignor.SubscriptionType;
import org.apache.kafka.coordinator.group.modern.Assignment;
import org.apache.kafka.coordinator.group.modern.GroupSpecImpl;
import org.apache.kafka.coordinator.group.modern.MemberSubscriptionAndAssignmentImpl;
import org.apache.kafka.coordinator.group.modern.SubscribedTopicDescriberImpl;
import org.junit.jupiter.api.Test;
import quire.kafka.cluster.TopicIds;
import quire.model.metadata.Topic;

class QueueAssignorTest {
    @Test
    void asWorkersComeAndGoEachPartitionHasTwoAndEachWorkerHasWork() {
        var random = new Random(1);
        for (int partitions : List.of(1, 2, 3, 7, 40)) {
            Map<String, Set<Integer>> held = new TreeMap<>();
            for (int step = 0; step < 100; step++) {
                held.keySet().removeIf(_ -> random.nextInt(30) == 0);
                held.put("worker-" + step, Set.of());
                held.putAll(assign(held, partitions, Optional.empty()));

                assertThat(IntStream.range(0, partitions))
                        .allSatisfy(partition -> assertThat(held.values())
                                .filteredOn(own -> own.contains(partition))
                                .hasSizeGreaterThanOrEqualTo(Math.min(2, held.size())));
                var sizes = held.values().stream().mapToInt(Set::size).summaryStatistics();
                assertThat(sizes.getMin()).isPositive().isGreaterThanOrEqualTo(sizes.getMax() - 2);
            }
        }
    }

    @Test
    void thoseWhoStayKeepWhatTheyHad() {
        var three = Map.of("a", Set.of(0, 1, 2), "b", Set.of(2, 3, 4), "c", Set.of(4, 5, 0));

        assertThat(assign(three, 6, Optional.empty()))
                .allSatisfy((worker, gets) -> assertThat(gets).containsAll(three.get(worker)));
    }

    @Test
    void aPartitionWhoseStartIsNotYetStoredIsGivenToNobody() {
        assertThat(assign(Map.of("a", Set.of(), "b", Set.of()), 3, Optional.of(Set.of(1))))
                .isEqualTo(Map.of("a", Set.of(1), "b", Set.of(1)));
    }

    private static Map<String, Set<Integer>> assign(
            Map<String, Set<Integer>> held, int partitions, Optional<Set<Integer>> ready) {
        var topic = new Topic("acme.jobs", 1, 1, 0, new int[partitions], Map.of());
        Uuid id = TopicIds.of(topic);
        Map<String, MemberSubscriptionAndAssignmentImpl> members = new HashMap<>();
        held.forEach((worker, had) -> members.put(
                worker,
                new MemberSubscriptionAndAssignmentImpl(
                        Optional.empty(), Optional.empty(), Set.of(id), new Assignment(Map.of(id, had)))));
        var group =
                new GroupSpecImpl(members, SubscriptionType.HOMOGENEOUS, Map.of(), ready.map(some -> Map.of(id, some)));
        Map<String, Set<Integer>> gets = new TreeMap<>();
        new QueueAssignor()
                .assign(
                        group,
                        new SubscribedTopicDescriberImpl(TopicsSnapshot.empty(0).with(topic)))
                .members()
                .forEach((worker, own) -> gets.put(worker, own.partitions().getOrDefault(id, Set.of())));
        return gets;
    }
}
