package quire.kafka.api.fetch;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;
import quire.kafka.acl.LoginRights;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.compat.ConsumerProfile;
import quire.kafka.compat.FragileClients;
import quire.kafka.net.Endpoint;
import quire.kafka.net.InFlightRequest;
import quire.kafka.quota.ConnectionAllowance;

/**
 * The partitions that one connection fetches (KIP-227).
 *
 * <p>A session lives and dies with its connection, so it needs no lock and no eviction, and nobody else can name it.
 * Clients start a new one after reconnecting anyway. The cursors are kept even for a client that uses no session, since
 * its next request nearly always lists the same partitions.
 */
final class FetchSession implements Endpoint {
    /** Every connection may keep this many cursors. More come from an allowance that the node's connections share. */
    private static final int FREE_CURSORS = 16;

    private static final int FIRST_VERSION_WITH_TOPIC_IDS = 13;

    final PartitionLocator locator;
    final PartitionWatches watches;
    final EmptyReply emptyReply;
    private final CursorAllowance allowance;
    private Map<PartitionRef, FetchCursor> cursors = new HashMap<>(2);
    /** The cursors that may have something to report, longest waiting first. */
    private Queue<FetchCursor> queue = new ArrayDeque<>(2);

    private int id = FetchMetadata.INVALID_SESSION_ID;
    private int expectedEpoch;
    private boolean usesTopicIds;
    private int generation;
    private @Nullable LoginRights rights;
    private int borrowedCursors;
    private boolean expectsNewPartition;

    private @Nullable DelayedFetch poll;

    /** Null unless the consumer has named a rack that some node is in. */
    @Nullable
    ReplicaChoice replicas;

    FetchSession(PartitionLocator locator, PartitionWatches watches, EmptyReply emptyReply, CursorAllowance allowance) {
        this.locator = locator;
        this.watches = watches;
        this.emptyReply = emptyReply;
        this.allowance = allowance;
    }

