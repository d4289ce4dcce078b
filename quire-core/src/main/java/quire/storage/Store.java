package quire.storage;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import quire.model.Headroom;
import quire.model.OffsetRange;
import quire.model.entry.Entry;

/** All of one node's replicas. Called only by the engine thread, which it never blocks, unless a method says otherwise. */
public interface Store {
    /** Random, and replaced whenever opening the store finds it empty, or finds that flushed data has been lost. */
    long diskId();

    /**
     * Why the store must not be used yet; usually nothing. A read error hides part of what it held, and it changes nothing on the
     * disk. If the error passes, it reports that it has {@linkplain Listener#failed failed}, and is whole when opened again.
     */
    List<String> withheldFor();

    /** Whether that is why it has failed. Any thread may ask. */
    boolean hasBecomeReadable();

    /**
     * Says that other replicas have all that it can't read, so that it may go on as a disk that has lost something. That holds for a
     * second at most, so repeat it for as long as it is true.
     */
    void giveUpUnreadable();

    /** The cluster that this disk belongs to, or 0 if it has joined none yet. */
    long clusterId();

    /** Ties the disk to a cluster. It is durable before anything appended later is. */
    void joinCluster(long clusterId);

    /** Must be called once, before anything is appended. */
    void listen(Listener listener);

    Set<Integer> journals();

    /** This node's replica of a journal; an empty one if it had none. */
    Replica replica(int journal);

    /** Forgets a replica and frees its space. A later {@link #replica} starts empty, and never sees the old data. */
    void drop(int journal);

    /**
     * Takes a replica out of its journal as {@link #drop} does, but keeps it. Returns the negative number that stands for its
     * journal from now on.
     */
    int shelve(int journal);

    /** Their numbers. {@link #journals} leaves them out. */
    List<Integer> shelved();

    /**
     * Copies what a replica retains of a range into a file for an operator, in the background. The file outlasts the replica,
     * but not its topic. Returns whether it is durable, or there is nothing to copy; ask again until then.
     *
     * @param skipsDamage whether wrong bytes are left out. What the disk refuses to read never is, since that may pass.
     */
    boolean setAside(int journal, OffsetRange range, String partitionName, boolean skipsDamage);

    /** The same for consecutive batches of one piece that aren't committed. */
    boolean setAside(long pieceId, List<byte[]> batches, String partitionName);

    /** Whether a replica's copy has all that can be read, in a file of its own, and waits for the rest. Deleting that file ends the wait. */
    boolean isSetAsideButForUnread(int journal, OffsetRange range);

    /**
     * Soon removes from the disk every batch of these partitions that is no longer retained.
     *
     * @param deletions how many topics have ever been deleted
     * @param isDeleted given a partition's id, on any thread
     * @param evenIfSeen otherwise it does nothing if it has been told this number before, even before a restart
     */
    void erase(long deletions, LongPredicate isDeleted, boolean evenIfSeen);

    /** Called about ten times a second, to start checkpoints, rewriting and scrubbing. Writes nothing when idle. */
    void tick(long nowMillis);

    /** Whether the disk is so far behind that nothing more should be appended for now. Appends still work. */
    boolean isBacklogged();

    /** Whether it has been backlogged for seconds with no checkpoint taken, as when a read hangs. It should be given no more. */
    boolean isStalled();

    /** What has been appended but is not yet known to be on the disk. */
    long unflushedBytes();

    /** Rises by what each flush has written. */
    long flushedBytes();

    /** Tries a read from the disk, at a place that varies with the number. Any thread may call it, and it blocks. */
    boolean readsSomeBlock(long number);

    Space space();

    /** See {@link Headroom}. */
    long headroom();

    /** What a full disk can take before it is exhausted, or what an exhausted one can spare beside rewriting. Otherwise 0. */
    long lastBytes();

    /** How many files of {@link #setAside} it has found or made. An operator may have deleted them since. Any thread may call it. */
    int givenUpFiles();

    /** Any thread may call it. */
    StoreStats stats();

    /** The incarnation that last stopped cleanly on this disk, which has all that it flushed; or 0. */
    long finishedRun();

    /** Records that, once the engine has stopped and can acknowledge nothing more. May block, briefly. */
    void finishRun(long incarnation);

    /** Called once the engine has stopped. May block, briefly. Nothing is lost by not calling it. */
    void close();

    enum Space {
        ENOUGH,
        LOW,
        /** Tenants' batches and copies must be refused. Groups, control entries and rewriting use what is left. */
        FULL
    }

    /** Called on the engine thread. */
    interface Listener {
        /** The replica's {@link Replica#flushedEnd} has risen. */
        void flushed(int journal);

        /** The entry has just been applied to the replica's state, during {@link Replica#commit}. */
        void applied(int journal, Entry entry);

        /** These retained offsets can't be read here. {@link Replica#storeCopies} with another replica's mends them. */
        void damaged(int journal, OffsetRange range);

        /** A write or flush failed. The store will never report another flush; the node must open it afresh. */
        void failed(IOException cause);
    }
}
