package quire.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quire.model.ByteReader;
import quire.model.Entry;
import quire.partition.JournalState;

/** Brings a checkpoint's replicas up to date by applying the records that follow it. Changes nothing on disk. */
final class Replay {
    private final Map<Integer, JournalTail> byKey = new TreeMap<>();
    /** Replicas that lost an entry, and its address. Nothing after that can be applied to them. */
    private final Map<Integer, Long> lostFrom = new TreeMap<>();

    /** A REWRITE, and those of its entries that have followed so far. */
    private record Rewrite(int key, long address, long count, List<LogRecord> entries) {}

    private final Map<Integer, JournalState> loadedStates = new TreeMap<>();
    private Identity identity;
    private @Nullable Rewrite rewrite;

    Replay(Disk disk, Checkpoint checkpoint, DataFiles files) throws IOException {
        identity = checkpoint.identity();

        for (Checkpoint.ReplicaImage image : checkpoint.replicas()) {
            JournalTail tail = new JournalTail(image.toHoldings());
            byKey.put(image.key(), tail);
            loadedStates.put(image.key(), tail.holdings().state());
            restoreUncommitted(disk, files, tail, image.uncommitted());
        }
    }

    private void restoreUncommitted(Disk disk, DataFiles files, JournalTail tail, List<JournalTail.Extent> extents)
            throws IOException {
        for (JournalTail.Extent extent : extents) {
            LogRecord record = read(disk, files.holding(extent.address()), extent);
            if (record == null) {
                lostFrom.put(tail.holdings().key(), extent.address());
                return;
            }
            add(tail, record);
        }
    }

    private static @Nullable LogRecord read(Disk disk, @Nullable DataFile file, JournalTail.Extent extent)
            throws IOException {
        return file == null
                ? null
                : LogRecord.verified(
                        file,
                        extent.address(),
                        disk.read(file.name(), extent.address() - file.address(), extent.length()));
    }

    Map<Integer, JournalState> loadedStates() {
        return loadedStates;
    }

    Identity identity() {
        return identity;
    }

    boolean lostEntries() {
        return !lostFrom.isEmpty();
    }

    /** @param endAddress beyond every record on the disk */
    Collection<JournalTail> finish(long endAddress) {
        if (rewrite != null && byKey.get(rewrite.key) instanceof JournalTail unfinished) {
            unfinished.holdings().addTruncation(new Holdings.Truncation(rewrite.address, endAddress));
        }
        lostFrom.forEach((key, address) -> {
            JournalTail tail = byKey.get(key);
            if (tail != null) {
                tail.holdings().addTruncation(new Holdings.Truncation(address, endAddress));
            }
        });
        return byKey.values();
    }

    void apply(LogRecord record) throws IOException {
        int key = record.replica();
        switch (record.kind()) {
            case IDENTITY -> identity = Identity.read(record.body());
            case CREATE ->
                byKey.put(key, new JournalTail(Holdings.empty(key, record.body().int32())));
            case DROP -> byKey.remove(key);
            case MARK -> {}
            case BATCH, CONTROL, COPY, TRUNCATE, INSTALL, REWRITE -> {
                JournalTail tail = byKey.get(key);
                if (tail != null && !lostFrom.containsKey(key)) {
                    applyTo(tail, record);
                }
            }
        }
    }

    private void applyTo(JournalTail tail, LogRecord record) {
        if (record.kind() == LogRecord.Kind.COPY) {
            tail.holdings().addCopy(record.indexEntry());
            return;
        }
        while (tail.committedEnd() < record.committedEnd()) {
            tail.commitNext();
        }
        switch (record.kind()) {
            case TRUNCATE -> tail.truncate(record.afterCommittedEnd().int64(), record.address());
            case INSTALL -> {
                ByteReader body = record.afterCommittedEnd();
                int transfer = body.int32();
                tail.install(JournalState.decode(body.bytes()), transfer, record.address());
            }
            case REWRITE -> {
                long count = record.afterCommittedEnd().int64() - record.committedEnd();
                rewrite = new Rewrite(record.replica(), record.address(), count, new ArrayList<>());
            }
            default -> addOrRewrite(tail, record);
        }
    }

    private void addOrRewrite(JournalTail tail, LogRecord record) {
        if (rewrite == null) {
            add(tail, record);
            return;
        }
        rewrite.entries.add(record.copy());
        if (rewrite.entries.size() == rewrite.count) {
            tail.truncate(tail.committedEnd(), rewrite.address);
            rewrite.entries.forEach(entry -> add(tail, entry));
            rewrite = null;
        }
    }

    private static void add(JournalTail tail, LogRecord record) {
        Entry entry = record.entry();
        if (entry.position() != tail.end()) {
            throw new IllegalStateException("the log has entry %d of journal %d where entry %d belongs"
                    .formatted(entry.position(), tail.holdings().journal(), tail.end()));
        }
        tail.add(entry, record.holdsBatch() ? record.indexEntry() : null, record.address(), record.length());
    }
}
