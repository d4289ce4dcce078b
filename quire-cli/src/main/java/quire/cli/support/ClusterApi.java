package quire.cli.support;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import picocli.CommandLine.Mixin;
import quire.http.ApiException;
import quire.http.client.ApiClient;
import quire.http.health.StopCheck;
import quire.http.report.ClusterReport;
import quire.http.report.UpgradeReport;
import quire.model.metadata.Address;
import quire.model.metadata.NodeInfo;

/** The HTTP API of a cluster, through whichever of the bootstrap nodes is best placed to answer. */
public final class ClusterApi {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    @Mixin
    public Bootstrap bootstrap;

    /** Of the last report, which is where the ids and addresses of single nodes come from. */
    private long clusterId;

    private boolean hasController;

    public interface Call<T> {
        T on(ApiClient node) throws IOException;
    }

    ClusterApi() {
        this(new Bootstrap());
    }

    public ClusterApi(Bootstrap bootstrap) {
        this.bootstrap = bootstrap;
    }

    /** May be out of date, if none of the bootstrap nodes reaches a controller. */
    public ClusterReport cluster() {
        ClusterReport report = call(ApiClient::cluster);
        clusterId = report.clusterId();
        hasController = report.current();
        return report;
    }

    /**
     * If the asked node may be out of date, the controller's own account. The node may also be cut off from controllers that
     * this command can reach, so those that it didn't hear are tried too.
     */
    public Optional<ClusterReport> betterThan(ClusterReport asked) {
        if (asked.current()) {
            return Optional.empty();
        }
        return asked.nodes().stream()
                .filter(node -> node.id() != asked.askedNode())
                .flatMap(node -> Objects.equals(asked.controller(), node.id())
                        ? accountOf(node, TIMEOUT).stream()
                        : node.controller() && node.report() == null
                                ? accountOf(node, PROBE_TIMEOUT).filter(ClusterReport::current).stream()
                                : Stream.empty())
                .findFirst();
    }

    /** @param clusterWait for a first question, so that a frozen node needn't cost the whole timeout */
    private Optional<ClusterReport> accountOf(ClusterReport.Node node, Duration patience) {
        try {
            Address address = Bootstrap.parse(node.address());
            var _ = new ApiClient(clusterId, node.id(), address, patience, bootstrap.access()).notReady();
            return Optional.of(of(node.id(), node.address()).cluster());
        } catch (IOException | ApiException _) {
            return Optional.empty();
        }
    }

    /** For whatever says "done" or "there is none". It waits out an election, and then fails. */
    public ClusterReport currentCluster() {
        return Poll.forValue(ELECTION_TIMEOUT, () -> Optional.of(cluster()).filter(ClusterReport::current))
                .orElseThrow(ClusterApi::unconfirmed);
    }

    /** For a command that shows what a node knows, since that helps in an outage, but mustn't succeed on it. */
    public static void requireCurrent(ClusterReport cluster) {
        if (!cluster.current()) {
            throw unconfirmed();
        }
    }

    private static CommandFailure unconfirmed() {
        return new CommandFailure(
                CommandFailure.UNREACHABLE,
                "no controller answers the node that was asked, so it may be out of date; see `quire status`");
    }

    /**
     * Waits until nothing is in the way in a report that a controller has confirmed, and returns that. Fails if the
     * node's duty is changed meanwhile.
     */
    public ClusterReport awaitDuty(
            int id,
            NodeInfo.Duty duty,
            String goal,
            ClusterWait clusterWait,
            Function<ClusterReport, List<String>> inTheWay) {
        return clusterWait.await("node " + id + " " + goal, this::cluster, cluster -> {
            if (!cluster.current()) {
                return List.of("no controller answers node " + cluster.askedNode());
            }
            // Only decommissioning takes a node off the list.
            NodeInfo.Duty found = cluster.node(id).map(ClusterReport.Node::duty).orElse(NodeInfo.Duty.DECOMMISSION);
            if (found != duty) {
                throw new CommandFailure("the duty of node " + id + " has been changed to " + Table.word(found));
            }
            return inTheWay.apply(cluster);
        });
    }

    public static ClusterReport.Node node(int id, ClusterReport cluster) {
        return cluster.node(id).orElseThrow(() -> noSuchNode(id));
    }

    public static CommandFailure noSuchNode(int id) {
        return new CommandFailure("there is no node " + id + "; see `quire status`");
    }

    public StopCheck safeToStop(int id) {
        return call(node -> node.safeToStop(id));
    }

    public void setControllers(List<Integer> nodes) {
        call(node -> {
            node.setControllers(nodes);
            return nodes;
        });
    }

    public UpgradeReport upgrade() {
        return call(ApiClient::upgrade);
    }

    public UpgradeReport finaliseUpgrade() {
        return call(ApiClient::finaliseUpgrade);
    }

    public void setDuty(int id, NodeInfo.Duty duty) {
        call(node -> {
            node.setDuty(id, duty);
            return id;
        });
    }

    public void declareLost(int id) {
        call(node -> {
            node.declareLost(id);
            return id;
        });
    }

    public void resetCapacity(int id) {
        call(node -> {
            node.resetCapacity(id);
            return id;
        });
    }

    public void trustCopies() {
        call(node -> {
            node.trustCopies();
            return true;
        });
    }

    public void acceptJournalLoss(int journal) {
        call(node -> {
            node.acceptJournalLoss(journal);
            return journal;
        });
    }

    public ApiClient of(int id, String address) {
        return new ApiClient(clusterId, hasController, id, Bootstrap.parse(address), TIMEOUT, bootstrap.access());
    }

    public <T> T call(Call<T> call) {
        return call(TIMEOUT, call);
    }

    public <T> T call(Duration timeout, Call<T> call) {
        Address node = bestPlaced();
        try {
            return call.on(new ApiClient(node, timeout, bootstrap.access()));
        } catch (IOException e) {
            throw new CommandFailure(CommandFailure.UNREACHABLE, "lost touch with " + node + ": " + e.getMessage());
        }
    }

    /** One that is ready, since a node that is starting or cut off knows little; or else one that answers. */
    private Address bestPlaced() {
        Address answering = null;
        String refusal = null;
        for (Address node : bootstrap.addresses()) {
            try {
                if (new ApiClient(node, PROBE_TIMEOUT, bootstrap.access())
                        .notReady()
                        .isEmpty()) {
                    return node;
                }
                answering = answering == null ? node : answering;
            } catch (SSLHandshakeException e) {
                refusal = "TLS with " + node + " failed: " + e.getMessage()
                        + "; check the trust store in --client-config";
            } catch (IOException _) {
                // The next may answer.
            }
        }
        if (answering == null) {
            throw refusal == null ? bootstrap.unreachable() : new CommandFailure(CommandFailure.UNREACHABLE, refusal);
        }
        return answering;
    }
}
