package quire.kafka.api.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.quota.ConnectionAllowance;
import quire.model.WatchedFuture;
import quire.spi.LeadershipWait;

/** The partitions that one reply lists so far, and the refusals and accounts that apply to all of them once they have been examined. */
final class FetchResults {
    final List<FetchPartitionResult> results = new ArrayList<>(1);

    private final FetchSession session;
    private final boolean readsCommitted;
    private boolean refusesAny;

    FetchResults(FetchSession session, boolean readsCommitted) {
        this.session = session;
        this.readsCommitted = readsCommitted;
    }

    boolean refusesAny() {
        return refusesAny;
    }

    /** For a referral or a divergence. */
    void noteRefusal() {
        refusesAny = true;
    }

    /** See {@link PartitionLocator#hasStoodDownFrom}. */
    boolean mustSendClientAway() {
        return refusesAny
                && results.stream().anyMatch(result -> session.locator.hasStoodDownFrom(result.cursor.partition));
    }

    boolean servesAny() {
        return refusesAny ? results.stream().anyMatch(result -> !result.isRefused()) : !results.isEmpty();
    }

    /** Has the next look try again for the records that there was no memory for. */
    void queueCursorsAgain() {
        results.forEach(result -> session.enqueue(result.cursor));
    }

    /**
     * librdkafka and older Java clients stay with a follower after an error, unless the leader has changed. So a consumer whose
     * metadata is good is referred back instead. One that ignores this gets the error next time.
     */
    void referBackToLeaders() {
        for (FetchPartitionResult result : results) {
            FetchCursor cursor = result.cursor;
            if ((result.error == Errors.NOT_LEADER_OR_FOLLOWER
                            || result.error == Errors.KAFKA_STORAGE_ERROR
                            || result.error == Errors.UNKNOWN_LEADER_EPOCH)
                    && session.locator.hint(cursor.partition, Errors.NOT_LEADER_OR_FOLLOWER)
                            instanceof PartitionLocator.LeaderHint leader
                    && leader.node().id() != session.locator.broker().nodeId()
                    && (cursor.leaderEpoch < 0 || cursor.leaderEpoch >= leader.epoch())) {
                cursor.wasSentToLeader = !cursor.wasSentToLeader;
                if (cursor.wasSentToLeader) {
                    fail(result, Errors.NONE);
                    result.referredTo = leader.node().id();
                }
            }
        }
    }

    FetchPartitionResult portionOf(FetchCursor cursor) {
        if (cursor.result == null) {
            cursor.result = new FetchPartitionResult(cursor, readsCommitted);
            results.add(cursor.result);
        }
        return cursor.result;
    }

    /** Nothing may be examined after this. Returns null unless the reply must wait, which is rare. The wait never fails. */
    @Nullable
    CompletableFuture<?> findAborts() {
        CompletableFuture<?> all = null;
        for (FetchPartitionResult result : results) {
            if (result.transactions != null && result.source instanceof Location.Here here) {
                var search = result.transactions.findAborts(here, result.readOffset);
                if (!search.isDone()) {
                    all = all == null ? search : WatchedFuture.allOf(all, search);
                }
            }
        }
        return all == null ? null : all.handle((_, _) -> true);
    }

    /** Clients retry, and keep their place. */
    void refuseWhereAbortsAreUnknown() {
        for (FetchPartitionResult result : results) {
            if (result.transactions != null && !result.transactions.areAbortsKnown()) {
                fail(result, Errors.KAFKA_STORAGE_ERROR);
            }
        }
    }

    /** Nothing may be examined after this. Unless the wait is over at once, {@link #refuseUnconfirmed} comes when it is. */
    void requireLeaderships(LeadershipWait wait) {
        refuseIfRevoked();
        for (FetchPartitionResult result : results) {
            if (!result.isRefused() && result.source instanceof Location.Here here) {
                wait.require(here.route().journal(), here.journal());
            }
        }
    }

    /** A fetch may have waited since before its login was revoked, and then gathered what was written after that was confirmed. */
    private void refuseIfRevoked() {
        if (!results.isEmpty() && session.locator.caller().isRevoked()) {
            results.forEach(result -> fail(result, Errors.NOT_LEADER_OR_FOLLOWER));
        }
    }

    void refuseUnconfirmed(LeadershipWait wait) {
        for (FetchPartitionResult result : results) {
            if (!result.isRefused()
                    && result.source instanceof Location.Here here
                    && wait.isInDoubt(here.route().journal(), here.journal())) {
                fail(result, Errors.NOT_LEADER_OR_FOLLOWER);
            }
        }
    }

    void fail(FetchPartitionResult result, Errors error) {
        result.error = error;
        result.discardRecords();
        result.startOffset = -1;
        result.nextOffset = -1;
        result.stableOffset = -1;
        refusesAny = true;
    }

    /** Whatever has kept a partition's messages out, a reply without any records would say that it has none. Clients retry. */
    void refuseWhatWouldSeemEmpty() {
        if (results.stream().anyMatch(result -> result.records != null)) {
            return;
        }
        for (FetchPartitionResult result : results) {
            if (result.isOwedRecords()) {
                boolean isMoving = result.cursor.earlyUntilNanos != 0;
                fail(result, isMoving ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.KAFKA_STORAGE_ERROR);
            }
        }
    }

    void billReads(ConnectionAllowance allowance) {
        for (FetchPartitionResult result : results) {
            if (result.records != null && result.source != null) {
                allowance.billRead(result.source.topic(), result.records.sizeInBytes());
            }
        }
    }

    /** Whatever was not quietly at its end is looked at again next time, starting with those that were passed over. */
    void carryCursorsOver(FetchRecordCollector records) {
        for (FetchPartitionResult result : results) {
            FetchCursor cursor = result.cursor;
            cursor.wasSentToLeader &= result.isRefused();
            cursor.toldStartOffset = result.startOffset;
            cursor.toldNextOffset = result.nextOffset;
            cursor.toldStableOffset = result.stableOffset;
            if (result.records == null && !result.isRefused() && !result.isAtEnd) {
                cursor.timesPassedOver += records.isStarved() ? 0 : 1;
                session.enqueue(cursor);
            } else {
                cursor.timesPassedOver = 0;
            }
        }
        for (FetchPartitionResult result : results) {
            if (result.records != null || result.isRefused()) {
                session.enqueue(result.cursor);
            }
        }
    }

    /** For a reply that won't be sent. */
    void discardRecords() {
        results.forEach(FetchPartitionResult::discardRecords);
    }
}
