package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.simulator.Attempt;
import quire.simulator.PlainProducer;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.storage.StoreConfig;

/**
 * All of load control together, on three nodes whose ways out have a capacity. Each leads a hot partition and a quiet one.
 * Hot messages can take nine tenths of a link, beside headers, probes and quiet writes. {@code -Dcapped.seeds=N} runs more seeds.
 */
class CappedLinksTest {
    private static final int BYTES_PER_SECOND = 3_000_000;
    private static final int MESSAGE_BYTES = 5_000;
    private static final int QUIET_GAP_MILLIS = 10;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("capped.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLoadThatFitsIsCarried(int seed) {
        var run = new Run(seed);

        run.offer(0.75, ofSeconds(8));

        assertThat(run.backlogSeconds()).isLessThan(0.3);
        assertThat(run.quietP90()).isLessThan(run.calmP90.plusMillis(15));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void quietWritesStayQuickOnAFullLinkWhichStaysInUse(int seed) {
        var run = new Run(seed);
        run.offer(1.3, ofSeconds(4));

        double carried = run.offer(1.3, ofSeconds(5));

        assertThat(carried).isGreaterThan(0.8);
        assertThat(run.quietP90()).isLessThan(run.calmP90.plusMillis(15));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLoadThatFitsIsCarriedThoughEveryNodeKeepsWaitingForCpu(int seed) {
        var run = new Run(seed);
        run.weather = () -> run.cluster.nodes().forEach(node -> run.setAwake(node, run.random.nextInt(10) >= 3));

        run.offer(0.7, ofSeconds(8));

        assertThat(run.backlogSeconds()).isLessThan(0.3);
    }

    /** The link's rate is two thirds on average. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aLoadThatFitsIsCarriedThoughTheRateKeepsChanging(int seed) {
        var run = new Run(seed);
        run.weather = () -> {
            if (run.random.nextInt(50) == 0) {
                run.cluster.network().capUplinks(run.random.nextInt(BYTES_PER_SECOND / 3, BYTES_PER_SECOND));
            }
        };

        run.offer(0.4, ofSeconds(10));

        assertThat(run.backlogSeconds()).isLessThan(0.5);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theBacklogOfAnOutageIsWorkedOffAtTheLinksRate(int seed) {
        var run = new Run(seed);
        run.offer(0.5, ofSeconds(2));
        run.cluster.nodes().forEach(SimulatedNode::pause);
        run.offer(0.5, ofSeconds(6));
        run.cluster.nodes().forEach(SimulatedNode::resume);
        run.offer(0.5, ofSeconds(3));

        assertThat(run.offer(0.5, ofSeconds(4))).isGreaterThan(0.8);
        assertThat(run.quietP90()).isLessThan(ofMillis(100));
        run.offer(0.5, ofSeconds(4));
        assertThat(run.backlogSeconds()).isLessThan(0.3);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aNodeThatReturnsCatchesUpBesideALoadThatFits(int seed) {
        var run = new Run(seed);
        SimulatedNode node = run.cluster.node(run.random.nextInt(3));
        run.offer(0.4, ofSeconds(2));
        node.kill();
        run.offer(0.4, ofSeconds(4));
        node.start();

        run.offer(0.4, ofSeconds(14));

        assertThat(run.isInSync(node)).isTrue();
        assertThat(run.backlogSeconds()).isLessThan(0.3);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aNodeThatReturnsCatchesUpThoughTheLinksAreFull(int seed) {
        var run = new Run(seed);
        SimulatedNode node = run.cluster.node(run.random.nextInt(3));
        run.offer(1.2, ofSeconds(2));
        node.kill();
        run.offer(1.2, ofSeconds(4));
        node.start();

        for (int second = 0; second < 30 && !run.isInSync(node); second++) {
            run.offer(1.2, ofSeconds(1));
        }

        assertThat(run.isInSync(node)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "A connection clears its backlog in about a second, whatever the pacer allows",
            withExceptions = AssertionError.class)
    void quietWritesStayQuickWhileANodeReturnsOverFullLinks() {
        var run = new Run(1);
        SimulatedNode node = run.cluster.node(run.random.nextInt(3));
        run.offer(1.2, ofSeconds(2));
        node.kill();
        run.offer(1.2, ofSeconds(4));
        node.start();

        run.assertQuietWritesStayQuick(1.2);
    }

    @Test
    @ExpectedToFail(value = "No node paces what is sent to it", withExceptions = AssertionError.class)
    void quietWritesStayQuickThoughTheOthersFillTheWayIntoOneNode() {
        seeds().mapToObj(Run::new).forEach(run -> {
            run.cluster.network().capUplinks(10L * BYTES_PER_SECOND);
            run.cluster.network().capDownlink(run.cluster.node(run.random.nextInt(3)), BYTES_PER_SECOND);

            run.assertQuietWritesStayQuick(1.3);
        });
    }

    private static final class Run {
        final Random random;
        final SimulatedCluster cluster;
        final Duration calmP90;

        /** What happens in each millisecond. */
        Runnable weather = () -> {};

        private final List<SimulatedPartition> hot;
        private final List<SimulatedPartition> quiet;
        private final List<PlainProducer> producers;
        private final List<Attempt> quietWrites = new ArrayList<>();
        private double dueMessages;

        Run(int seed) {
            random = new Random(seed);
            cluster = SimulatedCluster.withNodes(3)
                    .seed(seed)
                    .pool(1, 1)
                    .windowBytes(2 << 20)
                    .catchUpBytesPerSecond(400 << 20)
                    .oneWay(Duration.ofNanos(new Random(~seed).nextLong(200_000, 4_000_000)))
                    .stores(node -> StoreConfig.sizedFor(node, 0))
                    .start();
            cluster.createPartition("first.events");
            hot = oneOnEachNode(JournalKind.HOT);
            quiet = oneOnEachNode(JournalKind.QUIET);
            producers = hot.stream()
                    .map(one -> new PlainProducer(one, ofSeconds(60)))
                    .toList();
            cluster.network().capUplinks(BYTES_PER_SECOND);
            offer(0, ofSeconds(2));
            calmP90 = quietP90();
        }

        private List<SimulatedPartition> oneOnEachNode(JournalKind kind) {
            List<SimulatedPartition> partitions = new ArrayList<>();
            for (JournalRow row : cluster.topology().journals()) {
                if (row.kind() == kind) {
                    partitions.add(cluster.createPartition("tenant" + row.id() + ".events"));
                    if (partitions.getLast().journal() != row.id()) {
                        partitions.getLast().moveTo(row.id());
                    }
                }
            }
            assertThat(partitions).hasSize(3);
            return partitions;
        }

        /** Returns the part of the links that hot messages took. A leader sends each twice. */
        double offer(double partOfTheLinks, Duration time) {
            int before =
                    producers.stream().mapToInt(PlainProducer::acknowledged).sum();
            quietWrites.clear();
            for (long millis = 0; millis < time.toMillis(); millis++) {
                weather.run();
                for (dueMessages += partOfTheLinks * messagesPerSecond() / 1000; dueMessages >= 1; dueMessages--) {
                    producers.forEach(producer -> producer.offer("x".repeat(MESSAGE_BYTES)));
                }
                SimulatedPartition next = quiet.get(random.nextInt(quiet.size()));
                if (millis % QUIET_GAP_MILLIS == 0 && next.isServed()) {
                    quietWrites.add(next.produceVia(next.leader(), "paid"));
                }
                cluster.runFor(ofMillis(1));
            }
            int carried =
                    producers.stream().mapToInt(PlainProducer::acknowledged).sum() - before;
            return carried / messagesPerSecond() / producers.size() / time.toSeconds();
        }

        void assertQuietWritesStayQuick(double partOfTheLinks) {
            for (int second = 0; second < 12; second += 2) {
                offer(partOfTheLinks, ofSeconds(2));
                assertThat(quietP90()).as("after %d s", second + 2).isLessThan(ofMillis(100));
            }
        }

        private static double messagesPerSecond() {
            return BYTES_PER_SECOND / 2.0 / MESSAGE_BYTES;
        }

        /** Of the producer that is furthest behind, at the link's rate. */
        double backlogSeconds() {
            return producers.stream()
                            .mapToInt(PlainProducer::unacknowledged)
                            .max()
                            .orElseThrow()
                    / messagesPerSecond();
        }

        /** In the later half of the last offer. Messages that aren't paced fill so narrow a link now and then. */
        Duration quietP90() {
            List<Duration> sorted = quietWrites.stream()
                    .skip(quietWrites.size() / 2)
                    .map(Attempt::latency)
                    .sorted()
                    .toList();
            return sorted.get(sorted.size() * 9 / 10);
        }

        boolean isInSync(SimulatedNode node) {
            return hot.stream().allMatch(partition -> partition.inSync().contains(node));
        }

        /** Called in each millisecond, it makes spells of about 5 ms. */
        void setAwake(SimulatedNode node, boolean isAwake) {
            if (random.nextInt(5) > 0) {
                return;
            }
            if (isAwake) {
                node.resume();
            } else {
                node.pause();
            }
        }
    }
}
