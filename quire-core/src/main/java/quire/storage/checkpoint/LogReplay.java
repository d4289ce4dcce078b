package quire.storage.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.model.entry.Entry;
import quire.storage.disk.Disk;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.LogRecord;
import quire.storage.log.StoreIdentity;
import quire.storage.replica.JournalTail;
import quire.storage.replica.ReplicaContents;

/**
 * Brings a checkpoint's replicas up to date by applying the records that follow it. Changes nothing on disk.
 *
 * <p>Helpers load the replicas' states while the caller reads the log and deals out its records. Then all apply them.
 */
final class LogReplay {
    /** Bounds the memory that an unusually long log takes. */
    private static final int MAX_WAITING_RECORDS = 1 << 16;

    private final Disk disk;
    private final OlderFormats older;
    private final DataFiles files;
    private final List<Executor> helpers;
    private final Map<Integer, ReplicaReplay> byKey = new TreeMap<>();
    private final SharedWork loading;
    private StoreIdentity identity;
    private long records;

    LogReplay(Disk disk, Checkpoint checkpoint, DataFiles files, List<Executor> helpers, OlderFormats older) {
        this.disk = disk;
        this.older = older;
        this.files = files;
        this.helpers = helpers;
        identity = checkpoint.identity();
        for (Checkpoint.ReplicaImage image : checkpoint.replicas()) {
            byKey.put(image.key(), new ReplicaReplay(image, identity.formatVersion(), older));
        }
        for (Checkpoint.TransferImage transfer : checkpoint.transfers()) {
            Objects.requireNonNull(byKey.get(transfer.key())).beginWith(transfer);
        }
        loading = forEachReplica(ReplicaReplay::tail);
    }

    /** Comes before any record is applied. Returns whether all could be read. */
    boolean enqueueUncommitted(Checkpoint checkpoint, UnreadableFiles unreadable) throws IOException {
        boolean areAllSound = true;
        for (Checkpoint.ReplicaImage image : checkpoint.replicas()) {
            if (byKey.get(image.key()) instanceof ReplicaReplay replica) {
                enqueueUncommitted(replica, image, unreadable);
                areAllSound &= !replica.hasLostEntries();
            }
        }
        return areAllSound;
    }

    private SharedWork forEachReplica(Consumer<ReplicaReplay> step) {
        List<Runnable> tasks = new ArrayList<>();
        for (ReplicaReplay replica : byKey.values()) {
            tasks.add(() -> step.accept(replica));
        }
        return SharedWork.offer(tasks, helpers);
    }

    private void enqueueUncommitted(ReplicaReplay replica, Checkpoint.ReplicaImage image, UnreadableFiles unreadable)
            throws IOException {
        for (JournalTail.Extent extent : image.uncommitted()) {
            LogRecord record = null;
            try {
                record = read(extent);
            } catch (IOException e) {
                unreadable.note(Objects.requireNonNull(files.holding(extent.address())), e, () -> read(extent));
            }
            if (record == null || record.replica() != image.key()) {
                replica.loseFrom(extent.address());
                return;
            }
            replica.enqueue(record, identity.formatVersion());
        }
    }

    private @Nullable LogRecord read(JournalTail.Extent extent) throws IOException {
        DataFile file = files.holding(extent.address());
        return file == null
                ? null
                : LogRecord.verified(
                        file,
                        extent.address(),
                        disk.read(file.name(), extent.address() - file.address(), extent.length()));
    }

    boolean hasReplica(int key) {
        return byKey.containsKey(key);
    }

    StoreIdentity identity() {
        return identity;
    }

    long records() {
        return records;
    }

    void apply(LogRecord record) throws IOException {
        int key = record.replica();
        switch (record.kind()) {
            case IDENTITY -> identity = StoreIdentity.read(record.body());
            case CREATE ->
                byKey.put(
                        key,
                        new ReplicaReplay(
                                Checkpoint.ReplicaImage.empty(key, record.body().int32()),
                                identity.formatVersion(),
                                older));
            case DROP -> byKey.remove(key);
            case SHELVE -> {
                if (byKey.get(key) instanceof ReplicaReplay replica) {
                    replica.shelve();
                }
            }
            case MARK, END, ERASED -> {}
            case BATCH, CONTROL, COPY, TRUNCATE, INSTALL, REWRITE, TRANSFER -> {
                if (byKey.get(key) instanceof ReplicaReplay replica) {
                    replica.enqueue(record, identity.formatVersion());
                }
            }
        }
        if (++records % MAX_WAITING_RECORDS == 0) {
            applyWaiting();
        }
    }

    /** Whether the record holds the entry that would follow all that its replica has so far. */
    boolean isNextEntry(LogRecord record) {
        boolean holdsEntry = record.kind() == LogRecord.Kind.BATCH || record.kind() == LogRecord.Kind.CONTROL;
        if (!holdsEntry || !(byKey.get(record.replica()) instanceof ReplicaReplay replica)) {
            return false;
        }
        applyWaiting();
        Entry entry = older.entryIn(record.withoutMessages());
        JournalTail tail = replica.tail();
        return entry.position() == tail.end() && entry.epoch() >= tail.epochBefore(tail.end());
    }

    /** The replica's entries between these addresses are no part of its log. */
    void disown(int key, long fromAddress, long toAddress) {
        loading.finish();
        if (byKey.get(key) instanceof ReplicaReplay replica) {
            replica.tail().contents().addTruncation(new ReplicaContents.Truncation(fromAddress, toAddress));
        }
    }

    private void applyWaiting() {
        loading.finish();
        forEachReplica(ReplicaReplay::applyWaiting).finish();
    }

    /** The replicas, complete. */
    List<ReplicaReplay> finish() throws IOException {
        applyWaiting();
        for (ReplicaReplay replica : byKey.values()) {
            restoreMessages(replica.tail());
        }
        return List.copyOf(byKey.values());
    }

    /** Batches were replayed by their headers alone, but those still uncommitted are kept in memory whole. */
    private void restoreMessages(JournalTail tail) throws IOException {
        for (long position = tail.committedEnd(); position < tail.end(); position++) {
            LogRecord record = read(tail.extent(position));
            if (record == null) {
                throw new IOException(disk + " gave different bytes for the same part of the log. Check the disk.");
            }
            tail.replaceUncommitted(older.entryIn(record));
        }
    }
}
