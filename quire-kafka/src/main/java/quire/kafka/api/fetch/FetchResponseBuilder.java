package quire.kafka.api.fetch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.net.InFlightRequest;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;

/** What one {@link DelayedFetch} would say if it answered now: a {@link FetchPartitionResult} for each cursor that has news or an error. */
final class FetchResponseBuilder {

    private static final Comparator<FetchPartitionResult> AS_LISTED =
            Comparator.comparingInt(partitionResult -> partitionResult.cursor.listedAt);

    final FetchRecordCollector records;
    final FetchResults results;

    private final FetchSession session;
    private final long arrival;
    private final boolean full;
    private final boolean readsCommitted;

    /** Those whose partition seems unknown, or whose offset seems out of range. */
    private final List<FetchPartitionResult> doubtful = new ArrayList<>(0);

    private final List<FetchCursor> early = new ArrayList<>(0);
    private @Nullable DivergenceChecks checks;
    private @Nullable FollowerWaits followerWaits;
    private boolean hasWaitedForEarlyCursors;

    /** @param full whether the reply must list every partition, rather than only those with news */
    FetchResponseBuilder(
            FetchSession session, FetchRecordCollector records, long arrival, boolean full, boolean readsCommitted) {
        this.session = session;
        this.records = records;
        this.results = new FetchResults(session, readsCommitted);
        this.arrival = arrival;
        this.full = full;
        this.readsCommitted = readsCommitted;
    }

    boolean hasDoubts() {
        return !doubtful.isEmpty();
    }

    /** How much longer the partitions that are arriving are waited for. Empty if there are none. */
    OptionalInt millisLeftForEarlyCursors() {
        long nowNanos = session.locator.clock().nanos();
        return early.stream()
                .filter(cursor -> cursor.earlyUntilNanos != 0)
                .mapToInt(cursor -> (int) Math.max(1, Math.ceilDiv(cursor.earlyUntilNanos - nowNanos, 1_000_000)))
                .max();
    }

    /** Whether an answer now would have no records, and would have to refuse a partition that this node goes on leading. */
    boolean awaitsOnlyAMoveOnThisNode() {
        return !early.isEmpty()
                && !hasWaitedForEarlyCursors
                && records.sizeBytes() == 0
                && !results.refusesAny()
                && early.stream()
                        .anyMatch(cursor -> cursor.earlyUntilNanos != 0
                                && session.locator.routeIfExpectedHere(cursor.partition, cursor.leaderEpoch)
                                        instanceof Route route
                                && session.locator.staysHere(route));
    }

    /** Those that are still early at the end are refused rather than listed as empty. A session's are refused next time. */
    void giveUpOnEarlyCursors() {
        hasWaitedForEarlyCursors = true;
    }

    void examineQueuedCursors() {
        for (FetchCursor cursor; (cursor = session.nextQueued()) != null; ) {
            examine(cursor);
        }
    }

    private void examine(FetchCursor cursor) {
        if (cursor.result != null && cursor.result.isRefused()) {
            return;
        }
        boolean isNear = session.replicas != null && session.replicas.isInThisNodesRack();
        switch (session.locator.locate(cursor.partition, cursor.leaderEpoch, isNear)) {
            case Location.Here here when here.isLed() -> examineAsLeader(cursor, here);
            case Location.Here here -> examineAsFollower(cursor, here);
            case Location.Elsewhere(Errors error)
            when error == Errors.NOT_LEADER_OR_FOLLOWER && waitsForArrival(cursor) -> early.add(cursor);
            case Location.Elsewhere(Errors error) -> results.fail(results.portionOf(cursor), error);
            case Location.Unknown _ -> doubtful.add(results.portionOf(cursor));
        }
    }

    /**
     * A consumer that follows a hint is often here before the new epoch or the handoff has committed. A refusal could name
     * no newer leader, so it would back off and ask for metadata. One that was here already waits in the same way while its
     * partition passes between two of this node's journals.
     */
    private boolean waitsForArrival(FetchCursor cursor) {
        Route route = session.locator.routeIfExpectedHere(cursor.partition, cursor.leaderEpoch);
        if (route == null) {
            cursor.earlyUntilNanos = 0;
            return false;
        }
        boolean isAwaited = cursor.earlyUntilNanos != 0 && cursor.awaitedPiece == route.piece();
        if (!isAwaited && (cursor.watch == null || route.piece() != cursor.piece)) {
            cursor.awaitedPiece = route.piece();
            cursor.earlyUntilNanos = session.locator.clock().nanos()
                    + TimeUnit.MILLISECONDS.toNanos(session.locator.patienceMillis(route));
        }
        session.watches.attach(cursor, route);
        return cursor.earlyUntilNanos != 0 && session.locator.clock().nanos() - cursor.earlyUntilNanos < 0;
    }

