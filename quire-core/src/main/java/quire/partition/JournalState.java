package quire.partition;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quire.model.OffsetGaps;
import quire.model.PartitionMap;
import quire.model.Piece;
import quire.model.PieceIds;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Entry;
import quire.model.entry.FeaturePayload;
import quire.model.entry.Payload;
import quire.model.entry.Section;
import quire.model.metadata.MetadataPosition;
import quire.model.metadata.Route;
import quire.registry.StateMachines;
import quire.spi.JournalStateMachine;
import quire.spi.JournalStateMachine.Scope;
import quire.spi.JournalView;
import quire.spi.StateMachineType;

/** The partitions of one journal, and its features' state machines, after its entries before {@link #position}. The engine thread changes it. */
public final class JournalState implements JournalView {
    private final PartitionMap<Partition> partitions = new PartitionMap<>();
    private final EpochStarts epochStarts = new EpochStarts();
    private final ByteTotals totals = new ByteTotals();
    private final JournalMachines machines;
    private final PieceChanges changes;
    private long position;
    private int epoch;
    private long timeMillis;
    private MetadataPosition metadataSeen = MetadataPosition.NONE;

    private LongOpenHashSet changedPartitions = new LongOpenHashSet();
    private final List<LongConsumer> watchers = new ArrayList<>(0);

    public JournalState() {
        this(StateMachines.ALL);
    }

    JournalState(List<StateMachineType<?>> types) {
        machines = new JournalMachines(types);
        changes = new PieceChanges(this, partitions, totals, machines);
        machines.start(this);
        types.forEach(type -> machines.get(type).reportChangedPieces(this::tellWatchers));
    }

    /** The watcher is given the id of each piece that comes, goes or changes, or whose backed-up rows do, in the midst of the entry. */
    public void watchPieces(LongConsumer watcher) {
        watchers.add(watcher);
    }

    public void stopWatching(LongConsumer watcher) {
        watchers.remove(watcher);
    }

    void noteChange(long pieceId) {
        changedPartitions.add(pieceId);
        tellWatchers(pieceId);
    }

    private void tellWatchers(long pieceId) {
        for (int i = 0; i < watchers.size(); i++) {
            watchers.get(i).accept(pieceId);
        }
    }

    @Override
    public <M extends JournalStateMachine> M machine(StateMachineType<M> type) {
        return machines.get(type);
    }

