package quire.simulator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchMetadata;
import quire.kafka.cluster.TopicIds;
import quire.kafka.compat.ClientSoftware;
import quire.model.entry.BatchBytes;

/**
 * Follows every partition with long polls, in a fetch session or without. In a session it names only what has changed, so a node
 * that misses a commit leaves it behind for good.
 */
final class WireConsumer extends WireClient {
    private record Position(long offset, int leaderEpoch) {}

    private static final class Session {
        Map<SimulatedPartition, Position> told = Map.of();
        int id = FetchMetadata.INVALID_SESSION_ID;
        int epoch;
        boolean isBusy;
    }

    private final short version;
    private final boolean usesSessions;
    private final int maxWaitMillis;
    private final int maxBytes;
    private final Map<SimulatedPartition, Long> offsets = new LinkedHashMap<>();
    private final Map<SimulatedPartition, Long> goals = new LinkedHashMap<>();
    private final Map<WireConnection, Session> sessions = new LinkedHashMap<>();

    /** Those that wait for a reply, or for the back-off after an error. */
    private final List<SimulatedPartition> asked = new ArrayList<>();

    private final List<SimulatedPartition> refused = new ArrayList<>();

    WireConsumer(SimulatedCluster cluster, RandomStream random) {
        super(cluster, random, ClientSoftware.JAVA_NAME);
        this.version = random.oneOf(List.of(11, 12, 17)).shortValue();
        this.usesSessions = random.chance(0.7);
        this.maxWaitMillis = (int) random.between(100, 3000);
        this.maxBytes = (int) random.between(3000, 1 << 20);
    }

    @Override
    void tryAgain() {
        cluster.partitions().forEach(partition -> offsets.putIfAbsent(partition, partition.history.startOffset()));
        offsets.keySet().removeIf(partition -> !isServed(partition));
        sessions.keySet().removeIf(connection -> !connection.isUsable());
        for (SimulatedPartition partition : offsets.keySet()) {
            if (refused.contains(partition) || !asked.contains(partition)) {
                askForLeader(partition);
            }
        }
        refused.clear();
        fetchWhereIdle();
    }

    @Override
    void finish() {
        offsets.keySet().forEach(partition -> goals.put(partition, partition.history.nextOffset()));
    }

    @Override
    Optional<String> unfinished() {
        return goals.keySet().stream()
                .filter(partition ->
                        offsets.get(partition) instanceof Long offset && offset < goals.getOrDefault(partition, 0L))
                .map(partition -> "no front end serves offset " + offsets.get(partition) + " of " + partition)
                .findFirst();
    }

    private void fetchWhereIdle() {
        Map<WireConnection, Map<SimulatedPartition, Position>> wanted = new LinkedHashMap<>();
        offsets.forEach((partition, offset) -> {
            if (!asked.contains(partition)
                    && !refused.contains(partition)
                    && connectionFor(partition) instanceof WireConnection connection) {
                wanted.computeIfAbsent(connection, _ -> new LinkedHashMap<>())
                        .put(partition, new Position(offset, leaderEpoch(partition)));
            }
        });
        wanted.forEach((connection, positions) -> {
            Session session = sessions.computeIfAbsent(connection, _ -> new Session());
            if (!session.isBusy) {
                fetch(connection, session, positions);
            }
        });
    }

    private void fetch(WireConnection connection, Session session, Map<SimulatedPartition, Position> positions) {
        FetchRequestData request = request(session, positions);
        Map<SimulatedPartition, Long> startsBefore = new LinkedHashMap<>();
        positions.keySet().forEach(partition -> startsBefore.put(partition, partition.history.startOffset()));
        session.told = positions;
        session.isBusy = true;
        asked.addAll(positions.keySet());
        Runnable onEnd = () -> {
            session.isBusy = false;
            asked.removeAll(positions.keySet());
        };
        world.note(() -> Trace.DETAIL + connection.process.node + " is asked " + request);
        connection.call(
                request,
                version,
                (maxWaitMillis + 10_000) * World.MILLI,
                reply -> {
                    onEnd.run();
                    onReply(connection.process.node, session, startsBefore, (FetchResponseData) reply);
                    world.after(random.between(100, 50 * World.MILLI), this::fetchWhereIdle);
                },
                onEnd);
    }

