package quire.feature.queues.delivery;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import quire.feature.queues.delivery.Locks.Lock;
import quire.feature.queues.state.Bundle;
import quire.feature.queues.state.Delays;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueRow;
import quire.feature.queues.state.QueueState;
import quire.feature.queues.state.Range;
import quire.model.OffsetGaps;

/**
 * One queue as its leader sees it: the committed row, the changes that are on their way into the journal, and the workers' locks.
 * Each unfinished message is in one of four places.
 *
 * <pre>
 *   new ──▶ ready ──▶ locked ──▶ accepted
 *             ▲        │  └────▶ dying ──▶ dead-lettered, dropped or {@linkplain ParkedMessages parked}
 *             └─ waiting ◀─┘
 * </pre>
 *
 * <p>Messages that keep failing are ready or waiting in a backlog of their own. They take turns with the others, and none of their room.
 * So are <b>suspects</b>, whose next delivery is their last and whose previous one ended in silence. Silence kills a message only under an
 * {@linkplain Lease#Lease isolated lease}, since otherwise it may have lain unread, or beside another that ended the worker.
 */
public final class Deliveries {
    /** They may lie anywhere, so one that is stuck holds up no other. */
    public static final int MAX_UNFINISHED = 4096;

    /** As in SQS. With small heaps, the tenant's room in the journal is used up sooner. */
    private static final int MAX_UNFINISHED_FOR_SQS = 120_000;

    public static final long NEVER = Long.MAX_VALUE;

    final PendingChanges changes;
    final Backlog usual = new Backlog();
    private final Backlog suspects = new Backlog();
    final FailingMessages failing;
    private final Locks locked = new Locks();
    private final DyingMessages dying;
    private final ParkedMessages parked;
    private QueueSettings settings;
    private long nextOffset;
    private Delays delays;
    boolean isTurnOfFailing;

    /** Whether every lock is {@linkplain #saveLocks saved}. Renewals keep it so, and only a new lock ends it. */
    private boolean areLocksSaved = true;

    public Deliveries(QueueRow row, QueueSettings settings, long nowMillis) {
        this.changes = new PendingChanges(row);
        this.failing = new FailingMessages(changes, nowMillis);
        this.dying = new DyingMessages(changes);
        this.parked = new ParkedMessages(changes, dying);
        this.settings = settings;
        this.nextOffset = row.nextOffset();
        this.delays = row.delays();
        row.unfinished().forEach(range -> place(range, true, nowMillis));
        for (Bundle bundle : row.bundles()) {
            (bundle.isParked() ? parked.line : bundle.isDying() ? dying.line : failing.line).bundles.put(bundle);
        }
        failing.resumeTurns(row.unfinished());
        // An SQS queue that is seldom asked is loaded for each receive, so chance takes the place of turns.
        isTurnOfFailing = settings.isSqs() && HashCommon.murmurHash3(nowMillis) < 0;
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
        return Math.min(
                delays.isEmpty() ? nextOffset : delays.stretches().getFirst().from(), firstAdmittedOffset());
    }

    /** The same, without those that stretches stand for. */
    public long firstAdmittedOffset() {
        return LongStream.of(
                        usual.firstOffset(),
                        suspects.firstOffset(),
                        failing.firstOffset(),
                        locked.firstOffset(),
                        parked.firstRevivedOffset(settings),
                        dying.firstOffset())
                .reduce(nextOffset, Math::min);
    }

    /** {@link Long#MAX_VALUE} if none is ready. */
    public long firstReadyOffset() {
        return Math.min(usual.firstReadyOffset(), Math.min(suspects.firstReadyOffset(), failing.firstReadyOffset()));
    }

    public DyingMessages dying() {
        return dying;
    }

    public ParkedMessages parked() {
        return parked;
    }

    public long readyCount() {
        return usual.ready.count() + suspects.ready.count() + failing.readyCount();
    }

    /** Without those that keep failing. */
    public long usualReadyCount() {
        return usual.ready.count();
    }

    public long waitingCount() {
        return usual.count() + suspects.count() + failing.count() - readyCount();
    }

    public long lockedCount() {
        return locked.count();
    }

    /** Without those that stretches stand for, or parked bundles. */
    public long unfinishedCount() {
        return usual.count() + suspects.count() + failing.count() + locked.count() + dying.count();
    }

