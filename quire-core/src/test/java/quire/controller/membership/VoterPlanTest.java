package quire.controller.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Address;
import quire.model.metadata.Controllers;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/** Nodes 10, 11 and 12 share a host, as do 20, 21 and 22, and so on. */
class VoterPlanTest {
    @Test
    void foundersOnOneHostEndOnThree() {
        assertThat(settle(hosts(3, _ -> ""), List.of(), 10, 11, 12)).containsExactly(10, 20, 30);
    }

    @Test
    void noHostKeepsThreeOfFive() {
        assertThat(settle(hosts(3, _ -> ""), List.of(), 10, 11, 12, 20, 21)).containsExactly(10, 11, 20, 21, 30);
    }

    @Test
    void theVoterThatLeavesIsOneThatSharesItsHost() {
        assertThat(settle(hosts(3, _ -> ""), List.of(), 10, 11, 30)).containsExactly(10, 20, 30);
    }

    @Test
    void twoShareAHostRatherThanThreeARack() {
        Topology topology = hosts(5, host -> host <= 3 ? "a" : "rack" + host);

        assertThat(settle(topology, List.of(), 10, 20, 30, 40, 50)).containsExactly(10, 20, 40, 41, 50);
    }

    @Test
    void anOperatorsChoiceStands() {
        assertThat(settle(hosts(3, _ -> ""), List.of(10, 11, 12), 10, 11, 12)).containsExactly(10, 11, 12);
    }

    private static Topology hosts(int count, IntFunction<String> rackOfHost) {
        var nodes = new TreeMap<Integer, NodeInfo>();
        IntStream.rangeClosed(1, count)
                .flatMap(host -> IntStream.range(10 * host, 10 * host + 3))
                .forEach(id -> nodes.put(
                        id,
                        new NodeInfo(
                                new Member(id, 1, 1),
                                new Address("host" + id / 10, 9092 + 4 * (id % 10)),
                                rackOfHost.apply(id / 10),
                                NodeInfo.Liveness.LIVE,
                                NodeInfo.Duty.NORMAL)));
        return new Topology(nodes, List.of());
    }

    private static Set<Integer> settle(Topology topology, List<Integer> chosen, Integer... founders) {
        Set<Integer> voters = new TreeSet<>(List.of(founders));
        var wish = new Controllers(List.of(), founders.length, chosen);
        for (int step = 0; step <= founders.length; step++) {
            Set<Integer> spares = new TreeSet<>(topology.nodes().keySet());
            spares.removeAll(voters);
            Optional<Set<Integer>> next = new VoterPlan(topology, wish, voters, voters, Set.of(), spares).next(true);
            if (next.isEmpty()) {
                return voters;
            }
            voters = next.get();
        }
        throw new AssertionError("the voters keep changing: " + voters);
    }
}
