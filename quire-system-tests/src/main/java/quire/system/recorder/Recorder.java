package quire.system.recorder;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import quire.system.Await;
import quire.system.history.Event.Finished;
import quire.system.history.Event.Read;
import quire.system.history.Event.Writer;
import quire.system.history.History;
import quire.system.recorder.StockWriter.Mode;

/** Creates the topics, keeps all the clients running until {@link #finish}, and then reads everything back. */
public final class Recorder implements AutoCloseable {
    private static final Duration STEADY_PERIOD = Duration.ofMillis(200);
    private static final Duration BRISK_PERIOD = Duration.ofMillis(25);
    private static final Duration HOT_PERIOD = Duration.ofMillis(10);
    private static final Duration PROBE_PERIOD = Duration.ofMillis(200);
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(90);
    private static final int QUIET_MESSAGE_BYTES = 200;
    private static final int HOT_MESSAGE_BYTES = 2048;
    private static final int PARTITIONS_PER_CLIENT = 2500;
    private static final int PROBED_PER_NODE = 8;

    private final RecordingSession session;
    private final Admin admin;
    private final Topics topics;
    private final Operator operator;
    private final RebornTopic reborn;
    private final @Nullable QueueLoad queues;
    private final @Nullable SqsLoad sqs;
    private final @Nullable CompactedLoad compacted;
    private final @Nullable TransactionalLoad transactional;
    private final List<LongPredicate> steadyWriters = new ArrayList<>();
    private final Map<String, List<GroupMember>> groups = new HashMap<>();
    private final Map<String, List<Probe>> probesByQuestion = new HashMap<>();

    /** Returns once every steady partition has taken a write. All nodes must be up, so that each gets its probes. */
    public Recorder(String bootstrap, RecordedWorkload workload, History history) {
        session = new RecordingSession(bootstrap, history, workload.racks);
        admin = Admin.create(session.clientSettings("admin"));
        topics = new Topics(session, admin, workload);
        Collection<Node> nodes = admin.describeCluster()
                .nodes()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        operator = new Operator(session, List.copyOf(nodes));
        reborn = new RebornTopic(session, admin, operator, "reborn." + topics.run);
        startWriters(workload);
        session.spawn("topic-maker", () -> session.every(Duration.ofSeconds(1), topics::createAnother));
        session.spawn("tail", this::followTails);
        session.spawn("backlog", () -> session.every(Duration.ofSeconds(2), this::rereadBacklog));
        session.spawn("reborn", () -> session.every(Duration.ZERO, reborn::liveOnce));
        if (!workload.noMoves) {
            new MoveLoad(session, admin, operator, topics.moving).start();
        }
        SharedTopic shared = workload.together ? SharedTopic.create(session, admin, topics) : null;
        queues = workload.queues || shared != null ? startQueues(shared) : null;
        compacted = workload.compacted || shared != null ? startTable(shared, workload) : null;
        transactional = workload.transactions || shared != null ? startTransactions(shared, workload) : null;
        if (shared != null) {
            shared.start();
        }
        sqs = workload.sqs ? new SqsLoad(session, operator, nodes, topics.run) : null;
        if (sqs != null) {
            sqs.start(!workload.noMoves);
        }
        if (workload.thorough) {
            session.spawn("rounds", () -> session.every(Duration.ofMinutes(1), this::rereadSwept));
        }
        if (!workload.noGroups) {
            Stream.of("classic", "consumer").forEach(this::startGroup);
        }
        nodes.forEach(node -> startProbes(node, nodes.size(), workload));
        awaitProgress();
    }

    /** The busy partitions, whose leaders and followers are the ones worth hitting. */
    public List<TopicPartition> hotPartitions() {
        return topics.hot;
    }

    /** The partition that is kept for moves at which a fault is aimed. */
    public TopicPartition aimedPartition() {
        return topics.moving.aimed().getFirst();
    }

    public boolean movesPartitions() {
        return !topics.moving.all().isEmpty();
    }

    public Operator operator() {
        return operator;
    }

    public Guests guests() {
        return new Guests(session, topics);
    }

    /** Whether every steady writer has, on each of its partitions, had a write acknowledged that it sent since. */
    public boolean hasWrittenSince(long time) {
        return steadyWriters.stream().allMatch(writer -> writer.test(time));
    }

    /** Call once the faults have stopped. */
    public void finish() throws InterruptedException {
        awaitProgress();
        awaitPolicy();
        session.stop(RECOVERY_LIMIT.multipliedBy(2));
        checkThatProbesWereAnswered();
        chunks(topics.all()).parallelStream().forEach(this::readFinally);
        chunks(reborn.unread()).forEach(this::readFinally);
        chunks(topics.ofGuests).forEach(this::readFinally);
        if (queues != null) {
            queues.finish();
        }
        if (sqs != null) {
            sqs.finish();
        }
        if (compacted != null) {
            compacted.readAll();
        }
        if (transactional != null) {
            transactional.finish();
        }
        session.history.add(new Finished(session.now()));
    }

