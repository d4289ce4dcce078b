package quire.storage.logstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.OffsetRange;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.partition.Partition;
import quire.storage.Replica;
import quire.storage.disk.DiskFullException;
import quire.storage.disk.ReservedSpaceDisk;
import quire.storage.integrity.IndexRebuild;
import quire.storage.log.StoreSnapshot;
import quire.storage.reclaim.SpaceGauge;
import quire.storage.replica.PartitionReader;

/**
 * Copies of the intact batches that an accepted loss gives up. Each is a file with a line that names the partition, and
 * then the batches as clients would fetch them. It stays until an operator deletes it, or its topic is deleted.
 *
 * <p>The engine thread asks for copies, and the background thread makes them.
 */
final class QuarantineFiles {
    private static final Logger LOG = LoggerFactory.getLogger(QuarantineFiles.class);
    private static final String PREFIX = "given-up-";
    private static final String UNFINISHED = ".part";

    /** Ends the name of a file from which damaged batches were left out. */
    private static final String WITH_GAPS = "-with-gaps";

    /** Ends the name of a file that lacks what the device refused to read. It stands in until a full copy can be made. */
    private static final String SO_FAR = "-so-far";

    private static final long PATIENCE_MILLIS = 5_000;

    /** Each try at a bad sector may keep the device busy for seconds. */
    private static final long RETRY_MILLIS = 30_000;

    private static final long NOT_FAILING = Long.MIN_VALUE;

    private record Extent(OffsetRange range, int lastEpoch, long expectedBytes) {
        /** After a loss the same offsets hold other messages, of a later epoch, and a second loss may give those up too. */
        String name() {
            return PREFIX + Long.toUnsignedString(range.partitionId()) + "-" + range.from() + "-" + (range.to() - 1)
                    + "-e" + lastEpoch;
        }
    }

    private interface Source {
        List<byte[]> read(OffsetRange range) throws IOException;
    }

    private static final class Copy {
        final Source source;
        final OffsetRange range;
        final String partitionName;
        final long expectedBytes;
        final boolean skipsDamage;
        long offset;
        long length;
        long failingSinceMillis = NOT_FAILING;
        boolean mayUseReserve;
        boolean hasAskedForRoom;
        boolean hasGaps;
        boolean lacksUnread;
        boolean isResting;

        Copy(Source source, Extent extent, String partitionName, boolean skipsDamage) {
            this.source = source;
            this.range = extent.range();
            this.partitionName = partitionName;
            this.expectedBytes = extent.expectedBytes();
            this.skipsDamage = skipsDamage;
            this.offset = range.from();
        }
    }

    private final ReservedSpaceDisk disk;
    private final SpaceGauge gauge;
    private final int stepBytes;
    private final Set<String> files = ConcurrentHashMap.newKeySet();
    private final Map<String, Copy> copies = new ConcurrentSkipListMap<>();
    private volatile LongPredicate isDeleted = _ -> false;
    private volatile boolean isSweepDue = true;
    private long retryAtMillis = Long.MIN_VALUE;

    QuarantineFiles(ReservedSpaceDisk disk, SpaceGauge gauge, int stepBytes, Set<String> listing) {
        this.disk = disk;
        this.gauge = gauge;
        this.stepBytes = stepBytes;
        listing.stream().filter(name -> name.matches(PREFIX + "\\d{1,20}-.*")).forEach(files::add);
    }

    int count() {
        return files.size();
    }

    /** See {@code Store.setAside}. */
    boolean request(Replica replica, OffsetRange wanted, String partitionName, boolean skipsDamage) {
        if (!(extentOf(replica, wanted) instanceof Extent extent) || isDone(extent.name(), skipsDamage)) {
            return true;
        }
        Source source = range -> replica.read(range, stepBytes).stream()
                .map(CommittedBatch::bytes)
                .map(BatchBytes::array)
                .toList();
        copies.computeIfAbsent(extent.name(), _ -> new Copy(source, extent, partitionName, skipsDamage));
        return false;
    }

