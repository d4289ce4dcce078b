package quire.storage.checkpoint;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quire.storage.disk.BadSectors;
import quire.storage.disk.Disk;
import quire.storage.disk.RestoredMark;
import quire.storage.index.IndexHealth;
import quire.storage.index.IndexRun;
import quire.storage.log.DamageMarks;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.LogRecord;
import quire.storage.log.LogRecordScanner;
import quire.storage.log.StoreIdentity;
import quire.storage.log.TablesOfContents;
import quire.storage.replica.JournalTail;
import quire.storage.replica.ReplicaContents;

/**
 * Works out what a disk holds: the newest checkpoint, then the log after it, as far as that is whole. It only reads, so
 * inspection uses it too; {@link #secure} and its {@link OrphanFiles} make the changes that opening a store needs.
 */
public final class DiskRecovery {
    private static final int REWRITE_BYTES = 1 << 20;

    private final Disk disk;
    private final SortedMap<String, Long> listing;
    private final TreeMap<Long, DataFile> onDisk = new TreeMap<>();
    private final DataFiles files;
    private final List<String> losses = new ArrayList<>();
    private final List<String> doubtfulTables = new ArrayList<>();
    private final CheckpointFiles.@Nullable Newest newest;
    private final Checkpoint checkpoint;
    private final LogReplay replay;
    private final List<ReplicaReplay> replicas;
    private final AbandonedLog abandoned;
    private final OrphanFiles orphans;
    private final UnreadableFiles unreadable;
    private final LogScan.Reach reach;
    private boolean disownedRecords;

    /**
     * @param nodeId for a disk that doesn't say whose it is
     * @param helpers threads with nothing else to do yet
     */
    public DiskRecovery(Disk disk, int nodeId, List<Executor> helpers, OlderFormats older) throws IOException {
        this.disk = disk;
        this.listing = new TreeMap<>(disk.list());
        this.unreadable = new UnreadableFiles(disk, listing);
        if (RestoredMark.isIn(listing)) {
            losses.add("it was restored from a backup");
        }
        try (Arena arena = Arena.ofShared()) {
            newest = readNewest(arena);
            if (newest == null) {
                findDataFiles();
            }
            checkpoint = newest != null ? newest.checkpoint() : withoutCheckpoint(nodeId);
            files = new DataFiles(checkpoint.nextSortedAddress());
            // The helpers start on the states, so the work that grows with the number of files is done meanwhile.
            replay = new LogReplay(disk, checkpoint, files, helpers, older);
            findDataFiles();
            findNamedFiles();
            if (!replay.enqueueUncommitted(checkpoint, unreadable)) {
                losses.add("uncommitted entries from before the last checkpoint are damaged");
            }
            reach = new LogScan(disk, onDisk, files, checkpoint, replay, unreadable, losses).run();
            abandoned = new AbandonedLog(disk, listing, files, replay, checkpoint.logAddress());
            orphans = new OrphanFiles(disk, listing, namesInUse(), !losses.isEmpty());
            replicas = replay.finish();
        }
        for (ReplicaReplay replica : replicas) {
            disownedRecords |= replica.disownUnapplied(reach.unusedAddress());
            if (!losses.isEmpty()) {
                // Copying afresh is surer than looking for what the loss has taken.
                replica.tail().contents().abandonIfSuspended();
            }
        }
    }

    private CheckpointFiles.@Nullable Newest readNewest(Arena arena) throws IOException {
        try {
            return CheckpointReader.readNewest(disk, listing, arena);
        } catch (IOException e) {
            unreadable.noteCheckpoints(e);
            losses.add(unreadable + " can't be read");
            return null;
        }
    }

    private void findDataFiles() {
        for (Map.Entry<String, Long> entry : listing.entrySet()) {
            if (DataFile.named(entry.getKey(), entry.getValue()) instanceof DataFile file) {
                onDisk.put(file.address(), file);
            }
        }
    }

    /** The beginning of time. If the log still reaches back that far, everything is rebuilt from it. */
    private Checkpoint withoutCheckpoint(int nodeId) throws IOException {
        StoreIdentity identity = identityInFiles(nodeId);
        if (!onDisk.isEmpty()) {
            losses.add("no checkpoint can be read");
        }
        return new Checkpoint(
                identity,
                0,
                0,
                0,
                DataFile.FIRST_SORTED_ADDRESS,
                IndexHealth.Level.NONE,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of());
    }

    /** One file's word is enough. But a disk that a read error keeps from saying whose it is may be another cluster's. */
    private StoreIdentity identityInFiles(int nodeId) throws IOException {
        StoreIdentity identity = StoreIdentity.of(nodeId, 0);
        IOException failure = null;
        for (DataFile file : onDisk.values()) {
            long end = Math.min(file.end(), file.address() + 1024);
            try {
                LogRecord first = new LogRecordScanner(disk, file, file.address(), end).next();
                if (first != null && first.kind() == LogRecord.Kind.IDENTITY && identity.clusterId() == 0) {
                    identity = StoreIdentity.read(first.body());
                }
            } catch (IOException e) {
                if (!BadSectors.mayExplain(e)) {
                    throw e;
                }
                failure = e;
            }
        }
        if (failure != null && identity.clusterId() == 0) {
            throw failure;
        }
        return identity;
    }

    private void findNamedFiles() {
        for (Checkpoint.FileImage image : checkpoint.files()) {
            DataFile file = image.toFile();
            Long length = listing.get(file.name());
            if (length == null || length == 0) {
                losses.add(file + " is missing");
                continue;
            }
            if (length < file.length()) {
                losses.add(file + " is " + (file.length() - length) + " bytes short");
                file.endAt(file.address() + length);
            }
            files.add(file);
        }
    }

