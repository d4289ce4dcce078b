package quire.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.quotas.QuotaMessage;
import quire.feature.quotas.RateExchange;
import quire.feature.quotas.RateMeter;
import quire.feature.quotas.RateMeters;
import quire.model.metadata.Quota;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;

/** One tenant's clients on twelve nodes, which wait whenever their node has a debt. Rates are given as parts of the quota. */
class ClusterRatesTest {
    private static final int NODES = 12;
    private static final long LIMIT = 1_000_000;
    private static final int STEPS_PER_SECOND = 50;
    private static final double FLOOD = 4;

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(NODES).start();
    private final List<RateMeter> meters =
            cluster.nodes().stream().map(ClusterRatesTest::meterOn).toList();
    private int longestWaitMillis;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, NODES})
    void floodingNodesTogetherGetTheQuotaOnce(int flooding) {
        IntToDoubleFunction demand = node -> node < flooding ? FLOOD : 0;

        assertThat(total(run(30, demand))).isBetween(0.95, 1.1);
        assertThat(total(run(10, demand))).isBetween(0.95, 1.05);
        assertThat(longestWaitMillis).isLessThan(3000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void requestsThatAreEachWorthSecondsGetTheWholeQuota(int nodes) {
        long sent = 0;
        for (int step = 0; step < 1500; step++) {
            for (int node = 0; node < nodes; node++) {
                sent += send(node, 4 * LIMIT);
            }
            cluster.runFor(Duration.ofMillis(100));
        }

        assertThat(sent / 150.0 / LIMIT).isBetween(0.9, 1.1);
    }

    @Test
    void lightNodesKeepTheirTrafficBesideAFloodThatGetsTheRest() {
        IntToDoubleFunction demand = node -> node == 0 ? FLOOD : 0.1 / node;
        run(5, demand);
        double[] rates = run(20, demand);

        assertThat(total(rates)).isBetween(0.95, 1.1);
        for (int node = 1; node < NODES; node++) {
            assertThat(rates[node]).isGreaterThan(0.99 * demand.applyAsDouble(node));
        }
    }

    @Test
    void skewedTrafficWithinTheQuotaNeverWaitsThoughItShifts() {
        for (int shift = 0; shift < NODES; shift++) {
            int by = 5 * shift;
            run(3, node -> 0.4 / (1 << (node + by) % NODES));
        }

        assertThat(longestWaitMillis).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.2, 0.6, 1, 5})
    void aFloodThatHopsFromNodeToNodeGainsNothing(double secondsOnEach) {
        hop(30, secondsOnEach);

        assertThat(hop(120, secondsOnEach)).isBetween(0.9, 1.1);
    }

    @Test
    void burstsOnAllNodesWithPausesBetweenGainNothing() {
        double spent = 0;
        for (int burst = 0; burst < 20; burst++) {
            spent += total(run(1, _ -> FLOOD));
            run(6, _ -> 0);
        }

        assertThat(spent).isLessThan(1.1 * 140 + NODES);
    }

    @Test
    void aTenantThatIsIdleOrFarFromItsQuotaCausesNoMessage() {
        run(2, _ -> FLOOD);
        run(6, _ -> 0);
        var messages = new AtomicInteger();
        cluster.network().hold(sent -> sent.message() instanceof QuotaMessage && messages.incrementAndGet() < 0);

        run(20, _ -> 0.09 / NODES);
        assertThat(messages).hasValue(0);

        run(2, _ -> FLOOD);
        assertThat(messages).hasPositiveValue();
    }

    @Test
    void eachSideOfASplitGetsTheQuotaAndTheyShareItAgainAfterwards() {
        run(20, _ -> FLOOD);
        for (SimulatedNode one : cluster.nodes().subList(0, 7)) {
            cluster.nodes().subList(7, NODES).forEach(other -> cluster.network().cut(one, other));
        }
        assertThat(total(run(10, _ -> FLOOD))).isBetween(0.9, 3.0);
        double[] rates = run(20, _ -> FLOOD);
        assertThat(DoubleStream.of(rates).limit(7).sum()).isBetween(0.9, 1.1);
        assertThat(DoubleStream.of(rates).skip(7).sum()).isBetween(0.9, 1.1);

        cluster.heal();
        run(15, _ -> FLOOD);
        assertThat(total(run(10, _ -> FLOOD))).isBetween(0.9, 1.1);
    }

    @Test
    void aRaisedQuotaOwesNothingForAnEarlierBurst() {
        run(2, _ -> FLOOD);
        meters.forEach(meter -> meter.setLimit(10 * LIMIT));

        assertThat(total(run(5, _ -> 8.0 / NODES))).isGreaterThan(7.9);
    }

    private double hop(int seconds, double secondsOnEach) {
        int hops = (int) (seconds / secondsOnEach);
        double sum = 0;
        for (int hop = 0; hop < hops; hop++) {
            int flooded = hop % NODES;
            sum += total(run(secondsOnEach, node -> node == flooded ? 3 * FLOOD : 0));
        }
        return sum / hops;
    }

    /** Gives the rate that each node let through. */
    private double[] run(double seconds, IntToDoubleFunction demand) {
        double[] rates = new double[NODES];
        for (long step = Math.round(seconds * STEPS_PER_SECOND); step > 0; step--) {
            for (int node = 0; node < NODES; node++) {
                rates[node] +=
                        send(node, (long) (demand.applyAsDouble(node) * LIMIT / STEPS_PER_SECOND)) / seconds / LIMIT;
            }
            cluster.runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
        }
        return rates;
    }

    private long send(int node, long bytes) {
        if (bytes == 0) {
            return 0;
        }
        long now = cluster.nodes().get(node).elapsedNanos();
        int waitMillis = meters.get(node).waitMillis(now);
        longestWaitMillis = Math.max(longestWaitMillis, waitMillis);
        if (waitMillis > 0) {
            return 0;
        }
        meters.get(node).spend(bytes, now);
        return bytes;
    }

    private static double total(double[] rates) {
        return DoubleStream.of(rates).sum();
    }

    private static RateMeter meterOn(SimulatedNode node) {
        var all = new RateMeters();
        node.broker().service(RateExchange.class).connect(all);
        RateMeter meter = all.open("acme", Quota.BYTES_IN, node.elapsedNanos());
        meter.setLimit(LIMIT);
        return meter;
    }
}
