package quire.http.report;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.JournalKind;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.NodeInfo;

/**
 * The whole cluster, as one node found it just now: {@code /api/cluster}. Its size follows the number of journals.
 *
 * @param problems the gravest first, each saying who waits for whom; empty if the cluster is healthy
 * @param clusterId 0 if the asked node doesn't know it yet. It is written as text, since scripts round large numbers.
 * @param current whether a controller has just confirmed what the asked node knows. If not, anything may be missing or old.
 * @param controller the node that leads the controller quorum, if any does
 * @param topics null, like {@code partitions}, if the asked node has no metadata yet. It then knows of no journals either.
 */
public record ClusterReport(
        Health health,
        List<String> problems,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long clusterId,
        int askedNode,
        boolean current,
        @Nullable Integer controller,
        @Nullable Integer topics,
        @Nullable Integer partitions,
        List<Node> nodes,
        List<Journal> journals) {

    public enum Health {
        HEALTHY,
        /** Everything works, but with less to spare. */
        DEGRADED,
        /** Some writes are refused, or no controller is there to mend the next failure. */
        UNAVAILABLE
    }

    public enum NodeState {
        READY,
        NOT_READY,
        STOPPING,
        /** It doesn't answer, though the controller last had it running. */
        SILENT,
        DOWN
    }

    /**
     * @param health the controller's verdict; null from a node of release 0.3.0
     * @param condition the fault for which it is demoted, if any. It says nothing of a node that is down.
     * @param capacityPercent of a sound node's share of hot load
     * @param leads journals
     * @param holds journals of which it is a replica
     * @param inSync those on which it is in sync
     * @param report null if it didn't answer
     */
    public record Node(
            int id,
            String address,
            String rack,
            NodeState state,
            @Nullable NodeHealth health,
            NodeCondition condition,
            int capacityPercent,
            NodeInfo.Duty duty,
            boolean controller,
            int leads,
            int holds,
            int inSync,
            @Nullable NodeStatusReport report) {}

    /**
     * @param leaving the replica that is being replaced, if one is
     * @param bytesPerSecond committed in the last few seconds; null if no leader answered
     * @param retainedBytes in one copy: the leader's, or else the largest. Null if no replica answered.
     * @param waitingFor why it takes no writes; empty if it takes them
     */
    public record Journal(
            int id,
            JournalKind kind,
            Health health,
            int epoch,
            @Nullable Integer leader,
            List<Integer> replicas,
            List<Integer> inSync,
            @Nullable Integer leaving,
            int partitions,
            @Nullable Long bytesPerSecond,
            @Nullable Long retainedBytes,
            String waitingFor) {}

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public TrafficReport traffic() {
        return TrafficReport.of(
                nodes.stream().map(Node::report).filter(Objects::nonNull).toList());
    }

    public Optional<Node> node(int id) {
        return nodes.stream().filter(node -> node.id() == id).findFirst();
    }
}
