package quire.storage.checkpoint;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quire.model.codec.ByteWriter;
import quire.partition.JournalState;
import quire.storage.StoreConfig;
import quire.storage.index.IndexCursor;
import quire.storage.index.IndexHealth;
import quire.storage.index.IndexRun;
import quire.storage.index.Memtable;
import quire.storage.index.MergedCursor;
import quire.storage.index.RunIndex;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.LogWriter;
import quire.storage.log.RetiredFiles;
import quire.storage.replica.JournalTail;
import quire.storage.replica.ReplicaContents;
import quire.storage.replica.StoredReplica;
import quire.storage.replica.Transfer;

/** Gathers what a checkpoint says, and writes it. The {@link Checkpointer} says when, and on which thread. */
public final class CheckpointWriter {
    private static final int MAX_HEAP_BYTES_AHEAD = 1 << 20;

    /**
     * What step 1 notes.
     *
     * @param files all if it may start a new pair, or else those that the last checkpoint lacks or may have too short
     */
    record Inventory(
            List<DataFile> files,
            List<DataFile> removed,
            List<IndexRun> runs,
            RetiredFiles.Taken retired,
            IndexHealth.Level health,
            Renewal renewal) {}

    /**
     * What step 2 adds. {@code work} and {@code records} are the log's at that moment.
     *
     * @param checkpoint as it would be appended
     * @param forNewPair the replicas for a new pair of files, if one is wanted. Some may be left for later.
     */
    record Draft(
            Inventory inventory,
            Checkpoint checkpoint,
            List<Checkpoint.ReplicaImage> forNewPair,
            List<Memtable.Taken> memtables,
            long work,
            long records) {}

    /** It doesn't keep a state that has been replaced since, or a node that catches up would hold all its states twice. */
    private record Seen(WeakReference<JournalState> state, long position) {
        Seen(JournalState state, long position) {
            this(new WeakReference<>(state), position);
        }
    }

    /**
     * A state that has been encoded ahead of the draft, which then needs only what has changed since.
     *
     * @param changes from the last checkpoint until then
     */
    private record Encoded(JournalState state, long position, List<ByteBuffer> changes, ByteBuffer whole) {}

    /** Changes since the last checkpoint, which have been taken from a state ahead of the draft. */
    private record Taken(Seen until, List<ByteBuffer> changes) {}

    private final CheckpointFiles pair;
    private final DataFiles files;
    private final RunIndex index;
    private final RetiredFiles retired;
    private final LogWriter log;
    private final Collection<StoredReplica> replicas;
    private final long diskId;

    /** For the engine's thread. Most states and their changes fit. */
    private final ByteBuffer scratch;

    /** By replica key: the state objects that the last checkpoint saw, and the positions that they had. */
    private Map<Integer, Seen> seen = new HashMap<>();

    /** By replica key. */
    private final Map<Integer, Encoded> encodedAhead = new HashMap<>();

    private final Map<Integer, Taken> takenAhead = new HashMap<>();

    private long nextSequence;
    /** Segments before this one were complete at the last checkpoint. */
    private long growingSegmentAddress;

    private long comparedAtHealthVersion;

    /** @param replicas a live view */
    public CheckpointWriter(
            CheckpointFiles pair,
            DataFiles files,
            RunIndex index,
            RetiredFiles retired,
            LogWriter log,
            Collection<StoredReplica> replicas,
            long diskId,
            StoreConfig config) {
        this.scratch = ByteBuffer.allocate(config.checkpointBytes() / 64);
        this.pair = pair;
        this.files = files;
        this.index = index;
        this.retired = retired;
        this.log = log;
        this.replicas = replicas;
        this.diskId = diskId;
    }

