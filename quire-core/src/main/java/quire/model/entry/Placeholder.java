package quire.model.entry;

/**
 * A {@link Marker} of no producer, which stands for batches that an accepted loss has given up. Clients pass over it. Its epoch tells a
 * node what became of the transactions whose markers may have been among those.
 */
public enum Placeholder {
    /** It ends no transaction. */
    PLAIN(-1),
    /** Every transaction that reaches it has committed. */
    AMONG_COMMITS(-2),
    /** A transaction that reaches it may have been aborted there. */
    MAY_HIDE_AN_ABORT(-3);

    private static final long NOBODY = -1;

    private final int epoch;

    Placeholder(int epoch) {
        this.epoch = epoch;
    }

    public Marker toMarker() {
        return new Marker(NOBODY, epoch, true);
    }

    public boolean matches(BatchBytes header) {
        return header.isMarker() && header.producerId() == NOBODY && header.producerEpoch() == epoch;
    }
}
