package quire.feature.queues.delivery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.state.Delays;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.Range;
import quire.feature.queues.state.Stretch;

/**
 * Admits the messages of a queue with delayed delivery, a read at a time. Those that are due within moments become unfinished
 * messages like any other. The rest are summed up in {@link Stretch}es, each of which is read again when it is due. So any number of
 * delayed messages cost reads, and no memory.
 *
 * <p>A sweep reads every stretch that is due, and then new messages. Only between sweeps does the {@linkplain Delays horizon} move on.
 * A stretch that can't be read just now stays due, and holds up no other.
 */
public final class DelaySweep {
    static final int MAX_STRETCHES = 64;

    /** The horizon is kept from once to twice this far ahead, so that messages are ready in time. */
    private static final long LEAD_MILLIS = 1000;

    /** How long a backlog of new messages may put off the next sweep. */
    private static final long BACKLOG_TURN_MILLIS = 1000;

    /** @param stretch null for new messages */
    public record Step(long offset, @Nullable Stretch stretch) {}

    private final Deliveries queue;
    private long horizon;
    private long sweptMillis;

    public DelaySweep(Deliveries queue) {
        this.queue = queue;
        this.horizon = queue.delays().horizon();
    }

    /** What to read next, if anything. */
    public @Nullable Step nextStep(Window window, long wallMillis, long nowMillis) {
        boolean hasBacklog = queue.nextOffset() < window.to();
        if (firstDue(window) == null
                && (!hasBacklog || queue.delays().isEmpty() || nowMillis - sweptMillis >= BACKLOG_TURN_MILLIS)) {
            moveHorizon(wallMillis);
        }
        if (firstDue(window) instanceof Stretch due) {
            return new Step(due.from(), due);
        }
        return hasBacklog ? new Step(queue.nextOffset(), null) : null;
    }

    /** Stretches that are due can't be joined, so it stands still if too many have been left unread. */
    private void moveHorizon(long wallMillis) {
        if (queue.delays().isEmpty()
                || (horizon < wallMillis + LEAD_MILLIS
                        && queue.delays().stretches().size() < 4 * MAX_STRETCHES)) {
            horizon = wallMillis + 2 * LEAD_MILLIS;
        }
    }

    /** Messages up to this timestamp are admitted. */
    private long limit() {
        return queue.settings().delaysDelivery() ? horizon : Long.MAX_VALUE;
    }

    private @Nullable Stretch firstDue(Window window) {
        for (Stretch stretch : queue.delays().stretches()) {
            if (stretch.earliest() <= limit() && window.contains(stretch.from())) {
                return stretch;
            }
        }
        return null;
    }

    /** Where the first stretch that is due, or nearly, begins. {@link Long#MAX_VALUE} if there is none. */
    public long firstWantedOffset(long wallMillis) {
        return queue.delays().stretches().stream()
                .filter(each -> each.earliest() <= Math.max(limit(), wallMillis + 2 * LEAD_MILLIS))
                .mapToLong(Stretch::from)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** How long it is until a further stretch is due. */
    public long restMillis(long wallMillis) {
        return queue.delays().stretches().stream()
                .filter(each -> each.earliest() > limit())
                .mapToLong(each -> each.earliest() - LEAD_MILLIS - wallMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /**
     * Returns the messages that it has admitted.
     *
     * @param room how many it may
     */
    public List<Range> take(Step step, Timestamps read, long room, long wallMillis, long nowMillis) {
        List<Stretch> stretches = new ArrayList<>(queue.delays().stretches());
        Stretch swept = step.stretch();
        int index = swept == null ? stretches.size() : stretches.indexOf(swept);
        if (index < 0 || (swept == null && step.offset() != queue.nextOffset())) {
            return List.of(); // Retention has removed some of it meanwhile.
        }
        if (index > 0) {
            // Messages are admitted behind another stretch, so it mustn't be joined over them.
            horizon = limit();
        }
        var pass = new Pass(
                swept == null ? new Stretch(step.offset(), read.endOffset, Long.MIN_VALUE, 0) : swept,
                room,
                wallMillis,
                nowMillis);
        long reached = pass.over(read);
        if (swept != null) {
            stretches.remove(index);
            if (reached < swept.to()) {
                stretches.add(
                        index,
                        new Stretch(reached, swept.to(), swept.earliest(), Math.max(1, swept.count() - pass.seen)));
            }
            sweptMillis = nowMillis;
        }
        if (pass.passedOver != null) {
            stretches.add(index, pass.passedOver);
        }
        if (stretches.size() > MAX_STRETCHES) {
            joinCheapest(stretches);
        }
        queue.admit(
                pass.admitted,
                reached,
                stretches.isEmpty() ? Delays.NONE : new Delays(horizon, List.copyOf(stretches)),
                nowMillis);
        return pass.admitted;
    }

    /** Sorts the delayed messages of one read into those that are admitted and those that are passed over. */
    private final class Pass {
        final List<Range> admitted = new ArrayList<>();

        @Nullable
        Stretch passedOver;

        long seen;
        private final Stretch scope;
        private final long wallMillis;
        private final long nowMillis;
        private long room;

        Pass(Stretch scope, long room, long wallMillis, long nowMillis) {
            this.scope = scope;
            this.room = room;
            this.wallMillis = wallMillis;
            this.nowMillis = nowMillis;
        }

        /** Returns the offset that it got to. */
        long over(Timestamps read) {
            for (int i = 0; i < read.offsets.size() && read.offsets.getLong(i) < scope.to(); i++) {
                long offset = read.offsets.getLong(i);
                long timestamp = read.values.getLong(i);
                if (offset < scope.from() || timestamp < scope.earliest()) {
                    continue;
                }
                if (timestamp > limit()) {
                    var one = new Stretch(offset, offset + 1, timestamp, 1);
                    passedOver = passedOver == null ? one : passedOver.joinedWith(one);
                } else if (room-- > 0) {
                    admit(
                            offset,
                            queue.settings().delaysDelivery() && timestamp > wallMillis
                                    ? timestamp - wallMillis + nowMillis + 1
                                    : 0);
                } else {
                    return offset;
                }
                seen++;
            }
            return Math.max(scope.from(), Math.min(scope.to(), read.endOffset));
        }

        private void admit(long offset, long dueMillis) {
            boolean continues = !admitted.isEmpty()
                    && admitted.getLast().to() == offset
                    && admitted.getLast().dueMillis() == dueMillis;
            admitted.add(new Range(
                    continues ? admitted.removeLast().from() : offset, offset + 1, Fate.ADMITTED, 0, dueMillis));
        }
    }

    /** A stretch is read whole when any of it is due, so those that are due soon are kept small. */
    private void joinCheapest(List<Stretch> stretches) {
        IntStream.range(1, stretches.size())
                .boxed()
                .filter(i -> joinedAt(stretches, i).earliest() > horizon)
                .min(Comparator.comparingDouble(i -> costOf(joinedAt(stretches, i))))
                .ifPresent(i -> {
                    stretches.set(i, joinedAt(stretches, i));
                    stretches.remove(i - 1);
                });
    }

    private static Stretch joinedAt(List<Stretch> stretches, int later) {
        return stretches.get(later - 1).joinedWith(stretches.get(later));
    }

    private double costOf(Stretch stretch) {
        return (stretch.to() - stretch.from()) / ((double) stretch.earliest() - horizon + LEAD_MILLIS);
    }
}
