package quire.feature.usage;

import static quire.model.TimeOfDay.TOLERANCE_MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quire.model.TimeOfDay;
import quire.model.WatchedFuture;
import quire.model.metadata.NodeInfo;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/**
 * The time of day by the median of a few nodes' clocks, so that no single wrong clock puts usage into a wrong hour, or ends a message's
 * delay. A node whose clock can't be told from the median goes by its own, so the network's delays add no error to right clocks.
 */
final class ClusterClock {
    private static final int OTHERS_ASKED = 4;
    private static final long ASK_EVERY_MILLIS = 60_000;
    private static final long RETRY_MILLIS = 1000;
    /** Both kinds of time are cut to whole milliseconds. */
    private static final long ROUNDING_MILLIS = 2;

    /**
     * The least and the most to add to the elapsed time. Once the clocks have agreed, that carries the time on while too few answer.
     *
     * @param own what this node's clock called for when these were last confirmed
     */
    private record Offsets(long least, long most, long own) {
        boolean areAgreed() {
            return least == most;
        }
    }

    private final NodeContext node;
    private final LongSupplier wallMillis;
    private volatile @Nullable Offsets known;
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
        return known instanceof Offsets offsets && offsets.areAgreed()
                ? LedgerHour.hourOf(elapsedMillis() + offsets.least)
                : LedgerHour.UNKNOWN;
    }

    /** Any thread may call it. Until another node has answered, it gives this node's time. */
    TimeOfDay read() {
        long own = wallMillis.getAsLong();
        if (!(known instanceof Offsets offsets)) {
            return TimeOfDay.of(own);
        }
        // If these differ, either the wall clock has been set or the elapsed time has leapt.
        long elapsedByWall = own - offsets.own;
        long elapsed = Math.abs(elapsedMillis() - elapsedByWall) <= ROUNDING_MILLIS ? elapsedByWall : elapsedMillis();
        return new TimeOfDay(
                Math.min(elapsed, elapsedByWall) + offsets.least, Math.max(elapsed, elapsedByWall) + offsets.most);
    }

    void tick() {
        long own = wallMillis.getAsLong() - elapsedMillis();
        boolean isSteady = isSettled && Math.abs(own - ownOffsetMillis) < RETRY_MILLIS;
        if (elapsedMillis() - askedMillis < (isSteady ? ASK_EVERY_MILLIS : RETRY_MILLIS)) {
            return;
        }
        List<NodeInfo> others = node.cluster().topology().nodes().values().stream()
                .filter(other ->
                        other.isRunning() && other.id() != node.config().self().node())
                .limit(OTHERS_ASKED)
                .toList();
        if (others.isEmpty()) {
            return;
        }
        askedMillis = elapsedMillis();
        ownOffsetMillis = own;
        List<Long> offsets = new ArrayList<>(List.of(own));
        var _ = WatchedFuture.allOf(
                        others.stream().map(other -> ask(other, own, offsets)).toArray(CompletableFuture[]::new))
                .thenRun(() -> settleOn(offsets.stream().sorted().toList(), own));
    }

    /** The other reads its clock at some time between the question and the answer. Of those, this takes the nearest to its own. */
    private CompletableFuture<Void> ask(NodeInfo other, long own, List<Long> offsets) {
        long asked = elapsedMillis();
        return node.calls()
                .ask(
                        other::id,
                        UsageMessage.AskTime::new,
                        UsageMessage.WallTime.class,
                        PeerCalls.Patience.once(RETRY_MILLIS))
                .thenAccept(reply -> reply.ifPresent(time -> offsets.add(Math.clamp(
                        own,
                        time.millis() - elapsedMillis() - ROUNDING_MILLIS,
                        time.millis() - asked + ROUNDING_MILLIS))));
    }

    /** Of two that differ, either may be the wrong one, unless an earlier agreement tells which. */
    private void settleOn(List<Long> sorted, long own) {
        isSettled =
                sorted.size() > 2 || (sorted.size() == 2 && sorted.getLast() - sorted.getFirst() < TOLERANCE_MILLIS);
        if (isSettled) {
            long median = sorted.get(sorted.size() / 2);
            known = new Offsets(median, median, own);
        } else if (known instanceof Offsets earlier && earlier.areAgreed()) {
            if (sorted.stream().anyMatch(each -> Math.abs(each - earlier.least) < TOLERANCE_MILLIS)) {
                known = new Offsets(earlier.least, earlier.most, own);
            }
        } else if (sorted.size() == 2) {
            known = new Offsets(sorted.getFirst(), sorted.getLast(), own);
        }
    }

    private long elapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(node.elapsedNanos());
    }
}
