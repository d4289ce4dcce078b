package quire.simulator;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.kafka.cluster.TopicIds;
import quire.kafka.compat.ClientSoftware;
import quire.model.Outcome;

/**
 * Sends Produce requests. With idempotence it retries as an {@link IdempotentProducer} does, and all tries of a batch are one {@link
 * Attempt}, since they have the same bytes. Without, it tries each batch once.
 */
final class WireProducer extends WireClient {
    enum Mode {
        IDEMPOTENT,
        PLAIN,
        WITHOUT_REPLIES
    }

    private static final int MAX_IN_FLIGHT = 5;

    /** One partition's batches, oldest first. */
    private static final class Line {
        final List<Batch> batches = new ArrayList<>();
        int nextSequence;
        boolean isBackingOff;

        @Nullable
        WireConnection lastAcknowledgedOn;

        long lastOffset;
    }

    private static final class Batch {
        final SimulatedPartition partition;
        final Line line;
        final Attempt.Content content;

        @Nullable
        Attempt attempt;

        boolean isInFlight;

        Batch(SimulatedPartition partition, Line line, Attempt.Content content) {
            this.partition = partition;
            this.line = line;
            this.content = content;
        }
    }

    private final Mode mode;
    private final IdempotentProducer.Kind kind;
    private final long id;
    private final short version;
    private final int timeoutMillis;
    private final Map<SimulatedPartition, Line> lines = new LinkedHashMap<>();

    /** @param id even, since the checker expects digests of odd ones' batches */
    WireProducer(SimulatedCluster cluster, RandomStream random, Mode mode, IdempotentProducer.Kind kind, long id) {
        super(cluster, random, kind == IdempotentProducer.Kind.JAVA ? ClientSoftware.JAVA_NAME : "librdkafka");
        this.mode = mode;
        this.kind = kind;
        this.id = id;
        this.version = random.oneOf(kind == IdempotentProducer.Kind.JAVA ? List.of(9, 12, 13) : List.of(7, 10))
                .shortValue();
        this.timeoutMillis = (int) random.between(1000, 15_000);
    }

    /** Does nothing while its batches pile up. */
    void offer(SimulatedPartition partition, String text, int records) {
        Line line = lines.computeIfAbsent(partition, _ -> new Line());
        if (line.batches.size() < 2 * MAX_IN_FLIGHT && isServed(partition)) {
            var content = mode == Mode.IDEMPOTENT
                    ? new Attempt.Content(text, records, id, line.nextSequence)
                    : new Attempt.Content(text, records, -1, -1);
            line.batches.add(new Batch(partition, line, content));
            line.nextSequence += records;
            if (random.chance(0.2)) {
                askForLeader(partition);
            }
            world.after(0, this::sendWhatMayGo);
        }
    }

    @Override
    void tryAgain() {
        lines.forEach((partition, line) -> {
            line.isBackingOff = false;
            if (!isServed(partition)) {
                List.copyOf(line.batches).forEach(batch -> end(batch, AppendResult.refused(Outcome.TIMED_OUT)));
            } else if (!line.batches.isEmpty()) {
                askForLeader(partition);
            }
        });
        sendWhatMayGo();
    }

    /** A batch that isn't retried has nothing to show by waiting. */
    @Override
    void finish() {
        if (mode != Mode.IDEMPOTENT) {
            lines.values().forEach(line -> line.batches.removeIf(batch -> !batch.isInFlight));
        }
    }

    @Override
    Optional<String> unfinished() {
        return lines.entrySet().stream()
                .filter(each -> !each.getValue().batches.isEmpty())
                .map(each -> "a front end takes no writes of producer " + id + " to " + each.getKey())
                .findFirst();
    }

    private void sendWhatMayGo() {
        Map<Line, Boolean> wasDrained = new LinkedHashMap<>();
        lines.values()
                .forEach(line -> wasDrained.put(line, line.batches.stream().noneMatch(batch -> batch.isInFlight)));
        Map<WireConnection, List<Batch>> requests = new LinkedHashMap<>();
        do {
            requests.clear();
            wasDrained.forEach((line, isDrained) -> {
                if (next(line, isDrained) instanceof Batch batch
                        && connectionFor(batch.partition) instanceof WireConnection connection
                        && connection.unanswered() < MAX_IN_FLIGHT) {
                    requests.computeIfAbsent(connection, _ -> new ArrayList<>()).add(batch);
                }
            });
            requests.forEach(this::send);
        } while (!requests.isEmpty());
    }

