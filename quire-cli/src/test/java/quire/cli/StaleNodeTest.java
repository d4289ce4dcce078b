package quire.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.broker.BrokerStatus;
import quire.broker.ServingState;
import quire.cli.support.CommandFailure;
import quire.http.report.ClusterReport;
import quire.http.report.ClusterReport.Health;
import quire.http.report.ClusterReport.NodeState;
import quire.http.report.NodeStatusReport;
import quire.http.report.UsageReport;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.NodeInfo.Duty;

/** Commands against a stand-in for a node, whose account of the cluster changes once it has taken an order. */
class StaleNodeTest {
    private static final ClusterReport STARTING = report(false);

    private final HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Queue<ClusterReport> nextReports = new ConcurrentLinkedQueue<>();

    private volatile boolean usageIsStale;
    private volatile boolean savesUsage = true;
    private volatile List<Integer> ledJournals = List.of();
    private volatile ClusterReport report = report(true, seven(Duty.NORMAL, 40));
    private volatile ClusterReport afterOrder = STARTING;

    StaleNodeTest() throws IOException {
        node.createContext("/", this::answer);
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void aNodeThatAStartingOneDoesNotKnowIsNotDrained() {
        assertThat(quire("decommission 7 --timeout 0")).isEqualTo(CommandFailure.FAILED);
    }

    @Test
    void aNodeThatHeldNothingLongAgoIsNotCalledDrained() {
        afterOrder = report(false, seven(Duty.DECOMMISSION, 0));

        assertThat(quire("decommission 7 --timeout 0")).isEqualTo(CommandFailure.FAILED);
    }

    @Test
    void aNodeWhoseDecommissioningWasCalledOffIsNotDrained() {
        afterOrder = report(true, seven(Duty.NORMAL, 0));

        assertThat(quire("decommission 7")).isEqualTo(CommandFailure.FAILED);
    }

    @Test
    void aNodeIsDrainedOnceTheControllerSaysSoOrHasForgottenIt() {
        afterOrder = report(true, seven(Duty.DECOMMISSION, 0));
        assertThat(quire("decommission 7")).isZero();

        afterOrder = report(true);
        assertThat(quire("decommission 7")).isZero();
    }

    @Test
    @SuppressWarnings("NullAway") // The command reads nothing else of the report.
    void aNodeIsNotDrainedWhileItMayHoldTheOnlyCopyOfSomeUsage() {
        var engine = new BrokerStatus(null, null, null, null, null, null, null, List.of(), null, false, null, null);
        var holding = new NodeStatusReport(
                7, 0, List.of(), List.of(), engine, null, null, 0, true, 0, Set.of(), false, null, List.of(), null);
        afterOrder = report(true, drained(NodeState.READY, holding));
        assertThat(quire("decommission 7 --timeout 0")).isEqualTo(CommandFailure.FAILED);

        afterOrder = report(true, drained(NodeState.SILENT, null));
        assertThat(quire("decommission 7 --timeout 0")).isEqualTo(CommandFailure.FAILED);
    }

    @Test
    void aNodeIsNotDrainedWhileItMayHoldTheOnlyCopyOfSomeMessages() {
        assertThat(decommission(ServingState.SERVING, false, 1)).isEqualTo(CommandFailure.FAILED);
        assertThat(decommission(ServingState.SERVING, true, 0)).isEqualTo(CommandFailure.FAILED);
        assertThat(decommission(ServingState.STARTING, false, 0)).isEqualTo(CommandFailure.FAILED);

        assertThat(decommission(ServingState.SERVING, false, 0)).isZero();
    }

    @SuppressWarnings("NullAway") // The command reads nothing else of the report.
    private int decommission(ServingState standing, boolean hasLogs, int givenUpFiles) {
        var engine =
                new BrokerStatus(standing, null, null, null, null, null, null, List.of(), null, hasLogs, null, null);
        var own = new NodeStatusReport(
                7,
                0,
                List.of(),
                List.of(),
                engine,
                null,
                null,
                0,
                false,
                givenUpFiles,
                Set.of(),
                false,
                null,
                List.of(),
                null);
        afterOrder = report(true, drained(NodeState.READY, own));
        return quire("decommission 7 --timeout 0");
    }

    @Test
    void aNodeIsNotBackInServiceOnAStaleWord() {
        afterOrder = report(false, seven(Duty.NORMAL, 0));

        assertThat(quire("maintenance disable 7 --timeout 0")).isEqualTo(CommandFailure.FAILED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal list --unhealthy", "journal list --node 7", "journal describe 1", "tenant usage"})
    void aStartingNodesEmptyListIsNoAnswer(String command) {
        report = STARTING;

        assertThat(quire(command)).isEqualTo(CommandFailure.UNREACHABLE);
    }

    @Test
    void statusAsksTheControllerAndFailsIfItHadOnlyAStaleWord() {
        report = STARTING;
        assertThat(quire("status")).isEqualTo(CommandFailure.UNREACHABLE);

        report = report(false, here(2));
        nextReports.add(report);
        nextReports.add(report(true));
        assertThat(quire("status")).isZero();
        assertThat(nextReports).isEmpty();
    }

    @Test
    void aBillFailsIfANodeCannotSaveWhatItHasCounted() {
        report = report(true, here(1));
        savesUsage = false;

        assertThat(quire("tenant usage")).isEqualTo(CommandFailure.FAILED);
    }

    @Test
    void aBillFailsIfTwoNodesAnswerForOneJournal() {
        ledJournals = List.of(0);
        report = report(true, here(1));
        assertThat(quire("tenant usage")).isZero();

        report = report(true, here(1), here(2));
        assertThat(quire("tenant usage")).isEqualTo(CommandFailure.FAILED);
    }

    /** It may not have heard that the name has gone to another tenant. */
    @Test
    void aShareFromANodeThatHearsNoControllerIsNoBill() {
        report = report(true, here(1));
        usageIsStale = true;

        assertThat(quire("tenant usage")).isEqualTo(CommandFailure.FAILED);
    }

    @Test
    void thereIsNoBillIfTheAskedNodeLosesTheControllerMeanwhile() {
        nextReports.add(report(true, here(1)));
        report = report(false, here(1));
        usageIsStale = true;

        assertThat(quire("tenant usage")).isNotZero();
    }

    private ClusterReport.Node here(int id) {
        String address = "127.0.0.1:" + (node.getAddress().getPort() - 3);
        return new ClusterReport.Node(
                id,
                address,
                "",
                NodeState.READY,
                NodeHealth.HEALTHY,
                NodeCondition.HEALTHY,
                100,
                Duty.NORMAL,
                true,
                0,
                0,
                0,
                null);
    }

    private int quire(String command) {
        int clientPort = node.getAddress().getPort() - 3;
        return Quire.run((command + " --bootstrap 127.0.0.1:" + clientPort).split(" "));
    }

    private void answer(HttpExchange exchange) throws IOException {
        if (exchange.getRequestURI().getPath().equals("/api/duty")) {
            report = afterOrder;
        }
        Object answer = switch (exchange.getRequestURI().getPath()) {
            case "/api/usage" -> new UsageReport(1, List.of(), List.of(), ledJournals, usageIsStale);
            case "/api/usage/save" -> savesUsage;
            case "/api/cluster" -> Objects.requireNonNullElse(nextReports.poll(), report);
            default -> report;
        };
        byte[] body = new ObjectMapper().writeValueAsBytes(answer);
        exchange.sendResponseHeaders(200, body.length);
        try (exchange) {
            exchange.getResponseBody().write(body);
        }
    }

    private static ClusterReport.Node seven(Duty duty, int holds) {
        return new ClusterReport.Node(
                7,
                "127.0.0.1:1",
                "",
                NodeState.READY,
                NodeHealth.HEALTHY,
                NodeCondition.HEALTHY,
                100,
                duty,
                false,
                0,
                holds,
                holds,
                null);
    }

    private static ClusterReport.Node drained(NodeState state, @Nullable NodeStatusReport own) {
        return new ClusterReport.Node(
                7,
                "127.0.0.1:1",
                "",
                state,
                NodeHealth.HEALTHY,
                NodeCondition.HEALTHY,
                100,
                Duty.DECOMMISSION,
                false,
                0,
                0,
                0,
                own);
    }

    private static ClusterReport report(boolean current, ClusterReport.Node... nodes) {
        return new ClusterReport(Health.DEGRADED, List.of(), 5, 1, current, 2, null, null, List.of(nodes), List.of());
    }
}
