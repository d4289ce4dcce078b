package quire.feature.producers;

/** Bounds the rows that a node's leaders go through in one tick. Its journals tend to fill up, and to change leader, together. */
final class TablePasses {
    private static final int ROWS_PER_TICK = 30_000;

    private long rows;

    void tick() {
        rows = 0;
    }

    /** A pass of any size may begin until so many have been gone through. */
    boolean tryBegin(ProducerTable table) {
        if (rows >= ROWS_PER_TICK) {
            return false;
        }
        rows += table.size();
        return true;
    }
}