    /** A referral gives no offsets, so it needs no proof of leadership. A consumer that is out of range is told so here. */
    private void examineAsLeader(FetchCursor cursor, Location.Here here) {
        int follower = session.replicas != null
                        && cursor.result == null
                        && cursor.offset >= here.startOffset()
                        && cursor.offset <= here.nextOffset()
                ? session.replicas.refer(here.route())
                : JournalRow.NOBODY;
        if (follower == JournalRow.NOBODY) {
            examine(cursor, here);
        } else {
            results.portionOf(cursor).referredTo = follower;
            results.noteRefusal();
        }
    }

    private void examineAsFollower(FetchCursor cursor, Location.Here here) {
        // First, so that the end of a proof that is seen here wakes the cursor.
        session.watches.attach(cursor, here.route());
        if (!here.journal().hasLedSince(arrival)) {
            followerWaits = followerWaits == null ? new FollowerWaits() : followerWaits;
            followerWaits.add(cursor, here.journal());
        } else if (here.journal().serves(here.route())) {
            examine(cursor, here);
        } else {
            results.fail(results.portionOf(cursor), Errors.NOT_LEADER_OR_FOLLOWER);
        }
    }

    /** Null unless some cursors are waiting. They are dealt with by {@link #settleFollowerWaits}. */
    @Nullable
    FollowerWaits followerWaits() {
        return followerWaits;
    }

    void settleFollowerWaits(FollowerWaits answered) {
        followerWaits = null;
        answered.forEach((cursor, isCurrent) -> {
            if (isCurrent) {
                session.enqueue(cursor);
            } else {
                results.fail(results.portionOf(cursor), Errors.NOT_LEADER_OR_FOLLOWER);
            }
        });
    }

    private void examine(FetchCursor cursor, Location.Here here) {
        cursor.earlyUntilNanos = 0;
        cursor.piece = here.route().piece();
        session.watches.attach(cursor, here.route()).arm();
        // If the leadership or the topic has changed since it was located, that news is still in the mailbox.
        long start = here.startOffset();
        long stable = here.stableOffset();
        long next = here.nextOffset();
        boolean isAtEnd = cursor.offset >= (readsCommitted ? stable : next) && !isBeyondEnd(cursor.offset, here, next);
        boolean noNews = isAtEnd
                && next == cursor.toldNextOffset
                && start == cursor.toldStartOffset
                && stable == cursor.toldStableOffset;
        boolean needsCheck = cursor.lastFetchedEpoch >= 0 && cursor.checkedInEpoch != here.epoch();
        if (noNews && !full && cursor.result == null && !needsCheck) {
            return;
        }
        FetchPartitionResult result = results.portionOf(cursor);
        if (result.source != null
                && result.source.topic().number() != here.topic().number()) {
            // The name has passed to another topic since this reply was begun.
            results.fail(result, Errors.NOT_LEADER_OR_FOLLOWER);
            return;
        }
        result.source = here;
        result.startOffset = start;
        result.nextOffset = next;
        result.stableOffset = stable;
        result.isAtEnd = isAtEnd;
        if (cursor.offset < start) {
            // Any that it has were gathered before the deletion, perhaps in a leadership that nobody will now confirm.
            result.discardRecords();
        }
        if (needsCheck) {
            checks = checks == null ? new DivergenceChecks(session.locator) : checks;
            checks.add(result, here);
        } else if (cursor.offset < start || isBeyondEnd(result.readOffset, here, next)) {
            doubtful.add(result);
        } else if (result.readOffset < result.visibleEnd()) {
            records.gather(result, here);
        }
    }

    /** A consumer that had read what an accepted loss took waits at its offset, which the next message will be above. */
    private boolean isBeyondEnd(long offset, Location.Here here, long end) {
        return offset > end
                && here.journal().gaps(here.pieceId()).skipBack(offset) > end
                && !session.locator.broker().cluster().mustJump(here.route());
    }

