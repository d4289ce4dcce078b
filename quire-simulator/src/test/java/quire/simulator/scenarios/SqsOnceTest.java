package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsResult;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;

/**
 * Random faults of links and leaders, around a node that never fails. Timeouts outlast the run, so a message comes again only if it is
 * released. Every delivery that the queue has counted must have reached a client.
 */
class SqsOnceTest extends SqsThroughAnotherNode {
    private static final int WORKERS = 4;

    private final Set<String> confirmed = new HashSet<>();
    private final Map<String, List<Integer>> deliveries = new HashMap<>();
    private final Map<String, Integer> releasesMade = new HashMap<>();
    private final Map<String, Integer> releasesInDoubt = new HashMap<>();
    private final List<Runnable> due = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(0);
    private int openRequests;
    private int openPolls;
    private boolean isUnderLoad = true;

    static LongStream seeds() {
        return LongStream.range(Long.getLong("sqs.first", 0), Long.getLong("sqs.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachSendIsStoredOnceAndEachDeliveryArrives(long seed) {
        random = new SplittableRandom(seed);
        paddingBytes = random.nextBoolean() ? 0 : 100_000;
        beginAgainOn(SimulatedCluster.withNodes(5).seed(seed));
        for (int step = 0; step < 600; step++) {
            if (random.nextInt(25) == 0) {
                strike();
            }
            String text = "job " + step;
            when(send(text), answer -> {
                if (answer.result() == SqsResult.OK) {
                    confirmed.add(text);
                }
            });
            work();
        }

        cluster.nodes().forEach(node -> cluster.network().limitLinksOf(node, 0));
        cluster.healAndSettle();
        isUnderLoad = false;
        IntStream.range(0, 200).forEach(_ -> work());
        assertThat(openRequests).as("requests besides the long polls").isEqualTo(openPolls);
        assertThat(messagesIn(poll(queue, 0)))
                .as("what the long polls slept through")
                .isEmpty();

        assertThat(confirmed).hasSizeGreaterThan(100);
        assertThat(deliveries).containsKeys(confirmed.toArray(String[]::new));
        assertThat(queue.consumeAll()).containsExactlyInAnyOrderElementsOf(deliveries.keySet());
        deliveries.forEach(this::check);
    }

    private void check(String text, List<Integer> numbers) {
        assertThat(numbers)
                .as("deliveries of " + text)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.rangeClosed(1, numbers.size()).boxed().toList());
        int made = releasesMade.getOrDefault(text, 0);
        assertThat(numbers.size() - 1)
                .as("times that " + text + " came again")
                .isBetween(made, made + releasesInDoubt.getOrDefault(text, 0));
    }

    /** The next step is outside the future, which would swallow an exception. */
    private void when(CompletableFuture<SqsAnswer> request, Consumer<SqsAnswer> next) {
        openRequests++;
        var _ = request.thenAccept(answer -> due.add(() -> {
            openRequests--;
            next.accept(answer);
        }));
    }

    private void work() {
        attachHosts();
        for (; openPolls < WORKERS; openPolls++) {
            when(poll(queue, isUnderLoad && random.nextBoolean() ? 0 : 20_000), answer -> {
                openPolls--;
                answer.deliveries().forEach(this::take);
            });
        }
        cluster.runFor(ofMillis(isUnderLoad ? 100 : 300));
        List<Runnable> steps = List.copyOf(due);
        due.clear();
        steps.forEach(Runnable::run);
    }

    private void take(SqsAnswer.Delivery delivery) {
        String text = textOf(delivery);
        deliveries.computeIfAbsent(text, _ -> new ArrayList<>()).add(delivery.number());
        if (isUnderLoad && random.nextInt(3) == 0) {
            when(settle(delivery, 0), answer -> {
                if (answer.notInFlight().isEmpty()) {
                    (answer.result() == SqsResult.OK ? releasesMade : releasesInDoubt).merge(text, 1, Integer::sum);
                }
            });
        }
    }

    private void strike() {
        SimulatedNode leader = queue.row().hasLeader() ? queue.leader() : asked;
        boolean mayFail = leader != asked && cluster.nodes().stream().allMatch(SimulatedNode::isRunning);
        switch (random.nextInt(9)) {
            case 0 ->
                cluster.network().setWeather(random.nextDouble(0.2), random.nextDouble(0.1), random.nextDouble(0.2));
            case 1 -> cluster.network().limitLink(leader, asked, random.nextLong(100_000, 2_000_000));
            case 2 ->
                journalsElsewhere().stream().skip(random.nextInt(2)).findFirst().ifPresent(queue::requestMove);
            case 3 -> cluster.network().cutOneWay(leader, asked);
            case 4 -> leader.slowDisk(ofMillis(random.nextInt(100, 4000)));
            case 5, 6 -> {
                if (mayFail) {
                    List.<Runnable>of(leader::kill, leader::stopCleanly, leader::pause)
                            .get(random.nextInt(3))
                            .run();
                }
            }
            default -> {
                cluster.heal();
                cluster.runFor(ofSeconds(1));
            }
        }
    }
}
