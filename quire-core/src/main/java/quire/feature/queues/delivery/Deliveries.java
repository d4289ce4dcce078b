package quire.feature.queues.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.state.Delays;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueRow;
import quire.feature.queues.state.Range;
import quire.model.OffsetGaps;

/**
 * One queue as its leader sees it: the committed row, the changes that are on their way into the journal, and the workers' locks.
 * Each unfinished message is in one of four places.
 *
 * <pre>
 *   new ──▶ ready ──▶ locked ──▶ accepted
 *             ▲        │  └────▶ dying ──▶ dead-lettered or dropped
 *             └─ waiting ◀─┘
 * </pre>
 *
 * <p>Messages that keep failing are ready or waiting in a backlog of their own. They take turns with the others, and none of their room.
 */
public final class Deliveries {
    /** They may lie anywhere, so one that is stuck holds up no other. */
    public static final int MAX_UNFINISHED = 4096;

    public static final long NEVER = Long.MAX_VALUE;

    /** @param renewedUntilMillis 0 until it is renewed */
    private record Lock(Lease lease, int deliveries, long renewedUntilMillis) {
        long expiryMillis(long nowMillis) {
            return Math.max(renewedUntilMillis, lease.expiryMillis(nowMillis));
        }
    }

    private final String group;
    private final long generation;

    private final Backlog usual = new Backlog();
    private final Backlog failing = new Backlog();
    private final OffsetMap<Lock> locked = new OffsetMap<>();
    private final OffsetMap<Fate> dying = new OffsetMap<>();
    private List<Range> changes = new ArrayList<>();
    private QueueSettings settings;
    private long nextOffset;
    private Delays delays;
    private boolean hasChanged;
    private long expiryMillis = NEVER;
    private boolean isTurnOfFailing;
    private long nextFailingOffset;

    public Deliveries(QueueRow row, QueueSettings settings, long nowMillis) {
        this.group = row.group();
        this.generation = row.generation();
        this.settings = settings;
        this.nextOffset = row.nextOffset();
        this.delays = row.delays();
        row.unfinished().forEach(range -> place(range, nowMillis));
    }

    public void configure(QueueSettings latest) {
        settings = latest;
    }

    public QueueSettings settings() {
        return settings;
    }

    public long nextOffset() {
        return nextOffset;
    }

    public Delays delays() {
        return delays;
    }

    /** That of the oldest unfinished message. */
    public long startOffset() {
        long start =
                delays.isEmpty() ? nextOffset : delays.stretches().getFirst().from();
        start = Math.min(start, Math.min(usual.firstOffset(), failing.firstOffset()));
        return Math.min(start, Math.min(locked.firstOffsetOr(start), dying.firstOffsetOr(start)));
    }

    /** {@link Long#MAX_VALUE} if none is ready. */
    public long firstReadyOffset() {
        return Math.min(usual.ready.firstOffsetOr(Long.MAX_VALUE), failing.ready.firstOffsetOr(Long.MAX_VALUE));
    }

    public long firstDyingOffset() {
        return dying.firstOffsetOr(Long.MAX_VALUE);
    }

    public long readyCount() {
        return usual.ready.count() + failing.ready.count();
    }

    /** Without those that keep failing. */
    public long usualReadyCount() {
        return usual.ready.count();
    }

    public long waitingCount() {
        return usual.waiting.count() + failing.waiting.count();
    }

    public long lockedCount() {
        return locked.count();
    }

    public long dyingCount() {
        return dying.count();
    }

    /** Without those that stretches stand for. */
    public long unfinishedCount() {
        return usual.count() + failing.count() + locked.count() + dying.count();
    }

    /** How many more messages {@link #MAX_UNFINISHED} allows. Those that may never finish don't count. */
    public long room() {
        return MAX_UNFINISHED - usual.count() - locked.count();
    }

    /** Names the messages that keep failing, or is empty. */
    public String failures() {
        long count = failing.count();
        long first = failing.firstOffset();
        for (OffsetMap.Run<Lock> run : locked.runs()) {
            if (run.value().deliveries() > QueueSettings.USUAL_DELIVERIES) {
                count += run.count();
                first = Math.min(first, run.from());
            }
        }
        if (count == 0) {
            return "";
        }
        return count == 1
                ? "the message at offset %d keeps failing".formatted(first)
                : "%d messages keep failing, the first at offset %d".formatted(count, first);
    }

    /** No lock runs out, and no wait ends, before this time. */
    public long dueMillis() {
        return Math.min(expiryMillis, Math.min(usual.dueMillis(), failing.dueMillis()));
    }

    /** Whether new messages become ready only through a {@link DelaySweep}. */
    public boolean needsSweeps() {
        return settings.delaysDelivery() || !delays.isEmpty();
    }

    /** Whether a message that is first in line dies if its next delivery fails. */
    public boolean isLastChanceNext() {
        return Stream.of(usual, failing)
                .anyMatch(backlog -> backlog.ready.firstAfter(0) instanceof OffsetMap.Run<Integer> run
                        && run.value() > 0
                        && settings.isLast(run.value() + 1));
    }