    private @Nullable Batch next(Line line, boolean isDrained) {
        for (Batch batch : line.batches) {
            if (!batch.isInFlight) {
                boolean mayRetry = kind == IdempotentProducer.Kind.JAVA ? batch == line.batches.getFirst() : isDrained;
                return !line.isBackingOff && (batch.attempt == null || mayRetry) && isServed(batch.partition)
                        ? batch
                        : null;
            }
        }
        return null;
    }

    private void send(WireConnection connection, List<Batch> batches) {
        var request = new ProduceRequestData()
                .setAcks((short) (mode == Mode.WITHOUT_REPLIES ? 0 : -1))
                .setTimeoutMs(timeoutMillis);
        Map<String, TopicProduceData> topics = new LinkedHashMap<>();
        for (Batch batch : batches) {
            if (batch.attempt == null) {
                batch.attempt = batch.partition.attemptOverTheWire(connection.process.node, batch.content);
            }
            batch.isInFlight = true;
            world.note(() -> Trace.DETAIL + batch.attempt + " is sent to the front end of " + connection.process.node);
            var topic = batch.partition.topic();
            topics.computeIfAbsent(
                            topic.name(),
                            name -> new TopicProduceData().setName(name).setTopicId(TopicIds.of(topic)))
                    .partitionData()
                    .add(new PartitionProduceData()
                            .setIndex(batch.partition.index())
                            .setRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(batch.attempt.toBatch()))));
        }
        topics.values().forEach(request.topicData()::add);
        Runnable onLoss = () -> batches.forEach(batch -> onFailure(batch, Outcome.TIMED_OUT));
        if (mode == Mode.WITHOUT_REPLIES) {
            connection.tell(request, version);
            onLoss.run();
            return;
        }
        connection.call(
                request,
                version,
                timeoutMillis * World.MILLI,
                reply -> {
                    batches.forEach(batch ->
                            onAnswer(connection, batch, answerFor(batch.partition, (ProduceResponseData) reply)));
                    world.after(0, this::sendWhatMayGo);
                },
                onLoss);
    }

    private PartitionProduceResponse answerFor(SimulatedPartition partition, ProduceResponseData reply) {
        return reply.responses().stream()
                .filter(topic -> partition.isOf(topic.name(), topic.topicId()))
                .flatMap(topic -> topic.partitionResponses().stream())
                .filter(answer -> answer.index() == partition.index())
                .findFirst()
                .orElseThrow(() -> world.violation("a reply says nothing of %s", partition));
    }

    private void onAnswer(WireConnection connection, Batch batch, PartitionProduceResponse answer) {
        Errors error = Errors.forCode(answer.errorCode());
        learnLeader(
                batch.partition,
                answer.currentLeader().leaderId(),
                answer.currentLeader().leaderEpoch());
        switch (error) {
            case NONE -> {
                checkOrder(connection, batch, answer.baseOffset());
                end(batch, new AppendResult(Outcome.OK, answer.baseOffset(), answer.logStartOffset()));
            }
            case DUPLICATE_SEQUENCE_NUMBER -> end(batch, AppendResult.refused(Outcome.ALREADY_STORED));
            case NOT_LEADER_OR_FOLLOWER, REQUEST_TIMED_OUT -> onFailure(batch, Outcome.TIMED_OUT);
            case NOT_ENOUGH_REPLICAS, LEADER_NOT_AVAILABLE, KAFKA_STORAGE_ERROR ->
                onFailure(batch, Outcome.UNAVAILABLE);
            default -> {
                if (isServed(batch.partition)) {
                    throw world.violation("%s was answered with %s", batch.attempt, error);
                }
                onFailure(batch, Outcome.TIMED_OUT);
            }
        }
    }

    /** The history checks the order of batches that have sequences. */
    private void checkOrder(WireConnection connection, Batch batch, long offset) {
        Line line = batch.line;
        if (mode == Mode.PLAIN
                && line.lastAcknowledgedOn == connection
                && offset <= line.lastOffset
                && isServed(batch.partition)) {
            throw world.violation("%s overtook an earlier batch of its connection", batch.attempt);
        }
        line.lastAcknowledgedOn = connection;
        line.lastOffset = offset;
        world.reachIf(
                mode == Mode.IDEMPOTENT && requireNonNull(batch.attempt).via != connection.process,
                Situation.RETRY_ACKNOWLEDGED_BY_ANOTHER_FRONT_END);
    }

    private void onFailure(Batch batch, Outcome outcome) {
        batch.isInFlight = false;
        batch.line.isBackingOff = mode != Mode.WITHOUT_REPLIES;
        if (mode != Mode.IDEMPOTENT) {
            end(batch, AppendResult.refused(outcome));
        }
    }

    private void end(Batch batch, AppendResult result) {
        if (batch.line.batches.remove(batch) && batch.attempt != null) {
            cluster.invariants.onAnswer(batch.attempt, result);
        }
    }
}
