package quire.feature.tiering.write;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.EvictedSpan;
import quire.feature.tiering.state.Run;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.Tiers;
import quire.model.Headroom;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.entry.Payload;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/** Decides when a journal's replicas may free what is in the bucket: after the local time, or sooner if one of them has a need. */
final class Evictor {
    /** Followers repeat their requests more often than this. */
    private static final long REQUEST_MILLIS = 1200;

    private static final long LONGEST_HURRIED_PAUSE_MILLIS = 10_000;

    /** Ten seconds of copying, with the default settings. */
    private static final int OBJECTS_WORTH_SPARING = 16;

    private static final int PIECES_PER_ENTRY = 8192;

    private final LeaderTerm term;
    private final BucketDamage damage;
    private final Job job;

    /** Those in which nothing is left to evict, so that they needn't be read again. */
    private final Set<Run> spentRuns = new HashSet<>();

    private final Map<ObjectName, Integer> refusals = new HashMap<>();
    private long lastRoundMillis;
    private boolean isCutShort;

    /** The last round stopped at objects that are being uploaded again. */
    private boolean awaitsMending;

    /** No extent that is still local ends earlier. A new leader assumes the worst. */
    private long oldestLocalMillis;

    /** The same for those that were tiered since the last round began. */
    private long oldestNewMillis = Long.MAX_VALUE;

    private long spaceShortUntilMillis = Long.MIN_VALUE;
    private long copyingUntilMillis = Long.MIN_VALUE;

    Evictor(LeaderTerm term, BucketDamage damage) {
        this.term = term;
        this.damage = damage;
        this.job = new Job(term, damage, term.service.checks);
        this.lastRoundMillis = term.startOfPeriod(term.times.evictionMillis());
        this.oldestLocalMillis = term.sinceMillis - term.times.localMillis();
    }

    boolean isRunning() {
        return job.isRunning();
    }

    boolean isSpaceShort() {
        return term.journal.nowMillis() < spaceShortUntilMillis;
    }

    void onTiered(List<Extent> extents) {
        extents.forEach(extent ->
                oldestNewMillis = Math.min(oldestNewMillis, extent.span().lastMillis()));
        oldestLocalMillis = Math.min(oldestLocalMillis, oldestNewMillis);
    }

    void receive(EvictionMessage request) {
        long now = term.journal.nowMillis();
        switch (request) {
            case EvictionMessage.ShortOfSpace _ -> spaceShortUntilMillis = now + REQUEST_MILLIS;
            case EvictionMessage.Behind follower -> {
                if (isWorthSparing(follower)) {
                    copyingUntilMillis = now + REQUEST_MILLIS;
                }
            }
        }
    }

    /** A short restart mustn't cost the other replicas what they have locally. */
    private boolean isWorthSparing(EvictionMessage.Behind follower) {
        long objectBytes = term.bucket.settings().objectBytes();
        long sparedBytes = Math.min(evictableBytes(), term.tiers().uploadedBytes() - follower.uploadedBytes());
        return follower.position() == 0
                || sparedBytes >= Math.clamp(evictableBytes() / 2, objectBytes, OBJECTS_WORTH_SPARING * objectBytes);
    }

    private long evictableBytes() {
        return Tiers.evictableBytes(term.state);
    }

    void tick() {
        List<Payload.Eviction> early = term.journal.replica().earlyEvictions();
        if (!early.isEmpty() && job.isReady()) {
            // Only after an accepted loss: the entries that evicted these are gone, but so are the batches.
            job.start(() -> commit(early, Payload.Evictions::new));
        }
        long now = term.journal.nowMillis();
        long keptMillis = keptMillis(now);
        long pauseMillis = keptMillis < term.times.localMillis()
                ? Math.clamp(keptMillis / 32, 3L * Ticks.MILLIS, LONGEST_HURRIED_PAUSE_MILLIS)
                : term.times.evictionMillis();
        if (evictableBytes() > 0
                && oldestLocalMillis <= now - keptMillis
                && job.isReady()
                && canEveryReplicaReadTheBucket()
                && (isCutShort
                        || (awaitsMending && damage.toUploadAgain().isEmpty())
                        || now - lastRoundMillis >= pauseMillis)) {
            isCutShort = false;
            awaitsMending = false;
            job.start(() -> evict(now - keptMillis));
        }
    }

    /** Any of them may have to lead. One that is down may never return, and its settings then are unknown anyway. */
    private boolean canEveryReplicaReadTheBucket() {
        Topology topology = term.service.node.cluster().topology();
        int self = term.journal.row().leader();
        return term.bucket.mayWrite()
                && term.journal.row().replicas().stream()
                        .filter(id ->
                                id == self || (topology.node(id) instanceof NodeInfo replica && replica.isRunning()))
                        .allMatch(term.bucket::isSharedBy);
    }

    private long keptMillis(long now) {
        if (isSpaceShort() && term.log.headroom() <= Headroom.FULL) {
            return 0;
        }
        if (now < copyingUntilMillis) {
            return term.times.freshMillis();
        }
        // Half at a time, with a pause in which the stores free it.
        return isSpaceShort()
                ? Math.clamp((now - oldestLocalMillis) / 2, term.times.freshMillis(), term.times.localMillis())
                : term.times.localMillis();
    }

    private CompletableFuture<Void> evict(long upToMillis) {
        oldestNewMillis = Long.MAX_VALUE;
        var round = new EvictionRound(term, upToMillis, term.journal.nowMillis() < copyingUntilMillis, spentRuns);
        return round.run()
                .thenComposeAsync(
                        _ -> {
                            lastRoundMillis = term.journal.nowMillis();
                            oldestLocalMillis =
                                    Math.min(Math.min(lastRoundMillis, oldestNewMillis), round.oldestLeftMillis());
                            round.lost().forEach(damage::onCheckFailed);
                            boolean mayRefusalsPass = countRefusals(round.refused());
                            awaitsMending = !damage.unreadable().containsAll(damage.toUploadAgain());
                            Map<Long, Span> checked = round.checked();
                            isCutShort = (round.isCutShort() && !checked.isEmpty()) || mayRefusalsPass;
                            return commit(checked);
                        },
                        term.engine);
    }

    /** Returns whether any of them is worth another try. */
    private boolean countRefusals(Set<ObjectName> refused) {
        refusals.keySet().retainAll(refused);
        boolean mayPass = false;
        for (ObjectName object : refused) {
            mayPass |= !damage.onRefused(object, refusals.merge(object, 1, Integer::sum));
        }
        return mayPass;
    }

    private CompletableFuture<Void> commit(Map<Long, Span> checked) {
        List<TierEntry.PieceSpan> described = new ArrayList<>();
        List<Payload.Eviction> evictions = new ArrayList<>();
        checked.forEach((id, span) -> {
            evictions.add(new Payload.Eviction(id, span.endOffset(), span.bytesAfter()));

            described.add(new TierEntry.PieceSpan(
                    id, new EvictedSpan(span.baseOffset(), span.endOffset(), span.lastEpoch(), span.maxTimestamp())));
        });
        return WatchedFuture.allOf(
                commit(described, TierEntry.Evicting::new), commit(evictions, Payload.Evictions::new));
    }

    private <T> CompletableFuture<Void> commit(List<T> rows, Function<List<T>, Payload> entry) {
        return WatchedFuture.allOf(rows.stream()
                .gather(Gatherers.windowFixed(PIECES_PER_ENTRY))
                .map(some -> term.commit(entry.apply(some)))
                .toArray(CompletableFuture<?>[]::new));
    }
}
