package quire.feature.tiering.bucket;

import static quire.model.WatchedFuture.completedFuture;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.Restoration;
import quire.spi.BucketException;

/**
 * Finds out whether this node's bucket and prefix are its cluster's, and goes on checking that. A cluster has one place: its nodes each
 * leave a {@linkplain NodeMarks mark} where their settings point, and only a place with most of them becomes the cluster's.
 * The engine thread ticks it, and any may ask.
 */
final class PrefixClaim {
    private static final Logger LOG = LoggerFactory.getLogger(PrefixClaim.class);
    private static final int LONGEST_RETRY_TICKS = Ticks.ofMillis(2000);

    /** The first node to start rightly finds no other's mark for a moment. */
    private static final class TooFewMarks extends RuntimeException {
        TooFewMarks(String message) {
            super(message);
        }
    }

    private final BucketService service;
    private final Executor engine;
    private volatile boolean isHeld;
    private volatile @Nullable String failure;
    private volatile Map<Integer, String> fingerprints = Map.of();
    private volatile boolean hasOddKey;
    private boolean isChecking;
    private int ticksUntilCheck;
    private int retryTicks = 1;

    PrefixClaim(BucketService service, Executor engine) {
        this.service = service;
        this.engine = engine;
    }

    boolean isHeld() {
        return isHeld;
    }

    Optional<String> failure() {
        return Optional.ofNullable(failure);
    }

    /** For the engine thread. If that node has no mark here, the next check comes soon. */
    boolean isSharedBy(int node) {
        boolean isMarked = fingerprints.containsKey(node);
        ticksUntilCheck = isMarked ? ticksUntilCheck : Math.min(ticksUntilCheck, LONGEST_RETRY_TICKS / 2);
        return isMarked;
    }

    /** Whether no other bucket.key is on more nodes than this node's. */
    boolean hasUsualKey(int node) {
        Map<Integer, String> all = fingerprints;
        return all.get(node) instanceof String own
                && all.values().stream()
                        .distinct()
                        .allMatch(other ->
                                Collections.frequency(all.values(), other) <= Collections.frequency(all.values(), own));
    }

    Optional<String> keyWarning() {
        return Optional.of("has another bucket.key than most nodes, so it leaves the catalog's backups to them")
                .filter(_ -> hasOddKey);
    }

    void onMetadata() {
        if (!isHeld && failure == null) {
            ticksUntilCheck = 0;
        }
    }

    /** Before the node has found its cluster it can only look, but that shows a wrong endpoint or login. */
    void tick(long clusterId, Supplier<ClusterRoll> roll, Restoration restoration) {
        if (isChecking || --ticksUntilCheck >= 0) {
            return;
        }
        isChecking = true;
        answerUnderSources(restoration, clusterId);
        CompletableFuture<?> answer = clusterId == 0
                ? PrefixOwner.owners(service.bucket())
                : check(new NodeMarks(service.bucket(), clusterId), roll.get());
        var _ = answer.whenCompleteAsync(
                (_, thrown) -> {
                    isChecking = false;
                    if (thrown == null) {
                        failure = null;
                        isHeld = clusterId != 0;
                    } else {
                        onFailed(Failures.cause(thrown));
                    }
                    ticksUntilCheck = isHeld
                            ? Ticks.ofMillis((int) NodeMarks.checkMillis(service.settings()))
                            : thrown != null && failure == null ? retryTicks : LONGEST_RETRY_TICKS;
                },
                engine);
    }

    /** This cluster reads its predecessors' objects, which another that was restored from them would erase once it took them over. */
    private void answerUnderSources(Restoration restoration, long clusterId) {
        for (Restoration.Source source :
                restoration.ownsSources() ? List.<Restoration.Source>of() : restoration.sources()) {
            var marks = new NodeMarks(service.bucket().under(source.prefix()), source.clusterId());
            // The bucket's traffic reports a failure.
            var _ = marks.list().thenCompose(listed -> marks.answerAllBut(clusterId, listed));
        }
    }

