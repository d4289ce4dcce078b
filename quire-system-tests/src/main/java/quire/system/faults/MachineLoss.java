package quire.system.faults;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.QuorumInfo;
import quire.system.Await;
import quire.system.Directories;
import quire.system.NodeProcess;
import quire.system.TestCluster;

/** All nodes of the victim's machine fall silent together, and the machine that replaces it has empty disks. */
final class MachineLoss {
    private static final Duration SPREADING_LIMIT = Duration.ofSeconds(90);

    private MachineLoss() {}

    static void strike(Strike strike) {
        List<NodeProcess> lost = strike.cluster.nodes().stream()
                .filter(node -> node.host().equals(strike.victim.host()))
                .toList();
        // The founders are the first nodes, so most of them began on one machine.
        Await.until("no machine has most of the controllers", SPREADING_LIMIT, () -> areSpread(strike.cluster));
        strike.begin();
        // A machine that is gone closes no connection.
        lost.parallelStream().forEach(NodeProcess::pause);
        strike.outlast();
        for (NodeProcess node : lost) {
            node.kill();
            Directories.delete(node.data());
        }
        strike.cluster.startStopped();
    }

    private static boolean areSpread(TestCluster cluster) throws ExecutionException, InterruptedException {
        List<String> hosts = cluster.admin().describeMetadataQuorum().quorumInfo().get().voters().stream()
                .map(QuorumInfo.ReplicaState::replicaId)
                .map(id -> cluster.node(id).host())
                .toList();
        return hosts.stream()
                .allMatch(host -> 2 * hosts.stream().filter(host::equals).count() < hosts.size());
    }
}
