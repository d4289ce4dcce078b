package quire.broker;

import quire.model.Outcome;

/**
 * The offsets are -1 unless the outcome is OK. A repeated batch is OK, with the offset that the original got. Its start
 * offset is -1 too if the node can't show that it still leads.
 *
 * @param searchedBytes how much was read in search of that original
 * @param earlyInEpoch the leader epoch in which the batch was refused as early, or {@link Broker#NO_EPOCH}
 * @param isDiscarded whether the batch was appended, but the next leader has gone on without it
 */
public record AppendResult(
        Outcome outcome, long baseOffset, long startOffset, long searchedBytes, int earlyInEpoch, boolean isDiscarded) {
    public static final AppendResult DISCARDED = new AppendResult(Outcome.NOT_LEADER, -1, -1, 0, Broker.NO_EPOCH, true);

    public AppendResult(Outcome outcome, long baseOffset, long startOffset) {
        this(outcome, baseOffset, startOffset, 0);
    }

    public AppendResult(Outcome outcome, long baseOffset, long startOffset, long searchedBytes) {
        this(outcome, baseOffset, startOffset, searchedBytes, Broker.NO_EPOCH, false);
    }

    public static AppendResult refused(Outcome outcome) {
        return new AppendResult(outcome, -1, -1);
    }

    /** The batch doesn't follow its producer's last, and will be judged once that has gone back: see {@link Resends}. */
    public static AppendResult early(int leaderEpoch) {
        return new AppendResult(Outcome.UNAVAILABLE, -1, -1, 0, leaderEpoch, false);
    }

    public boolean isEarly() {
        return earlyInEpoch != Broker.NO_EPOCH;
    }

    public AppendResult afterSearching(long bytes) {
        return new AppendResult(outcome, baseOffset, startOffset, searchedBytes + bytes, earlyInEpoch, isDiscarded);
    }
}
