package quire.broker;

import java.util.concurrent.CompletableFuture;
import quire.model.Outcome;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** A journal while this node leads it in one epoch. Any thread may call it, and no call blocks. */
public interface LedJournal extends ReadableJournal {
    /**
     * The journal's time, which advances with elapsed time and owes nothing to any wall clock. A later leader's is never
     * earlier than what this returned before an append that committed.
     */
    long nowMillis();

    /** Whether its disks are so full that not even consumer groups may write. */
    boolean isOutOfSpace();

    /** Moves the partition's start up to an offset, which is at most its next offset. Completes once that commits. */
    CompletableFuture<Outcome> trim(Topic topic, Route route, long startOffset);
}