    JournalMachines machines() {
        return machines;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public int epoch() {
        return epoch;
    }

    @Override
    public int format() {
        return machines.format();
    }

    @Override
    public int epochBefore(long end) {
        return epochStarts.epochBefore(end);
    }

    /** See {@link Payload.EpochStart}. It is 0 unless an entry of that epoch has been applied. */
    public long epochId(int of) {
        return epochStarts.idOf(of);
    }

    /** The same for so many of the latest epochs, by their numbers. */
    public NavigableMap<Integer, Long> latestEpochIds(int count) {
        return epochStarts.latestIds(count);
    }

    /** The position after that epoch's last entry. It is 0 unless an entry of a later epoch has been applied. */
    public long epochEnd(int of) {
        return epochStarts.endOf(of);
    }

    @Override
    public long timeMillis() {
        return timeMillis;
    }

    /** The metadata by which a piece was last sealed or continued here. */
    public MetadataPosition metadataSeen() {
        return metadataSeen;
    }

    @Override
    public @Nullable Partition partition(long id) {
        return partitions.get(id);
    }

    public int partitionCount() {
        return partitions.size();
    }

    /** The size of all its partitions' retained batches. */
    public long retainedBytes() {
        return totals.retained();
    }

    /** The same, without those that are only in the bucket. */
    public long localBytes() {
        return totals.local();
    }

    /** A copy. Any thread may ask. */
    public Collection<Partition> partitions() {
        return partitions.values();
    }

    /** Any thread may ask. */
    public long startOffset(long partitionId) {
        Partition partition = partitions.get(partitionId);
        return partition == null ? 0 : partition.startOffset();
    }

    /** Any thread may ask. */
    public long localStart(long pieceId) {
        return partitions.get(pieceId) instanceof Partition partition ? partition.localStart() : 0;
    }

    @Override
    public long nextOffset(long partitionId) {
        Partition partition = partitions.get(partitionId);
        return partition == null ? 0 : partition.nextOffset();
    }

    /** Where the partition starts, which may be in a piece before this one. Any thread may ask. */
    public long firstRetainedOffset(long pieceId) {
        return partitions.get(pieceId) instanceof Partition partition ? partition.firstRetainedOffset() : 0;
    }

    /** Those of the whole partition. Any thread may ask. */
    public OffsetGaps gaps(long pieceId) {
        return partitions.get(pieceId) instanceof Partition partition
                ? partition.piece().gaps()
                : OffsetGaps.NONE;
    }

    @Override
    public boolean isOpen(Route route) {
        return partitions.get(route.pieceId()) instanceof Partition held
                ? held.piece().number() == route.piece() && !held.piece().sealed()
                : !route.hasMoved();
    }

    /** The trim that takes all that a piece holds now. */
    public Payload.Trim trimOfAll(Partition piece) {
        return new Payload.Trim(
                piece.id(),
                piece.nextOffset(),
                piece.bytesEver(),
                timeMillis,
                epoch + piece.piece().epochShift());
    }

    /** Whether it is a batch of one of these partitions, and one of the entries that were applied held it. */
    public boolean hasApplied(CommittedBatch batch) {
        return partitions.get(batch.partitionId()) instanceof Partition partition
                && batch.endOffset() <= partition.nextOffset()
                && batch.timeMillis() >= partition.bornMillis()
                && batch.timeMillis() <= timeMillis;
    }

    /** The same partition as one of an earlier state, or null if that was deleted since, even if its id has returned. */
    public @Nullable Partition successorOf(Partition earlier) {
        return partitions.get(earlier.id()) instanceof Partition now && now.bornMillis() <= earlier.bornMillis()
                ? now
                : null;
    }

    /**
     * Other threads see a batch's offsets as soon as this is called, so it must be readable by then. The position moves
     * last, so an entry that throws is still the next to be applied.
     */
    public void apply(Entry entry) {
        if (entry.payload() instanceof Payload.Batch batch) {
            applyBatch(entry, batch, batch.bytes().length(), () -> {});
            return;
        }
        checkIsNext(entry);
        switch (entry.payload()) {
            case Payload.Trims(var trims) -> trims.forEach(trim -> changes.trim(trim, false, entry.timeMillis()));
            case Payload.TrimSealed(var trims) -> trims.forEach(trim -> changes.trim(trim, true, entry.timeMillis()));
            case Payload.Evictions(var evictions) -> evictions.forEach(changes::evict);
            case Payload.DeletePartitions(var ids) -> {
                ids.forEach(id -> changes.remove(id, entry.timeMillis()));
                ids.forEach(this::noteChange);
            }
            case Payload.OpenPartitions(var ids) -> {
                ids.forEach(id -> open(id, entry));
                ids.forEach(this::noteChange);
            }
            case Payload.SealPieces(var ids) -> ids.forEach(id -> changes.changeIfOpen(id, Piece::withSeal));
            case Payload.ContinuePieces(var handoffs) -> changes.continuePieces(entry, handoffs);
            case Payload.RestorePieces(var pieces) -> changes.restorePieces(entry, pieces);
            case Payload.TrimHistory(var trims) -> trims.forEach(trim -> changes.trimHistory(trim, entry.timeMillis()));
            case Payload.UnlistPieces(var unlistings) ->
                unlistings.forEach(
                        each -> changes.changeIfOpen(each.pieceId(), piece -> piece.unlisted(each.number())));
            case Payload.RecordHoles(var holes) -> holes.forEach(hole -> changes.recordHole(hole, entry.timeMillis()));
            case Payload.TrimGaps(long pieceId, long start) ->
                changes.changeIfOpen(pieceId, piece -> piece.withoutGapsBefore(start));
            case Payload.OpenCopy open -> {
                partitions.getOrCreate(open.copyId(), _ -> Partition.openCopy(open, entry.timeMillis()));
                noteChange(open.copyId());
            }
            case Payload.SwapInCopies swap -> changes.swapIn(swap, entry.timeMillis());
            case Payload.MetadataSeen seen -> metadataSeen = seen.position();
            case Payload.EpochStart start -> machines.setFormat(start.format());
            case Payload.Batch _, FeaturePayload _ -> {}
        }
        machines.apply(entry);
        advanceOver(entry);
    }

    /**
     * Applies an entry that holds a batch of this size, of which only the header need be at hand.
     *
     * @param makeReadable runs once the batch is known to fit, and before other threads can see its offsets
     */
    public void applyBatch(Entry entry, Payload.Batch batch, int sizeBytes, Runnable makeReadable) {
        checkIsNext(entry);
        if (PieceIds.isCopy(batch.partitionId()) && partitions.get(batch.partitionId()) == null) {
            // The copy was dropped while this was on its way, so it will never be swapped in.
            advanceOver(entry);
            return;
        }
        Partition partition = open(batch.partitionId(), entry);
        if (batch.bytes().baseOffset() != partition.nextOffset()) {
            throw new IllegalStateException("partition %d ends at offset %d, but its next batch starts at %d"
                    .formatted(
                            partition.id(),
                            partition.nextOffset(),
                            batch.bytes().baseOffset()));
        }
        if (partition.piece().sealed()) {
            throw new IllegalStateException("piece %d has a batch after its seal".formatted(partition.id()));
        }
        makeReadable.run();
        partition.append(batch.bytes(), sizeBytes, entry.timeMillis());
        totals.addBatch(sizeBytes);
        noteChange(batch.partitionId());
        machines.applyBatch(entry, batch, sizeBytes);
        advanceOver(entry);
    }

    private Partition open(long id, Entry entry) {
        return partitions.getOrCreate(id, _ -> new Partition(id, bornMillis(entry)));
    }

    /** A replica that replays an entry of the oldest format must agree with one whose converted checkpoint holds it. */
    long bornMillis(Entry opening) {
        return format() == Payload.EpochStart.OLDEST_FORMAT ? 0 : opening.timeMillis();
    }

    private void checkIsNext(Entry entry) {
        if (entry.position() != position) {
            throw new IllegalStateException("expected entry " + position + ", not " + entry.position());
        }
    }

    private void advanceOver(Entry entry) {
        if (entry.epoch() != epoch) {
            epochStarts.add(
                    entry.epoch(), position, entry.payload() instanceof Payload.EpochStart start ? start.id() : 0);
        }
        position++;
        epoch = entry.epoch();
        timeMillis = entry.timeMillis();
    }

    /** The rows that {@link Payload.RestorePieces} brings back, by piece. */
    public Map<Long, List<Section>> sectionsForBackup(Set<Long> pieceIds, long nowMillis) {
        return machines.exportPieces(pieceIds, nowMillis, JournalStateMachine::backUpPieces);
    }

    /** See {@link JournalStateMachine#entriesForBackup}. */
    public List<Section> entriesForBackup() {
        return machines.entriesForBackup();
    }

    public FeaturePayload entryFromBackup(Section saved) {
        return machines.entryFromBackup(saved);
    }

    /** The whole state, for {@link #decode}. */
    public byte[] encode() {
        return encode(new ByteWriter());
    }

    /** @param out empty. One with room spares the garbage of its growing. */
    public byte[] encode(ByteWriter out) {
        epochStarts.writeAll(out);
        writePosition(out);
        PartitionCodec.writeAll(partitions, out);
        machines.write(out, Scope.WHOLE);
        return out.toArray();
    }

    /** What changed since the last call, or since decoding, for {@link #applyChanges}. Idle partitions cost nothing. */
    public byte[] takeChanges() {
        return takeChanges(new ByteWriter());
    }

    /** @param out as for {@link #encode(ByteWriter)} */
    public byte[] takeChanges(ByteWriter out) {
        epochStarts.writeChanges(out);
        writePosition(out);
        PartitionCodec.writeChanges(partitions, changedPartitions, out);
        machines.write(out, Scope.CHANGED);
        changedPartitions = new LongOpenHashSet();
        return out.toArray();
    }

    private void writePosition(ByteWriter out) {
        metadataSeen.write(out);
        out.int64(position).int32(epoch).int64(timeMillis);
    }

    public static JournalState decode(byte[] encoded) {
        return decode(List.of(ByteBuffer.wrap(encoded)));
    }

    /** A whole state, and then its changes in turn. */
    public static JournalState decode(List<ByteBuffer> encoded) {
        JournalState state = new JournalState();
        state.read(
                encoded.stream().map(part -> new ByteReader(part.duplicate())).toList());
        return state;
    }

    /** For loading a checkpoint, before anyone else holds this state's partitions. */
    public void applyChanges(ByteBuffer encoded) {
        read(List.of(new ByteReader(encoded)));
    }

    private void read(List<ByteReader> parts) {
        parts.forEach(this::readCore);
        machines.read(parts);
    }

    private void readCore(ByteReader in) {
        epochStarts.read(in);
        metadataSeen = MetadataPosition.read(in);
        position = in.int64();
        epoch = in.int32();
        timeMillis = in.int64();
        PartitionCodec.read(in, partitions, totals);
    }
}
