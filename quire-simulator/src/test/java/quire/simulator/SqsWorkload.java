package quire.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quire.feature.queues.Settlement;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;

/**
 * Uses an SQS queue and its dead-letter queue through any node, while faults strike and their partitions move. The other workloads
 * write to them, trim them and delete them as they do any topic. {@link SqsHistory} checks the promises.
 */
final class SqsWorkload implements Workload {
    private static final String DEAD_LETTERS = "tenant0.sqs-dead";
    private static final int WORKERS = 4;

    /** A request through a node that has since died is never answered. */
    private static final long SILENCE = 15 * World.SECOND;

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final QueueWorkload hosts;
    private final List<SqsHistory> queues = new ArrayList<>();
    private final List<Worker> workers = new ArrayList<>();
    private boolean isUnderLoad;
    private boolean isTending;

    SqsWorkload(SimulatedCluster cluster, QueueWorkload hosts) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("sqs");
        this.hosts = hosts;
    }

    @Override
    public void prepare() {
        if (cluster.blueprint.extras.sqs()) {
            add(DEAD_LETTERS, Map.of(SqsTopics.TYPE, SqsTopics.STANDARD));
            add(
                    "tenant0.sqs",
                    Map.of(
                            SqsTopics.TYPE,
                            SqsTopics.STANDARD,
                            SqsTopics.DEAD_LETTER_TOPIC,
                            DEAD_LETTERS,
                            SqsTopics.MAX_RECEIVES,
                            "" + random.nextInt(1, 5)));
        }
    }

    private void add(String name, Map<String, String> settings) {
        var queue = new SqsHistory(cluster.createTopic(name, 1, settings).getFirst());
        queues.add(queue);
        hosts.letterWatchers.put(name, queue::onDeadLetters);
        Stream.generate(() -> new Worker(queue)).limit(WORKERS).forEach(workers::add);
    }

    @Override
    public void start() {
        isUnderLoad = true;
        keepTending();
    }

    @Override
    public void stop() {
        isUnderLoad = false;
        queues.forEach(SqsHistory::close);
    }

    @Override
    public Optional<String> unfinished() {
        keepTending();
        return queues.stream().flatMap(queue -> queue.unfinished().stream()).findFirst();
    }

    @Override
    public Optional<String> backlog() {
        attachHosts();
        return Optional.empty();
    }

    private boolean hasWork(SqsHistory queue) {
        return queue.isServed() && (isUnderLoad || queue.unfinished().isPresent());
    }

    private void keepTending() {
        if (!isTending) {
            tend();
        }
    }

    private void tend() {
        isTending = (isUnderLoad && !queues.isEmpty()) || queues.stream().anyMatch(this::hasWork);
        if (isTending) {
            world.after(100 * World.MILLI, this::tend);
            attachHosts();
            workers.forEach(Worker::keepWorking);
            if (isUnderLoad) {
                write(random.oneOf(queues));
            }
        }
    }

    private void attachHosts() {
        if (!queues.isEmpty()) {
            hosts.attachHosts();
            cluster.nodes().stream()
                    .filter(SimulatedNode::isRunning)
                    .forEach(node -> node.broker().service(SqsDesk.class).attach(new SimulatedSqsHost(cluster)));
        }
    }

    private void write(SqsHistory queue) {
        if (!queue.isServed() || !(random.oneOf(cluster.nodes()).process() instanceof NodeProcess via)) {
            return;
        }
        SqsDesk desk = via.broker.service(SqsDesk.class);
        if (random.chance(0.005)) {
            Consumer<SqsResult> onAnswer = queue.onPurge();
            var _ = desk.purge(queue.partition.topic(), () -> SqsResult.OK)
                    .thenAccept(answer -> onAnswer.accept(answer.result()));
            return;
        }
        boolean isDelayed = random.chance(0.2);
        Attempt attempt = queue.partition.attemptVia(
                via,
                new Attempt.Content(isDelayed ? SimulatedSqsHost.DELAYED : "job", random.nextInt(1, 4), -1, -1),
                world.now() + (isDelayed ? random.between(World.SECOND, 8 * World.SECOND) : 0));
        attempt.isSqsSend = true;
        attempt.isNumberedByItsNode = true;
        var _ = desk.send(queue.partition.topic(), attempt.toBatch(), () -> SqsResult.OK)
                .thenAccept(answer -> queue.onSent(attempt, answer.result()));
    }

    /** It asks one thing at a time, each through whichever node. */
    private final class Worker {
        private final SqsHistory queue;
        private long busyUntil;
        private long requests;

        Worker(SqsHistory queue) {
            this.queue = queue;
        }

        void keepWorking() {
            if (world.now() >= busyUntil) {
                receive();
            }
        }

        /** The next step is outside the future, which would swallow an exception. */
        private void ask(
                Function<SqsDesk, CompletableFuture<SqsAnswer>> request,
                BiConsumer<SqsDesk, SqsAnswer> onAnswer,
                Runnable next) {
            long number = ++requests;
            if (!hasWork(queue) || !(random.oneOf(cluster.nodes()).process() instanceof NodeProcess via)) {
                busyUntil = 0;
                return;
            }
            busyUntil = world.now() + (isUnderLoad ? random.between(2 * World.SECOND, SILENCE) : 2 * World.SECOND);
            SqsDesk desk = via.broker.service(SqsDesk.class);
            var _ = request.apply(desk)
                    .thenAccept(answer -> world.after(0, () -> {
                        onAnswer.accept(desk, answer);
                        if (number == requests) {
                            world.after(
                                    isUnderLoad || answer.result() != SqsResult.OK
                                            ? random.between(World.MILLI, World.SECOND)
                                            : 0,
                                    () -> {
                                        if (number == requests) {
                                            next.run();
                                        }
                                    });
                        }
                    }));
        }

        private void receive() {
            var wanted = isUnderLoad
                    ? new SqsDesk.Wanted(
                            random.nextInt(1, 11),
                            (int) random.between(1, 200),
                            random.chance(0.1) ? 0 : (int) random.between(100, 6000),
                            random.chance(0.3) ? 0 : 1500)
                    : new SqsDesk.Wanted(100, 1 << 20, 2000, 1000);
            long askedAt = world.now();
            List<SqsHistory.Receipt> receipts = new ArrayList<>();
            int[] tries = {0};
            SqsDesk.Client client = () -> {
                tries[0]++;
                return SqsResult.OK;
            };
            ask(
                    desk -> desk.receive(queue.partition.topic(), wanted, client)
                            .answer(),
                    (desk, answer) -> {
                        world.reachIf(tries[0] == 2 && !answer.deliveries().isEmpty(), Situation.SQS_POLL_WOKEN);
                        if (isUnderLoad && random.chance(0.05)) {
                            desk.giveBack(queue.partition.topic(), answer.deliveries());
                        } else {
                            answer.deliveries()
                                    .forEach(
                                            each -> receipts.add(queue.onDelivery(each, askedAt, wanted.hideMillis())));
                        }
                    },
                    () -> settle(receipts));
        }

        private void settle(List<SqsHistory.Receipt> receipts) {
            int dice = isUnderLoad ? random.nextInt(10) : 9;
            if (receipts.isEmpty() || dice == 0) {
                receive();
                return;
            }
            int hideMillis = dice == 1 ? 0 : dice < 5 ? (int) random.between(100, 6000) : Settlement.DELETE;
            List<BiConsumer<SqsResult, Boolean>> onAnswers = new ArrayList<>();
            ask(
                    desk -> {
                        receipts.forEach(each -> onAnswers.add(queue.onSettlement(each, hideMillis)));
                        return desk.settle(
                                queue.partition.topic(),
                                receipts.stream()
                                        .map(each -> new Settlement(each.offset, each.number, hideMillis))
                                        .toList(),
                                () -> SqsResult.OK);
                    },
                    (_, answer) -> IntStream.range(0, receipts.size())
                            .forEach(place -> onAnswers
                                    .get(place)
                                    .accept(
                                            answer.result(),
                                            !answer.notInFlight().contains(place))),
                    () -> settle(hideMillis > 0 ? receipts : List.of()));
        }
    }
}
