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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.CommittedBatch;
import quire.model.OffsetRange;
import quire.partition.Partition;
import quire.storage.Replica;
import quire.storage.disk.DiskFullException;
import quire.storage.disk.ReservedSpaceDisk;
import quire.storage.log.StoreSnapshot;
import quire.storage.reclaim.SpaceGauge;
import quire.storage.replica.PartitionReader;

/**
 * Copies of the intact batches that an accepted loss gives up. Each is a file with a line that names the partition, and
 * then the batches as clients would fetch them. It stays until an operator deletes it, or its topic is deleted.
 *
 * <p>The engine thread asks for copies, and the background thread makes them.
 */
final class GivenUpFiles {
    private static final Logger LOG = LoggerFactory.getLogger(GivenUpFiles.class);
    private static final String PREFIX = "given-up-";
    private static final String UNFINISHED = ".part";

    /** Ends the name of a file from which something had to be left out. */
    private static final String WITH_GAPS = "-with-gaps";

    /** For bytes that the device reads, and that are wrong. */
    private static final long PATIENCE_MILLIS = 5_000;

    /** Read errors may pass. But a sector that is gone for good mustn't keep a journal waiting for ever. */
    private static final long READ_ERROR_PATIENCE_MILLIS = 600_000;

    /** Within this time of the last read error, the index has taken in what it couldn't read before. */
    private static final long SETTLING_MILLIS = 60_000;

    private static final long NOT_FAILING = Long.MIN_VALUE;

    private static final class Copy {
        final Replica replica;
        final OffsetRange range;
        final String partitionName;
        final long expectedBytes;
        final boolean skipsDamage;
        long offset;
        long length;
        long failingSinceMillis = NOT_FAILING;
        boolean hasAskedForRoom;
        boolean hasGaps;

