package quire.partition;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.model.Batches;
import quire.model.ByteReader;
import quire.model.ByteWriter;
import quire.model.Entry;
import quire.model.OffsetRange;
import quire.model.PartitionMap;
import quire.model.Payload;

/** The partitions of one journal after its entries before {@link #position}. The engine thread changes it. */
public final class JournalState {
    private final PartitionMap<Partition> partitions = new PartitionMap<>();
    private final ProducerTable producers = new ProducerTable();
    private long position;
    private int epoch;
    private long timeMillis;

    private LongOpenHashSet changedPartitions = new LongOpenHashSet();
    private long changesFromPosition;

    /** How many entries have been applied. */
    public long position() {
        return position;
    }

    /** The last applied entry's epoch, or 0. */
    public int epoch() {
        return epoch;
    }

    /** The last applied entry's journal time, or 0. */
    public long timeMillis() {
        return timeMillis;
    }

    /** Null if it was deleted or never written to. Any thread may ask. */
    public @Nullable Partition partition(long id) {
        return partitions.get(id);
    }

    public Collection<Partition> partitions() {
        return partitions.values();
    }

    /** Any thread may ask. */
    public long startOffset(long partitionId) {
        Partition partition = partitions.get(partitionId);
        return partition == null ? 0 : partition.startOffset();
    }

    /** Any thread may ask. */
    public long nextOffset(long partitionId) {
        Partition partition = partitions.get(partitionId);
        return partition == null ? 0 : partition.nextOffset();
    }

    public ProducerTable producers() {
        return producers;
    }

    /** Other threads see a batch's offsets as soon as this is called, so it must be readable by then. */
    public void apply(Entry entry) {
        if (entry.position() != position) {
            throw new IllegalStateException("expected entry " + position + ", not " + entry.position());
        }
        switch (entry.payload()) {
            case Payload.Batch batch -> append(entry, batch);
            case Payload.Trims(var trims) -> trims.forEach(this::trim);
            case Payload.DeletePartitions(var ids) -> {
                ids.forEach(partitions::remove);
                changedPartitions.addAll(ids);
            }
            case Payload.ExpireProducers(long beforePosition) -> producers.expireBefore(beforePosition);
            case Payload.EpochStart _ -> {}
        }
        position++;
        epoch = entry.epoch();
        timeMillis = entry.timeMillis();
    }

    private void append(Entry entry, Payload.Batch batch) {
        partitions.getOrCreate(batch.partitionId(), Partition::new).append(batch.bytes(), entry.timeMillis());
        changedPartitions.add(batch.partitionId());
        if (Batches.producerId(batch.bytes()) >= 0) {
            producers.record(entry, batch);
        }
    }

    private void trim(Payload.Trim trim) {
        Partition partition = partitions.get(trim.partitionId());
        if (partition != null) {
            partition.trim(trim);
            changedPartitions.add(trim.partitionId());
        }
    }

    /** The retained offsets of this state that an earlier state of the same journal had not reached. */
    public List<OffsetRange> rangesBeyond(JournalState earlier) {
        return partitions.values().stream()
                .map(p ->
                        new OffsetRange(p.id(), Math.max(p.startOffset(), earlier.nextOffset(p.id())), p.nextOffset()))
                .filter(range -> range.from() < range.to())
                .sorted(Comparator.comparingLong(OffsetRange::partitionId))
                .toList();
    }

    /** What a later state of the same journal has trimmed or deleted, of all that this one retains. */
    public List<Payload.Trim> trimsToward(JournalState later) {
        List<Payload.Trim> trims = new ArrayList<>();
        for (Partition held : later.position > position ? partitions.values() : List.<Partition>of()) {
            Partition then = later.partition(held.id());
            Payload.Trim trim = then == null || then.startOffset() >= held.nextOffset()
                    ? new Payload.Trim(held.id(), held.nextOffset(), held.bytesEver(), held.oldestMillis())
                    : new Payload.Trim(
                            held.id(),
                            then.startOffset(),
                            then.bytesEver() - then.retainedBytes(),
                            then.oldestMillis());
            if (trim.startOffset() > held.startOffset()) {
                trims.add(trim);
            }
        }
        return trims;
    }

    /** The whole state, for {@link #decode}. */
    public byte[] encode() {
        return encode(partitions.values(), List.of(), 0);
    }

    /** What changed since the last call, or since decoding, for {@link #applyChanges}. Idle partitions cost nothing. */
    public byte[] takeChanges() {
        List<Partition> changed = new ArrayList<>();
        List<Long> deleted = new ArrayList<>();
        changedPartitions.forEach((long id) -> {
            Partition partition = partitions.get(id);
            if (partition == null) {
                deleted.add(id);
            } else {
                changed.add(partition);
            }
        });
        byte[] changes = encode(changed, deleted, changesFromPosition);
        changedPartitions = new LongOpenHashSet();
        changesFromPosition = position;
        return changes;
    }

    private byte[] encode(Collection<Partition> present, List<Long> deleted, long producersFromPosition) {
        ByteWriter out = new ByteWriter(64 + 48 * present.size())
                .int64(position)
                .int32(epoch)
                .int64(timeMillis);
        out.list(present, Partition::write).list(deleted, (id, o) -> o.int64(id));
        producers.writeChangesFrom(producersFromPosition, out);
        return out.toArray();
    }

    public static JournalState decode(byte[] encoded) {
        JournalState state = new JournalState();
        state.applyChanges(ByteBuffer.wrap(encoded));
        return state;
    }

    /** For loading a checkpoint, before anyone else holds this state's partitions. */
    public void applyChanges(ByteBuffer changes) {
        ByteReader in = new ByteReader(changes);
        position = in.int64();
        epoch = in.int32();
        timeMillis = in.int64();
        in.list(Partition::read).forEach(partition -> partitions.put(partition.id(), partition));
        in.list(ByteReader::int64).forEach(partitions::remove);
        producers.readChanges(in);
        changesFromPosition = position;
    }
}
