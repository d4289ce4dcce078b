package quire.feature.queues.state;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.OffsetGaps;

/** One queue's committed state. {@link QueueRow} explains the fields. */
public final class QueueState {
    private static final int ROW_BYTES = 96;

    /** A queue with bundles may take so many messages out of them, though there is no room. */
    private static final int UNBUNDLED_MESSAGES = 128;

    /**
     * How many unfinished messages, and how many stretches, a sealed piece's row keeps. With none, one stuck message would bring back
     * every later one when a restore goes back to the row.
     */
    private static final int KEPT_WHEN_SEALED = 4;

    private record Status(Fate fate, int deliveries, long dueMillis) {
        static final Status NEW = new Status(Fate.AVAILABLE, 0, 0);
    }

    private final String group;
    private final long generation;
    private final OffsetMap<Status> unfinished = new OffsetMap<>();
    private final Bundles bundles = new Bundles();
    private final Handouts handouts = new Handouts();
    private @Nullable Consignment consignment;
    private long ticket;
    private long nextOffset;
    private Delays delays;
    private long dying;
    private long accepted;
    private long deadLettered;
    private long dropped;
    private long expired;
    private long sparedUntilMillis;
    private QueueStage stage;
    private int enrolledPartitions;

    QueueState(QueueRow row) {
        group = row.group();
        generation = row.generation();
        ticket = row.ticket();
        nextOffset = row.nextOffset();
        delays = row.delays();
        accepted = row.totals().accepted();
        deadLettered = row.totals().deadLettered();
        dropped = row.totals().dropped();
        expired = row.totals().expired();
        sparedUntilMillis = row.sparedUntilMillis();
        stage = row.stage();
        enrolledPartitions = row.enrolledPartitions();
        row.unfinished().forEach(range -> assign(range.from(), range.to(), range));
        row.bundles().forEach(bundles::put);
        row.handouts().forEach(handouts::put);
        row.consignment().forEach(this::consign);
    }

    /** The most that a row can come to without examining further messages, since each unfinished one outside its bundles may become a range. Parked bundles are extra. */
    public static long weightOf(String group, long looseMessages, Delays delays, long bundlesWeight) {
        return ROW_BYTES
                + group.length()
                + Range.BYTES * Math.max(looseMessages, bundlesWeight == 0 ? 0 : UNBUNDLED_MESSAGES)
                + bundlesWeight
                + (long) Stretch.BYTES * delays.stretches().size();
    }

    public long weight() {
        return weightOf(group, unfinished.count(), delays, bundles.weight() - bundles.parkedWeight())
                + bundles.parkedWeight()
                + handouts.weight()
                + (consignment == null ? 0 : consignment.weight());
    }

    public String group() {
        return group;
    }

    public long generation() {
        return generation;
    }

    public QueueStage stage() {
        return stage;
    }

    void setStage(QueueStage next) {
        stage = next;
    }

    public int enrolledPartitions() {
        return enrolledPartitions;
    }

    /** The first count stands. */
    void enrol(int partitions) {
        enrolledPartitions = enrolledPartitions == 0 ? partitions : enrolledPartitions;
    }

    public boolean hasDying() {
        return dying > 0 || bundles.hasDying();
    }

    public boolean hasParked() {
        return bundles.parkedWeight() > 0;
    }

