package quire.http.report;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quire.broker.BrokerStatus;
import quire.broker.ServingState;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.model.WatchedFuture;
import quire.quorum.QuorumStatus;
import quire.security.Tls;
import quire.storage.StoreStats;

/**
 * What one node says of itself: {@code /api/node}.
 *
 * @param notReady empty if the node is ready
 * @param warnings about its certificates and operators, and messages that it has set aside
 * @param quorum null unless the node is a controller
 * @param holdsUsage whether its disk has usage from an earlier release that no journal has yet
 * @param givenUpFiles how many files of messages that were set aside are on its disk
 * @param reaches the nodes that have just answered it on the peer port; empty unless it was asked to try its links
 * @param diskHangs whether a trial flush has just failed or taken too long; it tries one when it tries its links
 * @param publicCertificate null unless it shows Kafka clients another than the node's own
 * @param forks from the active controller: of which partitions an operator must keep a side. An older node leaves it out.
 * @param busiest null from release 0.3.0
 */
public record NodeStatusReport(
        int id,
        long uptimeMillis,
        List<String> notReady,
        List<String> warnings,
        BrokerStatus engine,
        @Nullable QuorumStatus quorum,
        StoreStats storage,
        long metadataVersion,
        boolean holdsUsage,
        int givenUpFiles,
        Set<Integer> reaches,
        boolean diskHangs,
        @Nullable String publicCertificate,
        List<String> forks,
        @Nullable Busiest busiest) {
    private static final int STUCK_AFTER_SECONDS = 5;

    public NodeStatusReport {
        forks = Objects.requireNonNullElse(forks, List.of());
    }

    public NodeStatusReport(
            int id,
            long uptimeMillis,
            List<String> notReady,
            List<String> warnings,
            BrokerStatus engine,
            @Nullable QuorumStatus quorum,
            StoreStats storage,
            Set<Integer> reaches) {
        this(
                id,
                uptimeMillis,
                notReady,
                warnings,
                engine,
                quorum,
                storage,
                0,
                false,
                0,
                reaches,
                false,
                null,
                List.of(),
                null);
    }

    /** Blocks. It looks for files last, since a log that was gone by then has been set aside in them. */
    public static NodeStatusReport take(NodeView node, boolean triesLinks) {
        CompletableFuture<Boolean> flushes = triesLinks ? node.tryDisk() : WatchedFuture.completedFuture(true);
        Set<Integer> reaches = triesLinks ? node.reachedNodes() : Set.of();
        boolean diskHangs = !flushes.join();
        BrokerStatus engine = statusOf(node).join();
        return of(node, engine, node.givenUpFiles(), reaches, diskHangs);
    }

    /** For health checks and metrics, which mustn't wait for the disk, and so know of no files. */
    public static CompletableFuture<NodeStatusReport> brief(NodeView node) {
        return statusOf(node).thenApply(engine -> of(node, engine, 0, Set.of(), false));
    }

    /** Fails with an {@link ApiException} if the engine thread is stuck. */
    private static CompletableFuture<BrokerStatus> statusOf(NodeView node) {
        return node.status()
                .copy()
                .orTimeout(STUCK_AFTER_SECONDS, TimeUnit.SECONDS)
                .exceptionally(_ -> {
                    throw new ApiException(ApiException.UNAVAILABLE, "the node's engine doesn't respond");
                });
    }

    private static NodeStatusReport of(
            NodeView node, BrokerStatus engine, int givenUpFiles, Set<Integer> reaches, boolean diskHangs) {
        QuorumStatus quorum = node.quorum().orElse(null);
        var reasons = new ArrayList<>(node.stalls());
        if (quorum != null && !quorum.mayVote()) {
            reasons.add((quorum.needsOperator() ? "" : "may not vote yet: ") + quorum.waitingFor());
        }
        Tls tls = node.tls();
        List<String> warnings =
                new ArrayList<>(tls == null ? List.of() : tls.folder().warnings());
        if (givenUpFiles > 0) {
            warnings.add(
                    "the given-up files in its store may be the only copy of their messages; see \"Messages that were"
                            + " set aside\" in the runbook");
        }
        reasons.addAll(tls == null ? List.of() : tls.folder().expired());
        // A node that waits to be registered by controllers that wait for an operator has only the one thing to say.
        if (quorum == null || !quorum.needsOperator() || engine.standing() != ServingState.STARTING) {
            engine.notReady().stream()
                    .filter(reason -> !reasons.contains(reason))
                    .forEach(reasons::add);
        }
        long uptime = ManagementFactory.getRuntimeMXBean().getUptime();
        return new NodeStatusReport(
                node.broker().nodeId(),
                uptime,
                reasons,
                warnings,
                engine,
                quorum,
                node.storage(),
                node.broker().cluster().version(),
                !node.billing().isCarriedOver(),
                givenUpFiles,
                reaches,
                diskHangs,
                tls == null ? null : tls.folder().publicCertificate(),
                quorum == null ? List.of() : ForkReport.summaryOf(node.undecidedForks()),
                Busiest.onNode(engine, node.accounts().activity));
    }

    public boolean mayVote() {
        return quorum != null && quorum.mayVote();
    }

    public boolean leadsQuorum() {
        return quorum != null && quorum.leaderId() == id && !quorum.needsOperator();
    }

    public Optional<BrokerStatus.ReplicaStatus> replica(int journal) {
        return engine.replicas().stream()
                .filter(replica -> replica.journal() == journal)
                .findFirst();
    }
}
