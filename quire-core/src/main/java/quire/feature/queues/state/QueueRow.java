package quire.feature.queues.state;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;

/**
 * One queue, as it is written in checkpoints and handoffs.
 *
 * @param generation the ticket with which it was started or last reset
 * @param ticket the highest that it has seen. See {@link QueueEntry}.
 * @param nextOffset every message before it is finished, unless a range or a stretch says otherwise
 * @param sparedUntilMillis 0, or see {@link QueueEntry.NoteUnattended}
 */
public record QueueRow(
        String group,
        long generation,
        long ticket,
        long nextOffset,
        List<Range> unfinished,
        Delays delays,
        Totals totals,
        @Since(2) long sparedUntilMillis) {
    /** The same with its times counted from another origin. One that has passed becomes 0. */
    QueueRow retimed(long oldNowMillis, long newNowMillis) {
        List<Range> ranges = unfinished.stream()
                .map(each -> new Range(
                        each.from(),
                        each.to(),
                        each.fate(),
                        each.deliveries(),
                        each.dueMillis() > oldNowMillis ? each.dueMillis() - oldNowMillis + newNowMillis : 0))
                .toList();
        long spared = sparedUntilMillis == 0 ? 0 : Math.max(1, sparedUntilMillis - oldNowMillis) + newNowMillis;
        return new QueueRow(group, generation, ticket, nextOffset, ranges, delays, totals, spared);
    }

    /** Only what lies before an offset. */
    QueueRow before(long end) {
        List<Range> ranges = unfinished.stream()
                .filter(each -> each.from() < end)
                .map(each -> new Range(
                        each.from(), Math.min(end, each.to()), each.fate(), each.deliveries(), each.dueMillis()))
                .toList();
        return new QueueRow(
                group,
                generation,
                ticket,
                Math.min(end, nextOffset),
                ranges,
                delays.before(end),
                totals,
                sparedUntilMillis);
    }

    void write(ByteWriter out) {
        out.string(group)
                .int64(generation)
                .int64(ticket)
                .int64(nextOffset)
                .structs(unfinished, Range::write)
                .struct(delays, Delays::write)
                .struct(totals, Totals::write)
                .int64(sparedUntilMillis);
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
                in.int64());
    }
}