    /** A whole checkpoint costs as much as all partitions, so after a mere crash the old pair of files goes on. */
    void goOnFrom(DiskRecovery recovery) {
        files.takeChanges();
        CheckpointFiles.Newest sound = recovery.soundCheckpoints();
        if (sound == null) {
            pair.startOver(recovery.newest());
            nextSequence = CheckpointFiles.unusedSequence(recovery.listing());
            return;
        }
        pair.goOnFrom(sound);
        nextSequence = pair.isDamaged()
                ? CheckpointFiles.unusedSequence(recovery.listing())
                : sound.checkpoint().sequence() + 1;
        noteSegments(sound.checkpoint().files());
        for (ReplicaContents replica : recovery.continuingCheckpoint()) {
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

    boolean hasNewCommits() {
        for (StoredReplica replica : replicas) {
            Seen last = seen.get(replica.tail().contents().key());
            if (last == null || last.position != replica.committedEnd()) {
                return true;
            }
        }
        return false;
    }

    /** A disk that has harmed one file has likely harmed more, so each new sign of damage has the pair compared in full. */
    private void compareFiles() {
        if (comparedAtHealthVersion == index.health().version()) {
            pair.compareSome();
        } else {
            comparedAtHealthVersion = index.health().version();
            pair.compareAll();
        }
    }

    Inventory takeInventory() throws IOException {
        compareFiles();
        Renewal renewal = pair.nextRenewal();
        DataFiles.Changes changes = files.takeChanges();
        List<DataFile> named = new ArrayList<>(renewal.mayFinish() ? files.all() : changes.sorted());
        named.addAll(files.segmentsFrom(growingSegmentAddress));
        return new Inventory(
                named,
                changes.removed(),
                index.runs(),
                retired.take(),
                index.health().level(),
                renewal);
    }

    /** Encodes some more of the states that the draft must have whole. Returns whether none is left. */
    boolean encodeAhead(Inventory inventory, long enoughBytes) {
        return encodeSome(
                contents -> inventory.renewal.equals(Renewal.AT_ONCE) || !goesOnFromLast(contents), enoughBytes);
    }

    private boolean encodeSome(Predicate<ReplicaContents> isWanted, long enoughBytes) {
        long bytes = 0;
        for (StoredReplica replica : replicas) {
            ReplicaContents contents = replica.tail().contents();
            JournalState state = contents.state();
            boolean isEncoded = encodedAhead.get(contents.key()) instanceof Encoded ahead && ahead.state == state;
            if (!isEncoded && isWanted.test(contents)) {
                if (bytes >= enoughBytes && state.partitionCount() > 0) {
                    return false;
                }
                var encoded =
                        new Encoded(state, state.position(), takeChanges(contents), hold(state.encode(emptyWriter())));
                encodedAhead.put(contents.key(), encoded);
                bytes += encoded.whole.capacity();
            }
        }
        return true;
    }

    private ByteWriter emptyWriter() {
        return new ByteWriter(scratch.clear());
    }

    /** All the states together may take more than a heap that is full of partitions has left. */
    private ByteBuffer hold(byte[] whole) {
        return wholeBytesAhead() < MAX_HEAP_BYTES_AHEAD
                ? ByteBuffer.wrap(whole)
                : ByteBuffer.allocateDirect(whole.length).put(0, whole);
    }

    private boolean goesOnFromLast(ReplicaContents contents) {
        return seen.get(contents.key()) instanceof Seen last && last.state.refersTo(contents.state());
    }

    /** Includes those that were taken ahead. */
    private List<ByteBuffer> takeChanges(ReplicaContents contents) {
        JournalState state = contents.state();
        Seen last = encodedAhead.get(contents.key()) instanceof Encoded ahead
                ? new Seen(ahead.state, ahead.position)
                : seen.get(contents.key());
        List<ByteBuffer> earlier = List.of();
        if (takenAhead.remove(contents.key()) instanceof Taken taken && taken.until.state.refersTo(state)) {
            last = taken.until;
            earlier = taken.changes;
        }
        return last != null && last.state.refersTo(state) && last.position == state.position()
                ? earlier
                : concat(earlier, List.of(ByteBuffer.wrap(state.takeChanges(emptyWriter()))));
    }

    /** Does about so many bytes of the encoding that {@link #draft} would do. Returns whether little is left for that. */
    boolean prepareSome(Inventory inventory, long carriedBytes, long enoughBytes) {
        long before = wholeBytesAhead();
        carrySome(inventory, Math.min(carriedBytes, before + enoughBytes));
        long bytes = wholeBytesAhead() - before;
        for (StoredReplica replica : replicas) {
            ReplicaContents contents = replica.tail().contents();
            if (bytes >= enoughBytes) {
                return false;
            }
            if (!encodedAhead.containsKey(contents.key()) && !takenAhead.containsKey(contents.key())) {
                var taken = new Taken(new Seen(contents.state(), replica.committedEnd()), takeChanges(contents));
                takenAhead.put(contents.key(), taken);
                bytes += taken.changes.stream().mapToLong(ByteBuffer::capacity).sum();
            }
        }
        return true;
    }

    private void carrySome(Inventory inventory, long untilBytes) {
        if (inventory.renewal.isGradual()) {
            encodeSome(
                    contents -> !inventory.renewal.carried().contains(contents.key()), untilBytes - wholeBytesAhead());
        }
    }

    private long wholeBytesAhead() {
        return encodedAhead.values().stream()
                .mapToLong(encoded -> encoded.whole.capacity())
                .sum();
    }

    /** @param carriedBytes about how much of the states it adds to a new pair that is made gradually */
    Draft draft(Inventory inventory, long work, long carriedBytes) {
        encodeAhead(inventory, Long.MAX_VALUE);
        carrySome(inventory, carriedBytes);
        Set<Integer> carried = inventory.renewal.carried();
        TreeMap<Long, DataFile> dataFiles = new TreeMap<>();
        inventory.files.forEach(file -> dataFiles.put(file.address(), file));
        files.segmentsFrom(growingSegmentAddress).forEach(file -> dataFiles.put(file.address(), file));
        // A segment may have come and gone since the inventory, which then lacks the sorted files that replace it.
        files.newlyRemoved().stream()
                .filter(file -> !file.isSorted())
                .forEach(file -> dataFiles.put(file.address(), file));
        List<Checkpoint.ReplicaImage> images = new ArrayList<>();
        List<Checkpoint.ReplicaImage> forNewPair = new ArrayList<>();
        List<Checkpoint.TransferImage> transfers = new ArrayList<>();
        List<Memtable.Taken> memtables = new ArrayList<>();
        Map<Integer, Seen> nowSeen = new HashMap<>();
        for (StoredReplica replica : replicas) {
            ReplicaContents contents = replica.tail().contents();
            contents.keepTruncations(range -> files.heldAnyOf(range.fromAddress(), range.toAddress()));
            Checkpoint.ReplicaImage latest = latestChanges(replica.tail());
            if (encodedAhead.get(contents.key()) instanceof Encoded ahead) {
                var alone = latest.with(true, concat(List.of(ahead.whole), latest.states()));
                forNewPair.add(alone);
                images.add(
                        goesOnFromLast(contents) ? latest.with(false, concat(ahead.changes, latest.states())) : alone);
            } else {
                images.add(latest);
                if (carried.contains(contents.key())) {
                    forNewPair.add(latest);
                }
            }
            if (contents.resumable() instanceof Transfer transfer) {
                transfers.add(new Checkpoint.TransferImage(contents.key(), transfer, contents.transferBytes()));
            }
            memtables.add(contents.memtable().take());
            nowSeen.put(contents.key(), new Seen(contents.state(), replica.committedEnd()));
        }
        seen = nowSeen;
        encodedAhead.clear();
        takenAhead.clear();
        var checkpoint = new Checkpoint(
                log.identity(),
                nextSequence++,
                diskId,
                log.endAddress(),
                files.nextSortedAddress(),
                inventory.health,
                dataFiles.values().stream().map(Checkpoint.FileImage::of).toList(),
                inventory.removed.stream().map(Checkpoint.FileImage::of).toList(),
                new ArrayList<>(inventory.runs),
                images,
                transfers);
        noteSegments(checkpoint.files());
        return new Draft(inventory, checkpoint, forNewPair, memtables, work, log.records());
    }

    private static List<ByteBuffer> concat(List<ByteBuffer> first, List<ByteBuffer> then) {
        return Stream.concat(first.stream(), then.stream()).toList();
    }

    private Checkpoint.ReplicaImage latestChanges(JournalTail tail) {
        ReplicaContents contents = tail.contents();
        return new Checkpoint.ReplicaImage(
                contents.key(),
                contents.journal(),
                false,
                takeChanges(contents),
                tail.uncommittedExtents(),
                contents.installedTransfers(),
                contents.truncations(),
                contents.earlyTrims(),
                contents.earlyEvictions());
    }

    void write(Draft draft) throws IOException {
        List<IndexCursor> entries = new ArrayList<>();
        for (Memtable.Taken taken : draft.memtables) {
            if (!taken.isEmpty()) {
                entries.add(taken.entries());
            }
        }
        // A write that found the disk full is repeated, and may have got past this step.
        boolean isIndexed = draft.checkpoint.runs().size() > draft.inventory.runs.size();
        if (!entries.isEmpty() && !isIndexed) {
            draft.checkpoint.runs().add(index.add(new MergedCursor(entries)));
        }
        save(draft.checkpoint, draft.inventory.renewal, draft.checkpoint.with(draft.forNewPair));
        retired.empty(draft.inventory.retired);
    }

    /** No file is deleted without a checkpoint, so a new pair that doesn't fit must not hold up the old one. */
    private void save(Checkpoint changes, Renewal renewal, Checkpoint forNewPair) throws IOException {
        boolean standsAlone = renewal.carried().isEmpty();
        // An earlier try may have found the disk full, and given up the new pair.
        boolean isUsable = standsAlone || pair.isBeingRenewed();
        boolean hasAll = forNewPair.replicas().size() == changes.replicas().size();
        if (renewal.mayFinish() && isUsable && hasAll) {
            if (!pair.writeWhole(forNewPair)
                    && !(standsAlone && pair.isDamaged() && pair.goOnWithOneFile(forNewPair))) {
                pair.append(changes);
            }
        } else {
            pair.append(changes);
            if (renewal.isGradual() && isUsable) {
                pair.carryOver(forNewPair, hasAll);
            }
        }
    }
}
