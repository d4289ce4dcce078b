package quire.system.faults;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import quire.system.Await;
import quire.system.NodeProcess;

/**
 * A node that has missed writes returns, but can't reach one journal's leader. That holds it in the state of catching
 * up, which otherwise passes too quickly to see whether anyone counts on it.
 */
final class Laggard {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Strike strike;
    private final TopicPartition partition;
    private final TopicPartitionInfo atFirst;

    private Laggard(Strike strike, TopicPartition partition) {
        this.strike = strike;
        this.partition = partition;
        atFirst = describe();
    }

    static void returnCutOff(Strike strike) throws IOException {
        strike.victim.kill();
        strike.outlast();
        strike.checkThatVictimIsNotListedInSync();
        // Cut off from the controllers' leader, it would not even be registered.
        NodeProcess controller = strike.cluster.controllerLeader();
        for (TopicPartition hot : strike.hotPartitions()) {
            var laggard = new Laggard(strike, hot);
            if (laggard.isVictimAmong(laggard.atFirst.replicas()) && laggard.leader() != controller) {
                laggard.watchItsReturn();
                return;
            }
        }
        strike.log(List.of("follows no hot journal but those of the controllers' leader"));
        strike.victim.start();
    }

    private void watchItsReturn() throws IOException {
        NetworkFaults.cutBetween(strike.testbed.network(), strike.victim, leader());
        strike.victim.start();
        long deadline = System.nanoTime() + Strike.BEYOND_THE_LIMIT.toNanos();
        int rounds = 0;
        while (System.nanoTime() < deadline && isStillBehind()) {
            rounds++;
            Await.sleep(Duration.ofMillis(200));
        }
        strike.log(List.of("was seen to be behind on " + partition + " " + rounds + " times"));
        strike.testbed.network().heal();
    }

    /** Claims count only if the journal then still has its leader and replicas: a new leader may be within reach. */
    private boolean isStillBehind() throws IOException {
        boolean ready = strike.victim.isReady();
        String advice =
                strike.partner.get("/api/safe-to-stop?node=" + leader().id()).body();
        TopicPartitionInfo now = describe();
        if (!atFirst.leader().equals(now.leader()) || !ids(atFirst.replicas()).equals(ids(now.replicas()))) {
            return false;
        }
        boolean listed = isVictimAmong(now.isr());
        boolean safe = now.replicas().size() == 3
                && JSON.readTree(advice).required("safe").asBoolean();
        if (ready || listed || safe) {
            strike.mishap("%s can't have caught up on %s, but ready: %b; listed in sync: %b; safe to stop %s: %b"
                    .formatted(strike.victim, partition, ready, listed, leader(), safe));
            return false;
        }
        return true;
    }

    private NodeProcess leader() {
        return strike.cluster.node(atFirst.leader().id());
    }

    private boolean isVictimAmong(List<Node> nodes) {
        return ids(nodes).contains(strike.victim.id());
    }

    private static List<Integer> ids(List<Node> nodes) {
        return nodes.stream().map(Node::id).sorted().toList();
    }

    private TopicPartitionInfo describe() {
        return strike.cluster.describe(partition.topic(), partition.partition());
    }
}
