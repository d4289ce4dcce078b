package quire.feature.queues.state;

import java.util.List;
import java.util.function.LongUnaryOperator;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;

/**
 * One queue, as it is written in checkpoints and handoffs.
 *
 * @param generation the ticket with which it was started or last reset
 * @param ticket the highest that it has seen. See {@link QueueEntry}.
 * @param nextOffset every message before it is finished, unless a range, a stretch or a bundle says otherwise
 * @param sparedUntilMillis 0, or see {@link QueueEntry.NoteUnattended}
 * @param bundles in the order of their numbers
 * @param enrolledPartitions 0, or see {@link QueueEntry.Enrol}
 * @param consignment one at most
 */
public record QueueRow(
        String group,
        long generation,
        long ticket,
        long nextOffset,
        List<Range> unfinished,
        Delays delays,
        Totals totals,
        @Since(2) long sparedUntilMillis,
        @Since(2) List<Bundle> bundles,
        @Since(2) QueueStage stage,
        @Since(2) int enrolledPartitions,
        @Since(4) List<Handout> handouts,
        @Since(4) List<Consignment> consignment) {
    /** One with no history but these ranges. */
    public static QueueRow started(String group, long ticket, long nextOffset, List<Range> unfinished) {
        return new QueueRow(
                group,
                ticket,
                ticket,
                nextOffset,
                unfinished,
                Delays.NONE,
                Totals.NONE,
                0,
                List.of(),
                QueueStage.STARTED,
                0,
                List.of(),
                List.of());
    }

    /** The same with its times counted from another origin. One that has passed becomes 0. */
    QueueRow retimed(long oldNowMillis, long newNowMillis) {
        LongUnaryOperator retime = millis -> millis > oldNowMillis ? millis - oldNowMillis + newNowMillis : 0;
        List<Bundle> line = bundles.stream()
                .map(each -> each.dueAt(retime.applyAsLong(each.dueMillis())))
                .toList();
        List<Range> ranges = unfinished.stream()
                .map(each -> new Range(
                        each.from(), each.to(), each.fate(), each.deliveries(), retime.applyAsLong(each.dueMillis())))
                .toList();
        long spared = sparedUntilMillis == 0 ? 0 : Math.max(1, sparedUntilMillis - oldNowMillis) + newNowMillis;
        return new QueueRow(
                group,
                generation,
                ticket,
                nextOffset,
                ranges,
                delays,
                totals,
                spared,
                line,
                stage,
                enrolledPartitions,
                handouts,
                consignment);
    }

    /** Only what lies before an offset. */
    QueueRow before(long end) {
        List<Range> ranges = unfinished.stream()
                .filter(each -> each.from() < end)
                .map(each -> each.between(each.from(), Math.min(end, each.to())))
                .toList();
        return new QueueRow(
                group,
                generation,
                ticket,
                Math.min(end, nextOffset),
                ranges,
                delays.before(end),
                totals,
                sparedUntilMillis,
                bundles.stream()
                        .map(each -> each.within(0, end))
                        .filter(each -> each.count() > 0)
                        .toList(),
                stage,
                enrolledPartitions,
                List.of(),
                List.of());
    }

    void write(ByteWriter out) {
        out.string(group)
                .int64(generation)
                .int64(ticket)
                .int64(nextOffset)
                .structs(unfinished, Range::write)
                .struct(delays, Delays::write)
                .struct(totals, Totals::write)
                .int64(sparedUntilMillis)
                .structs(bundles, Bundle::write)
                .constant(stage)
                .int32(enrolledPartitions)
                .structs(handouts, Handout::write)
                .structs(consignment, Consignment::write);
    }

    static QueueRow read(ByteReader in) {
        return new QueueRow(
                in.string(),
                in.int64(),
                in.int64(),
                in.int64(),
                in.structs(Range::read),
                in.struct(Delays::read),
                in.struct(Totals::read),
                in.int64(),
                in.structs(Bundle::read),
                in.constant(QueueStage.values()),
                in.int32(),
                in.structs(Handout::read),
                in.structs(Consignment::read));
    }
}
