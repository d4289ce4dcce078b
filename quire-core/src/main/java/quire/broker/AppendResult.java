package quire.broker;

/** The offsets are -1 unless the outcome is OK. A repeated batch is OK, with the offset that the original got. */
public record AppendResult(Outcome outcome, long baseOffset, long startOffset) {
    public static AppendResult refused(Outcome outcome) {
        return new AppendResult(outcome, -1, -1);
    }
}
