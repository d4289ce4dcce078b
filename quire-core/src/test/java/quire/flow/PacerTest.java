package quire.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the pacer against a model of links that are first-in, first-out queues, 5 ms from nodes with other clocks. */
class PacerTest {
    private static final long MILLI = 1_000_000;
    private static final int IDLE_NODE = 2;

    private record Report(long dueNanos, int node, long sentNanos, long arrivedNanos) {}

    /** @param part of the time that the bottleneck was in use */
    private record Result(double part, double queueP99Millis, double[] megabytesPerSecond) {}

    private static final class Bottleneck {
        double bytesPerNano;
        double freeNanos;

        Bottleneck(double megabits) {
            bytesPerNano = megabits / 8000;
        }

        long queueNanos(long nowNanos) {
            return (long) Math.max(0, freeNanos - nowNanos);
        }

        void carry(long bytes, long nowNanos) {
            freeNanos = Math.max(freeNanos, nowNanos) + bytes / bytesPerNano;
        }
    }

    private final Random random = new Random(1);
    private final Pacer pacer = new Pacer(0, _ -> List.of(0, 1, IDLE_NODE).forEach(this::probe));
    private final long[] waitingBytes = new long[2];
    private final long[] grantedBytes = new long[2];
    private final List<Pacer.Flow> flows = IntStream.range(0, 2)
            .mapToObj(node -> pacer.open(node, 0, bytes -> grantedBytes[node] = bytes))
            .toList();
    private final PriorityQueue<Report> reports = new PriorityQueue<>(Comparator.comparingLong(Report::dueNanos));
    private final long[] lastReadNanos = new long[3];
    private List<Bottleneck> paths = List.of();
    private long nowNanos;
    private int turnMillis = 1;

    /** When the receiver reads a probe that has reached its machine. */
    private LongUnaryOperator reading = arrived -> arrived + random.nextLong(MILLI);

    /** What happens to the paths in each millisecond. */
    private Runnable weather = () -> {};

    /** What a flow wants to send. By default there is always more, as far as a window lets it in. */
    private IntToLongFunction demand = flow ->
            paths.get(flow).queueNanos(nowNanos) > 250 * MILLI ? 0 : Math.max(0, (1 << 20) - waitingBytes[flow]);

    @ParameterizedTest
    @ValueSource(ints = {50, 100, 300, 1000, 10_000})
    void fillsTheNodesOwnLinkAndLeavesNoQueue(int megabits) {
        shareOneLink(megabits);
        run(3);

        Result result = run(20);

        assertThat(result.part()).isGreaterThan(0.9);
        assertThat(result.queueP99Millis()).isLessThan(4);
        assertThat(result.megabytesPerSecond()[0]).isBetween(megabits / 20.0, megabits / 14.0);
    }

    @Test
    void aNarrowPathToOneNodeDoesNotSlowTheOther() {
        paths = List.of(new Bottleneck(100), new Bottleneck(1000), new Bottleneck(1000));
        run(3);

        Result result = run(20);

        assertThat(result.part()).isGreaterThan(0.9);
        assertThat(result.queueP99Millis()).isLessThan(4);
        assertThat(result.megabytesPerSecond()[1]).isGreaterThan(110);
    }

    @Test
    void spreadsLargeBatchesOutOnALinkThatIsHalfIdle() {
        shareOneLink(200);
        demand = _ -> nowNanos % (150 * MILLI) == 0 ? 1 << 20 : 0;
        run(3);

        Result result = run(20);

        assertThat(result.part()).isGreaterThan(0.55);
        assertThat(result.queueP99Millis()).isLessThan(6);
    }

