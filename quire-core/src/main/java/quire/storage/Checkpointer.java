package quire.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quire.partition.JournalState;

/**
 * Takes checkpoints, one at a time, in four steps:
 *
 * <ol>
 *   <li>The background thread notes which files are in use, and which are {@link Trash}.
 *   <li>The engine thread notes the replicas' states. They are no older than the trims that made the trash.
 *   <li>The log is flushed up to that moment.
 *   <li>The background thread moves the memtables to the index, writes the checkpoint and deletes the trash.
 * </ol>
 */
final class Checkpointer {
    /** With little traffic, how long the log goes without one. */
    private static final long INTERVAL_MILLIS = 5_000;
    /** Replaying a record costs about as much as replaying this many bytes. */
    private static final int RECORD_WEIGHT_BYTES = 512;
    /** In a JVM that has just started it costs far more, so this many call for a checkpoint however small they are. */
    private static final int MAX_RECORDS = 6000;

    /**
     * What step 1 notes.
     *
     * @param files all if it is whole, or else those that the last checkpoint lacks or may have too short
     */
    private record Inventory(
            List<DataFile> files,
            List<DataFile> removed,
            List<Run> runs,
            Trash.Taken trash,
            Doubts.Level doubts,
            boolean whole) {}

    /** What step 2 adds. {@code work} and {@code records} are the log's at that moment. */
    private record Draft(
            Inventory inventory, Checkpoint checkpoint, List<Memtable.Taken> memtables, long work, long records) {}

    private final StoreParts parts;
    private final LogWriter log;
    private final Collection<StoredReplica> replicas;
    private final CheckpointFiles files;
    private final long diskId;
    /** By replica key: the state objects that the last checkpoint saw, and the positions that they had. */
    private Map<Integer, Seen> seen = new HashMap<>();

    private record Seen(JournalState state, long position) {}

    private long nextSequence;

    /** Segments before this one were complete at the last checkpoint. */
    private long growingSegmentAddress;

    private boolean running;
    private @Nullable Draft awaitingFlush;
    private @Nullable Draft awaitingSpace;
    private long doneWork;
    private long doneRecords;
    private long cleanAtMillis;
    private long compareAtMillis = Long.MIN_VALUE;
    private long comparedForDoubts;

    /** @param replicas a live view */
    Checkpointer(StoreParts parts, LogWriter log, Collection<StoredReplica> replicas, long diskId) {
        this.parts = parts;
        this.log = log;
        this.replicas = replicas;
        this.files = new CheckpointFiles(parts.disk(), parts.config());
        this.diskId = diskId;
    }

    /** A whole checkpoint costs as much as all partitions, so after a mere crash the old pair of files goes on. */
    void goOnFrom(DiskRecovery recovery) {
        parts.files().takeChanges();
        doneWork = work() - recovery.replayedBytes() - recovery.replayedRecords() * RECORD_WEIGHT_BYTES;
        doneRecords = -recovery.replayedRecords();
        CheckpointFiles.Newest sound = recovery.soundCheckpoints();
        if (sound == null) {
            files.startOver();
            nextSequence = CheckpointFiles.unusedSequence(recovery.listing());
            return;
        }
        files.goOnFrom(sound);
        nextSequence = sound.checkpoint().sequence() + 1;
        noteSegments(sound.checkpoint().files());
        for (Holdings replica : recovery.continuingCheckpoint()) {
            seen.put(replica.key(), new Seen(replica.state(), -1));
        }
    }

    private void noteSegments(List<Checkpoint.FileImage> named) {
        for (Checkpoint.FileImage file : named) {
            if (file.address() < DataFile.FIRST_SORTED_ADDRESS) {
                growingSegmentAddress = Math.max(growingSegmentAddress, file.address());
            }
        }
    }

    /** Does all the steps on the calling thread, for a store that is still being opened. */
    void checkpointNow() throws IOException {
        Draft draft = draft(takeInventory());
        write(draft);
        finish(draft);
    }

    /** What a restart would have to replay now, in bytes or their equal in records. */
    long replayWork() {
        return work() - doneWork;
    }

    private boolean isTailLong() {
        return replayWork() >= parts.config().checkpointBytes() || log.records() - doneRecords >= MAX_RECORDS;
    }

    private long work() {
        return log.endAddress() + log.records() * RECORD_WEIGHT_BYTES;
    }

    void tick(long nowMillis, boolean isShortOfSpace) {
        if (awaitingSpace != null) {
            awaitingFlush = awaitingSpace;
            awaitingSpace = null;
            noteFlush();
        }
        if (nowMillis >= compareAtMillis) {
            compareAtMillis = nowMillis + parts.config().scrubEveryMillis();
            inBackground(files::compareAll);
        }

        boolean changed = replayWork() > 0 || files.isDamaged() || parts.trash().bytes() > 0 || hasNewCommits();
        if (running || !changed || nowMillis < cleanAtMillis) {
            cleanAtMillis = nowMillis;
        } else if (nowMillis - cleanAtMillis >= INTERVAL_MILLIS
                || files.isDamaged()
                || isTailLong()
                || parts.trash().bytes() >= (isShortOfSpace ? 1 : parts.config().segmentBytes() / 8)) {
            start();
        }
    }

