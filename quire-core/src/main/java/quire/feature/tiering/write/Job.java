package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quire.model.WatchedFuture;

/** Runs one sort of work for a journal, once at a time, in the node's slots for it. After each failure it rests for longer. */
final class Job {
    private static final long FIRST_REST_MILLIS = 250;
    private static final long LONGEST_REST_MILLIS = 30_000;

    private final LeaderTerm term;
    private final BucketDamage damage;
    private final Slots slots;
    private boolean isRunning;
    private long restMillis;
    private long readyAtMillis = Long.MIN_VALUE;

    Job(LeaderTerm term, BucketDamage damage, Slots slots) {
        this.term = term;
        this.damage = damage;
        this.slots = slots;
    }

    /** Or waiting for a slot. */
    boolean isRunning() {
        return isRunning;
    }

    boolean isReady() {
        return !isRunning && term.log.isOpen() && term.journal.nowMillis() >= readyAtMillis;
    }

    /** The work begins on the engine thread. */
    void start(Supplier<CompletableFuture<Void>> work) {
        isRunning = true;
        // A journal that can't commit gives its slot back, or it would hold up the node's others.
        var _ = slots.run(() -> WatchedFuture.anyOf(run(work), term.nextStall()));
    }

    private CompletableFuture<Void> run(Supplier<CompletableFuture<Void>> work) {
        return completedFuture(work)
                .thenCompose(Supplier::get)
                .whenCompleteAsync(
                        (_, failure) -> {
                            isRunning = false;
                            if (failure == null) {
                                restMillis = 0;
                            } else {
                                term.service.reportIfUnexpected(failure);
                                damage.onJobFailed(failure);
                                restMillis = Math.max(
                                        FIRST_REST_MILLIS,
                                        Math.min(
                                                2 * restMillis,
                                                Math.min(LONGEST_REST_MILLIS, 8 * term.times.uploadMillis())));
                                readyAtMillis = term.journal.nowMillis() + restMillis;
                            }
                        },
                        term.engine);
    }
}
