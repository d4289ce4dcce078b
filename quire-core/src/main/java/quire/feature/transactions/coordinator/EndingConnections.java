package quire.feature.transactions.coordinator;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * Remembers the newest connection on which each producer has ended a transaction. A client repeats a request only on a new connection,
 * so an EndTxn on an older one may be a late copy, which under the older protocol would end the next transaction.
 */
final class EndingConnections {
    /** About 3 MiB. */
    private static final int MAX_PRODUCERS = 1 << 16;

    private final Long2LongLinkedOpenHashMap openedNanosByProducer = new Long2LongLinkedOpenHashMap();

    /** Returns false if the producer has used a newer one. */
    boolean note(long producerId, long openedNanos) {
        if (openedNanosByProducer.getOrDefault(producerId, openedNanos) - openedNanos > 0) {
            return false;
        }
        openedNanosByProducer.putAndMoveToLast(producerId, openedNanos);
        if (openedNanosByProducer.size() > MAX_PRODUCERS) {
            openedNanosByProducer.removeFirstLong();
        }
        return true;
    }
}