    boolean request(long pieceId, List<byte[]> batches, String partitionName) {
        var range = new OffsetRange(pieceId, new BatchBytes(batches.getFirst()).baseOffset(), endOf(batches.getLast()));
        long bytes = batches.stream().mapToLong(batch -> batch.length).sum();
        var extent = new Extent(range, new BatchBytes(batches.getLast()).leaderEpoch(), bytes);
        if (isDeleted.test(pieceId) || files.contains(extent.name())) {
            return true;
        }
        var copy = new Copy(_ -> batches, extent, partitionName, false);
        // They are few, and until they are copied the replica can't hear of the trims that would free a full disk.
        copy.mayUseReserve = true;
        copies.putIfAbsent(extent.name(), copy);
        return false;
    }

    private static long endOf(byte[] batch) {
        return new BatchBytes(batch).baseOffset() + new BatchBytes(batch).recordCount();
    }

    boolean isDoneButForUnread(Replica replica, OffsetRange wanted) {
        return extentOf(replica, wanted) instanceof Extent extent && files.contains(extent.name() + SO_FAR);
    }

    /** Null if there is nothing to copy. */
    private @Nullable Extent extentOf(Replica replica, OffsetRange wanted) {
        if (!(replica.state().partition(wanted.partitionId()) instanceof Partition held)) {
            return null;
        }
        long from = Math.max(wanted.from(), replica.localStart(held.id()));
        long to = Math.min(wanted.to(), held.nextOffset());
        if (from >= to || isDeleted.test(held.id())) {
            return null;
        }
        double share = (double) (to - from) / (held.nextOffset() - held.localStart());
        return new Extent(new OffsetRange(held.id(), from, to), held.lastEpoch(), (long) (share * held.localBytes()));
    }

    private boolean isDone(String name, boolean skipsDamage) {
        return files.contains(name) || (skipsDamage && files.contains(name + WITH_GAPS));
    }

    void erase(LongPredicate ofDeletedTopic) {
        isDeleted = ofDeletedTopic;
        isSweepDue = true;
    }

    /** Returns whether it did anything. */
    boolean step(StoreSnapshot snapshot, IndexRebuild index) throws IOException {
        if (isSweepDue) {
            isSweepDue = false;
            sweep();
        }
        if (snapshot.nowMillis() >= retryAtMillis) {
            retryAtMillis = snapshot.nowMillis() + RETRY_MILLIS;
            wakeResting();
        }
        for (var copy : copies.entrySet()) {
            if (isDone(copy.getKey(), copy.getValue().skipsDamage)) {
                abandon(copy.getKey());
            } else if (advance(copy.getKey(), copy.getValue(), snapshot.nowMillis(), index)) {
                return true;
            }
        }
        return false;
    }

    /** An operator who deletes the file that stands in for a copy gives up what it lacks. */
    private void wakeResting() throws IOException {
        if (copies.values().stream().noneMatch(copy -> copy.isResting)) {
            return;
        }
        Set<String> listing = disk.list().keySet();
        copies.forEach((name, copy) -> {
            copy.isResting = false;
            if (files.contains(name + SO_FAR) && !listing.contains(name + SO_FAR)) {
                LOG.warn("{} was deleted, so what it lacked of {} is given up", name + SO_FAR, copy.partitionName);
                files.add(name + WITH_GAPS);
                files.remove(name + SO_FAR);
            }
        });
    }

    private void sweep() throws IOException {
        for (String name : files) {
            long pieceId = Long.parseUnsignedLong(name.substring(PREFIX.length(), name.indexOf('-', PREFIX.length())));
            if (name.endsWith(UNFINISHED) || isDeleted.test(pieceId)) {
                disk.delete(name);
                disk.syncDirectory();
                files.remove(name);
            }
        }
    }

    private boolean advance(String name, Copy copy, long nowMillis, IndexRebuild index) throws IOException {
        try {
            if (isDeleted.test(copy.range.partitionId())) {
                abandon(name);
            } else if (copy.length == 0) {
                return begin(name, copy);
            } else if (copy.offset < copy.range.to()) {
                return !copy.isResting && copySome(name, copy, nowMillis, index);
            } else {
                finish(name, copy);
            }
            return true;
        } catch (DiskFullException e) {
            abandon(name);
            return false;
        }
    }

