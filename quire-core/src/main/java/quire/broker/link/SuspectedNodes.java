package quire.broker.link;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.Member;
import quire.model.metadata.Topology;

/**
 * The nodes whose connections to this one have just broken, and on which the controller has yet to rule. It decides
 * nothing: it only lets the front end wait a moment instead of naming a leader that is probably dead.
 */
public final class SuspectedNodes {
    /** Long enough for a new controller to be elected first. */
    private static final int PATIENCE_TICKS = Ticks.PER_SECOND;

    private record Suspicion(Member member, long untilTick, CompletableFuture<Void> settled) {}

    private final Map<Integer, Suspicion> byNode = new HashMap<>();
    private volatile Map<Integer, CompletableFuture<Void>> published = Map.of();
    private long tick;

    /** Any thread may call it. */
    public Map<Integer, CompletableFuture<Void>> open() {
        return published;
    }

    /** Returns whether that raised a new suspicion. */
    public boolean onBroken(Member peer, Topology topology) {
        if (!topology.isRunning(peer) || byNode.containsKey(peer.node())) {
            return false;
        }
        byNode.put(peer.node(), new Suspicion(peer, tick + PATIENCE_TICKS, new WatchedFuture<>()));
        publish();
        return true;
    }

    public void onAnswer(Member peer) {
        settle(suspicion -> suspicion.member().equals(peer));
    }

    public void onMetadata(Topology topology) {
        settle(suspicion -> !topology.isRunning(suspicion.member()));
    }

    public void tick() {
        tick++;
        settle(suspicion -> tick >= suspicion.untilTick());
    }

    private void settle(Predicate<Suspicion> isOver) {
        if (byNode.isEmpty()) {
            return;
        }
        List<Suspicion> over = byNode.values().stream().filter(isOver).toList();
        byNode.values().removeAll(over);
        publish();
        over.forEach(suspicion -> suspicion.settled().complete(null));
    }

    private void publish() {
        published = byNode.values().stream()
                .collect(Collectors.toUnmodifiableMap(
                        suspicion -> suspicion.member().node(), Suspicion::settled));
    }
}
