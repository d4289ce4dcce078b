package quire.model;

/**
 * A replica that was away when a journal's logs were compared, and may yet show that the others' disks were old.
 *
 * @param chosen where the first log that was elected without it ended. What it holds beyond that may have been acknowledged.
 * @param epoch that of the last such election. A log with a later one has been compared by a leader since.
 * @param replaced whether it has ceased to be a replica, though it may be one again
 */
public record Absentee(int node, Floor chosen, int epoch, boolean replaced) {
    public Absentee missing(int laterEpoch) {
        return new Absentee(node, chosen, laterEpoch, replaced);
    }

    Absentee asReplaced() {
        return new Absentee(node, chosen, epoch, true);
    }

    /** Whether a log that ends there may be the only one with some messages, and no leader is to compare it any more. */
    boolean mustSetAside(Floor logEnd) {
        return replaced && goesFurther(logEnd);
    }

    /** Whether a log that ends there has entries that the journal went on without. */
    public boolean goesFurther(Floor logEnd) {
        return logEnd.isAbove(chosen) && logEnd.epoch() <= epoch;
    }

    public void write(ByteWriter out) {
        out.int32(node).struct(chosen, Floor::write).int32(epoch).bool(replaced);
    }

    public static Absentee read(ByteReader in) {
        return new Absentee(in.int32(), in.struct(Floor::read), in.int32(), in.bool());
    }
}
