package quire.feature.queues.state;

import java.util.List;
import quire.model.codec.Kinds;
import quire.model.codec.Since;
import quire.model.entry.FeaturePayload;

/**
 * The entries of {@link Queues}.
 *
 * <p>A group's coordinator numbers its orders with rising <b>tickets</b>. A queue ignores any but the highest so far, so an order
 * that arrives late or twice can't undo acknowledgements.
 */
public sealed interface QueueEntry extends FeaturePayload {
    /** It is above a reserved row's ticket, and no started queue's. */
    long TICKET_FOR_RESERVED = 0;

    long pieceId();

    String group();

    @Override
    default int fieldBytes() {
        return 32 + group().length();
    }

    /**
     * @param resets whether a queue that is there starts again
     * @param expired how many of the group's messages went before it had a queue here
     */
    record StartQueue(
            long pieceId,
            String group,
            long ticket,
            long startOffset,
            boolean resets,
            @Since(4) long expired) implements QueueEntry {}

    record DropQueue(long pieceId, String group, long ticket) implements QueueEntry {}

    /** The offsets up to {@code nextOffset} become available, and then the changes are made in order. Each bundle replaces the one with its number, and a consignment the row's. */
    record UpdateQueue(
            long pieceId,
            String group,
            long generation,
            long nextOffset,
            List<Range> changes,
            Delays delays,
            @Since(2) List<Bundle> bundles,
            @Since(4) List<Handout> handouts,
            @Since(4) List<Consignment> consignment)
            implements QueueEntry {
        @Override
        public int fieldBytes() {
            return 48
                    + group.length()
                    + Range.BYTES * changes.size()
                    + Stretch.BYTES * delays.stretches().size()
                    + bundles.stream().mapToInt(Bundle::weight).sum()
                    + handouts.stream().mapToInt(Handout::weight).sum()
                    + consignment.stream().mapToInt(Consignment::weight).sum();
        }
    }

    /** The queue has no worker. Unless an update comes first, compaction stops sparing its messages at that journal time. */
    @Since(2)
    record NoteUnattended(long pieceId, String group, long sparedUntilMillis) implements QueueEntry {}

    /** If that cleaned copy has just been swapped in, so many unfinished messages have expired. */
    @Since(2)
    record CountCleaned(long pieceId, String group, long generation, int copyNumber, long count)
            implements QueueEntry {}

    /** In a topic's first partition: the group began when the topic had so many partitions, unless that is on record already. */
    @Since(2)
    record Enrol(long pieceId, String group, long ticket, int partitions) implements QueueEntry {}

    /** Unless the group has a row, it gets a {@linkplain QueueStage#RESERVED reserved} one, which is unattended as by {@link NoteUnattended}. */
    @Since(2)
    record ReserveQueue(long pieceId, String group, long sparedUntilMillis) implements QueueEntry {}

    /**
     * The piece is sealed, and a later one has the queue. So its own row forgets all from that offset on. Should a restore or an accepted
     * loss go back to the row, those messages come again.
     */
    @Since(CutSealedRow.FIRST_VERSION)
    record CutSealedRow(long pieceId, String group, long offset) implements QueueEntry {
        public static final int FIRST_VERSION = 3;
    }

    Kinds<FeaturePayload> KINDS = new Kinds<FeaturePayload>("journal entry")
            .add(
                    139,
                    CutSealedRow.class,
                    (m, out) -> out.int64(m.pieceId()).string(m.group()).int64(m.offset()),
                    in -> new CutSealedRow(in.int64(), in.string(), in.int64()))
            .add(
                    128,
                    StartQueue.class,
                    (m, out) -> out.int64(m.pieceId())
                            .string(m.group())
                            .int64(m.ticket())
                            .int64(m.startOffset())
                            .bool(m.resets())
                            .int64(m.expired()),
                    in -> new StartQueue(in.int64(), in.string(), in.int64(), in.int64(), in.bool(), in.int64()))
            .add(
                    129,
                    DropQueue.class,
                    (m, out) -> out.int64(m.pieceId()).string(m.group()).int64(m.ticket()),
                    in -> new DropQueue(in.int64(), in.string(), in.int64()))
            .add(
                    140,
                    Enrol.class,
                    (m, out) -> out.int64(m.pieceId())
                            .string(m.group())
                            .int64(m.ticket())
                            .int32(m.partitions()),
                    in -> new Enrol(in.int64(), in.string(), in.int64(), in.int32()))
            .add(
                    141,
                    ReserveQueue.class,
                    (m, out) -> out.int64(m.pieceId()).string(m.group()).int64(m.sparedUntilMillis()),
                    in -> new ReserveQueue(in.int64(), in.string(), in.int64()))
            .add(
                    142,
                    NoteUnattended.class,
                    (m, out) -> out.int64(m.pieceId()).string(m.group()).int64(m.sparedUntilMillis()),
                    in -> new NoteUnattended(in.int64(), in.string(), in.int64()))
            .add(
                    143,
                    CountCleaned.class,
                    (m, out) -> out.int64(m.pieceId())
                            .string(m.group())
                            .int64(m.generation())
                            .int32(m.copyNumber())
                            .int64(m.count()),
                    in -> new CountCleaned(in.int64(), in.string(), in.int64(), in.int32(), in.int64()))
            .add(
                    130,
                    UpdateQueue.class,
                    (m, out) -> out.int64(m.pieceId())
                            .string(m.group())
                            .int64(m.generation())
                            .int64(m.nextOffset())
                            .structs(m.changes(), Range::write)
                            .struct(m.delays(), Delays::write)
                            .structs(m.bundles(), Bundle::write)
                            .structs(m.handouts(), Handout::write)
                            .structs(m.consignment(), Consignment::write),
                    in -> new UpdateQueue(
                            in.int64(),
                            in.string(),
                            in.int64(),
                            in.int64(),
                            in.structs(Range::read),
                            in.struct(Delays::read),
                            in.structs(Bundle::read),
                            in.structs(Handout::read),
                            in.structs(Consignment::read)));
}