        Copy(Replica replica, OffsetRange range, String partitionName, long expectedBytes, boolean skipsDamage) {
            this.replica = replica;
            this.range = range;
            this.partitionName = partitionName;
            this.expectedBytes = expectedBytes;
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
    private long readErrorsSeen;
    private long settledAtMillis = Long.MIN_VALUE;

    GivenUpFiles(ReservedSpaceDisk disk, SpaceGauge gauge, int stepBytes, Set<String> listing) {
        this.disk = disk;
        this.gauge = gauge;
        this.stepBytes = stepBytes;
        listing.stream().filter(name -> name.matches(PREFIX + "\\d{1,19}-.*")).forEach(files::add);
    }

    /** See {@code Store.setAside}. */
    boolean request(Replica replica, OffsetRange wanted, String partitionName, boolean skipsDamage) {
        if (!(replica.state().partition(wanted.partitionId()) instanceof Partition held)) {
            return true;
        }
        long from = Math.max(wanted.from(), replica.startOffset(held.id()));
        long to = Math.min(wanted.to(), held.nextOffset());
        if (from >= to || isDeleted.test(held.id())) {
            return true;
        }
        // After a loss the same offsets hold other messages, of a later epoch, and a second loss may give those up too.
        String name = PREFIX + held.id() + "-" + from + "-" + (to - 1) + "-e" + held.lastEpoch();
        double share = (double) (to - from) / (held.nextOffset() - held.startOffset());
        if (!isDone(name, skipsDamage)) {
            var range = new OffsetRange(held.id(), from, to);
            copies.putIfAbsent(
                    name, new Copy(replica, range, partitionName, (long) (share * held.retainedBytes()), skipsDamage));
        }
        return isDone(name, skipsDamage);
    }

    private boolean isDone(String name, boolean skipsDamage) {
        return files.contains(name) || (skipsDamage && files.contains(name + WITH_GAPS));
    }

    void erase(LongPredicate ofDeletedTopic) {
        isDeleted = ofDeletedTopic;
        isSweepDue = true;
    }

    /**
     * Returns whether it did anything.
     *
     * @param isIndexWhole until it is, intact batches may seem to be missing
     */
    boolean step(StoreSnapshot snapshot, boolean isIndexWhole) throws IOException {
        noteReadErrors(snapshot.nowMillis());
        if (isSweepDue) {
            isSweepDue = false;
            sweep();
        }
        for (var copy : copies.entrySet()) {
            if (isDone(copy.getKey(), copy.getValue().skipsDamage)) {
                copies.remove(copy.getKey());
            } else if (advance(copy.getKey(), copy.getValue(), snapshot.nowMillis(), isIndexWhole)) {
                return true;
            }
        }
        return false;
    }

    private void noteReadErrors(long nowMillis) {
        if (readErrorsSeen != disk.readErrors()) {
            readErrorsSeen = disk.readErrors();
            settledAtMillis = nowMillis + SETTLING_MILLIS;
        }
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

    private boolean advance(String name, Copy copy, long nowMillis, boolean isIndexWhole) throws IOException {
        try {
            if (isDeleted.test(copy.range.partitionId())) {
                abandon(name);
            } else if (copy.length == 0) {
                return begin(name, copy);
            } else if (copy.offset < copy.range.to()) {
                return copySome(name, copy, nowMillis, isIndexWhole);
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
        if (copy.expectedBytes > gauge.freeBytes() / 2) {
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

    private boolean copySome(String name, Copy copy, long nowMillis, boolean isIndexWhole) throws IOException {
        List<CommittedBatch> batches;
        try {
            batches = copy.replica.read(
                    new OffsetRange(copy.range.partitionId(), copy.offset, copy.range.to()), stepBytes);
        } catch (IOException unreadable) {
            return isIndexWhole && stepOver(unreadable, copy, nowMillis);
        }
        if (batches.isEmpty()) {
            // It has been trimmed or dropped meanwhile. Whoever still cares asks for what is left.
            abandon(name);
        }
        for (CommittedBatch batch : batches) {
            append(name, copy, batch.bytes());
            copy.offset = batch.endOffset();
        }
        copy.failingSinceMillis = NOT_FAILING;
        return true;
    }

    private boolean stepOver(IOException unreadable, Copy copy, long nowMillis) {
        if (copy.failingSinceMillis == NOT_FAILING) {
            copy.failingSinceMillis = nowMillis;
            LOG.warn("Setting {} aside waits for offset {}, which can't be read", copy.partitionName, copy.offset);
        }
        noteReadErrors(nowMillis);
        long patience = nowMillis < settledAtMillis ? READ_ERROR_PATIENCE_MILLIS : PATIENCE_MILLIS;
        if (!copy.skipsDamage
                || nowMillis - copy.failingSinceMillis < patience
                || !(unreadable instanceof PartitionReader.Missing missing)) {
            return false;
        }
        long next = Math.max(copy.offset + 1, missing.range().to());
        LOG.warn(
                "Offsets {} to {} of {} are damaged, and can't be set aside",
                copy.offset,
                next - 1,
                copy.partitionName);
        copy.offset = next;
        copy.hasGaps = true;
        copy.failingSinceMillis = NOT_FAILING;
        return true;
    }

    private void append(String name, Copy copy, byte[] bytes) throws IOException {
        disk.write(name + UNFINISHED, copy.length, ByteBuffer.wrap(bytes));
        copy.length += bytes.length;
    }

    private void finish(String name, Copy copy) throws IOException {
        disk.sync(name + UNFINISHED);
        String file = copy.hasGaps ? name + WITH_GAPS : name;
        disk.rename(name + UNFINISHED, file);
        disk.syncDirectory();
        files.add(file);
        copies.remove(name);
        LOG.warn(
                "Offsets {} to {} of {} are set aside as {} in {}. Read them with `quire journal given-up`, then delete the file.",
                copy.range.from(),
                copy.range.to() - 1,
                copy.partitionName,
                file,
                disk);
    }

    private void abandon(String name) throws IOException {
        copies.remove(name);
        disk.delete(name + UNFINISHED);
    }
}
