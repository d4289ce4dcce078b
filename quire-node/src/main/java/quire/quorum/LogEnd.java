package quire.quorum;

/** A log's last entry. The order is Raft's: a later term beats a longer log. */
record LogEnd(long term, long index) implements Comparable<LogEnd> {
    static final LogEnd NONE = new LogEnd(0, -1);

    @Override
    public int compareTo(LogEnd other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    boolean reaches(LogEnd other) {
        return compareTo(other) >= 0;
    }

    LogEnd max(LogEnd other) {
        return reaches(other) ? this : other;
    }

    boolean isEmpty() {
        return term == 0;
    }
}
