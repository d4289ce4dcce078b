package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.object.Ancestry;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.Tiers;
import quire.flow.Work;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Restoration;
import quire.partition.JournalState;
import quire.spi.ControlLog;
import quire.spi.JournalContext;

/** What the jobs of one journal share while this node leads it in one epoch. Once that is over, each stops at its next step. */
final class LeaderTerm {

    private record Unsent(Payload payload, CompletableFuture<Void> applied) {}

    private record Sent(long position, CompletableFuture<Void> applied) {}

    final UploadService service;
    final JournalContext journal;
    final ControlLog log;
    final BucketService bucket;
    final Timetable times;
    final Executor engine;
    final int epoch;
    final long sinceMillis;

    /** A leader never jumps to a copied one. */
    final JournalState state;

    private final long epochId;
    private final Ancestry ancestry;
    private final ArrayDeque<Unsent> unsent = new ArrayDeque<>();
    private final ArrayDeque<Sent> sent = new ArrayDeque<>();
    private final List<CompletableFuture<Void>> pauses = new ArrayList<>();
    private final SortedSet<Long> openSequences = new TreeSet<>();
    private volatile boolean isOver;
    private CompletableFuture<Void> nextStall = new WatchedFuture<>();
    private boolean isReplacingMap;
    private int ticks;

    LeaderTerm(UploadService service, JournalContext journal, ControlLog log) {
        this.service = service;
        this.journal = journal;
        this.log = log;
        this.bucket = service.bucket;
        this.times = Timetable.of(bucket.settings());
        this.engine = service.node.engine();
        this.state = journal.replica().state();
        this.epoch = state.epoch();
        this.sinceMillis = journal.nowMillis();
        this.epochId = state.epochId(epoch);
        this.ancestry = new Ancestry(state.latestEpochIds(Ancestry.MAX_EPOCHS));
    }

    /**
     * When a duty with that period counts as last done, for a new leader. The journal's clock is handed on and stands still in between, so
     * some leader is there whenever a period ends, however briefly each leads.
     */
    long startOfPeriod(long periodMillis) {
        return sinceMillis - sinceMillis % Math.max(1, periodMillis);
    }

    Tiers tiers() {
        return state.machine(Tiers.TYPE);
    }

    /** Any thread may ask. */
    long clusterId() {
        return service.node.cluster().clusterId();
    }

    /** Any thread may ask. */
    Restoration restoration() {
        return service.node.cluster().restoration();
    }

    /** What was written in earlier epochs may belong to a history that has been lost. */
    int lossEpoch() {
        return Math.max(
                journal.row().lossEpoch(),
                service.node.cluster().lineage().era().number());
    }

    /** Any thread may ask. */
    ObjectName newName() {
        return new ObjectName(clusterId(), journal.id(), epoch, epochId, service.nextSequence());
    }

    /** Any thread may ask. */
    ObjectWriter writerOf(ObjectName name) {
        return new ObjectWriter(name, bucket).descendingFrom(ancestry);
    }

    /** Names an object that may be committed after a pass over the map has begun, and that the pass must therefore leave alone. */
    ObjectName openName() {
        ObjectName name = newName();
        openSequences.add(name.sequence());
        return name;
    }

    /** The object is in the map by now, or never will be. */
    void close(ObjectName name) {
        openSequences.remove(name.sequence());
    }

    /**
     * No upload that begins before this has been applied is committed after it. The new map may list its extents already, and the
     * backlog, which is counted afresh, would hand its batches out again.
     */
    CompletableFuture<Void> commitNewMap(TierEntry.MapRebuilt map) {
        isReplacingMap = true;
        return commit(map).thenRun(() -> {
            isReplacingMap = false;
            openSequences.clear();
        });
    }

    boolean isOpen(ObjectName name) {
        return !isReplacingMap && openSequences.contains(name.sequence());
    }

    long openSequence() {
        return openSequences.isEmpty() ? service.nextSequence() : openSequences.first();
    }

    /** Any thread may call it. */
    void requireLeading() {
        if (isOver) {
            throw ended();
        }
    }

    private CancellationException ended() {
        return new CancellationException("this node no longer leads journal " + journal.id());
    }

    /** Takes the step on the bucket's worker for as long as it gives true. Others get a turn in between. Any thread may call it. */
    CompletableFuture<Void> repeat(Supplier<CompletableFuture<Boolean>> step) {
        var done = new WatchedFuture<Void>();
        repeat(step, done);
        return done;
    }

    private void repeat(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> done) {
        var _ = completedFuture(step)
                .thenComposeAsync(
                        next -> {
                            requireLeading();
                            return next.get();
                        },
                        bucket.worker())
                .whenComplete((goesOn, failure) -> {
                    if (failure != null) {
                        done.completeExceptionally(failure);
                    } else if (goesOn) {
                        repeat(step, done);
                    } else {
                        done.complete(null);
                    }
                });
    }

    /** Completes on the bucket's worker once the node's budget has room for so many bytes. Any thread may call it. */
    CompletableFuture<Void> inTurn(Work work, long bytes) {
        var turn = new WatchedFuture<Void>();
        bucket.budget().inTurn(work, bytes, () -> turn.complete(null));
        return turn.thenRunAsync(this::requireLeading, bucket.worker());
    }

    /** One after the other, as in {@link #repeat}. */
    <T> CompletableFuture<Void> forEach(Iterable<T> items, Function<T, CompletableFuture<?>> step) {
        Iterator<T> left = items.iterator();
        return repeat(() -> left.hasNext() ? step.apply(left.next()).thenApply(_ -> true) : completedFuture(false));
    }

    /**
     * Completes on the engine thread once the entry has been applied, however long that takes, and fails only when the leadership ends.
     * So no job goes on while it is unclear whether its entry counts. Entries are appended in the order of the calls.
     */
    CompletableFuture<Void> commit(Payload payload) {
        requireLeading();
        var applied = new WatchedFuture<Void>();
        unsent.add(new Unsent(payload, applied));
        send();
        return applied;
    }

    /** For up to a second. */
    CompletableFuture<Void> pause() {
        requireLeading();
        pauses.add(new WatchedFuture<>());
        return pauses.getLast();
    }

    private void send() {
        while (!unsent.isEmpty() && log.isOpen()) {
            Unsent next = unsent.remove();
            var _ = log.appendControl(next.payload);
            sent.add(new Sent(journal.replica().end() - 1, next.applied));
        }
    }

    void onApplied(Entry entry) {
        if (!sent.isEmpty() && sent.getFirst().position == entry.position() && entry.epoch() == epoch) {
            CompletableFuture<Void> applied = sent.remove().applied;
            engine.execute(() -> applied.complete(null));
        }
    }

    /** Completes when entries next wait for a log that is closed, which may last until an operator acts. */
    CompletableFuture<Void> nextStall() {
        return nextStall;
    }

    void tick() {
        send();
        if (!log.isOpen() && !(sent.isEmpty() && unsent.isEmpty())) {
            nextStall.complete(null);
            nextStall = new WatchedFuture<>();
        }
        if (++ticks % Ticks.PER_SECOND == 0) {
            endPauses();
        }
    }

    private void endPauses() {
        List<CompletableFuture<Void>> ended = List.copyOf(pauses);
        pauses.clear();
        ended.forEach(pause -> pause.complete(null));
    }

    void end() {
        isOver = true;
        sent.forEach(each -> each.applied.completeExceptionally(ended()));
        unsent.forEach(each -> each.applied.completeExceptionally(ended()));
        endPauses();
    }
}
