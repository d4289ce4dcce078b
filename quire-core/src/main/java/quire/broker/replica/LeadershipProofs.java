package quire.broker.replica;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * The latest moment at which this node is known to have led a journal. A confirmation shows that for the moment when it was
 * asked for. So does an entry's commit for the moment before it was first sent, since every member that could have become
 * leader has taken it in this epoch. That spares most fetches a round trip of their own.
 */
public final class LeadershipProofs {
    private record Sending(long firstPosition, long moment) {}

    private final LongSupplier nextMoment;
    private final ArrayDeque<Sending> uncommitted = new ArrayDeque<>();
    private long sentEnd;
    private volatile long provenMoment;

    /** @param committedEnd at the start of the epoch. What follows it commits only with an entry of this epoch. */
    public LeadershipProofs(long committedEnd, LongSupplier nextMoment) {
        this.sentEnd = committedEnd;
        this.nextMoment = nextMoment;
    }

    /** Any thread may call it. */
    public boolean hasLedSince(long moment) {
        return provenMoment > moment;
    }

    /** Must come before the entries up to this position first go to any follower. */
    public void beforeSending(long end) {
        if (end > sentEnd) {
            uncommitted.add(new Sending(sentEnd, nextMoment.getAsLong()));
            sentEnd = end;
        }
    }

    public void onCommitted(long position) {
        while (!uncommitted.isEmpty() && uncommitted.getFirst().firstPosition() <= position) {
            prove(uncommitted.remove().moment());
        }
    }

    /** Returns what to run if the confirmation that is about to be asked for is given. */
    Runnable beforeConfirmation() {
        long moment = nextMoment.getAsLong();
        return () -> prove(moment);
    }

    private void prove(long moment) {
        provenMoment = Math.max(provenMoment, moment);
    }
}
