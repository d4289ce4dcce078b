package quire.controller.health;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.model.Ticks;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.Topology;

/** The links that have lately had one kind of trouble, though the controller hears both ends, and whose fault that is. */
final class TroubledLinks {
    /** Connections that lose large packets fail in turn, and are made again. */
    private static final int MEMORY_TICKS = 3 * Ticks.PER_SECOND;

    /** After a node's silence, its links need a moment to show that they work. */
    private static final int WAKING_TICKS = 2 * Ticks.PER_SECOND;

    /** Of reports that have come without a second's break. */
    private record Spell(long firstTick, long lastTick) {}

    private final Map<NodePair, Spell> spells = new HashMap<>();
    private final Map<NodePair, Long> troubledUntil = new HashMap<>();
    private final Map<Integer, Long> excusedUntil = new HashMap<>();
    private long tick;

    void tick() {
        tick++;
        spells.values().removeIf(spell -> spell.lastTick() + Ticks.PER_SECOND <= tick);
        troubledUntil.values().removeIf(until -> until <= tick);
        excusedUntil.values().removeIf(until -> until <= tick);
    }

    void addOnceItHasLasted(int node, int peer, int ticks) {
        Spell spell = spells.merge(
                NodePair.between(node, peer), new Spell(tick, tick), (was, _) -> new Spell(was.firstTick(), tick));
        if (tick - spell.firstTick() >= ticks) {
            add(node, peer);
        }
    }

    void add(int node, int peer) {
        if (!excusedUntil.containsKey(node) && !excusedUntil.containsKey(peer)) {
            troubledUntil.put(NodePair.between(node, peer), tick + MEMORY_TICKS);
        }
    }

    void excuse(int node) {
        excusedUntil.put(node, tick + WAKING_TICKS);
        troubledUntil.keySet().removeIf(link -> link.touches(node));
    }

    boolean include(int node, int peer) {
        return troubledUntil.containsKey(NodePair.between(node, peer));
    }

    boolean touch(int node) {
        return !peersOf(node).isEmpty();
    }

    /** It takes two witnesses that each have fewer such links. */
    boolean areFaultOf(int node, Topology topology) {
        List<Integer> peers = peersOf(node);
        return peers.size() >= 2
                && peers.stream()
                                .filter(peer -> topology.conditionOf(peer) != NodeCondition.BROKEN_LINKS
                                        && peersOf(peer).size() < peers.size())
                                .count()
                        >= 2;
    }

    private List<Integer> peersOf(int node) {
        return troubledUntil.isEmpty()
                ? List.of()
                : troubledUntil.keySet().stream()
                        .filter(link -> link.touches(node))
                        .map(link -> link.otherThan(node))
                        .toList();
    }
}
