package quire.controller.membership;

import java.util.List;
import java.util.Optional;
import quire.controller.commit.PendingCommit;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Build;
import quire.model.metadata.Change;
import quire.model.metadata.ClusterState;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Versions;
import quire.protocol.ControlMessage;

/** Keeps every node that the cluster lists, running or not, able to read what the cluster version allows. One that is lost is checked if it returns. */
public record VersionRules(ClusterState state) {
    /** Records the build of a node that is about to be registered, or says why it can't be. */
    Optional<String> admit(int node, ControlMessage.Hello hello, PendingCommit pending) {
        Versions versions = state.versions().after(pending.changes());
        // A node knows a later version only if the controllers have lost it.
        int version = Math.max(versions.current(), hello.clusterVersion());
        if (pending.nodes().isEmpty()) {
            // A new cluster has nothing to go back to, and one that has lost all its metadata has no older node to wait
            // for.
            Build build = hello.build();
            version = Math.max(version, hello.clusterId() == 0 ? build.newest() : build.oldest());
        }
        Optional<String> refusal = hello.build().refusal(version);
        if (refusal.isEmpty() && version > versions.current()) {
            pending.add(new Change.FinaliseVersion(version));
        }
        if (refusal.isEmpty() && !versions.buildOf(node).equals(Optional.of(hello.build()))) {
            pending.add(new Change.PutBuild(new Versions.NodeBuild(node, hello.build())));
        }
        return refusal;
    }

    public AdminResult finalise(PendingCommit pending) {
        Versions versions = state.versions().after(pending.changes());
        List<Integer> nodes = pending.nodes().stream()
                .filter(node -> !node.isLost())
                .map(NodeInfo::id)
                .toList();
        int newest = nodes.stream().mapToInt(versions::newestOf).reduce(versions.current(), Math::max);
        List<Integer> behind =
                nodes.stream().filter(node -> versions.newestOf(node) < newest).toList();
        if (!behind.isEmpty()) {
            return AdminResult.refused(
                    AdminResult.Code.INVALID,
                    "nodes %s last ran a release that doesn't support version %d; start them on the new one, or run `quire node lost ID` for one that has stopped for good"
                            .formatted(behind, newest));
        }
        if (newest > versions.current()) {
            pending.add(new Change.FinaliseVersion(newest));
        }
        return AdminResult.OK;
    }
}
