package quire.storage.logstore;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.OffsetRange;
import quire.storage.Replica;
import quire.storage.Store;
import quire.storage.StoreConfig;
import quire.storage.StoreStats;
import quire.storage.StoreThreads;
import quire.storage.checkpoint.Checkpointer;
import quire.storage.disk.Disk;
import quire.storage.disk.ReservedSpaceDisk;
import quire.storage.log.LogWriter;
import quire.storage.log.StoreIdentity;
import quire.storage.reclaim.SpaceGauge;
import quire.storage.reclaim.TopicEraser;
import quire.storage.replica.ReplicaContents;
import quire.storage.replica.StoredReplicas;
import quire.storage.runtime.TaskRunner;

/** A store in which all replicas share one log, and so one flush. docs/internals/storage.md describes the whole. */
public final class LogStore implements Store {

    /** How many checkpoints' worth of log may pile up, which bounds both a restart and the memtables. */
    private static final int MAX_CHECKPOINTS_BEHIND = 10;

    private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);

    private final StoreConfig config;
    private final ReservedSpaceDisk disk;
    private final long diskId;
    private final long finishedRun;
    private final TaskRunner tasks;
    private final LogWriter log;
    private final StoredReplicas replicas;
    private final Checkpointer checkpointer;
    private final Housekeeper housekeeper;
    private final SpaceGauge gauge;
    private final TopicEraser eraser;
    private final QuarantineFiles givenUp;
    private final DeferredRecovery withholding;
    private final Supplier<StoreStats> stats;
    private final LongPredicate trialRead;
    private final DiskStallDetector stall;

    /** Recovers what the disk holds, and blocks while it does. The store owns the disk from now on. */
    public static LogStore open(Disk disk, StoreConfig config, StoreThreads threads, RandomGenerator random)
            throws IOException {
        try {
            return StoreAssembler.open(disk, config, threads, random);
        } catch (IOException | RuntimeException e) {
            disk.close();
            throw e;
        }
    }

    LogStore(
            StoreConfig config,
            ReservedSpaceDisk disk,
            long diskId,
            long finishedRun,
            TaskRunner tasks,
            LogWriter log,
            StoredReplicas replicas,
            Checkpointer checkpointer,
            Housekeeper housekeeper,
            SpaceGauge gauge,
            TopicEraser eraser,
            QuarantineFiles givenUp,
            DeferredRecovery withholding,
            Supplier<StoreStats> stats,
            LongPredicate trialRead) {
        this.config = config;
        this.disk = disk;
        this.diskId = diskId;
        this.finishedRun = finishedRun;
        this.tasks = tasks;
        this.log = log;
        this.replicas = replicas;
        this.checkpointer = checkpointer;
        this.housekeeper = housekeeper;
        this.gauge = gauge;
        this.eraser = eraser;
        this.givenUp = givenUp;
        this.withholding = withholding;
        this.stats = stats;
        this.trialRead = trialRead;
        this.stall = new DiskStallDetector(tasks::backgroundCpuNanos);
        log.whenFlushed(this::noteFlush);
    }

    @Override
    public long diskId() {
        return diskId;
    }

    @Override
    public List<String> withheldFor() {
        return withholding.reasons();
    }

    @Override
    public boolean hasBecomeReadable() {
        return withholding.hasBecomeReadable();
    }

    @Override
    public void giveUpUnreadable() {
        withholding.allowGivingUp();
    }

    @Override
    public long clusterId() {
        return log.identity().clusterId();
    }

    @Override
    public void joinCluster(long clusterId) {
        if (clusterId != clusterId() && !withholding.isWithheld()) {
            log.identifyAs(StoreIdentity.of(config.nodeId(), clusterId));
        }
    }

    @Override
    public void listen(Listener listener) {
        tasks.listen(listener);
    }

    @Override
    public Set<Integer> journals() {
        return replicas.journals();
    }

    @Override
    public Replica replica(int journal) {
        return replicas.replica(journal);
    }

    @Override
    public void drop(int journal) {
        replicas.drop(journal);
    }

    @Override
    public int shelve(int journal) {
        return replicas.shelve(journal);
    }

    @Override
    public List<Integer> shelved() {
        return replicas.shelved();
    }

    @Override
    public boolean setAside(long pieceId, List<byte[]> batches, String partitionName) {
        return givenUp.request(pieceId, batches, partitionName);
    }

    @Override
    public boolean isSetAsideButForUnread(int journal, OffsetRange range) {
        return givenUp.isDoneButForUnread(replicas.replica(journal), range);
    }

    @Override
    public void erase(long deletions, LongPredicate isDeleted, boolean evenIfSeen) {
        eraser.request(deletions, isDeleted, evenIfSeen);
        givenUp.erase(isDeleted);
    }

    @Override
    public boolean setAside(int journal, OffsetRange range, String partitionName, boolean skipsDamage) {
        return givenUp.request(replicas.replica(journal), range, partitionName, skipsDamage);
    }

    private void noteFlush() {
        // All are brought up to date before any is announced, because the listener may append or drop.
        List<ReplicaContents> risen = replicas.noteFlush();
        checkpointer.noteFlush();
        replicas.shedSomeMemory();
        for (ReplicaContents replica : risen) {
            if (!replica.isDropped()) {
                tasks.flushed(replica.journal());
            }
        }
    }

    @Override
    public void tick(long nowMillis) {
        if (tasks.isStopped()) {
            return;
        }
        if (withholding.isWithheld()) {
            withholding.tick(nowMillis);
            return;
        }
        replicas.shedMemory(config.cacheBytes());
        log.tick();
        checkpointer.tick(nowMillis, space() != Space.ENOUGH);
        housekeeper.tick(replicas.snapshot(nowMillis));
        boolean wasStalled = stall.isStalled();
        stall.tick(isFarBehind(), checkpointer.replayWork(), tasks.doneInBackground() + disk.checkpointSyncs());
        if (stall.isStalled() && !wasStalled) {
            LOG.warn(
                    "Checkpoints in {} have stalled, so this node makes way for other replicas. {}",
                    disk,
                    stall.isShortOfCpu() ? "It is short of CPU." : "Check the disk.");
        }
    }

    @Override
    public long flushedBytes() {
        return log.flushedAddress();
    }

    @Override
    public long unflushedBytes() {
        return log.endAddress() - log.flushedAddress();
    }

    @Override
    public boolean isBacklogged() {
        return unflushedBytes() > config.cacheBytes() / 4 || isFarBehind();
    }

    private boolean isFarBehind() {
        return checkpointer.replayWork() > (long) MAX_CHECKPOINTS_BEHIND * Math.max(config.checkpointBytes(), 64 << 10);
    }

    @Override
    public boolean isStalled() {
        return stall.isStalled();
    }

    @Override
    public boolean readsSomeBlock(long number) {
        return trialRead.test(number);
    }

    @Override
    public Space space() {
        return gauge.space(log.endAddress());
    }

    @Override
    public long lastBytes() {
        return gauge.lastBytes(log.endAddress());
    }

    @Override
    public long headroom() {
        return gauge.headroom(log.endAddress());
    }

    @Override
    public int givenUpFiles() {
        return givenUp.count();
    }

    @Override
    public StoreStats stats() {
        return stats.get();
    }

    @Override
    public long finishedRun() {
        return finishedRun;
    }

    @Override
    public void finishRun(long incarnation) {
        if (!withholding.isWithheld()) {
            CleanStop.record(disk, incarnation, log.flushedAddress());
        }
    }

    @Override
    public void close() {
        tasks.stop();
        disk.close();
    }
}
