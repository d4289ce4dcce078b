package quire.controller.membership;

import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.Address;
import quire.model.Member;
import quire.model.Network;
import quire.model.NodeInfo;
import quire.model.Ticks;
import quire.model.Topology;
import quire.protocol.ControlMessage;

/**
 * Tells a second process with a running node's id from the replacement of one that has just died, by asking the node. Every
 * voter does so, since that node may be the active controller, and what it knew would be lost in its restart.
 */
public final class DuplicateIdDetector {
    private static final Logger LOG = LoggerFactory.getLogger(DuplicateIdDetector.class);
    private static final int REMEMBERED_TICKS = 600 * Ticks.PER_SECOND;

    private record RefusedProcess(int node, Address address) {}

    private final Network network;
    private final Map<RefusedProcess, Long> refusalTicks = new HashMap<>();
    private long tick;

    public DuplicateIdDetector(Network network) {
        this.network = network;
    }

    public void tick() {
        tick++;
        refusalTicks.values().removeIf(refused -> tick - refused > REMEMBERED_TICKS);
    }

    public void onHello(Member from, Address address, Topology topology) {
        refusalTicks.replace(new RefusedProcess(from.node(), address), tick);
        if (topology.node(from.node()) instanceof NodeInfo known
                && known.isRunning()
                && !known.address().equals(address)) {
            network.send(known.id(), new ControlMessage.IdClaimed(from, address));
        }
    }

    public void onIdInUse(Member holder, ControlMessage.IdInUse answer, Topology topology) {
        if (!topology.isRunning(holder) || !(topology.node(holder.node()) instanceof NodeInfo known)) {
            return;
        }
        if (refusalTicks.put(new RefusedProcess(known.id(), answer.address()), tick) == null) {
            LOG.warn(
                    "Refusing the process at {}: node {} is already running at {}",
                    answer.address(),
                    known.id(),
                    known.address());
        }
        String reason = "node " + known.id() + " is already running at " + known.address()
                + "; give this node an id of its own, or stop that one for good if this one is to replace it";
        network.reply(answer.claimant(), new ControlMessage.Rejection(answer.claimant(), true, reason));
    }

    /** A service manager may keep starting such a process, which must not slip in while the real node restarts. */
    boolean wasRefused(int node, Address address) {
        return refusalTicks.containsKey(new RefusedProcess(node, address));
    }
}