    private FetchRequestData request(Session session, Map<SimulatedPartition, Position> positions) {
        boolean isFull = session.id == FetchMetadata.INVALID_SESSION_ID;
        var request = new FetchRequestData()
                .setMaxWaitMs(maxWaitMillis)
                .setMinBytes(1)
                .setMaxBytes(maxBytes)
                .setSessionId(session.id)
                .setSessionEpoch(usesSessions ? session.epoch : FetchMetadata.FINAL_EPOCH);
        positions.forEach((partition, position) -> {
            if (isFull || !position.equals(session.told.get(partition))) {
                request.topics()
                        .add(new FetchTopic()
                                .setTopic(partition.topic().name())
                                .setTopicId(TopicIds.of(partition.topic()))
                                .setPartitions(List.of(new FetchPartition()
                                        .setPartition(partition.index())
                                        .setFetchOffset(position.offset())
                                        .setCurrentLeaderEpoch(position.leaderEpoch())
                                        .setPartitionMaxBytes(maxBytes))));
            }
        });
        for (SimulatedPartition partition : session.told.keySet()) {
            if (!isFull && !positions.containsKey(partition)) {
                request.forgottenTopicsData()
                        .add(new ForgottenTopic()
                                .setTopic(partition.topic().name())
                                .setTopicId(TopicIds.of(partition.topic()))
                                .setPartitions(List.of(partition.index())));
            }
        }
        return request;
    }

    private void onReply(
            SimulatedNode node, Session session, Map<SimulatedPartition, Long> startsBefore, FetchResponseData reply) {
        world.reachIf(session.epoch > 0 && !reply.responses().isEmpty(), Situation.FETCH_SESSION_CONTINUED);
        session.id = reply.errorCode() == Errors.NONE.code() ? reply.sessionId() : FetchMetadata.INVALID_SESSION_ID;
        session.epoch =
                session.id == FetchMetadata.INVALID_SESSION_ID ? FetchMetadata.INITIAL_EPOCH : session.epoch + 1;
        for (var topic : reply.responses()) {
            for (var answer : topic.partitions()) {
                var asked = startsBefore.entrySet().stream()
                        .filter(each -> each.getKey().isOf(topic.topic(), topic.topicId())
                                && each.getKey().index() == answer.partitionIndex())
                        .findFirst()
                        .orElseThrow(() -> world.violation(
                                "%s answered for a partition that it wasn't asked about: %s", node, topic));
                if (isServed(asked.getKey()) && offsets.get(asked.getKey()) instanceof Long offset) {
                    onAnswer(node, asked.getKey(), offset, asked.getValue(), answer);
                }
            }
        }
    }

    /** @param startBefore the partition's when the request was sent */
    private void onAnswer(
            SimulatedNode node,
            SimulatedPartition partition,
            long offset,
            long startBefore,
            FetchResponseData.PartitionData answer) {
        PartitionHistory history = partition.history;
        learnLeader(
                partition,
                answer.currentLeader().leaderId(),
                answer.currentLeader().leaderEpoch());
        switch (Errors.forCode(answer.errorCode())) {
            case NONE -> {
                List<byte[]> batches = LeaderQueries.split(
                        answer.records() instanceof MemoryRecords records ? records.buffer() : ByteBuffer.allocate(0));
                history.checkRead(node, offset, batches);
                long next = batches.isEmpty() ? offset : new BatchBytes(batches.getLast()).endOffset();
                if (answer.highWatermark() > history.nextOffset()
                        || (!batches.isEmpty() && (offset < startBefore || answer.highWatermark() < next))) {
                    throw world.violation(
                            "%s served offsets %d..%d of %s as ending at %d, though it had %d..%d",
                            node, offset, next, partition, answer.highWatermark(), startBefore, history.nextOffset());
                }
                offsets.put(partition, next);
            }
            case OFFSET_OUT_OF_RANGE -> {
                if (offset >= history.startOffset()) {
                    throw world.violation("%s called offset %d of %s out of range", node, offset, partition);
                }
                offsets.put(partition, history.startOffset());
            }
            case NOT_LEADER_OR_FOLLOWER,
                    FENCED_LEADER_EPOCH,
                    UNKNOWN_LEADER_EPOCH,
                    KAFKA_STORAGE_ERROR,
                    OFFSET_NOT_AVAILABLE,
                    REPLICA_NOT_AVAILABLE -> refused.add(partition);
            default ->
                throw world.violation(
                        "%s answered a fetch of %s with %s", node, partition, Errors.forCode(answer.errorCode()));
        }
    }
}
