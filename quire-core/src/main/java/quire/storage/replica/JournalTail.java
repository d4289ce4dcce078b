package quire.storage.replica;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.entry.BatchBody;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.storage.index.IndexEntry;

/**
 * One replica's latest entries in journal order, and the rules by which they become its {@link ReplicaContents}. Appending and
 * replaying both go through here, so they can't disagree. Of committed entries it keeps only where they lie.
 */
public final class JournalTail {
    private static final Logger LOG = LoggerFactory.getLogger(JournalTail.class);
    private static final int MIN_CAPACITY = 16;

    /** In place of a checksum. The rare body that really has this one is merely copied. */
    static final int NO_BODY = 0;

    /** @param batch null for a control entry */
    private record Uncommitted(Entry entry, @Nullable IndexEntry batch) {}

    /** Where a record lies. */
    public record Extent(long address, int length) {}

    private final ReplicaContents contents;
    private final Long2LongOpenHashMap uncommittedBytes = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap uncommittedOpenings = new Long2LongOpenHashMap();
    // Rings, indexed by position.
    private long[] addresses = new long[MIN_CAPACITY];
    private int[] lengths = new int[MIN_CAPACITY];
    private int[] epochs = new int[MIN_CAPACITY];
    private int[] bodyChecksums = new int[MIN_CAPACITY];
    private @Nullable Uncommitted[] uncommitted = new Uncommitted[MIN_CAPACITY];
    private long start;
    private int epochBeforeStart;
    private long end;
    private @Nullable String applyFailure;

    public JournalTail(ReplicaContents contents) {
        this.contents = contents;
        restartAt(contents.state());
    }

    private void restartAt(JournalState state) {
        start = state.position();
        end = start;
        epochBeforeStart = state.epoch();
    }

    public ReplicaContents contents() {
        return contents;
    }

    long start() {
        return start;
    }

    public long committedEnd() {
        return contents.state().position();
    }

    public long end() {
        return end;
    }

    public int epochBefore(long position) {
        return position == start ? epochBeforeStart : epochs[checkedSlot(position - 1)];
    }

    long address(long position) {
        return addresses[checkedSlot(position)];
    }

    public Extent extent(long position) {
        return new Extent(address(position), lengths[slot(position)]);
    }

    /** That of the {@link BatchBody} with which the entry was appended, or {@link #NO_BODY}. */
    int bodyChecksum(long position) {
        return bodyChecksums[checkedSlot(position)];
    }

    /** Null once it is committed. */
    @Nullable
    Entry uncommittedEntry(long position) {
        Uncommitted held = uncommitted[checkedSlot(position)];
        return held == null ? null : held.entry;
    }

    public List<Extent> uncommittedExtents() {
        List<Extent> extents = new ArrayList<>();
        for (long position = committedEnd(); position < end; position++) {
            extents.add(extent(position));
        }
        return extents;
    }

    /** The index entry of the batch that would be appended next, at this address. */
    IndexEntry locate(Payload.Batch batch, long timeMillis, long address) {
        return IndexEntry.of(
                contents.key(),
                batch.partitionId(),
                batch.bytes(),
                timeMillis,
                bytesBefore(batch.partitionId()),
                address,
                IndexEntry.FROM_JOURNAL);
    }

    /** A piece counts its bytes from 0, even while the state or earlier entries still have a dropped one with its id. */
    private long bytesBefore(long partitionId) {
        if (uncommittedOpenings.isEmpty() || !uncommittedOpenings.containsKey(partitionId)) {
            Partition partition = contents.state().partition(partitionId);
            return (partition == null ? 0 : partition.bytesEver()) + uncommittedBytes.get(partitionId);
        }
        long bytes = 0;
        for (long position = end - 1; ; position--) {
            Uncommitted held = Objects.requireNonNull(uncommitted[checkedSlot(position)]);
            if (held.batch != null && held.batch.partitionId() == partitionId) {
                bytes += held.batch.sizeBytes();
            } else if (piecesOpenedBy(held.entry).contains(partitionId)) {
                return bytes;
            }
        }
    }

    private static List<Long> piecesOpenedBy(Entry entry) {
        return switch (entry.payload()) {
            case Payload.ContinuePieces(var handoffs) ->
                handoffs.stream().map(handoff -> handoff.route().pieceId()).toList();
            case Payload.OpenCopy open -> List.of(open.copyId());
            default -> List.of();
        };
    }

    private void countOpenings(Entry entry, int sign) {
        for (long pieceId : piecesOpenedBy(entry)) {
            if (uncommittedOpenings.addTo(pieceId, sign) + sign == 0) {
                uncommittedOpenings.remove(pieceId);
            }
        }
    }

