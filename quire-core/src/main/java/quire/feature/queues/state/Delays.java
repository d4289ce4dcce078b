package quire.feature.queues.state;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * The messages that a queue has passed over because their timestamps lie ahead.
 *
 * @param horizon a timestamp. No message in or between the stretches has been admitted with a later one. So two neighbours that
 *     both begin after it can be joined, and no admitted message is taken for a delayed one.
 * @param stretches in the order of their offsets
 */
public record Delays(long horizon, List<Stretch> stretches) {
    public static final Delays NONE = new Delays(0, List.of());

    public boolean isEmpty() {
        return stretches.isEmpty();
    }

    public long count() {
        return stretches.stream().mapToLong(Stretch::count).sum();
    }

    /** Only what lies at or after an offset. */
    public Delays from(long offset) {
        if (isEmpty() || stretches.getFirst().from() >= offset) {
            return this;
        }
        return new Delays(
                horizon,
                stretches.stream()
                        .filter(each -> each.to() > offset)
                        .map(each -> new Stretch(
                                Math.max(offset, each.from()),
                                each.to(),
                                each.earliest(),
                                Math.min(each.count(), each.to() - offset)))
                        .toList());
    }

    /** Only what lies before an offset. */
    Delays before(long end) {
        return new Delays(
                horizon,
                stretches.stream()
                        .filter(each -> each.from() < end)
                        .map(each -> new Stretch(
                                each.from(),
                                Math.min(end, each.to()),
                                each.earliest(),
                                Math.min(each.count(), end - each.from())))
                        .toList());
    }

    void write(ByteWriter out) {
        out.int64(horizon).structs(stretches, Stretch::write);
    }

    static Delays read(ByteReader in) {
        var delays = new Delays(in.int64(), in.structs(Stretch::read));
        return delays.equals(NONE) ? NONE : delays;
    }
}