    private boolean begin(String name, Copy copy) throws IOException {
        if (copy.expectedBytes > (copy.mayUseReserve ? gauge.roomBytes() : gauge.freeBytes()) / 2
                && !(copy.mayUseReserve && disk.lendPieceFor(copy.expectedBytes))) {
            if (!copy.hasAskedForRoom) {
                copy.hasAskedForRoom = true;
                LOG.warn(
                        "Messages of {} must be set aside before they are given up, and that waits for {} free bytes on {}",
                        copy.partitionName,
                        2 * copy.expectedBytes,
                        disk);
            }
            return false;
        }
        disk.create(name + UNFINISHED);
        append(name, copy, (copy.partitionName + "\n").getBytes(UTF_8));
        return true;
    }

    private boolean copySome(String name, Copy copy, long nowMillis, IndexRebuild index) throws IOException {
        long errorsBefore = disk.readErrors();
        List<byte[]> batches;
        try {
            batches = copy.source.read(new OffsetRange(copy.range.partitionId(), copy.offset, copy.range.to()));
        } catch (IOException unreadable) {
            // A batch that the index lacks isn't even tried, so any read error since the start may be to blame.
            boolean mayPass = disk.readErrors() > (index.hasGaps() ? 0 : errorsBefore);
            copy.isResting = mayPass && files.contains(name + SO_FAR);
            return !copy.isResting && index.hasIndexedAllItCan() && stepOver(unreadable, copy, nowMillis, mayPass);
        }
        if (batches.isEmpty()) {
            // It has been trimmed or dropped meanwhile. Whoever still cares asks for what is left.
            abandon(name);
        }
        for (byte[] batch : batches) {
            append(name, copy, batch);
            copy.offset = endOf(batch);
        }
        copy.failingSinceMillis = NOT_FAILING;
        return true;
    }

    private boolean stepOver(IOException unreadable, Copy copy, long nowMillis, boolean mayPass) {
        if (copy.failingSinceMillis == NOT_FAILING) {
            copy.failingSinceMillis = nowMillis;
            LOG.warn("Setting {} aside waits for offset {}, which can't be read", copy.partitionName, copy.offset);
        }
        boolean isEarly = nowMillis - copy.failingSinceMillis < PATIENCE_MILLIS && !(mayPass && copy.lacksUnread);
        if (!copy.skipsDamage || isEarly || !(unreadable instanceof PartitionReader.Missing missing)) {
            return false;
        }
        long next = Math.max(copy.offset + 1, missing.range().to());
        LOG.warn(
                "Offsets {} to {} of {} {}",
                copy.offset,
                next - 1,
                copy.partitionName,
                mayPass ? "can't be read now, and are kept until they can" : "are damaged, and can't be set aside");
        copy.offset = next;
        copy.hasGaps = true;
        copy.lacksUnread |= mayPass;
        copy.failingSinceMillis = NOT_FAILING;
        return true;
    }

    private void append(String name, Copy copy, byte[] bytes) throws IOException {
        disk.write(name + UNFINISHED, copy.length, ByteBuffer.wrap(bytes));
        copy.length += bytes.length;
    }

    private void finish(String name, Copy copy) throws IOException {
        disk.sync(name + UNFINISHED);
        String file = copy.lacksUnread ? name + SO_FAR : copy.hasGaps ? name + WITH_GAPS : name;
        disk.rename(name + UNFINISHED, file);
        disk.syncDirectory();
        files.add(file);
        copies.remove(name);
        if (!copy.lacksUnread && files.remove(name + SO_FAR)) {
            disk.delete(name + SO_FAR);
        }
        LOG.warn(
                "Offsets {} to {} of {} are set aside as {} in {}. Read them with `quire journal given-up`{}",
                copy.range.from(),
                copy.range.to() - 1,
                copy.partitionName,
                file,
                disk,
                copy.lacksUnread
                        ? ". Deleting the file also gives up what the disk has refused to read."
                        : ", then delete the file.");
    }

    private void abandon(String name) throws IOException {
        copies.remove(name);
        disk.delete(name + UNFINISHED);
    }
}
