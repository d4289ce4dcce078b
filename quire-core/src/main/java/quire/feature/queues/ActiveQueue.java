package quire.feature.queues;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.delivery.Deliveries;
import quire.feature.queues.delivery.Lease;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.delivery.Window;
import quire.feature.queues.state.QueueState;
import quire.model.Headroom;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.PieceView;

/** Serves one queue on its leader: lends its messages to workers, and gets their acknowledgements into the journal. */
final class ActiveQueue {
    final LedQueues led;
    final Route route;
    final String group;
    final String tenant;
    final QueueState committed;
    final Deliveries deliveries;
    final Verdicts verdicts;
    final UpdateWriter writer = new UpdateWriter(this);
    final OverdueLetters overdue = new OverdueLetters(this);

    /** Null for a share group's queue. */
    final @Nullable SqsQueue sqs;

    /** Belongs to {@link LedQueues#wakeBy}. */
    long deadlineMillis = Deliveries.NEVER;

    /** Belongs to {@link WorkerIsolation}. */
    long nextIsolationTick;

    private final Set<QueueWorker> workers = new LinkedHashSet<>(2);

    /** Those that found nothing here, longest first. Their claims may have ended since. */
    private final SequencedSet<QueueWorker> line = new LinkedHashSet<>(2);

    private @Nullable DeadLetters deadLetters;
    private @Nullable DelayReader delayReader;
    private @Nullable BucketProbe bucket;
    private long settingsVersion;
    private long budgetedBytes;
    private long countedLocks;
    private boolean hasEnded;

    ActiveQueue(LedQueues led, Route route, QueueState committed) {
        this.led = led;
        this.route = route;
        this.group = committed.group();
        this.tenant = Topic.tenantOf(group);
        this.committed = committed;
        this.settingsVersion = led.node.catalog().groups().version();
        this.deliveries = new Deliveries(committed.row(), led.settingsOf(route.pieceId(), committed), led.nowMillis());
        this.verdicts = new Verdicts(this, deliveries.nextOffset());
        this.sqs = deliveries.settings().isSqs() ? new SqsQueue(this, deliveries) : null;
    }

    void attach(QueueWorker worker) {
        workers.add(worker);
        worker.queues.put(route.partitionId(), this);
        showAttendance();
        stir();
    }

    boolean has(QueueWorker worker) {
        return workers.contains(worker);
    }

    boolean hasWorkers() {
        return !workers.isEmpty() || (sqs != null && sqs.isInUse());
    }

    /** Any update undoes a note that it has no worker. */
    void showAttendance() {
        if (committed.isUnattended() && hasWorkers()) {
            writer.awaitCommit(new WatchedFuture<>());
        }
    }

    void detach(QueueWorker worker) {
        workers.remove(worker);
        verdicts.forget(worker);
        line.remove(worker);
        worker.queues.remove(route.partitionId());
        // A node that stops, or hears no controller, hangs up on workers that are still at their jobs.
        if (worker.isClosing || (!led.node.isStopping && led.node.context.hearsController())) {
            deliveries.releaseAllOf(worker, worker.isClosing, led.nowMillis());
        } else {
            deliveries.releaseAllButJobsOf(worker, led.nowMillis());
        }
        stir();
    }

    /** It may still acknowledge what it has. */
    void stopServing(QueueWorker worker) {
        line.remove(worker);
        if (!deliveries.hasLocksOf(worker)) {
            detach(worker);
        }
    }

    void addToLine(QueueWorker worker) {
        line.add(worker);
        if (deliveries.needsSweeps() || deliveries.hasChanged() || committed.hasParked()) {
            stir();
        }
    }

    /** Null if there is nothing to deliver just now. */
    Claim.@Nullable Loan lend(QueueWorker worker, int most, boolean mayGoAlone) {
        if (led.node.isolation.holdsBack(worker) || !(pieceIfLending() instanceof PieceView piece)) {
            return null;
        }
        var lease = new Lease(worker, deliveries.settings().lockMillis(), led.portableClock(), false);
        deliveries.lock(
                lease, most, mayGoAlone, room(), window(piece), piece.piece().gaps());
        return loanOf(lease, piece);
    }

    boolean needsIsolatedWorker() {
        return deliveries.hasReadySuspect()
                && pieceIfLending() instanceof PieceView piece
                && deliveries.isSuspectNext(window(piece));
    }

    /** Ends the claim, and returns whether it has got the message. */
    boolean lendSuspect(QueueWorker worker, Claim claim, boolean isIsolated) {
        if (pieceIfLending() instanceof PieceView piece) {
            var lease = new Lease(worker, deliveries.settings().lockMillis(), led.portableClock(), isIsolated);
            deliveries.lockSuspect(lease, window(piece));
            if (loanOf(lease, piece) instanceof Claim.Loan loan) {
                return grantLate(claim, loan);
            }
        }
        claim.withdraw();
        return false;
    }

