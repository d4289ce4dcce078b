package quire.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import quire.model.entry.BatchBytes;
import quire.model.entry.Marker;

/** The transactions that were committed to one partition, against which all that a {@code read_committed} consumer is told is checked. */
final class TransactionHistory {
    private record Open(SimulatedTransaction transaction, List<Long> offsets, int piece) {}

    private final World world;
    private final SimulatedPartition partition;
    private final Map<Long, Open> openByProducer = new TreeMap<>();
    private final Set<SimulatedTransaction> ended = new HashSet<>();
    private final Set<Long> abortedOffsets = new HashSet<>();

    /** By the offset of each message, when its marker committed. */
    private final Map<Long, Long> markedAt = new HashMap<>();

    TransactionHistory(World world, SimulatedPartition partition) {
        this.world = world;
        this.partition = partition;
    }

    boolean isAborted(long offset) {
        return abortedOffsets.contains(offset);
    }

    /** Whether the offset held a message by then that no transaction could take back. */
    boolean wasCommittedBefore(long offset, long time) {
        return !isAborted(offset) && !partition.history.isMarker(offset) && markedAt.getOrDefault(offset, 0L) < time;
    }

    long stableOffset() {
        long firstOpen = openByProducer.values().stream()
                .mapToLong(open -> open.offsets().getFirst())
                .min()
                .orElse(partition.history.nextOffset());
        return Math.max(firstOpen, partition.history.startOffset());
    }

    void onBatch(SimulatedTransaction transaction, BatchBytes batch) {
        Open open = openByProducer.computeIfAbsent(
                batch.producerId(),
                _ -> new Open(transaction, new ArrayList<>(), partition.route().piece()));
        if (open.transaction() != transaction || ended.contains(transaction)) {
            throw world.violation(
                    "offset %d of %s is of %s, which isn't the one that is open there",
                    batch.baseOffset(), partition, transaction);
        }
        LongStream.range(batch.baseOffset(), batch.endOffset()).forEach(open.offsets()::add);
        open.offsets().forEach(offset -> markedAt.put(offset, Long.MAX_VALUE));
    }

    void onMarker(Marker marker) {
        if (openByProducer.remove(marker.producerId()) instanceof Open open) {
            ended.add(open.transaction());
            open.offsets().forEach(offset -> markedAt.put(offset, world.now()));
            open.transaction().onMarker(marker.commits(), partition);
            abortedOffsets.addAll(marker.commits() ? List.of() : open.offsets());
            world.reachIf(open.piece() != partition.route().piece(), Situation.TRANSACTION_ENDS_IN_A_LATER_PIECE);
            world.reachIf(marker.epoch() == Short.MAX_VALUE, Situation.TRANSACTION_ENDS_THE_LAST_EPOCH);
        }
    }

    /** Unless offsets have been lost, what is stable stays so. So even a stale leader may claim no more than this. */
    void checkStableOffset(SimulatedNode node, long said) {
        if (partition.keepsPromises() && said > stableOffset()) {
            throw world.violation("%s says that %s is stable up to %d, not %d", node, partition, said, stableOffset());
        }
    }

    /** For a batch of messages before the stable offset, as it was written. */
    void checkVerdict(Object reader, BatchBytes batch, boolean isShown) {
        Attempt attempt = partition.cluster.invariants.attempts().get(Attempt.numberIn(batch.array()));
        partition.cluster.afterLoss.checkVerdict(attempt, isShown);
        boolean mayBeShown = !(attempt.content.transaction() instanceof SimulatedTransaction transaction)
                || transaction.mayHaveCommitted();
        if ((isShown && !mayBeShown) || (partition.keepsPromises() && isShown == isAborted(batch.baseOffset()))) {
            throw world.violation(
                    "%s %s offset %d of %s, which is of %s",
                    reader,
                    isShown ? "shows the aborted" : "hides the committed",
                    batch.baseOffset(),
                    partition,
                    attempt.content.transaction());
        }
    }
}