    /**
     * "No such topic" and "out of range" make a consumer give up its place, so a stale node must say neither. Nothing may
     * be examined until the answer has been given to {@link #settleDoubts}.
     */
    CompletableFuture<List<Location>> askAboutDoubts(Executor loop) {
        var questions = doubtful.stream()
                .map(result -> new PartitionLocator.Question(result.cursor.partition, result.cursor.leaderEpoch))
                .toList();
        var confirming = session.locator.confirming();
        return confirming.acrossMoves(questions, () -> confirming.locateForCertain(questions, loop), loop);
    }

    void settleDoubts(List<Location> locations) {
        for (int i = 0; i < doubtful.size(); i++) {
            settle(doubtful.get(i), locations.get(i));
        }
        doubtful.clear();
    }

    private void settle(FetchPartitionResult result, Location location) {
        if (!(location instanceof Location.Here here)) {
            results.fail(result, location.error());
        } else if (result.cursor.offset < here.startOffset()
                || isBeyondEnd(result.cursor.offset, here, here.nextOffset())) {
            results.fail(
                    result,
                    session.locator.isStillHere(here) ? Errors.OFFSET_OUT_OF_RANGE : Errors.NOT_LEADER_OR_FOLLOWER);
        } else if (isBeyondEnd(result.readOffset, here, here.nextOffset())) {
            // What it has gathered is no longer there.
            results.fail(result, Errors.NOT_LEADER_OR_FOLLOWER);
        } else {
            session.enqueue(result.cursor);
        }
    }

    /** Null unless some are waiting. Nothing may be examined until all have been given to {@link #settleChecks}. */
    @Nullable
    DivergenceChecks waitingChecks() {
        return checks == null || checks.isEmpty() ? null : checks;
    }

    void settleChecks(List<DivergenceChecks.Result> outcomes) {
        for (var result : outcomes) {
            FetchPartitionResult partitionResult = result.partitionResult();
            if (result.error() != Errors.NONE) {
                results.fail(partitionResult, result.error());
            } else if (result.divergence() != null) {
                partitionResult.divergence = result.divergence();
                results.noteRefusal();
            } else {
                partitionResult.cursor.checkedInEpoch = result.leaderEpoch();
                session.enqueue(partitionResult.cursor);
            }
        }
    }

    /** Words the reply, which takes the records over, and readies the cursors for the next fetch. */
    FetchResponseData finish(InFlightRequest request, int sessionId, boolean explainsDelays) {
        results.refuseWhereAbortsAreUnknown();
        putOffEarlyCursors();
        if (explainsDelays) {
            results.refuseWhatWouldSeemEmpty();
        }
        if (session.replicas != null) {
            results.referBackToLeaders();
        }
        if (results.servesAny()) {
            request.noteServed();
        }
        results.billReads(request.allowance());
        request.allowance().chargeItems(full ? 0 : results.results.size());
        results.carryCursorsOver(records);
        if (full) {
            // Some clients keep only the last of a topic's entries, so its partitions must stay together.
            results.results.sort(AS_LISTED);
        }
        return FetchReplies.of(results.results, sessionId, request.version(), session.locator);
    }

    /**
     * The reply to a full fetch may leave out no partition, but nothing is known of one that is arriving: what the client
     * last heard may be of any age, or of a deleted topic. Beside others' records it is listed without offsets, which spares
     * the client a pause. Otherwise it would seem to have nothing to read, so it is refused.
     */
    private void putOffEarlyCursors() {
        boolean hasRecords = !early.isEmpty() && results.results.stream().anyMatch(result -> result.records != null);
        for (FetchCursor cursor : early) {
            boolean isListedAsEmpty =
                    cursor.result == null ? full : cursor.result.records == null && !cursor.result.isRefused();
            if (cursor.earlyUntilNanos != 0 && hasWaitedForEarlyCursors && isListedAsEmpty) {
                results.fail(results.portionOf(cursor), Errors.NOT_LEADER_OR_FOLLOWER);
            } else if (cursor.earlyUntilNanos != 0 && cursor.result == null) {
                session.enqueue(cursor);
                if (full && hasRecords) {
                    results.portionOf(cursor);
                } else if (full) {
                    results.fail(results.portionOf(cursor), Errors.NOT_LEADER_OR_FOLLOWER);
                }
            }
        }
    }

    void close() {
        if (checks != null) {
            checks.cancel();
        }
        results.results.forEach(result -> result.cursor.result = null);
    }
}
