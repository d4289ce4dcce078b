package quire.simulator;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.Broker;
import quire.broker.EpochEnd;
import quire.broker.LedJournal;
import quire.broker.ProducerConnection;
import quire.broker.ReadableJournal;
import quire.broker.Resends;
import quire.broker.RetryContext;
import quire.feature.moves.protocol.MoveMessage;
import quire.kafka.cluster.TopicIds;
import quire.model.OffsetGaps;
import quire.model.Outcome;
import quire.model.RetryStyle;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.SealedPiece;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Move;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.partition.Partition;

/** One partition as clients see it. Every answer that passes through here is checked against what was committed. */
public final class SimulatedPartition {
    final SimulatedCluster cluster;
    final PartitionHistory history;
    private final Map<Attempt.Content, Long> firstSent = new HashMap<>();
    private long clientClockAhead;
    final PieceHistory pieces;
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
        this.pieces = new PieceHistory(world, this, history, lastKnownRoute);
    }

    public Topic topic() {
        Topic now = cluster.consensus.committed().catalog().topic(lastKnownTopic.number());
        lastKnownTopic = now == null ? lastKnownTopic : now;
        return lastKnownTopic;
    }

    public long id() {
        return id;
    }

    int index() {
        return index;
    }

    /** A reply gives a topic's name or its id. */
    boolean isOf(String topicName, Uuid topicId) {
        return lastKnownTopic.name().equals(topicName)
                || TopicIds.of(lastKnownTopic).equals(topicId);
    }

    /** As the controller has it now, or last had it. The move that led there may not have finished. */
    public Route route() {
        if (cluster.consensus.committed().catalog().routeOf(id) instanceof Route now) {
            lastKnownRoute = now;
        }
        return lastKnownRoute;
    }

    /** As a node has it, rightly or not. */
    public Route routeAt(SimulatedNode node) {
        return node.isRunning() ? node.broker().cluster().routing().routes().of(lastKnownTopic, index) : route();
    }

    /** The one that it is routed to. */
    public int journal() {
        return route().journal();
    }

    /** Asks its leader once, as the controller would. Doesn't wait. */
    public void requestMove(int journal) {
        if (row().hasLeader() && leader().process() instanceof NodeProcess process) {
            var request = new MoveMessage.RequestMoves(journal(), row().epoch(), List.of(Move.of(route(), journal)));
            process.engine().execute(() -> process.broker.receive(process.member, request));
        }
    }

    /** Runs the cluster, asking again and again, until the controller has committed the route. */
    public void routeTo(int journal) {
        for (int tries = 0; journal() != journal; tries++) {
            if (tries == 50) {
                throw world.violation("%s can't be routed to journal %d; %s", this, journal, cluster.describe());
            }
            requestMove(journal);
            world.runUntil(() -> journal() == journal, World.MILLI / 10, 200 * World.MILLI);
        }
    }

    /** Runs the cluster until the move has just taken that step. */
    public void moveAsFarAs(MoveWatch.Step step, int journal) {
        boolean[] taken = {false};
        cluster.moveWatch.listen(progress -> taken[0] |= progress.step() == step);
        requestMove(journal);
        cluster.runUntil(() -> taken[0], ofSeconds(1));
    }

    /** Runs the cluster until it is served there. */
    public void moveTo(int journal) {
        routeTo(journal);
        cluster.runUntil(this::isServed, ofSeconds(10));
    }

    /** Those that its leader lists, oldest first. */
    public List<SealedPiece> earlierPieces() {
        cluster.runUntil(this::isServed, ofSeconds(10));
        return leader().piecesOf(this, journal()).stream()
                .map(Partition::piece)
                .filter(piece -> piece.number() == route().piece())
                .flatMap(piece -> piece.history().stream())
                .toList();
    }

    /** Not if its topic is deleted, or was lost with the metadata. */
    boolean exists() {
        return cluster.consensus.committed().catalog().topicOfPartition(id) != null;
    }

    boolean isDeleted() {
        return cluster.consensus.committed().catalog().isDeleted(lastKnownTopic.number());
    }

    /** For stories that go beyond the faults that are promised for, and make their own checks. */
    public void forfeitPromises() {
        cluster.invariants.journal(journal()).forfeited = true;
    }

    /** Not once it has had a piece in a journal whose loss was accepted. */
    boolean keepsPromises() {
        for (int journal : pieces.journals()) {
            if (cluster.invariants.journal(journal).forfeited) {
                return false;
            }
        }
        return true;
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

    /** Whether the controller's choice of leader knows of it, has established itself, and has the open piece. */
    public boolean isServed() {
        return row().hasLeader()
                && ledBy(leader()) instanceof LedJournal led
                && led.epoch() == row().epoch()
                && (isDeleted() || routeAt(leader()).equals(route()));
    }

    /** Null unless the node claims to lead, rightly or not. */
    public @Nullable LedJournal ledBy(SimulatedNode node) {
        Route route = routeAt(node);
        return node.isRunning() && node.broker().led(route.journal()) instanceof LedJournal led && led.serves(route)
                ? led
                : null;
    }

    /** The node must claim to lead. */
    LeaderQueries via(SimulatedNode node) {
        return new LeaderQueries(this, node, routeAt(node), requireNonNull(ledBy(node)));
    }

    /** Empty if the node doesn't serve it as a follower. */
    public CompletableFuture<Optional<List<String>>> fetchFromFollower(SimulatedNode node, long offset, int maxBytes) {
        Route route = routeAt(node);
        return node.isRunning() && node.broker().followed(route.journal()) instanceof ReadableJournal followed
                ? new LeaderQueries(this, node, route, followed).fetchAsFollower(offset, maxBytes)
                : CompletableFuture.completedFuture(Optional.empty());
    }

    /** What one fetch shows a {@code read_committed} consumer. The node must serve it as a follower. */
    public List<String> fetchCommittedFromFollower(SimulatedNode node, long offset) {
        var follower = new LeaderQueries(
                this, node, route(), requireNonNull(node.broker().followed(journal())));
        return cluster.await(new CommittedReader(this, offset).fetch(follower, 1 << 20));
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
        return produceVia(leader(), content);
    }

    /** Sends a batch that must be refused as early, and then goes back to it. */
    public Attempt produceTwice(Attempt.Content content) {
        Attempt first = produce(content);
        first.awaitOutcome();
        if (!requireNonNull(first.result).isEarly()) {
            throw world.violation("%s was answered with %s before its producer had gone back", first, first.result);
        }
        return produce(content);
    }

    /** For a story whose producer leaves out batches, as no stock one does. */
    public void skipSequences(long producerId, int nextSequence) {
        history.expectSequence(producerId, nextSequence);
    }

    public void setClientClockAhead(long millis) {
        clientClockAhead = millis * World.MILLI;
    }

    /** For a restored partition. The producers that outlive the restore keep their clocks, and their batches' timestamps. */
    void takeProducersOf(SimulatedPartition old) {
        firstSent.putAll(old.firstSent);
        clientClockAhead = old.world.now() + old.clientClockAhead;
    }

    public Attempt produceVia(SimulatedNode node, String text) {
        return produceVia(node, Attempt.Content.plain(text));
    }

    public Attempt produceVia(SimulatedNode node, Attempt.Content content) {
        return send(node, requireNonNull(node.process()).resends, null, 0, false, content, _ -> {});
    }

    /** On a connection to the leader. */
    public Attempt produceOn(ProducerConnection connection, Attempt.Content content) {
        return send(leader(), new Resends<>(() -> 0), connection, 0, false, content, _ -> {});
    }

    /** As the front end passes on a request of kafkajs for several partitions. It stamps each try afresh. */
    public Attempt produceUnableToGoBack(Attempt.Content content) {
        cluster.runUntil(this::isServed, ofSeconds(10));
        return send(leader(), new Resends<>(() -> 0), null, 0, true, content, _ -> {});
    }

    Attempt send(
            SimulatedNode node,
            Resends<Long> resends,
            @Nullable ProducerConnection connection,
            int timeoutMillis,
            boolean isKafkajs,
            Attempt.Content content,
            Consumer<Attempt> onAnswer) {
        Attempt attempt = attempt(node, content, isKafkajs);
        var arrival = resends.arrived(id, new BatchBytes(attempt.toBatch()));
        world.note(() -> Trace.DETAIL + attempt + " is sent, having gone back in epoch " + arrival.wentBackInEpoch());
        var style = new RetryStyle(isKafkajs, content.fingerprint(), isKafkajs, false, isKafkajs);
        int wentBackInEpoch = isKafkajs ? Broker.CANNOT_GO_BACK : arrival.wentBackInEpoch();
        var claim = content.transaction() instanceof SimulatedTransaction transaction ? transaction.claim : null;
        return send(
                attempt, new RetryContext(wentBackInEpoch, style, timeoutMillis, connection, true, claim, false), _ -> {
                    arrival.answered(requireNonNull(attempt.result));
                    onAnswer.accept(attempt);
                });
    }

    Attempt send(SimulatedNode node, RetryContext retry, Attempt.Content content, Consumer<Attempt> onAnswer) {
        return send(attempt(node, content, false), retry, onAnswer);
    }

    /** For a batch that a node writes for itself. No client hears how that ends, so it counts as timed out. */
    Attempt attemptVia(NodeProcess process, Attempt.Content content) {
        return attemptVia(process, content, world.now());
    }

    Attempt attemptVia(NodeProcess process, Attempt.Content content, long stampedAt) {
        List<Attempt> attempts = cluster.invariants.attempts();
        attempts.add(new Attempt(attempts.size(), this, content, process, world.now(), stampedAt));
        attempts.getLast().result = AppendResult.refused(Outcome.TIMED_OUT);
        attempts.getLast().answeredAt = world.now();
        return attempts.getLast();
    }

    /** For a client to send to that node's front end. It tells the {@link Invariants} how that ends. */
    Attempt attemptOverTheWire(SimulatedNode node, Attempt.Content content) {
        Attempt attempt = attempt(node, content, false);
        attempt.isOverTheWire = true;
        return attempt;
    }

    /** For a node to append by itself. */
    public BatchBytes batchWrittenBy(SimulatedNode node, String text) {
        Attempt attempt = attemptVia(requireNonNull(node.process()), Attempt.Content.plain(text));
        attempt.isNumberedByItsNode = true;
        return new BatchBytes(attempt.toBatch());
    }

    private Attempt attempt(SimulatedNode node, Attempt.Content content, boolean isKafkajs) {
        List<Attempt> attempts = cluster.invariants.attempts();
        long stampedAt = isKafkajs || content.producerId() < 0
                ? world.now() + clientClockAhead
                : firstSent.computeIfAbsent(content, _ -> world.now() + clientClockAhead);
        var attempt =
                new Attempt(attempts.size(), this, content, requireNonNull(node.process()), world.now(), stampedAt);
        if (!isKafkajs && content.producerId() >= 0 && content.transaction() == null) {
            attempt.baseTimestamp = stampedAt / World.MILLI;
        }
        attempts.add(attempt);
        return attempt;
    }

    private Attempt send(Attempt attempt, RetryContext retry, Consumer<Attempt> onAnswer) {
        long startBefore = history.startOffset();
        attempt.via.broker.produce(lastKnownTopic, index, new BatchBytes(attempt.toBatch()), retry, result -> {
            world.note(() -> Trace.DETAIL + attempt + " in journal " + journal() + ": " + result);
            cluster.invariants.onAnswer(attempt, result);
            if (result.startOffset() >= 0 && result.startOffset() < startBefore && keepsPromises() && !isDeleted()) {
                throw world.violation("%s was answered with %s, though the start was %d", attempt, result, startBefore);
            }
            onAnswer.accept(attempt);
        });
        return attempt;
    }

    /** Reads and confirms as the front end does, at a node that claims to lead. Empty if that refuses. May fail like a read. */
    public CompletableFuture<Optional<List<String>>> fetchVia(SimulatedNode node, long offset, int maxBytes) {
        return via(node).fetch(offset, maxBytes).get();
    }

    /** Reads what a node that claims to lead has, without confirming that it does. Fails if the data is damaged, or out of reach. */
    public CompletableFuture<List<String>> readVia(SimulatedNode node, long offset, int maxBytes) {
        return via(node).read(offset, maxBytes);
    }

    /** All that the leader retains. */
    public List<String> consumeAll() {
        return List.copyOf(consumeAllByOffset().values());
    }

    /** What a {@code read_committed} consumer gets, a batch at a time, up to the stable offset. */
    public List<String> consumeCommitted() {
        return new CommittedReader(this, 0).readAll(1);
    }

    public NavigableMap<Long, String> consumeAllByOffset() {
        cluster.runUntil(this::isServed, ofSeconds(10));
        LeaderQueries leader = via(leader());
        NavigableMap<Long, String> texts = new TreeMap<>();
        for (long offset = leader.startOffset(); offset < leader.nextOffset(); ) {
            List<String> read = cluster.await(leader.read(offset, 1 << 20));
            // The stories write one record to a batch, and a read ends where a piece does.
            offset = leader.gaps().skip(offset);
            for (String text : read) {
                texts.put(offset++, text);
            }
        }
        return texts;
    }

    /** All that the leader retains, compacted or not. Each key's last value must be among them, unless a loss may have taken it. */
    public List<KeyedRecord> readRecords() {
        return readRecords(keepsPromises());
    }

    List<KeyedRecord> readRecords(boolean isWhole) {
        List<KeyedRecord> records = new ArrayList<>();
        long offset = 0;
        long deadline = world.now() + 60 * World.SECOND;
        while (true) {
            cluster.runUntil(this::isServed, ofSeconds(10));
            LeaderQueries leader = via(leader());
            long from = Math.max(offset, leader.startOffset());
            if (from >= leader.nextOffset()) {
                if (isWhole) {
                    history.cleaning.checkWhole(leader.startOffset(), records);
                }
                return records;
            }
            if (world.now() > deadline) {
                throw world.violation("offset %d of %s can't be read", from, this);
            }
            var read = leader.readBatches(from, 1 << 20).exceptionally(_ -> List.of());
            for (byte[] batch : cluster.await(read)) {
                SimulatedFormat.recordsIn(batch).stream()
                        .filter(record -> record.offset() >= from)
                        .forEach(records::add);
                offset = records.getLast().offset() + 1;
            }
            world.runFor(World.MILLI);
        }
    }

    /** As its leader has them on record. */
    public List<OffsetGaps.Gap> gaps() {
        cluster.runUntil(this::isServed, ofSeconds(10));
        return via(leader()).gaps().all();
    }

    /** Makes a replica the leader, by putting the others in maintenance, and reads all that it retains. */
    public List<String> consumeAllFrom(SimulatedNode node) {
        replicas().stream().filter(other -> other != node).forEach(other -> other.setDuty(NodeInfo.Duty.MAINTENANCE));
        cluster.runUntil(() -> row().leader() == node.id(), ofSeconds(5));
        return consumeAll();
    }

    /** Asks a node that claims to lead where the partition ends. Empty if it can't confirm that it does. */
    public CompletableFuture<OptionalLong> latestOffsetVia(SimulatedNode node) {
        return via(node).latestOffset();
    }

    /** Asks a node that claims to lead where an epoch up to its own ends. May fail like a read. */
    public CompletableFuture<EpochEnd> epochEndVia(SimulatedNode node, int epoch) {
        return via(node).epochEnd(epoch);
    }

    /** A batch's timestamp is the simulation's time, in milliseconds, when it was first sent. May fail like a read. */
    public CompletableFuture<Optional<BatchInfo>> findTimestampVia(SimulatedNode node, long offset, long timestamp) {
        return via(node).findTimestamp(offset, timestamp);
    }

    /** Deletes the messages before an offset, through a node that claims to lead. */
    public CompletableFuture<Outcome> trimVia(SimulatedNode node, long offset) {
        return via(node).trim(offset);
    }

    @Override
    public String toString() {
        return lastKnownTopic.name() + "-" + index;
    }
}
