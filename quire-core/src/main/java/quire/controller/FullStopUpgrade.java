package quire.controller;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import quire.controller.admin.AdminQueue.PendingReply;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.FailureDetector;
import quire.controller.membership.NodeRegistrar;
import quire.controller.recovery.NodeHello;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Build;
import quire.model.metadata.Change;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Versions;
import quire.protocol.ControlMessage.AdminRequest;

/**
 * Raises a cluster version that this build can't work under to the oldest that it can, once no older node is left.
 *
 * <p>Until then no node is registered, so none serves, cleans or repairs anything. An older release's controller registers none of this
 * build either. So whichever node is registered and answers is an older one.
 */
final class FullStopUpgrade {
    private record RequestKey(int node, boolean isSync) {}

    private final ClusterState state;
    private final int oldestVersion;
    private final NodeRegistrar registrar;
    private final FailureDetector detector;

    private final BiFunction<Integer, PendingCommit, AdminResult> declareLost;

    /** The usual queue takes only registered nodes' requests. These need no receipts, since a repeat does no harm. */
    private final Map<RequestKey, AdminRequest> requests = new LinkedHashMap<>();

    FullStopUpgrade(
            ClusterState state,
            int oldestVersion,
            NodeRegistrar registrar,
            FailureDetector detector,
            BiFunction<Integer, PendingCommit, AdminResult> declareLost) {
        this.state = state;
        this.oldestVersion = oldestVersion;
        this.registrar = registrar;
        this.detector = detector;
        this.declareLost = declareLost;
    }

    /** A new cluster takes its version from its first node instead. */
    boolean isDue() {
        return !state.versions().allows(oldestVersion)
                && !state.topology().nodes().isEmpty();
    }

    void onRequest(Member from, AdminRequest request) {
        requests.put(new RequestKey(from.node(), request.isOnlySync()), request);
    }

    /** The replies hold only if the pending changes commit. */
    List<PendingReply> decide(PendingCommit pending) {
        List<NodeHello> callers = registrar.callers();
        List<NodeHello> upgraded =
                callers.stream().filter(caller -> isNew(caller.hello().build())).toList();
        List<Integer> older = Stream.concat(
                        callers.stream()
                                .filter(caller -> !upgraded.contains(caller))
                                .map(caller -> caller.member().node()),
                        pending.nodes().stream().filter(detector::isResponsive).map(NodeInfo::id))
                .distinct()
                .sorted()
                .toList();
        // The controllers' files are then a backup from before the upgrade.
        boolean wasFinalised =
                callers.stream().anyMatch(caller -> caller.hello().clusterVersion() >= oldestVersion);
        if (!older.isEmpty() && !wasFinalised) {
            // The node of this controller ends too, which lets the older nodes go on under one of their own.
            String reason =
                    ("the cluster is at version %d, and nodes %s still run an older release, which this one can't run beside;"
                                    + " stop every node, and then start all on this release")
                            .formatted(state.versions().current(), older);
            upgraded.forEach(caller -> registrar.reject(caller, true, reason));
            return List.of();
        }
        upgraded.forEach(caller -> recordBuild(caller, pending));
        List<PendingReply> replies = answerRequests(pending);
        List<Integer> awaited = awaited(pending);
        if (awaited.isEmpty() || wasFinalised) {
            pending.add(new Change.FinaliseVersion(oldestVersion));
        } else {
            upgraded.forEach(caller -> registrar.reject(caller, false, whyItWaits(awaited)));
        }
        return replies;
    }

    private boolean isNew(Build build) {
        return build.oldest() >= oldestVersion;
    }

    private void recordBuild(NodeHello caller, PendingCommit pending) {
        int node = caller.member().node();
        Build build = caller.hello().build();
        if (pending.topology().node(node) != null
                && !state.versions().buildOf(node).equals(Optional.of(build))) {
            pending.add(new Change.PutBuild(new Versions.NodeBuild(node, build)));
        }
    }

    /** Silence doesn't show that an older node has stopped: it may be cut off, and go on leading. */
    private List<Integer> awaited(PendingCommit pending) {
        Versions versions = state.versions().after(pending.changes());
        return pending.nodes().stream()
                .filter(node -> !node.isLost())
                .map(NodeInfo::id)
                .filter(id -> versions.buildOf(id).filter(this::isNew).isEmpty())
                .toList();
    }

    private static String whyItWaits(List<Integer> awaited) {
        return ("the upgrade waits for nodes %s, which last ran an older release; start them on this one, or run"
                        + " `quire node lost ID` for one that has stopped for good")
                .formatted(awaited);
    }

    private List<PendingReply> answerRequests(PendingCommit pending) {
        List<PendingReply> replies = new ArrayList<>();
        requests.forEach((key, request) -> replies.add(new PendingReply(
                key.node(),
                request.id(),
                request.commands().stream()
                        .map(command -> execute(command, pending))
                        .toList())));
        requests.clear();
        return replies;
    }

    private AdminResult execute(AdminCommand command, PendingCommit pending) {
        return switch (command) {
            case AdminCommand.Sync _ -> AdminResult.OK;
            case AdminCommand.DeclareLost(int node) ->
                registrar.callers().stream().anyMatch(caller -> caller.member().node() == node)
                        ? AdminResult.refused(AdminResult.Code.INVALID, "node " + node + " is running")
                        : declareLost.apply(node, pending);
            default -> AdminResult.refused(AdminResult.Code.INVALID, whyItWaits(awaited(pending)));
        };
    }
}
