package quire.storage;

import java.io.IOException;
import java.util.List;

/**
 * The on-disk index of committed batches, by replica, partition and offset. Entries are never deleted one by one: they
 * die as {@link Liveness} says, and the index sheds them when it likes.
 *
 * <p>Any thread may read it. Only the background thread changes it.
 */
interface BatchIndex {
    /** The entries that the probe selects, dead ones too. Of those for the same batch, the newest comes first. */
    Cursor seek(Probe probe) throws IOException;

    /** Rises with every change. A failed lookup means something only if this stood still meanwhile. */
    long version();

    /** Adds entries that override older ones. Returns the synced file that a checkpoint must name to keep them. */
    Run add(Cursor entries) throws IOException;

    /** The files that hold it now, oldest first. They are deleted only by way of the {@link Trash}. */
    List<Run> runs();

    /** Most entries have died, so it is worth going through all of them. */
    void shedDeadEntries();

    /** Any thread may call it. The next step drops the file, if it is still in use, and raises {@link Doubts}. */
    void noteDamage(Run run);

    /** Does a bounded piece of housekeeping that fits in the room. Returns whether there was any to do. */
    boolean step(long roomBytes) throws IOException;
}