    /**
     * Locks the oldest messages that may be delivered, or every other time one that keeps failing.
     *
     * @param mayGoAlone whether the reply may be given over to one message
     * @param room how many new messages may be examined
     */
    public void lock(Lease lease, int most, boolean mayGoAlone, long room, Window window, OffsetGaps gaps) {
        long wanted = Math.min(most, settings.maxLocks() - locked.count());
        OffsetMap.Run<Integer> retried = mayGoAlone && wanted > 0 ? nextFailing(window) : null;
        if (retried == null || !isTurnOfFailing) {
            lockUsual(lease, wanted, mayGoAlone, room, window, gaps);
        }
        if (lease.count() > 0) {
            isTurnOfFailing = true;
        } else if (retried != null) {
            isTurnOfFailing = false;
            nextFailingOffset = retried.from() + 1;
            failing.ready.remove(retried.from(), nextFailingOffset);
            lend(lease, retried.from(), nextFailingOffset, Math.min(retried.value() + 1, QueueSettings.UNLIMITED - 1));
        }
    }

    private OffsetMap.@Nullable Run<Integer> nextFailing(Window window) {
        var next = failing.ready.firstWithin(Math.max(window.from(), nextFailingOffset), window.to());
        return next != null ? next : failing.ready.firstWithin(window.from(), window.to());
    }

    private void lockUsual(Lease lease, long wanted, boolean mayGoAlone, long room, Window window, OffsetGaps gaps) {
        long from = window.from();
        while (lease.count() < wanted
                && !lease.isAlone()
                && usual.ready.firstWithin(from, window.to()) instanceof OffsetMap.Run<Integer> run) {
            boolean goesAlone = settings.goesAlone(run.value() + 1);
            if (goesAlone && (lease.count() > 0 || !mayGoAlone)) {
                from = run.to();
            } else {
                from = Math.min(run.to(), run.from() + (goesAlone ? 1 : wanted - lease.count()));
                usual.ready.remove(run.from(), from);
                lend(lease, run.from(), from, run.value() + 1);
            }
        }
        if (!needsSweeps() && !lease.isAlone()) {
            skip(nextOffset, gaps.skip(nextOffset));
            long to = Math.min(window.to(), nextOffset + Math.min(room, wanted - lease.count()));
            if (to > nextOffset) {
                lend(lease, nextOffset, to, 1);
                nextOffset = to;
            }
        }
    }

    private void lend(Lease lease, long from, long to, int delivery) {
        locked.add(from, to, new Lock(lease, delivery, 0));
        lease.add(new Lease.Delivery(from, to, delivery), settings.goesAlone(delivery));
        expiryMillis = Math.min(expiryMillis, lease.earliestExpiryMillis());
    }

    /**
     * All or nothing: false unless the worker holds the lock on every one of the offsets.
     *
     * @param acknowledgements in order, and without overlaps
     */
    public boolean acknowledge(Object worker, List<Acknowledgement> acknowledgements, long nowMillis) {
        for (Acknowledgement each : acknowledgements) {
            if (!holdsAll(worker, each.from(), each.to())) {
                return false;
            }
        }
        for (Acknowledgement each : acknowledgements) {
            for (OffsetMap.Run<Lock> run : locked.remove(each.from(), each.to())) {
                Lock lock = run.value();
                switch (each.type()) {
                    case GAP -> record(Range.finished(run.from(), run.to(), Fate.SKIPPED));
                    case ACCEPT -> record(Range.finished(run.from(), run.to(), Fate.ACCEPTED));
                    case RELEASE -> retry(run, false, nowMillis);
                    case REJECT ->
                        change(new Range(run.from(), run.to(), Fate.REJECTED, lock.deliveries(), 0), nowMillis);
                    case RENEW ->
                        locked.add(
                                run.from(),
                                run.to(),
                                new Lock(lock.lease(), lock.deliveries(), nowMillis + settings.lockMillis()));
                }
            }
        }
        return true;
    }

    private boolean holdsAll(Object worker, long from, long to) {
        for (long offset = from; offset < to; ) {
            OffsetMap.Run<Lock> run = locked.firstAfter(offset);
            if (run == null
                    || run.from() > offset
                    || !run.value().lease().isHeldBy(worker)
                    || !run.value().lease().wasSent()) {
                return false;
            }
            offset = run.to();
        }
        return true;
    }

    private void retry(OffsetMap.Run<Lock> run, boolean hasLeft, long nowMillis) {
        int deliveries = run.value().deliveries();
        long backoffMillis = settings.backoffMillisAfter(deliveries, hasLeft, run.from() + 31 * nowMillis);
        change(
                settings.isLast(deliveries)
                        ? new Range(run.from(), run.to(), Fate.EXHAUSTED, deliveries, 0)
                        : new Range(
                                run.from(),
                                run.to(),
                                Fate.AVAILABLE,
                                deliveries,
                                backoffMillis == 0 ? 0 : nowMillis + backoffMillis),
                nowMillis);
    }