    public void add(Entry entry, @Nullable IndexEntry batch, long address, int length) {
        if (end - start == addresses.length) {
            resize(2 * addresses.length);
        }
        int slot = slot(end++);
        addresses[slot] = address;
        lengths[slot] = length;
        epochs[slot] = entry.epoch();
        bodyChecksums[slot] =
                entry.payload() instanceof Payload.Batch held && held.bytes().body() instanceof BatchBody body
                        ? body.checksum()
                        : NO_BODY;
        uncommitted[slot] = new Uncommitted(entry, batch);
        if (batch != null) {
            uncommittedBytes.addTo(batch.partitionId(), batch.sizeBytes());
        } else {
            countOpenings(entry, 1);
        }
    }

    /** Puts the same entry in its own place, for a replay that had only its batch's header. */
    public void replaceUncommitted(Entry whole) {
        int slot = checkedSlot(whole.position());
        uncommitted[slot] = new Uncommitted(whole, Objects.requireNonNull(uncommitted[slot]).batch);
    }

    /** Applies the entries before a position, and passes each on. It stops for good at one that can't be applied. */
    public void commit(long newCommittedEnd, Consumer<Entry> onApplied) {
        while (applyFailure == null && committedEnd() < newCommittedEnd) {
            long position = committedEnd();
            Uncommitted next = Objects.requireNonNull(uncommitted[checkedSlot(position)]);
            try {
                apply(next);
            } catch (RuntimeException e) {
                LOG.error("Entry {} of journal {} can't be applied", position, contents.journal(), e);
                applyFailure = "can't apply entry " + position + " (" + e + ")";
                return;
            }
            remove(position);
            onApplied.accept(next.entry);
            if (next.entry.payload() instanceof Payload.Batch batch) {
                batch.bytes().release();
            }
        }
    }

    private void apply(Uncommitted next) {
        if (next.batch != null && next.entry.payload() instanceof Payload.Batch batch) {
            contents.applyBatch(next.entry, batch, next.batch);
        } else {
            contents.applyControl(next.entry);
        }
    }

    @Nullable
    String applyFailure() {
        return applyFailure;
    }

    /** @param address of the record that says so */
    public void truncate(long newEnd, long address) {
        if (newEnd < end) {
            contents.addTruncation(new ReplicaContents.Truncation(address(newEnd), address));
        }
        for (; end > newEnd; end--) {
            remove(end - 1);
        }
    }

    /** @param address of the record that says so */
    public void install(JournalState state, int transfer, long address) {
        truncate(committedEnd(), address);
        contents.install(state, transfer);
        restartAt(state);
        applyFailure = null;
    }

    private Uncommitted remove(long position) {
        Uncommitted removed = uncommitted[checkedSlot(position)];
        if (removed == null) {
            throw new IllegalStateException("entry " + position + " is already committed");
        }
        uncommitted[slot(position)] = null;
        IndexEntry batch = removed.batch;
        if (batch != null && uncommittedBytes.addTo(batch.partitionId(), -batch.sizeBytes()) == batch.sizeBytes()) {
            uncommittedBytes.remove(batch.partitionId());
        } else if (batch == null) {
            countOpenings(removed.entry, -1);
        }
        return removed;
    }

    /** Forgets the committed entries that lie before an address. */
    void shed(long beforeAddress) {
        while (start < end && addresses[slot(start)] < beforeAddress && start < committedEnd()) {
            epochBeforeStart = epochs[slot(start++)];
        }
        if (addresses.length > MIN_CAPACITY && end - start < addresses.length / 8) {
            resize(addresses.length / 2);
        }
    }

    private void resize(int capacity) {
        long[] newAddresses = new long[capacity];
        int[] newLengths = new int[capacity];
        int[] newEpochs = new int[capacity];
        int[] newChecksums = new int[capacity];
        @Nullable Uncommitted[] newUncommitted = new Uncommitted[capacity];
        for (long position = start; position < end; position++) {
            int to = (int) position & (capacity - 1);
            newAddresses[to] = addresses[slot(position)];
            newLengths[to] = lengths[slot(position)];
            newEpochs[to] = epochs[slot(position)];
            newChecksums[to] = bodyChecksums[slot(position)];
            newUncommitted[to] = uncommitted[slot(position)];
        }
        addresses = newAddresses;
        lengths = newLengths;
        epochs = newEpochs;
        bodyChecksums = newChecksums;
        uncommitted = newUncommitted;
    }

    private int checkedSlot(long position) {
        if (position < start || position >= end) {
            throw new IllegalArgumentException("journal %d holds entries %d to %d in order, so not entry %d"
                    .formatted(contents.journal(), start, end, position));
        }
        return slot(position);
    }

    private int slot(long position) {
        return (int) position & (addresses.length - 1);
    }
}
