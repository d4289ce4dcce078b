package quire.feature.transactions.coordinator;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import quire.feature.transactions.state.TransactionRow;

/**
 * Tells whether an EndTxn may be a late copy, which under the older protocol would end its producer's next transaction. A client
 * repeats a request only on another connection: a newer one to this node, or any to a node that has coordinated meanwhile.
 */
final class EndingConnections {
    /** About 3 MiB in each map. */
    private static final int MAX_PRODUCERS = 1 << 16;

    /** By producer, when the newest connection was opened on which it has added to a transaction or ended one. */
    private final Long2LongLinkedOpenHashMap newest = new Long2LongLinkedOpenHashMap();

    /** By producer, the serial of the transaction that was open when this node stopped coordinating it. */
    private final Long2LongLinkedOpenHashMap leftOpen = new Long2LongLinkedOpenHashMap();

    /** Its EndTxn may be on its way here. */
    void noteLeftOpen(TransactionRow row) {
        long producerId = row.grant().producerId();
        remember(leftOpen, producerId, leftOpen.getOrDefault(producerId, row.serial()));
    }

    /** A client awaits the answer before it sends an EndTxn, so one that follows on this connection isn't older than that. */
    void noteUse(long producerId, long openedNanos) {
        if (!hasUsedNewerThan(producerId, openedNanos)) {
            remember(newest, producerId, openedNanos);
            leftOpen.remove(producerId);
        }
    }

    /** @param coordinatesSinceNanos without a break */
    boolean mayBeLate(TransactionRow row, TransactionDesk.Origin origin, long coordinatesSinceNanos) {
        long producerId = row.grant().producerId();
        boolean hasEndedElsewhere = leftOpen.getOrDefault(producerId, row.serial()) != row.serial();
        return hasUsedNewerThan(producerId, origin.connectedNanos())
                || (origin.repeats() && hasEndedElsewhere && origin.connectedNanos() - coordinatesSinceNanos < 0);
    }

    private boolean hasUsedNewerThan(long producerId, long openedNanos) {
        return newest.getOrDefault(producerId, openedNanos) - openedNanos > 0;
    }

    private static void remember(Long2LongLinkedOpenHashMap byProducer, long producerId, long value) {
        byProducer.putAndMoveToLast(producerId, value);
        if (byProducer.size() > MAX_PRODUCERS) {
            byProducer.removeFirstLong();
        }
    }
}
