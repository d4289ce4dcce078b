package quire.broker.status;

import java.util.List;
import java.util.function.LongSupplier;
import quire.broker.replica.LocalJournal;
import quire.replication.JournalLeader;

/** Times a journal's two followers over the same entry, once a tick at most. */
public final class FollowerLatencyProbe {
    private static final long LONGEST_MICROS = 1_000_000;
    private static final long UNFINISHED = -1;

    private final LocalJournal journal;
    private final JournalLeader leader;
    private final FollowerDelays delays;
    private final LongSupplier nanos;
    private final long[] micros = new long[2];
    private List<Integer> timed = List.of();
    private boolean due;
    private long end;
    private long startNanos;

    public FollowerLatencyProbe(LocalJournal journal, JournalLeader leader, FollowerDelays delays, LongSupplier nanos) {
        this.journal = journal;
        this.leader = leader;
        this.delays = delays;
        this.nanos = nanos;
    }

    public void tick() {
        due = true;
    }

    /** Called after the leader has sent its news. */
    public void observe() {
        if (!timed.isEmpty()) {
            noteFlushes();
        } else if (due && journal.replica().end() > end) {
            start();
        }
        if (timed.isEmpty()) {
            end = journal.replica().end();
        }
    }

    private void start() {
        due = false;
        List<Integer> followers = journal.topology().inSyncNodes(journal.row()).stream()
                .filter(id -> id != journal.self().node())
                .toList();
        if (followers.size() == micros.length) {
            timed = followers;
            end = journal.replica().end();
            startNanos = nanos.getAsLong();
            micros[0] = UNFINISHED;
            micros[1] = UNFINISHED;
        }
    }

    private void noteFlushes() {
        long elapsed = Math.min(LONGEST_MICROS, (nanos.getAsLong() - startNanos) / 1000);
        for (int i = 0; i < micros.length; i++) {
            if (micros[i] == UNFINISHED && (elapsed == LONGEST_MICROS || leader.hasFlushed(timed.get(i), end))) {
                micros[i] = elapsed;
            }
        }
        if (micros[0] != UNFINISHED && micros[1] != UNFINISHED) {
            delays.record(timed.getFirst(), micros[0], timed.getLast(), micros[1]);
            timed = List.of();
        }
    }
}
