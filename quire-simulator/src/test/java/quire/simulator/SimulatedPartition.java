package quire.simulator;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.EpochEnd;
import quire.broker.LedJournal;
import quire.broker.Outcome;
import quire.model.CommittedBatch;
import quire.model.JournalRow;
import quire.model.Move;
import quire.model.NodeInfo;
import quire.model.Route;
import quire.model.Topic;
import quire.protocol.MoveMessage;

/** One partition as clients see it. Every answer that passes through here is checked against what was committed. */
public final class SimulatedPartition {
    final SimulatedCluster cluster;
    final PartitionHistory history;
    private final World world;
    private final int index;
    private final long id;
    private Route lastKnownRoute;
    private Topic lastKnownTopic;

    SimulatedPartition(SimulatedCluster cluster, Topic topic, int index) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.lastKnownTopic = topic;
        this.index = index;
        this.id = topic.partitionId(index);
        this.lastKnownRoute = Route.first(id, topic.birthJournal(index));
        this.history = new PartitionHistory(world, this);
    }

    public Topic topic() {
        Topic now = cluster.consensus.committed().catalog().topic(lastKnownTopic.number());
        lastKnownTopic = now == null ? lastKnownTopic : now;
        return lastKnownTopic;
    }

    public long id() {
        return id;
    }

    public int journal() {
        return route().journal();
    }

    /** As the controller has it now. */
    public Route route() {
        lastKnownRoute = cluster.consensus.committed().catalog().routes().latest(lastKnownRoute);
        return lastKnownRoute;
    }

    /** Asks its leader once, as the controller would. Doesn't wait. */
    public void requestMove(int journal) {
        if (row().hasLeader() && leader().process() instanceof NodeProcess process) {
            var request = new MoveMessage.RequestMoves(journal(), row().epoch(), List.of(Move.of(route(), journal)));
            process.engine().execute(() -> leader().broker().receive(process.member, request));
        }
    }

    /** Runs the cluster until it is served in that journal. */
    public void moveTo(int journal) {
        requestMove(journal);
        cluster.runUntil(() -> journal() == journal && isServed(), ofSeconds(10));
    }

    boolean isDeleted() {
        return cluster.consensus.committed().catalog().isDeleted(lastKnownTopic.number());
    }

    /** For stories that go beyond the faults that are promised for, and make their own checks. */
    public void forfeitPromises() {
        cluster.invariants.journal(journal()).forfeited = true;
    }

    boolean keepsPromises() {
        return !cluster.invariants.journal(journal()).forfeited;
    }

    /** As the controller has it now. */
    public JournalRow row() {
        return cluster.topology().journal(journal());
    }

    public SimulatedNode leader() {
        return cluster.node(row().leader());
    }

    public List<SimulatedNode> replicas() {
        return row().replicas().stream().map(cluster::node).toList();
    }

    public List<SimulatedNode> followers() {
        return replicas().stream().filter(node -> node.id() != row().leader()).toList();
    }

    /** The nodes whose present process is a member of the in-sync set. */
    public List<SimulatedNode> inSync() {
        return replicas().stream()
                .filter(node -> node.process() instanceof NodeProcess process
                        && row().inSync().contains(process.member))
                .toList();
    }

    /** Whether the controller's choice of leader knows of it, and has established itself. */
    public boolean isServed() {
        return row().hasLeader() && ledBy(leader()) instanceof LedJournal led && led.epoch() == row().epoch();
    }

    /** Null unless the node claims to lead, rightly or not. */
    public @Nullable LedJournal ledBy(SimulatedNode node) {
        return node.isRunning() && node.broker().led(journal()) instanceof LedJournal led && led.serves(route())
                ? led
                : null;
    }

    List<SimulatedNode> claimants() {
        return cluster.nodes().stream().filter(node -> ledBy(node) != null).toList();
    }

    /** Runs the cluster until another node than this has taken over. */
    public void awaitLeaderOtherThan(SimulatedNode old) {
        cluster.runUntil(() -> isServed() && leader() != old, ofSeconds(10));
    }

    public void awaitInSync(SimulatedNode... nodes) {
        cluster.runUntil(
                () -> row().inSync().size() == nodes.length
                        && Set.copyOf(inSync()).equals(Set.of(nodes)),
                ofSeconds(10));
    }

    /** Sends messages of 500 bytes, each once the last is acknowledged, and returns them. */
    public List<String> fill(int count) {
        List<String> texts =
                IntStream.range(0, count).mapToObj("%500d"::formatted).toList();
        texts.forEach(text -> produce(text).awaitAcknowledged());
        return texts;
    }

    public long startOffset() {
        return history.startOffset();
    }

    /** Sends a message to the leader, once there is one. Doesn't wait for the answer. */
    public Attempt produce(String text) {
        return produce(Attempt.Content.plain(text));
    }

    public Attempt produce(Attempt.Content content) {
        cluster.runUntil(this::isServed, ofSeconds(10));
        return send(leader(), content, _ -> {});
    }

    public Attempt produceVia(SimulatedNode node, String text) {
        return produceVia(node, Attempt.Content.plain(text));
    }

    public Attempt produceVia(SimulatedNode node, Attempt.Content content) {
        return send(node, content, _ -> {});
    }

    Attempt send(SimulatedNode node, Attempt.Content content, Consumer<Attempt> onAnswer) {
        List<Attempt> attempts = cluster.invariants.attempts();
        Attempt attempt = new Attempt(attempts.size(), this, content, requireNonNull(node.process()), world.now());
        attempts.add(attempt);
        node.broker().append(lastKnownTopic, index, attempt.toBatch(), Broker.ANY_OFFSET, result -> {
            world.note(() -> Trace.DETAIL + attempt + " in journal " + journal() + ": " + result);
            cluster.invariants.onAnswer(attempt, result);
            onAnswer.accept(attempt);
        });
        return attempt;
    }

    /** Reads as the front end does, from a node that claims to lead. Fails if the data is damaged there. */
    public CompletableFuture<List<String>> readVia(SimulatedNode node, long offset, int maxBytes) {
        LedJournal led = requireNonNull(ledBy(node));
        boolean badDisk = node.hasBadDisk();
        long end = led.nextOffset(route().pieceId());
        ByteBuffer fresh = led.readFresh(route().pieceId(), offset, maxBytes, ByteBuffer::allocate);
        CompletableFuture<List<byte[]>> read = fresh != null
                ? CompletableFuture.completedFuture(split(fresh))
                : led.read(lastKnownTopic, route(), offset, maxBytes)
                        .thenApply(batches ->
                                batches.stream().map(CommittedBatch::bytes).toList());
        return read.whenComplete((batches, failure) -> {
                    if (!keepsPromises()) {
                        return;
                    }
                    boolean isDue =
                            offset >= history.startOffset() && offset < end && !isDeleted() && ledBy(node) == led;
                    if (failure == null) {
                        history.checkRead(node, offset, batches);
                    }
                    if (isDue && (failure == null ? batches.isEmpty() : !badDisk && !node.hasBadDisk())) {
                        throw world.violation("%s can't read offset %d of %s: %s", node, offset, this, failure);
                    }
                })
                .thenApply(batches -> batches.stream().map(Attempt::textIn).toList());
    }

    private static List<byte[]> split(ByteBuffer buffer) {
        List<byte[]> batches = new ArrayList<>();
        while (buffer.hasRemaining()) {
            batches.add(new byte[12 + buffer.getInt(buffer.position() + 8)]);
            buffer.get(batches.getLast());
        }
        return batches;
    }

    /** All that the leader retains. */
    public List<String> consumeAll() {
        cluster.runUntil(this::isServed, ofSeconds(10));
        LedJournal led = requireNonNull(ledBy(leader()));
        List<String> texts = new ArrayList<>();
        // The stories write one record to a batch.
        for (long start = led.startOffset(route().pieceId());
                start + texts.size() < led.nextOffset(route().pieceId()); ) {
            texts.addAll(cluster.await(readVia(leader(), start + texts.size(), 1 << 20)));
        }
        return texts;
    }

    /** Makes a replica the leader, by putting the others in maintenance, and reads all that it retains. */
    public List<String> consumeAllFrom(SimulatedNode node) {
        replicas().stream().filter(other -> other != node).forEach(other -> other.setDuty(NodeInfo.Duty.MAINTENANCE));
        cluster.runUntil(() -> row().leader() == node.id(), ofSeconds(5));
        return consumeAll();
    }

    /** Asks a node that claims to lead where the partition ends. Empty if it can't confirm that it does. */
    public CompletableFuture<OptionalLong> latestOffsetVia(SimulatedNode node) {
        LedJournal led = requireNonNull(ledBy(node));
        long startBefore = history.startOffset();
        long nextBefore = history.nextOffset();
        return led.confirm().thenApply(confirmed -> {
            long start = led.startOffset(route().pieceId());
            long next = led.nextOffset(route().pieceId());
            boolean isStale = confirmed && (start < startBefore || next < nextBefore) && !isDeleted();
            if (keepsPromises() && (isStale || start > history.startOffset() || next > history.nextOffset())) {
                throw world.violation(
                        "%s gave a stale or uncommitted answer: %s has %d..%d, not %d..%d",
                        node, this, startBefore, nextBefore, start, next);
            }
            int startEpoch = start < next ? history.epochAt(start) : led.epoch();
            if (keepsPromises() && confirmed && !isDeleted() && led.startEpoch(route().pieceId()) != startEpoch) {
                throw world.violation(
                        "%s said that %s starts in epoch %d, not %d",
                        node, this, led.startEpoch(route().pieceId()), startEpoch);
            }
            return confirmed ? OptionalLong.of(next) : OptionalLong.empty();
        });
    }

    /** Asks a node that claims to lead where an epoch up to its own ends. Fails if the index is damaged there. */
    public CompletableFuture<EpochEnd> epochEndVia(SimulatedNode node, int epoch) {
        LedJournal led = requireNonNull(ledBy(node));
        long end = led.nextOffset(route().pieceId());
        return led.findEpochEnd(lastKnownTopic, route(), epoch).thenApply(answer -> {
            if (keepsPromises() && !isDeleted() && ledBy(node) == led) {
                history.checkEpochEnd(node, epoch, answer, end);
            }
            return answer;
        });
    }

    /** Deletes the messages before an offset, through a node that claims to lead. */
    public CompletableFuture<Outcome> trimVia(SimulatedNode node, long offset) {
        history.onTrimRequest(offset);
        return requireNonNull(ledBy(node)).trim(lastKnownTopic, route(), offset).thenApply(outcome -> {
            if (outcome == Outcome.OK && history.startOffset() < offset && keepsPromises() && !isDeleted()) {
                throw world.violation("%s acknowledged a trim of %s to %d that isn't committed", node, this, offset);
            }
            return outcome;
        });
    }

    @Override
    public String toString() {
        return lastKnownTopic.name() + "-" + index;
    }
}