    /** See {@link QueueState#weightOf}. */
    public long weight(String group) {
        long loose = unfinishedCount() - failing.line.bundles.count() - dying.line.bundles.count();
        return QueueState.weightOf(group, loose, delays, failing.line.bundles.weight() + dying.line.bundles.weight())
                + parked.weight();
    }

    /** Puts the messages that keep failing into bundles, if they are many. */
    public void bundleFailing(BooleanSupplier isShortOfRoom, long nowMillis) {
        if (failing.backlog.count() >= BundleLine.STEP) {
            boolean isNearlyFull = settings.isSqs() && room() < MAX_UNFINISHED;
            failing.bundleIfMany(isNearlyFull || isShortOfRoom.getAsBoolean(), settings, nowMillis);
        }
    }

    /** How many more messages {@link #MAX_UNFINISHED} allows. Those that may never finish don't count. */
    public long room() {
        return (settings.isSqs() ? MAX_UNFINISHED_FOR_SQS - failing.backlog.count() : MAX_UNFINISHED)
                - usual.count()
                - suspects.count()
                - locked.count();
    }

    /** Names the messages that keep failing, or is empty. */
    public String failures() {
        return settings.isSqs() ? "" : failing.describe(locked);
    }

    /** No lock runs out, and no wait ends, before this time. */
    public long dueMillis() {
        return Math.min(
                Math.min(locked.expiryMillis(), suspects.dueMillis()),
                Math.min(usual.dueMillis(), failing.dueMillis()));
    }

    /** Whether new messages become ready only through a {@link DelaySweep}. */
    public boolean needsSweeps() {
        return settings.delaysDelivery() || !delays.isEmpty();
    }

    public boolean hasReadySuspect() {
        return !suspects.ready.isEmpty();
    }

    public boolean isSuspectNext(Window window) {
        return locked.count() < settings.maxLocks()
                && suspects.ready.firstWithin(window.from(), window.to()) instanceof OffsetMap.Run<Integer> run
                && usual.ready.firstWithin(window.from(), run.from()) == null;
    }

    public void lockSuspect(Lease lease, Window window) {
        if (suspects.ready.firstWithin(window.from(), window.to()) instanceof OffsetMap.Run<Integer> run) {
            suspects.remove(run.from(), run.from() + 1);
            lend(lease, run.from(), run.from() + 1, run.value() + 1);
        }
    }

