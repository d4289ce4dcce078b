package quire.broker;

/**
 * The offsets are -1 unless the outcome is OK. A repeated batch is OK, with the offset that the original got.
 *
 * @param searchedBytes how much was read in search of that original
 */
public record AppendResult(Outcome outcome, long baseOffset, long startOffset, long searchedBytes) {
    public AppendResult(Outcome outcome, long baseOffset, long startOffset) {
        this(outcome, baseOffset, startOffset, 0);
    }

    public static AppendResult refused(Outcome outcome) {
        return new AppendResult(outcome, -1, -1);
    }

    public AppendResult afterSearching(long bytes) {
        return new AppendResult(outcome, baseOffset, startOffset, bytes);
    }
}
