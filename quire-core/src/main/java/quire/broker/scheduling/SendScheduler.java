package quire.broker.scheduling;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Puts off sending until the engine has seen all the input that was waiting, as the log puts off flushing. That is all
 * the batching there is: an idle node adds no delay, and a busy one shares each message and flush among many writes.
 */
public final class SendScheduler {
    private final class Registration implements Runnable {
        private final BooleanSupplier settle;
        private boolean isDue;

        Registration(BooleanSupplier settle) {
            this.settle = settle;
        }

        @Override
        public void run() {
            if (!isDue) {
                isDue = true;
                due.add(this);
            }
            schedule();
        }
    }

    private final Executor engine;

    private final Runnable settleAll = this::settleAll;
    private final ArrayDeque<Registration> due = new ArrayDeque<>();
    private final Set<Registration> waitingForRoom = new LinkedHashSet<>();
    private boolean isScheduled;

    public SendScheduler(Executor engine) {
        this.engine = engine;
    }

    /**
     * Gives a handle to run whenever something has happened to a journal that this node may lead. However often that is
     * done, the journal is settled once, after the waiting input.
     *
     * @param settle answers, admits and sends; returns whether writes are still waiting for room
     */
    public Runnable register(BooleanSupplier settle) {
        return new Registration(settle);
    }

    public void schedule() {
        if (!isScheduled) {
            isScheduled = true;
            engine.execute(settleAll);
        }
    }

    private void settleAll() {
        settleDue();
        // One journal's commit, or a flush, may have made room for another's writes.
        if (!waitingForRoom.isEmpty()) {
            waitingForRoom.forEach(Registration::run);
            waitingForRoom.clear();
            settleDue();
        }
        isScheduled = false;
    }

    private void settleDue() {
        for (Registration journal = due.poll(); journal != null; journal = due.poll()) {
            journal.isDue = false;
            if (journal.settle.getAsBoolean()) {
                waitingForRoom.add(journal);
            }
        }
    }
}