    @Test
    void followsALinkThatNarrowsAndWidensAgain() {
        shareOneLink(2000);
        run(5);

        paths.getFirst().bytesPerNano /= 10;
        run(3);
        assertThat(run(5).queueP99Millis()).isLessThan(4);

        paths.getFirst().bytesPerNano *= 10;
        run(3);
        assertThat(run(5).part()).isGreaterThan(0.85);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10, 40})
    void aReceiverThatIsShortOfCpuIsNotTakenForAFullLink(int longestWaitMillis) {
        shareOneLink(100_000);
        reading = arrived -> arrived + random.nextLong(longestWaitMillis * MILLI);
        demand = flow -> Math.min(200_000, (4 << 20) - waitingBytes[flow]);
        run(3);

        assertThat(run(30).megabytesPerSecond()[0]).isGreaterThan(190);
    }

    @Test
    void trafficThatNeverGivesWayCannotStopAFlow() {
        shareOneLink(1000);
        run(3);

        // Someone else's sawtooth, of a queue that grows to 100 ms and is then cut back.
        reading = arrived -> arrived + arrived % (500 * MILLI) / 5;

        assertThat(run(20).megabytesPerSecond()[0]).isGreaterThan(30);
    }

    @Test
    void aPathThatGrowsLongerIsNotTakenForAFullOne() {
        shareOneLink(1000);
        run(3);

        reading = arrived -> arrived + 20 * MILLI;

        assertThat(run(10).megabytesPerSecond()[0]).isGreaterThan(45);
    }

    @Test
    void aPathThatGrowsALittleLongerIsStillPaced() {
        shareOneLink(1000);
        run(3);

        reading = arrived -> arrived + 4 * MILLI;

        Result result = run(10);
        assertThat(result.part()).isGreaterThan(0.9);
        assertThat(result.queueP99Millis()).isLessThan(20);
    }

    @Test
    void noiseBesideATrickleLeavesTheRateReadyForTheNextLoad() {
        shareOneLink(10_000);
        IntToLongFunction flood = demand;
        run(3);
        demand = _ -> nowNanos % (5 * MILLI) == 0 ? 2000 : 0;
        reading = arrived -> arrived + (arrived / (100 * MILLI) % 2 == 0 ? 0 : 5 * MILLI);
        run(60);

        demand = flood;
        reading = arrived -> arrived;

        assertThat(run(1).part()).isGreaterThan(0.8);
    }

    @Test
    void spellsOfSlightDelayDoNotWearTheRateDown() {
        shareOneLink(100);
        run(5);

        reading = arrived -> arrived + (arrived % (150 * MILLI) < 30 * MILLI ? 3 * MILLI : 0);

        Result result = run(20);
        assertThat(result.part()).isGreaterThan(0.8);
        assertThat(result.queueP99Millis()).isLessThan(4);
    }

    @Test
    void anEngineWithLongTurnsStillFillsTheLink() {
        shareOneLink(1000);
        turnMillis = 8;
        run(3);

        assertThat(run(20).part()).isGreaterThan(0.85);
    }

    /** As when a host takes a tenth of a virtual machine's time. */
    @Test
    void stallsOfTheLinkDoNotWearTheRateDown() {
        shareOneLink(2000);
        Bottleneck link = paths.getFirst();
        weather = () -> {
            if (random.nextInt(100) == 0) {
                link.freeNanos = Math.max(link.freeNanos, nowNanos) + 10 * MILLI * random.nextExponential();
            }
        };
        run(3);

        assertThat(run(30).part()).isGreaterThan(0.72);
    }

    @Test
    void aLinkThatHasNarrowedTenfoldHasNoQueueASecondLater() {
        shareOneLink(2000);
        run(5);

        paths.getFirst().bytesPerNano /= 10;
        run(1);

        assertThat(run(2).queueP99Millis()).isLessThan(20);
    }

    @Test
    void aLinkWhoseRateKeepsChangingMayHaveLongerQueuesUntilItIsSteady() {
        shareOneLink(2000);
        Bottleneck link = paths.getFirst();
        double full = link.bytesPerNano;
        weather = () ->
                link.bytesPerNano = random.nextInt(10) == 0 ? full * random.nextDouble(0.3, 1) : link.bytesPerNano;
        run(3);
        Result unsteady = run(30);
        assertThat(Arrays.stream(unsteady.megabytesPerSecond()).sum()).isGreaterThan(105);
        assertThat(unsteady.queueP99Millis()).isLessThan(60);

        weather = () -> link.bytesPerNano = full;
        run(10);

        assertThat(run(5).queueP99Millis()).isLessThan(4);
    }

    private void shareOneLink(int megabits) {
        var link = new Bottleneck(megabits);
        paths = List.of(link, link, link);
    }

    private Result run(int seconds) {
        List<Long> queues = new ArrayList<>();
        double[] sent = new double[flows.size()];
        double carried = 0;
        for (int step = 0; step < seconds * 1000; step++) {
            nowNanos += MILLI;
            weather.run();
            while (!reports.isEmpty() && reports.element().dueNanos() <= nowNanos) {
                Report report = reports.remove();
                pacer.onReport(report.node(), report.sentNanos(), report.arrivedNanos());
            }
            for (int node = 0; node < flows.size(); node++) {
                long bytes = demand.applyAsLong(node);
                waitingBytes[node] += bytes;
                flows.get(node).add(bytes);
            }
            queues.add(paths.getFirst().queueNanos(nowNanos));
            if (step % turnMillis != 0 || Arrays.stream(waitingBytes).sum() == 0) {
                continue;
            }
            Arrays.fill(grantedBytes, 0);
            pacer.step(nowNanos);
            for (int node = 0; node < flows.size(); node++) {
                long bytes = grantedBytes[node];
                waitingBytes[node] -= bytes;
                paths.get(node).carry(bytes, nowNanos);
                sent[node] += bytes / 1e6 / seconds;
                carried += paths.get(node) == paths.getFirst() ? bytes : 0;
            }
        }
        queues.sort(null);
        return new Result(
                carried / paths.getFirst().bytesPerNano / seconds / 1e9,
                queues.get(queues.size() * 99 / 100) / 1e6,
                sent);
    }

    private void probe(int node) {
        long arrivedNanos = nowNanos + paths.get(node).queueNanos(nowNanos) + 5 * MILLI;
        long readNanos = Math.max(lastReadNanos[node] + 1, reading.applyAsLong(arrivedNanos));
        lastReadNanos[node] = readNanos;
        long clockOffsetNanos = (node - 1) * 86_400_000 * MILLI;
        reports.add(new Report(readNanos + 5 * MILLI, node, nowNanos, readNanos + clockOffsetNanos));
    }
}
