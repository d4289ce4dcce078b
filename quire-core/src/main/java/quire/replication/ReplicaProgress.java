package quire.replication;

import quire.model.Headroom;
import quire.model.metadata.Member;

/** How far one incarnation of a replica has got in the leader's epoch. The leader keeps one for itself too. */
final class ReplicaProgress {
    final Member member;
    long flushedEnd;
    long round;
    long headroom = Headroom.AMPLE;
    long lastBytes;

    /** Ticks for which it has owed an answer and given none. Neither this nor the next counts while its link is full. */
    int silentTicks;

    /** Ticks since it said that entries had failed to reach it, for as long as it has flushed none of them. */
    int gapTicks;

    /** Ticks for which it has been close behind commits that don't wait for it, but unable to draw level. */
    int trailingTicks;

    /** When it first caught up, while outside the in-sync set. */
    long trialStartTick = Long.MAX_VALUE;

    private long owedEnd;
    private long owedRound;
    private int laggingTicks;

    ReplicaProgress(Member member) {
        this.member = member;
    }

    boolean isDiskFull() {
        return headroom <= Headroom.FULL;
    }

    /** Ticks for which it alone has held up a commit or a confirmation, less those for which it has not. */
    int laggingTicks() {
        return laggingTicks;
    }

    /**
     * Compares it with what all the others have reached. Measuring against them, not against a deadline, keeps a busy
     * cluster from looking like a broken replica.
     */
    void tick(long othersEnd, long othersRound, int maxTicks) {
        if (flushedEnd >= owedEnd && round >= owedRound) {
            owedEnd = othersEnd;
            owedRound = othersRound;
            // Not back to zero, or one that is always slow, but never stops, would hold up the journal for ever.
            laggingTicks = Math.max(0, laggingTicks - 1);
        } else {
            laggingTicks = Math.min(laggingTicks + 1, maxTicks);
        }
    }

    void forgive() {
        owedEnd = 0;
        owedRound = 0;
        laggingTicks = 0;
    }
}
