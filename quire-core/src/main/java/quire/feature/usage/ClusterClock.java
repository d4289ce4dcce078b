package quire.feature.usage;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import quire.model.WatchedFuture;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/** The time of day by the median of a few nodes' clocks, so that no single wrong clock puts usage into a wrong hour. */
final class ClusterClock {
    private static final int OTHERS_ASKED = 4;
    private static final long ASK_EVERY_MILLIS = 60_000;
    private static final long RETRY_MILLIS = 1000;

    /** Clocks that are this close agree, and one that has moved further than this has been set. */
    private static final long TOLERANCE_MILLIS = 10_000;

    private final NodeContext node;
    private final LongSupplier wallMillis;

    /** What to add to the elapsed time. Once known, it carries the time on while too few clocks answer. */
    private OptionalLong offsetMillis = OptionalLong.empty();

    private long ownOffsetMillis;
    private long askedMillis;
    private boolean isSettled;

    ClusterClock(NodeContext node, LongSupplier wallMillis) {
        this.node = node;
        this.wallMillis = wallMillis;
        this.askedMillis = elapsedMillis() - RETRY_MILLIS;
    }

    /** {@link LedgerHour#UNKNOWN} until enough nodes have answered. */
    int hour() {
        return offsetMillis.isPresent()
                ? LedgerHour.hourOf(elapsedMillis() + offsetMillis.getAsLong())
                : LedgerHour.UNKNOWN;
    }

    void tick() {
        long own = wallMillis.getAsLong() - elapsedMillis();
        boolean isSteady = isSettled && Math.abs(own - ownOffsetMillis) < TOLERANCE_MILLIS;
        if (elapsedMillis() - askedMillis < (isSteady ? ASK_EVERY_MILLIS : RETRY_MILLIS)) {
            return;
        }
        askedMillis = elapsedMillis();
        ownOffsetMillis = own;
        List<Long> offsets = new ArrayList<>(List.of(own));
        var _ = WatchedFuture.allOf(node.cluster().topology().nodes().values().stream()
                        .filter(other -> other.isRunning()
                                && other.id() != node.config().self().node())
                        .limit(OTHERS_ASKED)
                        .map(other -> node.calls()
                                .ask(
                                        other::id,
                                        UsageMessage.AskTime::new,
                                        UsageMessage.WallTime.class,
                                        PeerCalls.Patience.once(RETRY_MILLIS))
                                .thenAccept(
                                        reply -> reply.ifPresent(time -> offsets.add(time.millis() - elapsedMillis()))))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> {
                    OptionalLong agreed = agreed(offsets);
                    isSettled = agreed.isPresent();
                    offsetMillis = isSettled ? agreed : offsetMillis;
                });
    }

    /** Of two that differ, either may be the wrong one. */
    private static OptionalLong agreed(List<Long> offsets) {
        List<Long> sorted = offsets.stream().sorted().toList();
        return sorted.size() > 2 || (sorted.size() == 2 && sorted.getLast() - sorted.getFirst() < TOLERANCE_MILLIS)
                ? OptionalLong.of(sorted.get(sorted.size() / 2))
                : OptionalLong.empty();
    }

    private long elapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(node.elapsedNanos());
    }
}
