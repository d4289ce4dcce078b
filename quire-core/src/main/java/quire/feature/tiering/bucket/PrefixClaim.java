package quire.feature.tiering.bucket;

import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * leave a {@linkplain NodeMarks mark} where their settings point, and only a place with {@linkplain ClusterRoll#of enough of them} becomes the cluster's.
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
    private volatile Attendance attendance = Attendance.UNKNOWN;
    private boolean isRefused;
    private boolean isChecking;
    private boolean hasNewMetadata;
    private Map<Integer, ClusterRoll.Entry> checkedNodes = Map.of();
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

    /** Whether the bucket has answered, and this prefix isn't the cluster's. For the engine thread. */
    boolean isRefused() {
        return isRefused;
    }

    /**
     * For the engine thread. If that node has no mark here, the next check comes soon. A prefix that most nodes have left, as for a copy in another
     * bucket, is nobody's.
     */
    boolean isSharedBy(int node) {
        boolean isMarked = attendance.isOfMost() && attendance.users().contains(node);
        ticksUntilCheck = isMarked ? ticksUntilCheck : Math.min(ticksUntilCheck, LONGEST_RETRY_TICKS / 2);
        return isMarked;
    }

    Attendance attendance() {
        return attendance;
    }

    void onMetadata() {
        hasNewMetadata = true;
        if (!isHeld && failure == null) {
            ticksUntilCheck = 0;
        }
    }

    /** Before the node has found its cluster it can only look, but that shows a wrong endpoint or login. */
    void tick(long clusterId, Supplier<ClusterRoll> roll, Restoration restoration) {
        if (isChecking || (--ticksUntilCheck >= 0 && !haveNodesChanged(roll))) {
            return;
        }
        isChecking = true;
        ClusterRoll present = roll.get();
        checkedNodes = present.nodes();
        answerUnderSources(restoration, clusterId);
        CompletableFuture<?> answer = clusterId == 0
                ? PrefixOwner.owners(service.bucket())
                : check(new NodeMarks(service.bucket(), clusterId), present);
        var _ = answer.whenCompleteAsync(
                (_, thrown) -> {
                    isChecking = false;
                    if (thrown == null) {
                        failure = null;
                        isRefused = false;
                        isHeld = clusterId != 0;
                        retryTicks = 1;
                    } else {
                        onFailed(Failures.cause(thrown));
                    }
                    ticksUntilCheck = isHeld && attendance.missedChecks().isEmpty()
                            ? Ticks.ofMillis((int) NodeMarks.checkMillis(service.settings()))
                            : thrown != null && failure == null ? retryTicks : LONGEST_RETRY_TICKS;
                },
                engine);
    }

    /** One that has restarted may have other settings. */
    private boolean haveNodesChanged(Supplier<ClusterRoll> roll) {
        boolean mayHave = hasNewMetadata;
        hasNewMetadata = false;
        return mayHave && !roll.get().nodes().equals(checkedNodes);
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
        boolean isOfSettings = cause instanceof TooFewMarks
                || (cause instanceof BucketException refusal
                        && refusal.reason() == BucketException.Reason.MISCONFIGURED);
        isHeld &= !isOfSettings;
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
            isRefused |= isOfSettings;
        }
    }

    private CompletableFuture<Void> check(NodeMarks marks, ClusterRoll roll) {
        List<String> own = List.of(
                NodeMarks.nameOf(roll.self().node(), marks.fingerprintOf(service.catalogSecret())),
                RunMarks.nameOf(roll.self()));
        return PrefixOwner.requireNoHeir(marks.bucket())
                .thenCompose(_ -> read(marks, roll))
                .thenCompose(found -> {
                    attend(found, marks);
                    if (isHeld && found.showsThisRun()) {
                        requireCompany(found, true);
                    }
                    return isHeld && found.own().containsAll(own)
                            ? completedFuture(found)
                            : PrefixOwner.isClaimedBy(marks.bucket(), marks.clusterId())
                                    .thenCompose(isClaimed -> join(marks, found, own, isClaimed));
                })
                .thenAccept(found -> {
                    if (!found.listed().canNodesBeAsked()) {
                        // No upload waits for it, and the next check tries again.
                        var _ = marks.noteFinalised();
                    }
                });
    }

    /** Until the prefix is held the checks come too fast to count against a node. */
    private void attend(RunMarks found, NodeMarks marks) {
        attendance =
                (isHeld ? attendance : Attendance.UNKNOWN).next(found, marks.fingerprintOf(service.catalogSecret()));
    }

    private static CompletableFuture<RunMarks> read(NodeMarks marks, ClusterRoll roll) {
        return marks.list()
                .thenCompose(listed ->
                        marks.answerAllBut(marks.clusterId(), listed).thenApply(_ -> new RunMarks(listed, roll)));
    }

    private CompletableFuture<RunMarks> join(NodeMarks marks, RunMarks found, List<String> own, boolean isClaimed) {
        List<String> earlier = found.own();
        if (!isClaimed && !isHeld && found.roll().hasPlace()) {
            return service.deleteWhatCanBe(marks.keysOf(earlier)).thenApply(_ -> {
                throw PrefixOwner.misconfigured(
                        ("the cluster's messages are in another bucket or under another prefix, since this one lacks the key %s. "
                                        + "Give this node the settings that the cluster has had. Only if that place is lost for good, make an object with that key here")
                                .formatted(PrefixOwner.keyOf(marks.clusterId())));
            });
        }
        return WatchedFuture.allOf(own.stream()
                        .filter(name -> !earlier.contains(name))
                        .map(marks::put)
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> service.deleteWhatCanBe(marks.keysOf(earlier.stream()
                        .filter(name -> !own.contains(name) && !found.isOfRegisteredRun(name))
                        .toList())))
                .thenCompose(_ -> read(marks, found.roll()))
                .thenCompose(now -> {
                    if (!isHeld) {
                        attend(now, marks);
                        requireCompany(now, isClaimed);
                    }
                    return PrefixOwner.claim(marks.bucket(), marks.clusterId()).thenApply(_ -> now);
                });
    }

    private static void requireCompany(RunMarks found, boolean isClaimed) {
        ClusterRoll roll = found.roll();
        List<Integer> users = found.users();
        boolean hasCompany = users.size() >= roll.marksToJoin()
                && (isClaimed
                        || roll.electors().stream().filter(users::contains).count() >= roll.votesToFound());
        if (!hasCompany) {
            boolean needsAll =
                    !isClaimed && roll.votesToFound() == roll.electors().size();
            throw new TooFewMarks(
                    "only nodes %s use this bucket and prefix; give every node the same bucket.endpoint, bucket.name and bucket.prefix%s"
                            .formatted(users, needsAll ? ", and start any that is down, or declare it lost" : ""));
        }
    }
}