    private boolean hasNewCommits() {
        for (StoredReplica replica : replicas) {
            Seen last = seen.get(replica.tail().holdings().key());
            if (last == null || last.position != replica.committedEnd()) {
                return true;
            }
        }
        return false;
    }

    void noteFlush() {
        Draft draft = awaitingFlush;
        if (draft != null && draft.checkpoint.logAddress() <= log.flushedAddress()) {
            awaitingFlush = null;
            inBackground(() -> {
                try {
                    write(draft);
                } catch (DiskFullException e) {
                    parts.supervisor().onEngine(() -> awaitingSpace = draft);
                    return;
                }
                parts.supervisor().onEngine(() -> {
                    finish(draft);
                    noteFlush();
                });
            });
        } else if (!running && isTailLong()) {
            start();
        }
    }

    private void start() {
        running = true;
        inBackground(() -> {
            Inventory inventory = takeInventory();
            parts.supervisor().onEngine(() -> {
                awaitingFlush = draft(inventory);
                log.flush();
                noteFlush();
            });
        });
    }

    private void inBackground(Supervisor.DiskTask task) {
        parts.supervisor().run(parts.threads().background(), task);
    }

    /** A disk that has harmed one file has likely harmed more, so each new doubt has the pair compared in full. */
    private void compareFiles() {
        if (comparedForDoubts == parts.doubts().raised()) {
            files.compareSome();
        } else {
            comparedForDoubts = parts.doubts().raised();
            files.compareAll();
        }
    }

    private Inventory takeInventory() {
        compareFiles();
        boolean whole = files.wantsWhole();
        DataFiles.Changes changes = parts.files().takeChanges();
        List<DataFile> named = new ArrayList<>(whole ? parts.files().all() : changes.sorted());
        named.addAll(parts.files().segmentsFrom(growingSegmentAddress));
        return new Inventory(
                named,
                whole ? List.of() : changes.removed(),
                parts.index().runs(),
                parts.trash().take(),
                parts.doubts().level(),
                whole);
    }

    private Draft draft(Inventory inventory) {
        TreeMap<Long, DataFile> dataFiles = new TreeMap<>();
        inventory.files.forEach(file -> dataFiles.put(file.address(), file));
        parts.files().segmentsFrom(growingSegmentAddress).forEach(file -> dataFiles.put(file.address(), file));
        List<Checkpoint.ReplicaImage> images = new ArrayList<>();
        List<Memtable.Taken> memtables = new ArrayList<>();
        Map<Integer, Seen> nowSeen = new HashMap<>();
        for (StoredReplica replica : replicas) {
            Holdings holdings = replica.tail().holdings();
            holdings.keepTruncations(range -> parts.files().heldAnyOf(range.fromAddress(), range.toAddress()));
            images.add(image(replica.tail(), inventory.whole));
            memtables.add(holdings.memtable().take());
            nowSeen.put(holdings.key(), new Seen(holdings.state(), replica.committedEnd()));
        }
        seen = nowSeen;
        var checkpoint = new Checkpoint(
                log.identity(),
                nextSequence++,
                diskId,
                log.endAddress(),
                parts.files().nextSortedAddress(),
                inventory.doubts,
                dataFiles.values().stream().map(Checkpoint.FileImage::of).toList(),
                inventory.removed.stream().map(Checkpoint.FileImage::of).toList(),
                new ArrayList<>(inventory.runs),
                images);
        noteSegments(checkpoint.files());
        return new Draft(inventory, checkpoint, memtables, work(), log.records());
    }

    private Checkpoint.ReplicaImage image(JournalTail tail, boolean wholeCheckpoint) {
        Holdings holdings = tail.holdings();
        JournalState state = holdings.state();
        Seen last = seen.get(holdings.key());
        boolean whole = wholeCheckpoint || last == null || last.state != state;
        List<ByteBuffer> changes = last != null && last.position == state.position() && last.state == state
                ? List.of()
                : List.of(ByteBuffer.wrap(state.takeChanges()));
        return new Checkpoint.ReplicaImage(
                holdings.key(),
                holdings.journal(),
                whole,
                whole ? List.of(ByteBuffer.wrap(state.encode())) : changes,
                tail.uncommittedExtents(),
                holdings.installedTransfers(),
                holdings.truncations(),
                holdings.earlyTrims());
    }

    private void write(Draft draft) throws IOException {
        List<Cursor> entries = new ArrayList<>();
        for (Memtable.Taken taken : draft.memtables) {
            if (!taken.isEmpty()) {
                entries.add(taken.entries());
            }
        }
        // A write that found the disk full is repeated, and may have got past this step.
        boolean isIndexed = draft.checkpoint.runs().size() > draft.inventory.runs.size();
        if (!entries.isEmpty() && !isIndexed) {
            draft.checkpoint.runs().add(parts.index().add(new MergedCursor(entries)));
        }
        parts.counters().indexBytes.add(files.write(draft.checkpoint, draft.inventory.whole));
        for (DataFile file : draft.inventory.trash.dataFiles()) {
            parts.spares().dispose(file);
        }
        for (String name : draft.inventory.trash.otherNames()) {
            parts.disk().delete(name);
        }
        parts.trash().emptied();
    }

    private void finish(Draft draft) {
        draft.memtables.forEach(Memtable.Taken::indexed);
        doneWork = draft.work;
        doneRecords = draft.records;
        running = false;
    }
}