    private @Nullable PieceView pieceIfLending() {
        PieceView piece = refresh();
        if (piece == null
                || (deliveries.readyCount() == 0 && deliveries.nextOffset() >= visibleEnd(piece))
                || led.node.isStopping
                || led.drains.holds(piece.id())) {
            return null;
        }
        if (!led.log().isOpen() || led.log().headroom() == Headroom.EXHAUSTED) {
            // No acknowledgement could be saved.
            wakeIn(Ticks.MILLIS);
            return null;
        }
        return piece;
    }

    Window window(PieceView piece) {
        return new Window(readableFrom(piece, deliveries.firstReadyOffset()), visibleEnd(piece));
    }

    private Claim.@Nullable Loan loanOf(Lease lease, PieceView piece) {
        account();
        return lease.count() == 0
                ? null
                : new Claim.Loan(
                        route,
                        led.row().epoch(),
                        lease,
                        bytesPerOffset(piece),
                        deliveries.settings().readsCommitted());
    }

    /** Where the messages begin that it can read without holding up newer ones, given the first that it wants. */
    long readableFrom(PieceView piece, long wanted) {
        if (!led.node.isInBucket(piece, wanted) || led.node.isInBucket(piece, deliveries.nextOffset())) {
            return 0;
        }
        bucket = Objects.requireNonNullElseGet(bucket, () -> new BucketProbe(this));
        return bucket.answersAt(wanted) ? 0 : piece.localStart();
    }

    /** Whether the messages that {@link #readableFrom} has just kept back will probably be readable in a moment. */
    boolean awaitsBucket() {
        return bucket != null && bucket.isAboutToTell();
    }

    /** Where the messages that it may deliver end. */
    long visibleEnd(PieceView piece) {
        return deliveries.settings().readsCommitted()
                ? led.node.context.partitions().stableOffset(route)
                : piece.nextOffset();
    }

    /** Without the batches that begin at a {@link #visibleEnd} or later, which may belong to an open transaction. */
    static List<BatchBytes> before(long visibleEnd, List<BatchBytes> batches) {
        return batches.stream()
                .takeWhile(batch -> batch.baseOffset() < visibleEnd)
                .toList();
    }

    static int bytesPerOffset(PieceView piece) {
        return (int) Math.ceilDiv(piece.retainedBytes(), Math.max(1, piece.nextOffset() - piece.startOffset()));
    }

    /** Takes on the group's latest settings and the partition's start. Null if the partition is gone. */
    @Nullable
    PieceView refresh() {
        long version = led.node.catalog().groups().version();
        if (sqs != null) {
            if (led.settingsOf(route.pieceId(), committed) instanceof QueueSettings latest && latest.isSqs()) {
                deliveries.configure(latest);
            }
        } else if (version != settingsVersion) {
            settingsVersion = version;
            deliveries.configure(led.settingsOf(route.pieceId(), committed));
            wakeIn(0);
        }
        PieceView piece = hasEnded ? null : led.piece(route.pieceId());
        if (piece != null) {
            deliveries.expireBefore(piece.firstRetainedOffset());
        }
        return piece;
    }

    /** See {@link QueueBudget#roomFor}. */
    long room() {
        long spare = led.budget.spareMessages(tenant, deliveries);
        if (spare <= 0) {
            // Nothing tells it when another queue makes room.
            wakeIn(Ticks.MILLIS);
        }
        return QueueBudget.roomFor(deliveries, spare);
    }

    boolean isShortOfRoom() {
        return led.budget.isShortOfRoom(tenant);
    }

    void onMessages() {
        if (!line.isEmpty() || deliveries.needsSweeps() || sqs != null) {
            stir();
        }
    }

    void stir() {
        if (!hasEnded) {
            led.stir(this);
        }
    }

    void wakeIn(long millis) {
        if (!hasEnded) {
            led.wakeBy(this, led.nowMillis() + millis);
        }
    }

    /** Acts on whatever has happened since the last call. */
    void settle() {
        if (deliveries.dueMillis() <= led.nowMillis()) {
            led.node.counters.expiredLocks.add(deliveries.advanceTo(led.nowMillis()));
        }
        if (!(refresh() instanceof PieceView piece)) {
            end();
            return;
        }
        if (sqs == null || led.node.mayBundleForSqs()) {
            deliveries.bundleFailing(this::isShortOfRoom, led.nowMillis());
        }
        if (committed.hasParked()) {
            deliveries.parked().unparkIfLettersAreWanted(deliveries.settings());
            if (hasWorkers()) {
                deliveries.refillFromParked(room() / 2, led.nowMillis());
            }
        }
        if (committed.hasDying()) {
            deadLetters().buryIfDue(piece);
        }
        serveLine();
        if (!workers.isEmpty()) {
            // Keeps the bucket tried, or a worker that seldom asks would get only the local messages.
            readableFrom(piece, deliveries.firstReadyOffset());
        }
        if (sqs != null) {
            sqs.serve(piece);
        }
        writer.writeIfDue();
        if (isCounting() || (deliveries.needsSweeps() && hasWorkers())) {
            delayReader().readIfDue(piece);
        }
        account();
        if (!hasWorkers() && isDrained() && !committed.hasDying() && !isCounting()) {
            end();
        }
    }

