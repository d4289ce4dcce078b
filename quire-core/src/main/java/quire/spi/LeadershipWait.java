package quire.spi;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;

/**
 * Shows that this node led each journal of one reply at some time after the request arrived. Otherwise a successor may
 * already have deleted the reply's messages, and moved the start offsets that it gives. Any one of these is enough:
 *
 * <ul>
 *   <li>A commit, or another's confirmation, has shown it meanwhile. This costs nothing.
 *   <li>The followers confirm it.
 *   <li>The controller has named no later epoch, and so no successor. It is asked if the followers are slow or gone.
 * </ul>
 *
 * <p>It belongs to its scheduler's thread.
 */
public final class LeadershipWait {
    private static final int ASK_CONTROLLER_AFTER_MILLIS = 100;

    /** How long journals that are confirmed wait for those that aren't. */
    private static final int HOLD_UP_MILLIS = 500;

    private record Claim(int journal, Leadership leadership) {}

    private final ReadBarrier barrier;
    private final long moment;
    private final ReadBarrier.Scheduler scheduler;
    private final Set<Claim> unconfirmed = new HashSet<>();
    private final CompletableFuture<Void> settled = new WatchedFuture<>();
    private @Nullable Runnable cancelAskingController;
    private @Nullable Runnable cancelHoldUp;
    private int openQuestions;
    private boolean isAnyShown;
    private boolean hasAskedController;

    LeadershipWait(ReadBarrier barrier, long moment, ReadBarrier.Scheduler scheduler) {
        this.barrier = barrier;
        this.moment = moment;
        this.scheduler = scheduler;
    }

    /** The reply rests on this leadership. Naming one twice costs nothing. */
    public void require(int journal, Leadership leadership) {
        if (leadership.hasLedSince(moment)) {
            isAnyShown = true;
            return;
        }
        var claim = new Claim(journal, leadership);
        if (unconfirmed.add(claim)) {
            openQuestions++;
            leadership.confirm().thenAcceptAsync(leads -> onFollowersAnswer(claim, leads), scheduler);
        }
    }

    /** Called once, after the last {@link #require}. Completes within a few seconds, and has already if nothing is left to show. */
    public CompletableFuture<Void> await() {
        if (unconfirmed.isEmpty()) {
            settle();
        } else {
            cancelAskingController = scheduler.after(ASK_CONTROLLER_AFTER_MILLIS, this::askController);
            if (isAnyShown) {
                limitHoldUp();
            }
        }
        return settled;
    }

    /** If so once the wait is over, that journal's part of the reply must be refused. */
    public boolean isInDoubt(int journal, Leadership leadership) {
        return unconfirmed.contains(new Claim(journal, leadership));
    }

    private void onFollowersAnswer(Claim claim, boolean leads) {
        if (leads) {
            unconfirmed.remove(claim);
        } else {
            askController();
        }
        if (--openQuestions == 0 || unconfirmed.isEmpty()) {
            settle();
        } else if (leads) {
            limitHoldUp();
        }
    }

    private void askController() {
        if (!hasAskedController && !settled.isDone()) {
            hasAskedController = true;
            openQuestions++;
            barrier.syncIfServing().thenAcceptAsync(this::onControllersAnswer, scheduler);
        }
    }

    private void onControllersAnswer(boolean synced) {
        if (synced) {
            unconfirmed.removeIf(claim -> barrier.metadataNames(claim.journal(), claim.leadership()));
        }
        if (--openQuestions == 0 || synced) {
            settle();
        }
    }

    private void limitHoldUp() {
        if (cancelHoldUp == null && !settled.isDone()) {
            cancelHoldUp = scheduler.after(HOLD_UP_MILLIS, this::settle);
        }
    }

    private void settle() {
        if (cancelAskingController != null) {
            cancelAskingController.run();
        }
        if (cancelHoldUp != null) {
            cancelHoldUp.run();
        }
        settled.complete(null);
    }
}