    /**
     * Locks the oldest messages that may be delivered, or every other time one that keeps failing. It leaves suspects.
     *
     * @param mayGoAlone whether the reply may be given over to one message
     * @param room how many new messages may be examined
     */
    public void lock(Lease lease, int most, boolean mayGoAlone, long room, Window window, OffsetGaps gaps) {
        long wanted = Math.min(most, settings.maxLocks() - locked.count());
        OffsetMap.Run<Integer> retried =
                mayGoAlone && wanted > 0 ? failing.next(window, room > 0 || locked.count() < BundleLine.STEP) : null;
        if (retried == null || !isTurnOfFailing) {
            lockUsual(lease, wanted, mayGoAlone, room, window, gaps);
        }
        if (lease.count() > 0) {
            isTurnOfFailing = true;
        } else if (retried != null) {
            isTurnOfFailing = false;
            failing.take(retried.from());
            lend(lease, retried.from(), retried.from() + 1, Math.min(retried.value() + 1, QueueSettings.UNLIMITED - 1));
        }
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

    /** Makes up to so many new messages ready. The next update saves that. */
    void examine(long most, Window window, OffsetGaps gaps) {
        skip(nextOffset, gaps.skip(nextOffset));
        long to = Math.min(window.to(), nextOffset + most);
        if (to > nextOffset) {
            usual.ready.add(nextOffset, to, 0);
            nextOffset = to;
        }
    }

    private void lend(Lease lease, long from, long to, int delivery) {
        areLocksSaved = false;
        locked.add(from, to, lease, delivery);
        lease.add(new Lease.Delivery(from, to, delivery), settings.goesAlone(delivery));
    }

    /**
     * All or nothing: false unless the worker holds the lock on every one of the offsets.
     *
     * @param acknowledgements in order, and without overlaps
     */
    public boolean acknowledge(Object worker, List<Acknowledgement> acknowledgements, long nowMillis) {
        parked.lapsed.removeAllOf(worker);
        for (Acknowledgement each : acknowledgements) {
            if (!locked.areAllHeldBy(worker, each.from(), each.to())) {
                return false;
            }
        }
        for (Acknowledgement each : acknowledgements) {
            for (OffsetMap.Run<Lock> run : locked.remove(each.from(), each.to())) {
                switch (each.type()) {
                    case GAP -> changes.add(Range.finished(run.from(), run.to(), Fate.SKIPPED));
                    case ACCEPT -> changes.add(Range.finished(run.from(), run.to(), Fate.ACCEPTED));
                    case RELEASE -> retry(run, Failure.RELEASED, nowMillis);
                    case REJECT ->
                        change(
                                new Range(
                                        run.from(),
                                        run.to(),
                                        Fate.REJECTED,
                                        run.value().deliveries(),
                                        0),
                                false,
                                nowMillis);
                    case RENEW ->
                        renew(run, Math.max(run.value().expiryMillis(nowMillis), nowMillis + settings.lockMillis()));
                }
            }
        }
        return true;
    }

    private void renew(OffsetMap.Run<Lock> run, long untilMillis) {
        locked.keepUntil(run, untilMillis);
        if (areLocksSaved) {
            changes.add(Locks.asWait(run, untilMillis));
        }
    }

    private void retry(OffsetMap.Run<Lock> run, Failure failure, long nowMillis) {
        Range outcome = failure.outcomeOf(run, settings, nowMillis);
        change(outcome, failure.isSilent(), nowMillis);
        if (failure == Failure.EXPIRED && outcome.fate() == Fate.EXHAUSTED) {
            parked.lapsed.add(run, settings);
        }
    }

    /** The part of a lease from an offset on didn't get into its reply, so it hasn't been delivered. */
    public void giveBack(Lease lease, long fromOffset) {
        locked.removeFrom(fromOffset, lease).forEach(this::undo);
    }

    private void undo(OffsetMap.Run<Lock> run) {
        int deliveries = run.value().deliveries() - 1;
        backlogAfter(deliveries, run.value().lease().isIsolated()).ready.add(run.from(), run.to(), deliveries);
    }

    private Backlog backlogAfter(int deliveries, boolean wasSilent) {
        if (settings.isSqs()) {
            return deliveries == 0 ? usual : failing.backlog;
        }
        if (wasSilent && settings.isLastAfter(deliveries)) {
            return suspects;
        }
        return deliveries < QueueSettings.USUAL_DELIVERIES ? usual : failing.backlog;
    }

    void removeUnlocked(long from, long to) {
        usual.remove(from, to);
        suspects.remove(from, to);
        failing.remove(from, to);
        dying.remove(from, to);
    }

    /** Finishes a message if it is unfinished. It must not be locked. */
    void accept(long offset) {
        long before = unfinishedCount();
        removeUnlocked(offset, offset + 1);
        if (unfinishedCount() == before) {
            failing.unbundle(offset);
            failing.remove(offset, offset + 1);
        }
        changes.add(Range.finished(offset, offset + 1, Fate.ACCEPTED));
    }

    /** A read has shown that the offsets hold no message. */
    public void skip(long from, long to) {
        if (from < to && from <= nextOffset) {
            nextOffset = Math.max(nextOffset, to);
            removeUnlocked(from, to);
            locked.remove(from, to);
            changes.add(Range.finished(from, to, Fate.SKIPPED));
        }
    }

    public boolean hasLocksOf(Object worker) {
        return locked.isAnyHeldBy(worker);
    }

    /**
     * The worker has gone. Others get its messages at once, unless they keep failing.
     *
     * @param hasClosed whether it ended its session properly
     */
    public void releaseAllOf(Object worker, boolean hasClosed, long nowMillis) {
        for (OffsetMap.Run<Lock> run : locked.removeAllOf(worker)) {
            run.value().lease().revoke();
            if (run.value().lease().wasSent()) {
                retry(run, hasClosed ? Failure.CLOSED : Failure.LOST, nowMillis);
            } else {
                undo(run);
            }
        }
        parked.takeLapsedOf(worker, hasClosed, settings).forEach(range -> makeReady(range, nowMillis));
    }

    /** For a worker that is gone, but may still be at its jobs. Their locks run out by themselves, which those that were never sent don't. */
    public void releaseAllButJobsOf(Object worker, long nowMillis) {
        locked.removeUnsentOf(worker).forEach(this::undo);
        parked.takeLapsedOf(worker, false, settings).forEach(range -> makeReady(range, nowMillis));
    }

    /** This leader has no say any more, so what is locked and not yet sent must never be. */
    public void revokeUnsent() {
        locked.runs().forEach(run -> run.value().lease().revoke());
    }

    /** Records each lock as a wait that ends when the lock does, for a leader that won't know of it. The locks themselves stay. */
    public void saveLocks(long nowMillis) {
        if (!areLocksSaved) {
            revokeUnsent();
            locked.asWaits(nowMillis).forEach(changes::add);
            areLocksSaved = true;
        }
    }

    /** Turns the waits that the other has {@linkplain #saveLocks saved} back into locks. The two go by different journals' clocks. */
    public void takeLocksFrom(Deliveries other, long otherNowMillis, long nowMillis) {
        for (OffsetMap.Run<Lock> run : other.locked.runs()) {
            if (run.value().lease().wasSent()) {
                removeUnlocked(run.from(), run.to());
                locked.keepUntil(run, run.value().expiryMillis(otherNowMillis) - otherNowMillis + nowMillis);
            }
        }
    }

    /** Ends the locks and the waits that are due. Returns how many locks have run out. */
    public long advanceTo(long nowMillis) {
        long before = locked.count();
        locked.removeExpired(nowMillis).forEach(run -> retry(run, Failure.EXPIRED, nowMillis));
        usual.advanceTo(nowMillis);
        suspects.advanceTo(nowMillis);
        failing.advanceTo(nowMillis);
        return before - locked.count();
    }

    /** The journal has done the same already. Locks stay, so that their workers' acknowledgements don't fail. */
    public void expireBefore(long startOffset) {
        nextOffset = Math.max(nextOffset, startOffset);
        delays = delays.from(startOffset);
        if (unfinishedCount() > locked.count()) {
            removeUnlocked(0, startOffset);
            failing.line.bundles.removeBefore(startOffset);
            dying.line.bundles.removeBefore(startOffset);
        }
        parked.line.bundles.removeBefore(startOffset);
    }

    /** Makes dying messages ready again, unless they were rejected. */
    public void revive(Range range, long nowMillis) {
        dying.removeExhausted(range).forEach(part -> makeReady(part, nowMillis));
    }

    private void makeReady(Range range, long nowMillis) {
        change(new Range(range.from(), range.to(), Fate.AVAILABLE, range.deliveries(), 0), false, nowMillis);
    }

    /** Makes revived messages ready, if few others are: as many as there is room for, or else a few. */
    public void refillFromParked(long room, long nowMillis) {
        long most = Math.max(room, room() - MAX_UNFINISHED + BundleLine.STEP);
        if (most > 0 && usualReadyCount() < BundleLine.STEP) {
            parked.takeRevived(settings, most).forEach(range -> makeReady(range, nowMillis));
        }
    }

    /** Takes on one step of a sweep, which has examined new messages up to an offset. */
    void admit(List<Range> admitted, long examinedOffset, Delays remaining, long nowMillis) {
        skip(nextOffset, examinedOffset);
        admitted.forEach(range -> change(range, false, nowMillis));
        delays = remaining;
        changes.noteNewDelays();
    }

    void change(Range range, boolean wasSilent, long nowMillis) {
        place(range, wasSilent, nowMillis);
        changes.add(range);
    }

    /** @param wasSilent whether its last delivery may have ended without a word from its worker */
    private void place(Range range, boolean wasSilent, long nowMillis) {
        if (range.fate().isDying()) {
            dying.add(range);
        } else {
            backlogAfter(range.deliveries(), wasSilent).add(range, nowMillis);
        }
    }

    public boolean hasChanged() {
        return changes.hasChanged();
    }

    /** All that has changed since the last call. The caller must append it. */
    public QueueEntry.UpdateQueue takeUpdate(long pieceId) {
        return changes.take(pieceId, nextOffset, delays);
    }
}
