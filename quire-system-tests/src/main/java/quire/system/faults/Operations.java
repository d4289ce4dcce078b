package quire.system.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.stream.StreamSupport;
import quire.system.Await;
import quire.system.Directories;
import quire.system.NodeProcess;
import quire.system.Processes;
import quire.system.TestCluster;

/** What operators do, by the runbook and the command line, with a crash in the middle where one should be survived. */
final class Operations {
    private static final int LIMIT_SECONDS = 120;

    /** It takes a quarter of a minute until partitions are moved to a new node. */
    private static final Duration NEWCOMERS_CUT = Duration.ofSeconds(40);

    private static final ObjectMapper JSON = new ObjectMapper();

    private Operations() {}

    static void maintenance(Strike strike) {
        order(strike.cluster, strike.victim, "maintenance enable --wait");
        strike.victim.kill();
        strike.outlast();
        strike.victim.start();
        order(strike.cluster, strike.victim, "maintenance disable --wait");
    }

    /** The newcomer is killed as soon as it has been given replicas. */
    static void growAndShrink(Strike strike) {
        NodeProcess newcomer = strike.cluster.addNode();
        awaitReplicas(strike, newcomer, true);
        newcomer.restart();
        strike.outlast();
        dismiss(strike, newcomer);
    }

    /** The newcomer's firewall lets no node in at first, so it must be given nothing to lead until that is mended. */
    static void undiallableNewcomer(Strike strike) {
        NodeProcess newcomer = strike.cluster.addNode();
        strike.testbed.network().dropDialledByAll(newcomer);
        Await.sleep(NEWCOMERS_CUT);
        strike.testbed.network().heal();
        newcomer.awaitReady();
        awaitReplicas(strike, newcomer, true);
        dismiss(strike, newcomer);
    }

    private static void dismiss(Strike strike, NodeProcess newcomer) {
        order(strike.cluster, newcomer, "decommission");
        ProcessFaults.stopCleanly(strike, newcomer);
        await(newcomer + " is forgotten", () -> rowOf(strike, newcomer).isMissingNode());
        strike.cluster.removeLastNode();
    }

    /** The controller that began the moves is killed, and the drained node's disk is then thrown away. */
    static void decommission(Strike strike) {
        order(strike.cluster, strike.victim, "decommission --no-wait");
        strike.sleepBetween(500, 1500);
        NodeProcess controller = strike.cluster.controllerLeader();
        controller.kill();
        controller.start();
        strike.cluster.nodes().stream().filter(node -> node != strike.victim).forEach(NodeProcess::awaitReady);
        // If the victim was that controller, and had been drained, the cluster forgets it until it has joined again.
        if (strike.victim == controller) {
            await(
                    strike.victim + " has joined",
                    () -> strike.victim.get("/api/node").body().contains("SERVING"));
        }
        discardSetAside(strike.victim);
        order(strike.cluster, strike.victim, "decommission");
        ProcessFaults.stopCleanly(strike, strike.victim);
        Directories.delete(strike.victim.data());
        strike.outlast();
        enlistAgain(strike);
    }

    /** Earlier faults may have left some. The checker finds out if they had the only copy of an acknowledged message. */
    private static void discardSetAside(NodeProcess node) {
        try (var files = Files.newDirectoryStream(node.data().resolve("store"), "given-up-*")) {
            for (Path file : files) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Unless the run sets a grace period of its own, the operator doesn't wait for the default ten minutes. */
    static void goneForGood(Strike strike) {
        strike.victim.kill();
        Directories.delete(strike.victim.data());
        if (!strike.cluster.sets("rebuild.grace.seconds")) {
            order(strike.cluster, strike.victim, "decommission --no-wait");
        }
        awaitReplicas(strike, strike.victim, false);
        strike.outlast();
        enlistAgain(strike);
    }

    /**
     * By an empty disk at a new address, and then by another at the old one, where the clients expect a node. Each takes a
     * rolling restart of the other controllers.
     */
    static void replaceController(Strike strike) {
        NodeProcess controller =
                strike.cluster.controllerNodes().contains(strike.victim) ? strike.victim : strike.cluster.node(1);
        for (int port : new int[] {strike.cluster.sparePort(), controller.port()}) {
            controller.kill();
            Directories.delete(controller.data());
            controller.moveTo(port);
            controller.start();
            strike.cluster.controllerNodes().stream()
                    .filter(node -> node != controller)
                    .forEach(node -> restartSafely(strike, node));
            controller.awaitReady();
        }
    }

    private static void restartSafely(Strike strike, NodeProcess node) {
        order(strike.cluster, node, "safe-to-stop --wait");
        ProcessFaults.stopCleanly(strike, node);
        node.restart();
    }

    private static void enlistAgain(Strike strike) {
        strike.victim.start();
        await(
                strike.victim + " is back on duty",
                () -> quire(strike.cluster, strike.victim, "maintenance disable")
                                .exitCode()
                        == 0);
        awaitReplicas(strike, strike.victim, true);
    }

    private static void awaitReplicas(Strike strike, NodeProcess node, boolean some) {
        await(
                node + (some ? " holds replicas" : "'s replicas have been rebuilt"),
                () -> rowOf(strike, node).path("holds").asInt() > 0 == some);
    }

    private static JsonNode rowOf(Strike strike, NodeProcess node) throws IOException {
        JsonNode nodes =
                JSON.readTree(strike.partner.get("/api/cluster").body()).required("nodes");
        return StreamSupport.stream(nodes.spliterator(), false)
                .filter(row -> row.path("id").asInt() == node.id())
                .findFirst()
                .orElse(JSON.missingNode());
    }

    private static void await(String what, Callable<Boolean> condition) {
        Await.until(what, Duration.ofSeconds(LIMIT_SECONDS), condition);
    }

    private static void order(TestCluster cluster, NodeProcess node, String command) {
        quire(cluster, node, command).checked();
    }

    private static Processes.Result quire(TestCluster cluster, NodeProcess node, String command) {
        return cluster.quire("%s %d --timeout %d"
                .formatted(command, node.id(), LIMIT_SECONDS)
                .split(" "));
    }
}
