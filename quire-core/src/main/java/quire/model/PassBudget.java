package quire.model;

/**
 * Spaces out the passes over a journal's rows that can't be cut short. A node's journals tend to need theirs at the same moment, and
 * together those would keep the engine from its messages for seconds.
 */
public final class PassBudget {
    private final long rowsPerTick;
    private long owedRows;

    public PassBudget(long rowsPerTick) {
        this.rowsPerTick = rowsPerTick;
    }

    public void tick() {
        owedRows = Math.max(0, owedRows - rowsPerTick);
    }

    /** A pass of any size may begin while less than a tick's worth is owed. */
    public boolean tryBegin(long rows) {
        if (owedRows >= rowsPerTick) {
            return false;
        }
        owedRows += rows;
        return true;
    }
}