    /** The part of a lease from an offset on didn't get into its reply, so it hasn't been delivered. */
    public void giveBack(Lease lease, long fromOffset) {
        for (Lease.Delivery delivery : lease.deliveries()) {
            for (OffsetMap.Run<Lock> run : locked.remove(Math.max(fromOffset, delivery.from()), delivery.to())) {
                if (run.value().lease() == lease) {
                    undo(run);
                } else {
                    locked.add(run.from(), run.to(), run.value());
                }
            }
        }
    }

    private void undo(OffsetMap.Run<Lock> run) {
        int deliveries = run.value().deliveries() - 1;
        backlogAfter(deliveries).ready.add(run.from(), run.to(), deliveries);
    }

    private Backlog backlogAfter(int deliveries) {
        return deliveries < QueueSettings.USUAL_DELIVERIES ? usual : failing;
    }

    private void removeUnlocked(long from, long to) {
        usual.remove(from, to);
        failing.remove(from, to);
        dying.remove(from, to);
    }

    /** A read has shown that the offsets hold no message. */
    public void skip(long from, long to) {
        if (from < to && from <= nextOffset) {
            nextOffset = Math.max(nextOffset, to);
            removeUnlocked(from, to);
            locked.remove(from, to);
            record(Range.finished(from, to, Fate.SKIPPED));
        }
    }

    public boolean hasLocksOf(Object worker) {
        return locked.runs().stream().anyMatch(run -> run.value().lease().isHeldBy(worker));
    }

    /** The worker has gone. Others get its messages at once, unless they keep failing. */
    public void releaseAllOf(Object worker, long nowMillis) {
        for (OffsetMap.Run<Lock> run : locked.removeIf(lock -> lock.lease().isHeldBy(worker))) {
            run.value().lease().revoke();
            if (run.value().lease().wasSent()) {
                retry(run, true, nowMillis);
            } else {
                undo(run);
            }
        }
    }

    /** This leader has no say any more, so what is locked and not yet sent must never be. */
    public void revokeUnsent() {
        locked.runs().forEach(run -> run.value().lease().revoke());
    }

    /** Ends the locks and the waits that are due. Returns how many locks have run out. */
    public long advanceTo(long nowMillis) {
        long before = locked.count();
        for (OffsetMap.Run<Lock> run : locked.removeIf(lock -> lock.expiryMillis(nowMillis) <= nowMillis)) {
            retry(run, false, nowMillis);
        }
        usual.advanceTo(nowMillis);
        failing.advanceTo(nowMillis);
        expiryMillis = locked.runs().stream()
                .mapToLong(run -> run.value().expiryMillis(nowMillis))
                .min()
                .orElse(NEVER);
        return before - locked.count();
    }

    /** The journal has done the same already. Locks stay, so that their workers' acknowledgements don't fail. */
    public void expireBefore(long startOffset) {
        nextOffset = Math.max(nextOffset, startOffset);
        delays = delays.from(startOffset);
        if (unfinishedCount() > locked.count()) {
            removeUnlocked(0, startOffset);
        }
    }

    /** The first part of a range, from an offset on, that hasn't been buried. */
    public Optional<Range> stillDying(Range range, long fromOffset) {
        return Optional.ofNullable(dying.firstWithin(Math.max(range.from(), fromOffset), range.to()))
                .map(run -> new Range(run.from(), run.to(), range.fate(), range.deliveries(), 0));
    }

    /** Makes dying messages ready again. */
    public void revive(Range range, long nowMillis) {
        for (OffsetMap.Run<Fate> run : dying.remove(range.from(), range.to())) {
            change(new Range(run.from(), run.to(), Fate.AVAILABLE, range.deliveries(), 0), nowMillis);
        }
    }

    /** Finishes dying messages, and returns how many. */
    public long bury(long from, long to, Fate fate) {
        long before = dying.count();
        dying.remove(from, to).forEach(run -> record(Range.finished(run.from(), run.to(), fate)));
        return before - dying.count();
    }

    /** Takes on one step of a sweep, which has examined new messages up to an offset. */
    void admit(List<Range> admitted, long examinedOffset, Delays remaining, long nowMillis) {
        skip(nextOffset, examinedOffset);
        admitted.forEach(range -> change(range, nowMillis));
        delays = remaining;
        hasChanged = true;
    }

    private void change(Range range, long nowMillis) {
        place(range, nowMillis);
        record(range);
    }

    private void place(Range range, long nowMillis) {
        if (range.fate().isDying()) {
            dying.add(range.from(), range.to(), range.fate());
        } else {
            backlogAfter(range.deliveries()).add(range, nowMillis);
        }
    }

    private void record(Range range) {
        changes.add(range);
        hasChanged = true;
    }

    public boolean hasChanged() {
        return hasChanged;
    }

    /** All that has changed since the last call. The caller must append it. */
    public QueueEntry.UpdateQueue takeUpdate(long pieceId) {
        var update = new QueueEntry.UpdateQueue(pieceId, group, generation, nextOffset, changes, delays);
        changes = new ArrayList<>();
        hasChanged = false;
        return update;
    }
}
