package quire.broker.scheduling;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import quire.broker.journal.HostedJournal;
import quire.broker.journal.LeaderRole;

/**
 * Puts off sending until the engine has seen all the input that was waiting, as the log puts off flushing. That is all
 * the batching there is: an idle node adds no delay, and a busy one shares each message and flush among many writes.
 */
public final class SendScheduler {
    private final Executor engine;

    private final Runnable end = this::end;
    private final ArrayDeque<HostedJournal> stirred = new ArrayDeque<>();
    private final Set<HostedJournal> waitingForRoom = new LinkedHashSet<>();
    private boolean endScheduled;

    public SendScheduler(Executor engine) {
        this.engine = engine;
    }

    /** Something has happened to a journal that this node may lead. */
    public void stir(HostedJournal journal) {
        if (!journal.stirred) {
            journal.stirred = true;
            stirred.add(journal);
        }
        endSoon();
    }

    public void endSoon() {
        if (!endScheduled) {
            endScheduled = true;
            engine.execute(end);
        }
    }

    private void end() {
        settleStirred();
        // One journal's commit, or a flush, may have made room for another's writes.
        if (!waitingForRoom.isEmpty()) {
            waitingForRoom.forEach(this::stir);
            waitingForRoom.clear();
            settleStirred();
        }
        endScheduled = false;
    }

    private void settleStirred() {
        for (HostedJournal journal = stirred.poll(); journal != null; journal = stirred.poll()) {
            journal.stirred = false;
            LeaderRole leadership = journal.leadership();
            if (leadership != null) {
                leadership.settle();
                if (leadership.hasWaitingWrites()) {
                    waitingForRoom.add(journal);
                }
            }
        }
    }
}