    private void onFailed(Throwable cause) {
        isHeld &=
                !(cause instanceof BucketException refusal && refusal.reason() == BucketException.Reason.MISCONFIGURED);
        if (cause instanceof TooFewMarks && retryTicks < LONGEST_RETRY_TICKS / 2) {
            retryTicks++;
            failure = null;
        } else if (!isHeld) {
            if (failure == null) {
                LOG.error(
                        "Nothing is uploaded until the bucket can be used; check the bucket.* settings: {}",
                        Failures.describe(cause));
            }
            failure = Failures.describe(cause);
        }
    }

    private CompletableFuture<Void> check(NodeMarks marks, ClusterRoll roll) {
        String own = NodeMarks.nameOf(roll.self(), marks.fingerprintOf(service.catalogSecret()));
        return PrefixOwner.requireNoHeir(marks.bucket())
                .thenCompose(_ -> read(marks, roll))
                .thenCompose(listed -> isHeld && listed.marksOf(roll.self()).contains(own)
                        ? completedFuture(listed)
                        : PrefixOwner.isClaimedBy(marks.bucket(), marks.clusterId())
                                .thenCompose(isClaimed -> join(marks, roll, listed, own, isClaimed))
                                .thenApply(_ -> listed))
                .thenAccept(listed -> {
                    if (!listed.canNodesBeAsked()) {
                        // No upload waits for it, and the next check tries again.
                        var _ = marks.noteFinalised();
                    }
                });
    }

    private CompletableFuture<NodeMarks.Listing> read(NodeMarks marks, ClusterRoll roll) {
        return marks.list().thenCompose(listed -> {
            Map<Integer, String> found = new HashMap<>(listed.fingerprints());
            found.keySet().retainAll(roll.nodes());
            found.put(roll.self(), marks.fingerprintOf(service.catalogSecret()));
            fingerprints = found;
            hasOddKey = !hasUsualKey(roll.self());
            return marks.answerAllBut(marks.clusterId(), listed).thenApply(_ -> listed);
        });
    }

    private CompletableFuture<Void> join(
            NodeMarks marks, ClusterRoll roll, NodeMarks.Listing listed, String own, boolean isClaimed) {
        List<String> earlier = listed.marksOf(roll.self());
        if (!isClaimed && !isHeld && roll.hasUploads()) {
            return service.deleteWhatCanBe(marks.keysOf(earlier)).thenRun(() -> {
                throw PrefixOwner.misconfigured(
                        ("the cluster's messages are in another bucket or under another prefix, since this one lacks the key %s. "
                                        + "Give this node the settings that the cluster has had. Only if that place is lost for good, make an object with that key here")
                                .formatted(PrefixOwner.keyOf(marks.clusterId())));
            });
        }
        return (earlier.contains(own) ? WatchedFuture.<Void>completedFuture(null) : marks.put(own))
                .thenCompose(_ -> service.deleteWhatCanBe(marks.keysOf(
                        earlier.stream().filter(name -> !name.equals(own)).toList())))
                .thenCompose(_ -> read(marks, roll))
                .thenCompose(now -> {
                    requireCompany(now.fingerprints().keySet(), roll, isClaimed);
                    return PrefixOwner.claim(marks.bucket(), marks.clusterId());
                });
    }

    private void requireCompany(Set<Integer> marked, ClusterRoll roll, boolean isClaimed) {
        boolean hasCompany = marked.size() >= roll.marksToJoin()
                && (isClaimed
                        || roll.electors().stream().filter(marked::contains).count() >= roll.votesToFound());
        if (!hasCompany && !isHeld) {
            throw new TooFewMarks(
                    "only nodes %s use this bucket and prefix; give every node the same bucket.endpoint, bucket.name and bucket.prefix"
                            .formatted(new TreeSet<>(marked)));
        }
    }
}