    /** {@link Long#MAX_VALUE} if none is dying. */
    public long firstDyingOffset() {
        return LongStream.concat(
                        unfinished.runs().stream()
                                .filter(run -> run.value().fate().isDying())
                                .limit(dying > 0 ? 1 : 0)
                                .mapToLong(OffsetMap.Run::from),
                        bundles.all().stream().filter(Bundle::isDying).mapToLong(Bundle::from))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Whether all the messages between two offsets have been examined, and none is to be delivered, unless from a bundle. */
    public boolean isPastDelivery(long from, long to) {
        for (long at = from; unfinished.firstWithin(at, to) instanceof OffsetMap.Run<Status> run; at = run.to()) {
            if (!run.value().fate().isDying()) {
                return false;
            }
        }
        return to <= nextOffset;
    }

    public long nextOffset() {
        return nextOffset;
    }

    /** Whether it has passed over any delayed message. */
    public boolean hasStretches() {
        return !delays.isEmpty();
    }

    /** Where {@link QueueEntry.CutSealedRow} should cut it. Empty if it is small enough. */
    public OptionalLong cutOffset() {
        LongStream loose = unfinished.runs().stream()
                .limit(KEPT_WHEN_SEALED + 1)
                .flatMapToLong(run -> LongStream.range(run.from(), run.to()).limit(KEPT_WHEN_SEALED + 1));
        LongStream stretches = delays.stretches().stream().mapToLong(Stretch::from);
        return Stream.of(
                        loose.skip(KEPT_WHEN_SEALED),
                        stretches.skip(KEPT_WHEN_SEALED),
                        bundles.all().stream().mapToLong(Bundle::from))
                .flatMapToLong(offsets -> offsets)
                .min();
    }

    public Totals totals() {
        return new Totals(accepted, deadLettered, dropped, expired);
    }

    public QueueRow row() {
        List<Range> ranges = unfinished.runs().stream()
                .map(run -> new Range(
                        run.from(),
                        run.to(),
                        run.value().fate(),
                        run.value().deliveries(),
                        run.value().dueMillis()))
                .toList();
        return new QueueRow(
                group,
                generation,
                ticket,
                nextOffset,
                ranges,
                delays,
                totals(),
                sparedUntilMillis,
                List.copyOf(bundles.all()),
                stage,
                enrolledPartitions,
                handouts.all(),
                Stream.ofNullable(consignment).toList());
    }

    public @Nullable Consignment consignment() {
        return consignment;
    }

    private void consign(Consignment latest) {
        consignment = latest.messages().isEmpty() ? null : latest;
    }

    public Handouts copyOfHandouts() {
        var copy = new Handouts();
        handouts.all().forEach(copy::put);
        return copy;
    }

    long ticket() {
        return ticket;
    }

    /** False if it has seen that ticket or a later one. */
    boolean takeTicket(long offered) {
        boolean isNew = offered > ticket;
        ticket = Math.max(ticket, offered);
        return isNew;
    }

    /** Only an admission touches messages that aren't unfinished, and none touches those before the partition's start. */
    void update(QueueEntry.UpdateQueue update, long startOffset) {
        sparedUntilMillis = 0;
        unfinished.add(nextOffset, update.nextOffset(), Status.NEW);
        nextOffset = Math.max(nextOffset, update.nextOffset());
        delays = update.delays().from(startOffset);
        update.bundles().forEach(bundle -> bundles.put(bundle.within(startOffset, Long.MAX_VALUE)));
        for (Range change : update.changes()) {
            List<OffsetMap.Run<Status>> taken = take(change.from(), change.to());
            if (change.fate() == Fate.ADMITTED) {
                assign(Math.max(startOffset, change.from()), Math.min(nextOffset, change.to()), change);
            } else {
                taken.forEach(run -> assign(run.from(), run.to(), change));
            }
        }
        update.handouts().forEach(handouts::put);
        update.consignment().forEach(this::consign);
        forgetFinishedSendings();
    }

    private void forgetFinishedSendings() {
        handouts.keepOnlyWith(offset -> unfinished.get(offset) != null);
        if (unfinished.isEmpty()) {
            consignment = null;
        }
    }

    private List<OffsetMap.Run<Status>> take(long from, long to) {
        List<OffsetMap.Run<Status>> taken = unfinished.remove(from, to);
        for (OffsetMap.Run<Status> run : taken) {
            dying -= run.value().fate().isDying() ? run.count() : 0;
        }
        return taken;
    }

    private void assign(long from, long to, Range change) {
        switch (change.fate()) {
            case AVAILABLE, REJECTED, EXHAUSTED -> {
                unfinished.add(from, to, new Status(change.fate(), change.deliveries(), change.dueMillis()));
                dying += change.fate().isDying() ? to - from : 0;
            }
            case ADMITTED -> unfinished.add(from, to, new Status(Fate.AVAILABLE, 0, change.dueMillis()));
            case ACCEPTED -> accepted += to - from;
            case DEAD_LETTERED -> deadLettered += to - from;
            case DROPPED -> dropped += to - from;
            case SKIPPED -> {}
        }
    }

    void expireBefore(long startOffset, OffsetGaps gaps) {
        take(0, startOffset).forEach(run -> expired += run.count());
        expired += bundles.removeBefore(startOffset)
                + gaps.countOutside(nextOffset, startOffset)
                + delays.count()
                - delays.from(startOffset).count();
        nextOffset = Math.max(nextOffset, startOffset);
        delays = delays.from(startOffset);
        forgetFinishedSendings();
    }

    /** See {@link QueueEntry.NoteUnattended}. */
    public boolean isUnattended() {
        return sparedUntilMillis != 0;
    }

    /** Whether compaction no longer spares its messages. */
    public boolean isAbandonedAt(long nowMillis) {
        return isUnattended() && sparedUntilMillis <= nowMillis;
    }

    void spareUntil(long millis) {
        sparedUntilMillis = millis;
    }

    void countExpired(long count) {
        expired += count;
    }
}
