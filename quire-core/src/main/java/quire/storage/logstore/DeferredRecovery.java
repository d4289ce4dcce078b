package quire.storage.logstore;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.storage.checkpoint.UnreadableFiles;
import quire.storage.disk.FailedReadException;
import quire.storage.runtime.TaskRunner;

/**
 * Puts off the part of opening a store that changes its disk, while a read error hides something that recovery needed. It ends
 * when the error passes, and the node must start afresh, or when other replicas are known to have everything.
 */
final class DeferredRecovery {
    private static final long RETRY_MILLIS = 1_000;
    /** Giving up costs the disk's standing as a witness, which a mere hiccup isn't worth. */
    private static final int LEAST_TRIES = 5;

    private final UnreadableFiles unreadable;
    private final TaskRunner tasks;
    private TaskRunner.@Nullable DiskTask opening;
    private boolean mayGiveUp;
    private boolean isTrying;
    private volatile boolean hasBecomeReadable;
    private int tries;
    private long tryAtMillis = Long.MIN_VALUE;

    DeferredRecovery(UnreadableFiles unreadable, TaskRunner tasks) {
        this.unreadable = unreadable;
        this.tasks = tasks;
    }

    void openNowOrLater(TaskRunner.DiskTask rest) throws IOException {
        if (unreadable.missingLeaves().isEmpty()) {
            rest.run();
        } else {
            opening = rest;
        }
    }

    boolean isWithheld() {
        return opening != null;
    }

    boolean hasBecomeReadable() {
        return hasBecomeReadable;
    }

    List<String> reasons() {
        return opening == null
                ? List.of()
                : List.of(("it can't read part of %s, which may hold acknowledged messages, and changes nothing until"
                                + " other nodes lead all its journals. To go on without them, see \"Lost disk\" in"
                                + " the runbook, and create %s")
                        .formatted(unreadable, String.join(", ", unreadable.missingLeaves())));
    }

    void allowGivingUp() {
        mayGiveUp = true;
    }

    void tick(long nowMillis) {
        TaskRunner.DiskTask rest = opening;
        if (rest == null || isTrying || nowMillis < tryAtMillis) {
            return;
        }
        isTrying = true;
        tryAtMillis = nowMillis + RETRY_MILLIS;
        boolean isLastTry = ++tries >= LEAST_TRIES && mayGiveUp;
        mayGiveUp = false;
        tasks.inBackground(() -> {
            if (unreadable.haveErrorsPassed()) {
                hasBecomeReadable = true;
                throw new IOException(unreadable + " could not be read at the start, but now can, and nothing is lost");
            }
            if (isLastTry) {
                try {
                    rest.run();
                } catch (FailedReadException e) {
                    // Recovery had read those bytes, so errors come and go.
                    hasBecomeReadable = true;
                    throw e;
                }
            }
            tasks.onEngine(() -> {
                isTrying = false;
                opening = isLastTry ? null : rest;
            });
        });
    }
}