    private boolean isCounting() {
        return delayReader != null && delayReader.isCounting();
    }

    private void serveLine() {
        while (!line.isEmpty()) {
            QueueWorker worker = line.getFirst();
            if (worker.openClaim() instanceof Claim claim && !led.node.isolation.holdsBack(worker)) {
                if (lend(worker, claim.maxMessages, true) instanceof Claim.Loan loan) {
                    grantLate(claim, loan);
                } else {
                    if (led.node.isolation.wantsWorkerFor(this)) {
                        // Only a new fetch shows that the application is still polling.
                        claim.withdraw();
                        wakeIn(Ticks.MILLIS);
                    }
                    return;
                }
            }
            line.remove(worker);
        }
    }

    /** Returns whether the claim was still open. */
    private boolean grantLate(Claim claim, Claim.Loan loan) {
        // Not even a commit just now shows that it leads, since a pause may lie between that and its acknowledgements.
        long moment = led.node.context.barrier().moment();
        boolean isGranted = claim.grant().complete(new Claim.Grant(List.of(loan), Map.of(), moment));
        if (!isGranted) {
            deliveries.giveBack(loan.lease(), 0);
        }
        return isGranted;
    }

    private void account() {
        long bytes = hasEnded ? 0 : Math.max(0, deliveries.weight(group) - committed.weight());
        long locks = hasEnded ? 0 : deliveries.lockedCount();
        led.budget.add(tenant, bytes - budgetedBytes);
        led.node.counters.inFlight.add(locks - countedLocks);
        budgetedBytes = bytes;
        countedLocks = locks;
        if (!hasEnded) {
            led.wakeBy(this, deliveries.dueMillis());
        }
    }

    /** Whether another leader could take over without any worker noticing. */
    boolean isDrained() {
        return deliveries.lockedCount() == 0 && writer.isIdle();
    }

    /** Whether a {@linkplain Drains drain} can hold up anything of it. */
    boolean heedsDrains() {
        return sqs == null || committed.hasDying();
    }

    boolean isBurying() {
        return deadLetters != null && deadLetters.isBurying();
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /** Why its reads and its dead letters are held up. Those that aren't give an empty reason. */
    Stream<String> problems() {
        return Stream.of(
                deadLetters != null && committed.hasDying() ? deadLetters.problem() : "",
                delayReader != null && deliveries.needsSweeps() ? delayReader.problem() : "",
                bucket != null && bucket.isSilent() ? "its oldest messages wait for the bucket" : "");
    }

    DeadLetters deadLetters() {
        if (deadLetters == null) {
            deadLetters = new DeadLetters(this);
        }
        return deadLetters;
    }

    DelayReader delayReader() {
        if (delayReader == null) {
            delayReader = new DelayReader(this);
        }
        return delayReader;
    }

    /** The row may have been reset or dropped. */
    void endIfReplaced() {
        if (led.committed().find(route.pieceId(), group) != committed) {
            end();
        }
    }

    /** Appends all its changes at once, and hides each locked message until its lock ends, from whoever serves the queue next. */
    void saveLocks() {
        deliveries.saveLocks(led.nowMillis());
        writer.writeNow();
    }

    /** After {@link #saveLocks}: whether the log was closed, so that they are yet to be appended. */
    boolean hasUnwrittenLocks() {
        return deliveries.lockedCount() > 0 && deliveries.hasChanged();
    }

    boolean hasUncommittedLocks() {
        return deliveries.lockedCount() > 0 && !writer.isIdle();
    }

    /** Goes on with the workers of the same queue in the partition's previous piece, which has saved its locks. */
    void takeOver(ActiveQueue previous) {
        deliveries.takeLocksFrom(previous.deliveries, previous.led.nowMillis(), led.nowMillis());
        previous.workers.forEach(this::attach);
        line.addAll(previous.line);
    }

    /** Those that have left, or have stopped fetching from this partition, while it was between journals. */
    void dismissAbsentWorkers() {
        for (QueueWorker worker : List.copyOf(workers)) {
            if (worker.hasLeft) {
                detach(worker);
            } else if (!worker.partitionIds.contains(route.partitionId())) {
                stopServing(worker);
            }
        }
    }

    void end() {
        if (!hasEnded) {
            suspend();
            refuseClaims();
        }
    }

    /** Ends it, but leaves its workers' fetches open for a successor. */
    void suspend() {
        hasEnded = true;
        led.forget(this);
        deliveries.revokeUnsent();
        account();
        writer.refuseUnwritten();
        if (sqs != null) {
            sqs.end();
        }
        if (delayReader != null) {
            delayReader.endCount();
        }
        workers.forEach(worker -> worker.queues.remove(route.partitionId()));
    }

    void refuseClaims() {
        var refusal = new Claim.Grant(List.of(), Map.of(route.partitionId(), QueueResult.NOT_LEADER), 0);
        for (QueueWorker worker : line) {
            if (worker.claim != null) {
                worker.claim.grant().complete(refusal);
            }
        }
    }
}