    /** Abandons any clients that are still running. */
    @Override
    public void close() {
        session.abandon();
        admin.close(Duration.ZERO);
    }

    private void awaitProgress() {
        long since = session.now();
        try {
            Await.until("all partitions take writes", RECOVERY_LIMIT, () -> hasWrittenSince(since));
            if (transactional instanceof TransactionalLoad load) {
                Await.until("every transactional writer commits", RECOVERY_LIMIT, () -> load.hasCommittedSince(since));
            }
            groups.forEach((group, members) -> Await.until(
                    group + " commits",
                    RECOVERY_LIMIT,
                    () -> members.stream().anyMatch(member -> member.hasCommittedSince(since))));
        } catch (AssertionError e) {
            session.history.mishap(e.toString());
        }
    }

    /** A short recording could otherwise end before the policy has had its turn. */
    private void awaitPolicy() {
        try {
            topics.moving.swinging().stream()
                    .findFirst()
                    .ifPresent(swinging -> Await.until(
                            "the policy moves a hot partition",
                            RECOVERY_LIMIT,
                            () -> operator.look(swinging.topic()).stream().anyMatch(route -> route.moves() > 0)));
        } catch (AssertionError e) {
            session.history.mishap(e.toString());
        }
    }

    private QueueLoad startQueues(@Nullable SharedTopic shared) {
        var load = new QueueLoad(
                session, admin, topics.run, groupPartitions(), shared == null ? List.of() : shared.partitions());
        load.start();
        return load;
    }

    private CompactedLoad startTable(@Nullable SharedTopic shared, RecordedWorkload workload) {
        var partitions = shared == null ? CompactedLoad.createTopic(topics) : shared.partitions();
        var load = new CompactedLoad(session, operator, partitions, shared != null);
        load.start(!workload.noMoves);
        return load;
    }

    private TransactionalLoad startTransactions(@Nullable SharedTopic shared, RecordedWorkload workload) {
        var partitions = shared == null ? TransactionalLoad.createTopic(topics) : shared.partitions();
        var load = new TransactionalLoad(session, admin, operator, partitions, shared != null);
        load.start(workload);
        return load;
    }

    private void startWriters(RecordedWorkload workload) {
        startSteadyWriter("idempotent", Mode.IDEMPOTENT, "none", andMoving(topics.steady), STEADY_PERIOD);
        startSteadyWriter(
                "single-attempt", Mode.SINGLE_ATTEMPT, "lz4", andMoving(topics.steadyAndHot()), STEADY_PERIOD);
        startSteadyWriter("brisk", Mode.IDEMPOTENT, "none", topics.moving.brisk(), BRISK_PERIOD);

        var hot = new StockWriter(session, new Writer("hot", true), Mode.IDEMPOTENT, "none");
        steadyWriters.add(since -> hot.hasWrittenSince(since, topics.hot));
        long perStep = Math.ceilDiv(workload.hotRate * HOT_PERIOD.toMillis(), 1000);
        var turn = new AtomicInteger();
        session.spawn("hot", () -> {
            try (hot) {
                session.every(HOT_PERIOD, () -> {
                    for (int i = 0; i < perStep; i++) {
                        hot.send(topics.hot.get(turn.getAndIncrement() % topics.hot.size()), HOT_MESSAGE_BYTES);
                    }
                });
            }
        });
        session.spawn("sweeper", this::sweep);
        if (workload.librdkafka) {
            startLibrdkafkaWriter(andMoving(topics.steadyAndHot()));
        }
    }

    private void startLibrdkafkaWriter(List<TopicPartition> partitions) {
        var writer = new LibrdkafkaWriter(
                session, new Writer("librdkafka", true), List.of(), LibrdkafkaWriter.PUBLISHED_TIMEOUTS);
        steadyWriters.add(since -> writer.hasWrittenSince(since, partitions));
        session.spawn("librdkafka", () -> {
            try (writer) {
                session.every(STEADY_PERIOD, () -> partitions.forEach(writer::send));
            }
        });
    }

    private void startSteadyWriter(
            String name, Mode mode, String compression, List<TopicPartition> partitions, Duration period) {
        var writer = new StockWriter(session, new Writer(name, true), mode, compression);
        writer.lookUp(partitions);
        steadyWriters.add(since -> writer.hasWrittenSince(since, partitions));
        session.spawn(name, () -> {
            try (writer) {
                session.every(period, () -> partitions.forEach(p -> writer.send(p, QUIET_MESSAGE_BYTES)));
            }
        });
    }

    /** Short-lived producers write once to every partition, over and over; the first sweep is always completed. */
    private void sweep() {
        int producers = 0;
        for (int round = 0; session.isRunning(); round++) {
            for (List<TopicPartition> chunk : chunks(topics.all())) {
                if (round > 0 && !session.isRunning()) {
                    return;
                }
                try (var writer = new StockWriter(
                        session, new Writer("sweeper-" + producers++, false), Mode.IDEMPOTENT, "zstd")) {
                    writer.lookUp(chunk);
                    chunk.forEach(partition -> writer.send(partition, QUIET_MESSAGE_BYTES));
                }
                if (round > 0) {
                    Await.sleep(Duration.ofSeconds(2));
                }
            }
        }
    }

