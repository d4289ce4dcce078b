package quire.controller.membership;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import quire.controller.commit.PendingCommit;
import quire.controller.recovery.HistoryGuard;
import quire.controller.recovery.NodeHello;
import quire.model.Network;
import quire.model.Ticks;
import quire.model.metadata.Member;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Strain;
import quire.protocol.ControlMessage;

/** The incarnations that have asked to be registered, until the next commit. */
public final class NodeRegistrar {
    /** The least time for which a node's id is kept from a refused duplicate, however soon replicas are rebuilt. */
    private static final int RESTART_SECONDS = 20;

    private static final int HELLO_LIFE_TICKS = 2 * Ticks.PER_SECOND;

    private final long clusterId;
    private final HistoryGuard history;
    private final VersionRules versions;
    private final FailureDetector detector;
    private final DuplicateIdDetector duplicates;
    private final Network network;
    private final Map<Integer, NodeHello> waiting = new TreeMap<>();
    private final Map<Integer, Long> calledAtTick = new TreeMap<>();
    private long tick;

    public NodeRegistrar(
            long clusterId,
            HistoryGuard history,
            VersionRules versions,
            FailureDetector detector,
            DuplicateIdDetector duplicates,
            Network network) {
        this.clusterId = clusterId;
        this.history = history;
        this.versions = versions;
        this.detector = detector;
        this.duplicates = duplicates;
        this.network = network;
    }

    /** Takes note of what the node knows. Returns false if it belongs to another cluster, or must start again. */
    public boolean hear(NodeHello asking) {
        if (asking.hello().clusterId() != 0 && asking.hello().clusterId() != clusterId) {
            return false;
        }
        history.hear(asking);
        if (history.isStranded(asking)) {
            reject(
                    asking,
                    true,
                    "this node runs on metadata that the controllers have lost, and an operator has accepted the loss;"
                            + " start it again with the same disk, and it will catch up");
            return false;
        }
        if (!history.haltedFor().isEmpty()) {
            reject(asking, false, history.haltedFor());
        }
        return true;
    }

    public void reject(NodeHello asking, boolean fatal, String reason) {
        network.reply(asking.member(), new ControlMessage.Rejection(asking.member(), fatal, reason));
    }

    /** Answers to pings come by the connection that the node made, and metadata by one that a voter makes. */
    public void explainIfStale(NodeInfo node) {
        if (detector.isStale(node)) {
            String reason =
                    "the controllers' metadata doesn't reach it, so it is given no work; check that they can connect to "
                            + node.address().host() + ":" + node.address().peerPort();
            network.send(node.id(), new ControlMessage.Rejection(node.member(), false, reason));
        }
    }

    public void add(NodeHello hello) {
        waiting.put(hello.member().node(), hello);
        calledAtTick.put(hello.member().node(), tick);
    }

    /** Those that have called lately, and aren't registered. */
    public List<NodeHello> callers() {
        return List.copyOf(waiting.values());
    }

    public void tick() {
        tick++;
    }

    /** @param isDue those that aren't go on waiting, for as long as they go on calling */
    public void decide(PendingCommit pending, Predicate<NodeHello> isDue) {
        waiting.values().removeIf(history::isStranded);
        for (NodeHello hello : waiting.values().stream().filter(isDue).toList()) {
            waiting.remove(hello.member().node());
            register(hello, pending);
        }
        waiting.keySet().removeIf(node -> tick - calledAtTick.getOrDefault(node, tick) > HELLO_LIFE_TICKS);
        duplicates.record(pending);
        history.keepHeardLogs(pending);
    }

    private void register(NodeHello asking, PendingCommit pending) {
        Member member = asking.member();
        ControlMessage.Hello hello = asking.hello();
        NodeInfo known = pending.topology().node(member.node());
        if (known != null && !known.address().equals(hello.address()) && !mayReplace(known, asking)) {
            return;
        }
        Optional<String> refusal = versions.admit(member.node(), hello, pending);
        if (refusal.isPresent()) {
            reject(asking, true, refusal.get());
            return;
        }
        pending.put(new NodeInfo(
                member,
                hello.address(),
                hello.rack(),
                NodeInfo.Liveness.LIVE,
                known == null ? history.dutyOfUnlisted(member, hello) : known.duty(),
                known == null ? List.of() : known.twins(),
                hello.maxProducers(),
                NodeCondition.HEALTHY,
                known == null ? Strain.NONE : known.strain()));
        detector.putOnProbation(member.node());
        if (known != null) {
            detector.started(member);
        }
    }

    private boolean mayReplace(NodeInfo known, NodeHello asking) {
        if (known.isRunning()) {
            return false;
        }
        // A restart can take any time, so the id is kept until the cluster has given up on the node's disk anyway.
        if (duplicates.wasRefused(known.id(), asking.hello().address())
                && (detector.heardWithin(known, RESTART_SECONDS) || !detector.isGoneForGood(known))) {
            String reason = "this process was refused as a duplicate of node " + known.id() + " at " + known.address()
                    + ", which may be restarting. It replaces that node once rebuild.grace.seconds have passed, or at once from another port";
            reject(asking, false, reason);
            return false;
        }
        return true;
    }
}
