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
    final List<FetchPartitionResult> portions = new ArrayList<>(1);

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
                && portions.stream().anyMatch(portion -> session.directory.hasStoodDownFrom(portion.cursor.partition));
    }

    boolean servesAny() {
        return refusesAny ? portions.stream().anyMatch(portion -> !portion.isRefused()) : !portions.isEmpty();
    }

    /** Has the next look try again for the records that there was no memory for. */
    void queueCursorsAgain() {
        portions.forEach(portion -> session.enqueue(portion.cursor));
    }

    /**
     * librdkafka and older Java clients stay with a follower after an error, unless the leader has changed. So a consumer whose
     * metadata is good is referred back instead. One that ignores this gets the error next time.
     */
    void referBackToLeaders() {
        for (FetchPartitionResult portion : portions) {
            FetchCursor cursor = portion.cursor;
            if ((portion.error == Errors.NOT_LEADER_OR_FOLLOWER
                            || portion.error == Errors.KAFKA_STORAGE_ERROR
                            || portion.error == Errors.UNKNOWN_LEADER_EPOCH)
                    && session.directory.hint(cursor.partition, Errors.NOT_LEADER_OR_FOLLOWER)
                            instanceof PartitionLocator.LeaderHint leader
                    && leader.node().id() != session.directory.broker().nodeId()
                    && (cursor.leaderEpoch < 0 || cursor.leaderEpoch >= leader.epoch())) {
                cursor.wasSentToLeader = !cursor.wasSentToLeader;
                if (cursor.wasSentToLeader) {
                    fail(portion, Errors.NONE);
                    portion.referredTo = leader.node().id();
                }
            }
        }
    }

    FetchPartitionResult portionOf(FetchCursor cursor) {
        if (cursor.portion == null) {
            cursor.portion = new FetchPartitionResult(cursor, readsCommitted);
            portions.add(cursor.portion);
        }
        return cursor.portion;
    }

    /** Nothing may be examined after this. Returns null unless the reply must wait, which is rare. The wait never fails. */
    @Nullable
    CompletableFuture<?> findAborts() {
        CompletableFuture<?> all = null;
        for (FetchPartitionResult portion : portions) {
            if (portion.transactions != null && portion.source instanceof Location.Here here) {
                var search = portion.transactions.findAborts(here, portion.readOffset);
                if (!search.isDone()) {
                    all = all == null ? search : WatchedFuture.allOf(all, search);
                }
            }
        }
        return all == null ? null : all.handle((_, _) -> true);
    }

    /** Clients retry, and keep their place. */
    void refuseWhereAbortsAreUnknown() {
        for (FetchPartitionResult portion : portions) {
            if (portion.transactions != null && !portion.transactions.areAbortsKnown()) {
                fail(portion, Errors.KAFKA_STORAGE_ERROR);
            }
        }
    }

    /** Nothing may be examined after this. Unless the wait is over at once, {@link #refuseUnconfirmed} comes when it is. */
    void requireLeaderships(LeadershipWait wait) {
        for (FetchPartitionResult portion : portions) {
            if (!portion.isRefused() && portion.source instanceof Location.Here here) {
                wait.require(here.route().journal(), here.journal());
            }
        }
    }

    void refuseUnconfirmed(LeadershipWait wait) {
        for (FetchPartitionResult portion : portions) {
            if (!portion.isRefused()
                    && portion.source instanceof Location.Here here
                    && wait.isInDoubt(here.route().journal(), here.journal())) {
                fail(portion, Errors.NOT_LEADER_OR_FOLLOWER);
            }
        }
    }

    void fail(FetchPartitionResult portion, Errors error) {
        portion.error = error;
        portion.discardRecords();
        portion.startOffset = -1;
        portion.nextOffset = -1;
        portion.stableOffset = -1;
        refusesAny = true;
    }

    /** Whatever has kept a partition's messages out, a reply without any records would say that it has none. Clients retry. */
    void refuseWhatWouldSeemEmpty() {
        if (portions.stream().anyMatch(portion -> portion.records != null)) {
            return;
        }
        for (FetchPartitionResult portion : portions) {
            if (portion.isOwedRecords()) {
                boolean isMoving = portion.cursor.earlyUntilNanos != 0;
                fail(portion, isMoving ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.KAFKA_STORAGE_ERROR);
            }
        }
    }

    void billReads(ConnectionAllowance allowance) {
        for (FetchPartitionResult portion : portions) {
            if (portion.records != null && portion.source != null) {
                allowance.billRead(portion.source.topic(), portion.records.sizeInBytes());
            }
        }
    }

    /** Whatever was not quietly at its end is looked at again next time, starting with those that were passed over. */
    void carryCursorsOver(FetchRecordCollector harvest) {
        for (FetchPartitionResult portion : portions) {
            FetchCursor cursor = portion.cursor;
            cursor.wasSentToLeader &= portion.isRefused();
            cursor.toldStartOffset = portion.startOffset;
            cursor.toldNextOffset = portion.nextOffset;
            cursor.toldStableOffset = portion.stableOffset;
            if (portion.records == null && !portion.isRefused() && !portion.isAtEnd) {
                cursor.timesPassedOver += harvest.isStarved() ? 0 : 1;
                session.enqueue(cursor);
            } else {
                cursor.timesPassedOver = 0;
            }
        }
        for (FetchPartitionResult portion : portions) {
            if (portion.records != null || portion.isRefused()) {
                session.enqueue(portion.cursor);
            }
        }
    }

    /** For a reply that won't be sent. */
    void discardRecords() {
        portions.forEach(FetchPartitionResult::discardRecords);
    }
}