    @Override
    public void serve(InFlightRequest inFlight, ByteBuffer body) {
        FetchRequestData request = inFlight.parse(new FetchRequestData(), body);
        int listed = checkAndCountPartitions(request);
        inFlight.releaseRequest();
        int epoch = request.sessionEpoch();
        boolean full = epoch == FetchMetadata.INITIAL_EPOCH || epoch == FetchMetadata.FINAL_EPOCH;
        boolean hasTopicIds = inFlight.version() >= FIRST_VERSION_WITH_TOPIC_IDS;
        Errors refusal = full ? Errors.NONE : checkContinuation(request, hasTopicIds);
        if (refusal != Errors.NONE) {
            inFlight.reply(new FetchResponseData().setErrorCode(refusal.code()));
            return;
        }
        if (!full) {
            update(request);
        } else if (!tryRestart(request, listed - cursors.size())) {
            // Old versions have no error for a whole fetch, and every client waits a little before it reconnects.
            inFlight.finishWithoutReply();
            inFlight.dismissClient();
            return;
        }
        noteRack(request.rackId(), inFlight);
        var _ = FragileClients.pinTopics(
                inFlight, locator.broker(), request.topics(), topic -> locator.topic(topic.topic(), topic.topicId()));
        expectedEpoch = FetchMetadata.nextEpoch(epoch);
        usesTopicIds = hasTopicIds;
        boolean affordable =
                settleBorrowing() && (cursors.size() <= FREE_CURSORS || cursors.size() <= inFlight.maxItemsOnLoop());
        if (!affordable && !full) {
            clear();
            inFlight.reply(new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code()));
            return;
        }
        if (!affordable) {
            id = FetchMetadata.INVALID_SESSION_ID;
            startAnywhereIfDue();
        }
        poll = new DelayedFetch(this, inFlight, request, id, full, affordable);
        takeOnDebts(inFlight.allowance(), request);
        poll.start();
        if (expectsNewPartition) {
            expectsNewPartition = false;
            hurry();
        }
    }

    private void noteRack(String rack, InFlightRequest request) {
        if (replicas == null || !replicas.rack.equals(rack)) {
            boolean isKnown = !rack.isEmpty()
                    && locator.topology().nodes().values().stream()
                            .anyMatch(node -> node.rack().equals(rack));
            replicas = isKnown
                    ? new ReplicaChoice(
                            rack,
                            ConsumerProfile.leavesADeadFollower(request),
                            locator.broker(),
                            locator.clock()::nanos)
                    : null;
        }
    }

    private void takeOnDebts(ConnectionAllowance payer, FetchRequestData request) {
        if (payer.followsTopics()) {
            for (var topic : request.topics()) {
                payer.takeOnDebt(ApiKeys.FETCH, locator.topic(topic.topic(), topic.topicId()));
            }
        }
    }

    private static int checkAndCountPartitions(FetchRequestData request) {
        int count = 0;
        for (var topic : request.topics()) {
            if (PartitionRef.isOverlong(topic.topic())) {
                throw new InvalidRequestException(
                        "no topic's name has " + topic.topic().length() + " characters");
            }
            count += topic.partitions().size();
        }
        return count;
    }

    private Errors checkContinuation(FetchRequestData request, boolean hasTopicIds) {
        if (id == FetchMetadata.INVALID_SESSION_ID || request.sessionId() != id) {
            return Errors.FETCH_SESSION_ID_NOT_FOUND;
        }
        // Its cursors know only a name or only an id, and a client silently ignores records that come under neither.
        if (hasTopicIds != usesTopicIds) {
            return Errors.FETCH_SESSION_TOPIC_ID_ERROR;
        }
        return request.sessionEpoch() == expectedEpoch ? Errors.NONE : Errors.INVALID_FETCH_SESSION_EPOCH;
    }

    /** Returns false if other fetches have left no memory for so many more cursors, even briefly. */
    private boolean tryRestart(FetchRequestData request, int growth) {
        if (growth <= FREE_CURSORS) {
            restart(request);
        } else if (allowance.tryOverdraw(tenant(), growth)) {
            restart(request);
            allowance.giveBack(tenant(), growth); // What is really kept is borrowed next.
        } else {
            return false;
        }
        return true;
    }

    private void restart(FetchRequestData request) {
        id = request.sessionEpoch() == FetchMetadata.INITIAL_EPOCH
                ? locator.clock().random().nextInt(1, Integer.MAX_VALUE)
                : FetchMetadata.INVALID_SESSION_ID;
        generation++;
        // The client chooses the order, but not all clients rotate it to be fair to their partitions.
        for (int left = queue.size(); left > 0; left--) {
            FetchCursor cursor = queue.remove();
            cursor.queued = false;
            if (cursor.isOverdue() && !cursor.forgotten) {
                enqueue(cursor);
            }
        }
        if (listPartitions(request) < cursors.size()) {
            cursors.values().removeIf(cursor -> cursor.generation != generation && retire(cursor));
        }
    }

    private void update(FetchRequestData request) {
        listPartitions(request);
        for (var topic : request.forgottenTopicsData()) {
            for (int index : topic.partitions()) {
                FetchCursor cursor = cursors.remove(new PartitionRef(topic.topic(), topic.topicId(), index));
                if (cursor != null) {
                    retire(cursor);
                }
            }
        }
    }

    /** Returns how many of them are new to this generation. */
    private int listPartitions(FetchRequestData request) {
        int listed = 0;
        for (var topic : request.topics()) {
            for (var wanted : topic.partitions()) {
                var partition = new PartitionRef(topic.topic(), topic.topicId(), wanted.partition());
                FetchCursor cursor = cursors.get(partition);
                if (cursor == null) {
                    cursor = new FetchCursor(this, partition);
                    cursors.put(partition, cursor);
                }
                if (cursor.offset != wanted.fetchOffset() || cursor.lastFetchedEpoch != wanted.lastFetchedEpoch()) {
                    cursor.lastFetchedEpoch = wanted.lastFetchedEpoch();
                    cursor.checkedInEpoch = 0;
                    cursor.offset = wanted.fetchOffset();
                    cursor.timesPassedOver = 0;
                }
                cursor.maxBytes = Math.max(0, wanted.partitionMaxBytes());
                cursor.leaderEpoch = wanted.currentLeaderEpoch();
                if (cursor.generation != generation) {
                    cursor.generation = generation;
                    cursor.listedAt = listed++;
                }
                enqueue(cursor);
            }
        }
        return listed;
    }

    /** Without cursors that last, nothing tells which partitions were passed over. So now and then any may go first. */
    private void startAnywhereIfDue() {
        if (generation % (FetchCursor.MAX_TIMES_PASSED_OVER + 1) == 0) {
            for (int skipped = locator.clock().random().nextInt(queue.size() + 1); skipped > 0; skipped--) {
                queue.add(queue.remove());
            }
        }
    }

    private boolean retire(FetchCursor cursor) {
        watches.detach(cursor);
        cursor.forgotten = true;
        return true;
    }

    /** Returns false if the node can't spare the memory to keep these cursors. */
    private boolean settleBorrowing() {
        int more = Math.max(0, cursors.size() - FREE_CURSORS) - borrowedCursors;
        borrowedCursors += more;
        if (more < 0) {
            allowance.giveBack(tenant(), -more);
        }
        return more <= 0 || allowance.borrow(tenant(), more);
    }

    private @Nullable String tenant() {
        return locator.caller().tenant();
    }

    void enqueue(FetchCursor cursor) {
        if (!cursor.queued) {
            cursor.queued = true;
            queue.add(cursor);
        }
    }

    boolean hasQueued() {
        queueAllIfRightsChanged();
        return !queue.isEmpty();
    }

    @Nullable
    FetchCursor nextQueued() {
        queueAllIfRightsChanged();
        for (FetchCursor cursor; (cursor = queue.poll()) != null; ) {
            cursor.queued = false;
            if (!cursor.forgotten) {
                return cursor;
            }
        }
        return null;
    }

    /** Even a partition that has no news is refused then, and what has been gathered from it is dropped. */
    @SuppressWarnings("ReferenceEquality")
    private void queueAllIfRightsChanged() {
        LoginRights current = locator.caller().rights();
        if (current != rights) {
            rights = current;
            cursors.values().forEach(this::enqueue);
        }
    }

    /** Something has happened to the cursor's partition. */
    void wake(FetchCursor cursor) {
        enqueue(cursor);
        if (poll != null) {
            poll.wake();
        }
    }

    void pollEnded(InFlightRequest request, boolean keepCursors) {
        poll = null;
        if (!keepCursors) {
            // Its next fetch waits in its socket, where it takes none of the node's memory.
            request.pauseItsKind(
                    allowance.reserveRelisting(cursors.size(), locator.clock().nanos()));
            clear();
        }
    }

    @Override
    public void hurry() {
        if (poll != null) {
            poll.hurry();
        }
    }

    /**
     * The consumer sends its next fetch before it has the answer, and so without the partition that it asked about. If that
     * fetch were parked, a partition that has just moved here would go unread for a whole long poll.
     */
    @Override
    public void onEpochQuestion() {
        expectsNewPartition = true;
    }

    @Override
    public void closed() {
        if (poll != null) {
            poll.abandon();
        }
        clear();
    }

    private void clear() {
        cursors.values().forEach(this::retire);
        cursors = new HashMap<>(2);
        queue = new ArrayDeque<>(2);

        id = FetchMetadata.INVALID_SESSION_ID;
        settleBorrowing();
    }
}