    public Checkpoint checkpoint() {
        return checkpoint;
    }

    public SortedMap<String, Long> listing() {
        return listing;
    }

    /** The index's files, but for any that are plainly damaged. */
    public List<IndexRun> runs() {
        return checkpoint.runs().stream()
                .filter(run -> listing.getOrDefault(run.name(), 0L) == run.length())
                .toList();
    }

    public IndexHealth health() {
        IndexHealth health = new IndexHealth(checkpoint.health());
        if (runs().size() < checkpoint.runs().size()) {
            health.indexLost();
        } else if (!losses.isEmpty()) {
            health.suspectHoles();
        }
        return health;
    }

    /** For what is written from now on. */
    public StoreIdentity identity() {
        return StoreIdentity.of(replay.identity().nodeId(), replay.identity().clusterId());
    }

    /** Whether an earlier release wrote the checkpoint. A new pair of files then replaces it before the log goes on. */
    public boolean isUpgrade() {
        return checkpoint.identity().isInOlderFormat();
    }

    /** The segments of an {@link AbandonedLog} that was taken back. */
    public List<DataFile> regained() {
        return abandoned.regained();
    }

    /** Returns whether it has renamed a segment that an {@link AbandonedLog} needs. This recovery is then out of date. */
    public boolean bringBackSetAside() throws IOException {
        return abandoned.bringBackSetAside();
    }

    public DataFiles files() {
        return files;
    }

    /** The replicas whose next checkpoint need say only what changed. */
    List<ReplicaContents> continuingCheckpoint() {
        List<ReplicaContents> continuing = new ArrayList<>();
        for (ReplicaReplay replica : replicas) {
            if (replica.continuesCheckpoint()) {
                continuing.add(replica.tail().contents());
            }
        }
        return continuing;
    }

    public List<JournalTail> tails() {
        return replicas.stream().map(ReplicaReplay::tail).toList();
    }

    public UnreadableFiles unreadable() {
        return unreadable;
    }

    /** Why flushed data may have been lost. Empty after any mere crash. */
    public List<String> losses() {
        return losses;
    }

    /** Reads both copies of the checkpoint in full, which recovery itself need not. Returns what is wrong with them. */
    public List<String> verifyCheckpoint() throws IOException {
        return newest == null ? List.of() : CheckpointReader.verifyPair(disk, newest.source(), listing);
    }

    public long replayedBytes() {
        return reach.replayedTo() - checkpoint.logAddress();
    }

    long replayedRecords() {
        return replay.records();
    }

    /** Whether it has concluded anything that replaying the same log again, and what follows it, wouldn't. */
    public boolean needsCheckpoint() {
        return newest == null
                || !losses.isEmpty()
                || disownedRecords
                || isUpgrade()
                || !regained().isEmpty();
    }

    /**
     * Where the log goes on, in a new segment. After a mere crash that is just where it ended. Otherwise the index may
     * mention what lies beyond, so those addresses are skipped, and a checkpoint bridges the gap.
     */
    public long freshAddress() {
        return needsCheckpoint() ? reach.unusedAddress() : reach.replayedTo();
    }

    CheckpointFiles.@Nullable Newest newest() {
        return newest;
    }

    /** The checkpoint that was read, if nothing was lost or converted, so that the next need say only what changed. */
    CheckpointFiles.@Nullable Newest soundCheckpoints() {
        return losses.isEmpty() && !isUpgrade() && regained().isEmpty() ? newest : null;
    }

    /**
     * Makes what was recovered durable. The last bytes are written anew, not just synced: if their flush failed, the
     * kernel may be showing them from its cache while taking them for written.
     */
    public void secure() throws IOException {
        DataFile last = replayedBytes() == 0 ? null : files.holding(reach.replayedTo() - 1);
        if (last != null) {
            for (long at = Math.max(reach.provenFlushedAddress(), last.address());
                    at < reach.replayedTo();
                    at += REWRITE_BYTES) {
                long position = at - last.address();
                int length = (int) Math.min(REWRITE_BYTES, reach.replayedTo() - at);
                disk.write(last.name(), position, disk.read(last.name(), position, length));
            }
            disk.sync(last.name());
        }
        orphans.deleteSegmentAt(freshAddress());
        for (String name : doubtfulTables) {
            disk.delete(name);
        }
    }

    /** Where a segment ends that the checkpoint doesn't name as complete, replay has just decided. Its table may differ. */
    public void forgetDoubtfulTables() {
        DataFile last = files.holding(checkpoint.logAddress() - 1);
        List<DataFile> replayed = new ArrayList<>(regained());
        replayed.addAll(files.segmentsFrom(last == null ? checkpoint.logAddress() : last.address()));
        for (DataFile segment : replayed) {
            if (listing.remove(TablesOfContents.nameFor(segment)) != null) {
                doubtfulTables.add(TablesOfContents.nameFor(segment));
            }
        }
    }

    private Set<String> namesInUse() {
        Set<String> used = new HashSet<>();
        if (soundCheckpoints() instanceof CheckpointFiles.Newest sound) {
            used.addAll(sound.names());
            used.add(sound.source());
        }
        for (DataFile file : files.all()) {
            used.add(file.name());
            used.add(TablesOfContents.nameFor(file));
            used.add(DamageMarks.nameFor(file));
        }
        for (IndexRun run : runs()) {
            used.add(run.name());
        }
        return used;
    }

    /** After a loss, once a new checkpoint is durable: keeps whatever couldn't be used out of the store's reach. */
    public void setAside() throws IOException {
        unreadable.setAside(files);
        orphans.setAside();
    }

    public OrphanFiles orphans() {
        return orphans;
    }
}
