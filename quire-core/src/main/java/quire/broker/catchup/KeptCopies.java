package quire.broker.catchup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import quire.model.OffsetRange;
import quire.partition.JournalState;
import quire.storage.Replica;

/** Finds out what an interrupted catch-up has left to copy. Only the index is believed, since a crash may have lost any of it. */
public final class KeptCopies {
    /** Others use the same thread, and get a turn after so many batches. A look-up counts as a hundred. */
    private static final int BATCHES_PER_TURN = 20_000;

    private static final int LOOKUP_BATCHES = 100;

    private final Replica replica;
    private final Executor maintenance;
    private final Executor engine;

    public KeptCopies(Replica replica, Executor maintenance, Executor engine) {
        this.replica = replica;
        this.maintenance = maintenance;
        this.engine = engine;
    }

    /** @param onLacking gets what remains of the ranges, on the engine's thread */
    void subtractFrom(List<OffsetRange> ranges, JournalState goal, Consumer<List<OffsetRange>> onLacking) {
        maintenance.execute(() -> look(new ArrayDeque<>(ranges), new ArrayList<>(), goal, onLacking));
    }

    private void look(
            ArrayDeque<OffsetRange> unseen,
            List<OffsetRange> lacking,
            JournalState goal,
            Consumer<List<OffsetRange>> onLacking) {
        for (long left = BATCHES_PER_TURN; left > 0 && !unseen.isEmpty(); ) {
            OffsetRange range = unseen.remove();
            long end = replica.copiedEnd(range, goal, BATCHES_PER_TURN);
            if (end == range.from()) {
                lacking.add(range);
            } else if (end < range.to()) {
                unseen.addFirst(new OffsetRange(range.partitionId(), end, range.to()));
            }
            left -= LOOKUP_BATCHES + end - range.from();
        }
        if (unseen.isEmpty()) {
            engine.execute(() -> onLacking.accept(lacking));
        } else {
            maintenance.execute(() -> look(unseen, lacking, goal, onLacking));
        }
    }
}
