package quire.peer;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;
import quire.pacing.PacedLoop;

/** Deals the other nodes to this one's {@link HotLoop}s in turn, as their hot connections come. For the engine's loop. */
final class HotLoops {
    private final List<HotLoop> loops;
    private final Int2ObjectMap<HotLoop> byNode = new Int2ObjectOpenHashMap<>();

    HotLoops(PacedLoop engine, int count) {
        loops = IntStream.range(0, count)
                .mapToObj(_ -> new HotLoop(engine.newHelper("hot-links"), engine))
                .toList();
    }

    HotLoop of(int node) {
        return byNode.computeIfAbsent(node, _ -> loops.get(byNode.size() % loops.size()));
    }

    /** Any thread may call it. */
    long sentBytes() {
        return loops.stream().mapToLong(loop -> loop.frames.writtenBytes()).sum();
    }
}
