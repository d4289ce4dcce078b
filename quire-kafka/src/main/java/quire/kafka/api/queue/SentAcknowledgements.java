package quire.kafka.api.queue;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareRequestMetadata;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.Deliveries;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionRef;
import quire.model.WatchedFuture;
import quire.model.metadata.Route;

/** The acknowledgements in one ShareFetch or ShareAcknowledge request, and what became of each partition's. */
final class SentAcknowledgements {
    /** By their numbers in the protocol. */
    private static final List<Acknowledgement.Type> TYPES = List.of(
            Acknowledgement.Type.GAP,
            Acknowledgement.Type.ACCEPT,
            Acknowledgement.Type.RELEASE,
            Acknowledgement.Type.REJECT,
            Acknowledgement.Type.RENEW);

    private final Map<PartitionRef, List<Acknowledgement>> valid = new LinkedHashMap<>(2);
    private final Map<PartitionRef, Errors> results = new LinkedHashMap<>(2);
    private final boolean mayRenew;

    private SentAcknowledgements(boolean mayRenew) {
        this.mayRenew = mayRenew;
    }

    /** Throws the error for a request that is invalid as a whole. */
    static SentAcknowledgements of(ShareFetchRequestData request) {
        var sent = new SentAcknowledgements(request.isRenewAck());
        for (var topic : request.topics()) {
            for (var partition : topic.partitions()) {
                var named = new PartitionRef("", topic.topicId(), partition.partitionIndex());
                partition
                        .acknowledgementBatches()
                        .forEach(batch ->
                                sent.add(named, batch.firstOffset(), batch.lastOffset(), batch.acknowledgeTypes()));
            }
        }
        if (request.shareSessionEpoch() == ShareRequestMetadata.INITIAL_EPOCH
                && !(sent.valid.isEmpty() && sent.results.isEmpty())) {
            throw Errors.INVALID_REQUEST.exception("A session's first request can't acknowledge anything.");
        }
        if (request.isRenewAck()
                && (request.maxRecords() | request.maxBytes() | request.minBytes() | request.maxWaitMs()) != 0) {
            throw Errors.INVALID_REQUEST.exception("A request that renews locks can't fetch.");
        }
        return sent;
    }

    static SentAcknowledgements of(ShareAcknowledgeRequestData request) {
        var sent = new SentAcknowledgements(request.isRenewAck());
        for (var topic : request.topics()) {
            for (var partition : topic.partitions()) {
                var named = new PartitionRef("", topic.topicId(), partition.partitionIndex());
                partition
                        .acknowledgementBatches()
                        .forEach(batch ->
                                sent.add(named, batch.firstOffset(), batch.lastOffset(), batch.acknowledgeTypes()));
                sent.results.putIfAbsent(named, Errors.NONE);
            }
        }
        return sent;
    }

    private void add(PartitionRef partition, long first, long last, List<Byte> types) {
        if (results.get(partition) == Errors.INVALID_REQUEST) {
            return;
        }
        List<Acknowledgement> runs = valid.computeIfAbsent(partition, _ -> new ArrayList<>(1));
        boolean isInOrder =
                first >= (runs.isEmpty() ? 0 : runs.getLast().to()) && first <= last && last < Long.MAX_VALUE;
        if (!isInOrder
                || (types.size() != 1 && types.size() != last - first + 1)
                || !tryAddRuns(first, last, types, runs)) {
            valid.remove(partition);
            results.put(partition, Errors.INVALID_REQUEST);
        }
    }

    private boolean tryAddRuns(long first, long last, List<Byte> types, List<Acknowledgement> runs) {
        long from = first;
        for (int i = 0; i < types.size(); i++) {
            byte code = types.get(i);
            // Nobody can hold the locks for more runs than this.
            if (code < 0
                    || code >= TYPES.size()
                    || (TYPES.get(code) == Acknowledgement.Type.RENEW && !mayRenew)
                    || runs.size() == Deliveries.MAX_UNFINISHED) {
                return false;
            }
            boolean isLast = i == types.size() - 1;
            if (isLast || types.get(i + 1) != code) {
                runs.add(new Acknowledgement(from, (isLast ? last : first + i) + 1, TYPES.get(code)));
                from = runs.getLast().to();
            }
        }
        return true;
    }

    Set<PartitionRef> partitions() {
        return valid.keySet();
    }

    /** Completes, perhaps on the engine thread, once {@link #results} are known. */
    CompletableFuture<Void> submit(QueueDesk desk, QueueWorker worker, Whereabouts whereabouts) {
        if (valid.isEmpty()) {
            return WatchedFuture.completedFuture(null);
        }
        Map<PartitionRef, CompletableFuture<QueueResult>> pending = new LinkedHashMap<>(2);
        valid.forEach((partition, runs) -> {
            Location location = whereabouts.locate(partition);
            if (whereabouts.routeForAcknowledging(partition, location) instanceof Route route) {
                pending.put(partition, desk.acknowledge(worker, route.partitionId(), runs));
            } else {
                results.put(partition, location.error());
            }
        });
        valid.clear();
        return WatchedFuture.allOf(pending.values().toArray(CompletableFuture[]::new))
                .thenRun(() -> pending.forEach((partition, result) -> results.put(partition, errorFor(result.join()))));
    }

    Map<PartitionRef, Errors> results() {
        return results;
    }

    static Errors errorFor(QueueResult result) {
        return switch (result) {
            case OK -> Errors.NONE;
            case UNAVAILABLE -> Errors.KAFKA_STORAGE_ERROR;
            case NOT_LEADER -> Errors.NOT_LEADER_OR_FOLLOWER;
            case NO_QUEUE, TOO_MANY -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case NOT_LOCKED, NO_RENEWALS -> Errors.INVALID_RECORD_STATE;
        };
    }
}
