package quire.kafka.fetch;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.broker.ServingState;

/**
 * Keeps consumers from polling a deposed leader for ever.
 *
 * <p>A node that hears no controller isn't told when it loses a journal, and an idle journal gives it no other reason to
 * notice. Its consumers would go on getting empty replies. So while it is adrift, each session has its journals
 * confirmed, and is refused one partition of any that fails. One refusal makes a client look up all its leaders.
 */
final class LeadershipAudit {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long lastNanos = System.nanoTime() - INTERVAL_NANOS;

    void runIfDue(Broker broker, Collection<Cursor> cursors, Executor loop) {
        if (broker.servingState() == ServingState.SERVING || System.nanoTime() - lastNanos < INTERVAL_NANOS) {
            return;
        }
        lastNanos = System.nanoTime();
        IntSet asked = new IntOpenHashSet();
        for (Cursor cursor : cursors) {
            LedJournal journal =
                    cursor.watch != null && asked.add(cursor.watch.journal) ? broker.led(cursor.watch.journal) : null;
            if (journal != null) {
                journal.confirm().thenAcceptAsync(confirmed -> report(cursor, confirmed), loop);
            }
        }
    }

    private static void report(Cursor cursor, boolean confirmed) {
        if (!confirmed && !cursor.forgotten) {
            cursor.leaderInDoubt = true;
            cursor.session.wake(cursor);
        }
    }
}