    private void followTails() {
        try (var reader = new StockReader(session, "tail", andMoving(topics.steadyAndHot()))) {
            reader.follow();
        }
    }

    /** Old messages come from the disk, which is where flipped bytes and bad splits would show. */
    private void rereadBacklog() {
        List<TopicPartition> some = new ArrayList<>(topics.steady);
        Collections.shuffle(some);
        try (var reader = new StockReader(session, "backlog", some.subList(0, Math.min(some.size(), 5)))) {
            reader.readToEnd(session::isRunning);
        }
    }

    /** In a long run with short retention, these messages would otherwise expire before anyone had read them. */
    private void rereadSwept() {
        for (List<TopicPartition> chunk : chunks(topics.swept())) {
            if (session.isRunning()) {
                try (var reader = new StockReader(session, "rounds", chunk)) {
                    reader.readToEnd(session::isRunning);
                }
            }
        }
    }

    private void readFinally(List<TopicPartition> chunk) {
        long deadline = session.now() + RECOVERY_LIMIT.toNanos() / 1000;
        try (var reader = new StockReader(session, Read.FINAL_READER, chunk)) {
            Set<TopicPartition> unfinished = reader.readToEnd(() -> session.now() < deadline);
            if (!unfinished.isEmpty()) {
                session.history.mishap("%d partitions could not be read to their ends, such as %s"
                        .formatted(unfinished.size(), unfinished.iterator().next()));
            }
        } catch (KafkaException e) {
            session.history.mishap("the final read failed with " + e);
        }
    }

    private void startGroup(String protocol) {
        String group = protocol + "." + topics.run;
        List<String> subscription =
                groupPartitions().stream().map(TopicPartition::topic).distinct().toList();
        List<GroupMember> members = IntStream.range(0, 2)
                .mapToObj(i -> new GroupMember(session, group, protocol, i))
                .toList();
        groups.put(group, members);
        members.forEach(member -> session.spawn(member.name(), () -> member.consume(subscription)));
    }

    private List<TopicPartition> groupPartitions() {
        return Stream.concat(topics.steady.stream().limit(Topics.GROUP_PARTITIONS), topics.moving.kept().stream())
                .toList();
    }

    private List<TopicPartition> andMoving(List<TopicPartition> partitions) {
        return Stream.concat(partitions.stream(), topics.moving.all().stream()).toList();
    }

    /** Each question has its own connection, so that one that hangs doesn't hold up the others. */
    private void startProbes(Node node, int nodeCount, RecordedWorkload workload) {
        List<TopicPartition> probed = andMoving(topics.steadyAndHot().stream()
                .limit((long) PROBED_PER_NODE * nodeCount)
                .toList());
        List<TopicPartition> moving = topics.moving.all();
        Map<String, Consumer<Probe>> questions = new HashMap<>(Map.of(
                "latest", probe -> probe.latestOffsets(probed),
                "start", probe -> probe.startOffsets(andMoving(topics.hot)),
                "fetch", probe -> probe.fetch(probed),
                "produce", probe -> probe.produce(probed),
                "metadata",
                        probe -> probe.metadata(
                                Stream.concat(probed.stream(), newestTopics()).toList())));
        if (workload.thorough || !moving.isEmpty()) {
            questions.put("time", probe -> probe.offsetsForTime(workload.thorough ? probed : moving));
        }
        if (!moving.isEmpty()) {
            questions.put("old", probe -> probe.fetchOld(moving));
        }
        groups.keySet().forEach(group -> questions.put(group, probe -> probe.groupOffsets(group, groupPartitions())));
        questions.forEach((topic, question) -> {
            String source = topic + "@node" + node.id();
            var connection = new RawConnection(node.host(), node.port()).pinningNothing();
            var probe = new Probe(session, connection, source, node.id());
            probesByQuestion.computeIfAbsent(topic, _ -> new ArrayList<>()).add(probe);
            session.spawn(source, () -> {
                try (connection) {
                    session.every(PROBE_PERIOD, () -> question.accept(probe));
                }
            });
        });
    }

    /** A node may refuse or stay silent, so a question that no node understands would otherwise pass every check. */
    private void checkThatProbesWereAnswered() {
        if (session.namesRacks) {
            System.out.println("Followers served " + session.readsFromFollowers + " of the probes' reads");
            if (session.readsFromFollowers.get() == 0) {
                session.history.mishap("no follower ever served a probe");
            }
        }
        probesByQuestion.forEach((question, probes) -> {
            if (probes.stream().noneMatch(Probe::wasAnswered)) {
                session.history.mishap("no node ever answered the probe '" + question + "'");
            }
        });
    }

    private Stream<TopicPartition> newestTopics() {
        return topics.late.stream().skip(Math.max(0, topics.late.size() - 20));
    }

    private static List<List<TopicPartition>> chunks(List<TopicPartition> partitions) {
        return partitions.stream()
                .gather(Gatherers.windowFixed(PARTITIONS_PER_CLIENT))
                .toList();
    }
}
