package quire.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import quire.broker.Holdings;
import quire.cli.Quire;
import quire.cli.support.CommandFailure;
import quire.controller.commit.Quorum;
import quire.http.ApiException;
import quire.http.client.ApiClient;
import quire.http.report.CatalogReport;
import quire.model.metadata.MetadataPosition;
import quire.quorum.QuorumStatus;

/** {@code controller accept-loss}, against a stand-in for three controllers that are between two leaders at first. */
@Execution(ExecutionMode.CONCURRENT)
class AcceptLossTest {
    private static final int REPORTS_BEFORE_THE_VERDICT = 3;

    private final HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final String address = "127.0.0.1:" + (node.getAddress().getPort() - 3);
    private final AtomicInteger reports = new AtomicInteger();
    private final AtomicInteger orders = new AtomicInteger();
    private final List<String> declaredLost = new CopyOnWriteArrayList<>();
    private volatile List<Integer> knownNodes = List.of(1, 2, 3);
    private volatile int journalCount;
    private volatile boolean hasGoneBack;
    private volatile boolean isFirstCatchingUp;
    private volatile boolean goesOnWaiting;
    private volatile boolean stopsOnceTold;
    private volatile boolean forgetsTheOrder;

    AcceptLossTest() throws IOException {
        node.createContext("/", this::answer);
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void itWaitsForTheNextLeaderToFindTheLoss() {
        hasGoneBack = true;

        assertThat(acceptLoss()).isZero();
        assertThat(orders).hasValue(1);
    }

    @Test
    void itTellsTheHaltedLeaderAndNotAVoterThatIsCatchingUp() {
        hasGoneBack = true;
        isFirstCatchingUp = true;

        assertThat(acceptLoss()).isZero();
        assertThat(orders).hasValue(1);
    }

    @Test
    void itFailsIfTheControllerStillWaitsAfterwards() {
        hasGoneBack = true;
        goesOnWaiting = true;

        assertThat(acceptLoss()).isEqualTo(CommandFailure.FAILED);
        assertThat(orders).hasValue(1);
    }

    @Test
    void acceptLossFailsIfTheControllerIsStoppedWhileItWaits() {
        hasGoneBack = true;
        goesOnWaiting = true;
        stopsOnceTold = true;

        assertThat(acceptLoss()).isEqualTo(CommandFailure.FAILED);
    }

    @Test
    void itRefusesOnceAControllerIsAtWork() {
        assertThat(acceptLoss()).isEqualTo(CommandFailure.FAILED);
        assertThat(orders).hasValue(0);
    }

    @Test
    void acceptLossFailsIfTheControllersGoOnWithoutANewEra() {
        hasGoneBack = true;
        forgetsTheOrder = true;

        assertThat(acceptLoss()).isEqualTo(CommandFailure.FAILED);
    }

    @Test
    void itRefusesUntilEachSilentNodeIsNamedAsLost() {
        hasGoneBack = true;
        knownNodes = List.of(1, 2, 3, 4, 5);

        assertThat(acceptLoss()).isEqualTo(CommandFailure.FAILED);
        assertThat(acceptLoss("--lost-nodes", "4")).isEqualTo(CommandFailure.FAILED);
        assertThat(orders).hasValue(0);

        assertThat(acceptLoss("--lost-nodes", "4,5")).isZero();
        assertThat(orders).hasValue(1);
        assertThat(declaredLost).containsExactly("node=4", "node=5");
    }

    @Test
    void itRefusesUntilEachCountedJournalThatLacksLogsIsNamed() {
        hasGoneBack = true;
        journalCount = 3;

        assertThat(acceptLoss()).isEqualTo(CommandFailure.FAILED);
        assertThat(acceptLoss("--lost-journals", "2")).isEqualTo(CommandFailure.FAILED);
        assertThat(orders).hasValue(0);

        assertThat(acceptLoss("--lost-journals", "1,2")).isZero();
        assertThat(orders).hasValue(1);
    }

    private int acceptLoss(String... options) {
        return Quire.run(Stream.concat(
                        Stream.of("controller", "accept-loss", "--yes", "--bootstrap", address), Stream.of(options))
                .toArray(String[]::new));
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String meantFor = exchange.getRequestHeaders().getFirst(ApiClient.MEANT_FOR);
        if (meantFor != null && Integer.parseInt(meantFor) > 3) {
            reply(exchange, ApiException.MISDIRECTED, "no such node");
        } else if (path.endsWith("/catalog")) {
            Map<Integer, String> nodes = knownNodes.stream().collect(Collectors.toMap(id -> id, _ -> address));
            reply(exchange, 200, new CatalogReport(MetadataPosition.NONE, nodes, 1, List.of(), List.of(), List.of()));
        } else if (path.equals("/api/node/holdings")) {
            reply(exchange, 200, new Holdings(List.of(), List.of(0), journalCount));
        } else if (path.equals("/api/node/lost")) {
            declaredLost.add(exchange.getRequestURI().getQuery());
            reply(exchange, 200, "done");
        } else if (exchange.getRequestMethod().equals("POST") && !"2".equals(meantFor)) {
            reply(exchange, ApiException.CONFLICT, "only node 2 has halted");
        } else {
            answerWithTheCluster(exchange);
        }
    }

    private static void reply(HttpExchange exchange, int status, Object answer) throws IOException {
        byte[] body = new ObjectMapper().writeValueAsBytes(answer);
        exchange.sendResponseHeaders(status, body.length);
        try (exchange) {
            exchange.getResponseBody().write(body);
        }
    }

    private void answerWithTheCluster(HttpExchange exchange) throws IOException {
        if (exchange.getRequestMethod().equals("POST")) {
            orders.incrementAndGet();
        }
        boolean isDecided = exchange.getRequestURI().getPath().equals("/api/cluster")
                && reports.incrementAndGet() > REPORTS_BEFORE_THE_VERDICT;
        List<?> nodes = IntStream.rangeClosed(1, 3)
                .mapToObj(id ->
                        controller(id, isDecided && hasGoneBack && id == 2 && (orders.get() == 0 || goesOnWaiting)))
                .toList();
        reply(exchange, 200, Map.of("current", isDecided && (!hasGoneBack || hasGoneOn()), "nodes", nodes));
        if (stopsOnceTold && orders.get() > 0 && exchange.getRequestMethod().equals("GET")) {
            Thread.ofVirtual().start(this::stop); // Stopping waits for this thread.
        }
    }

    private boolean hasGoneOn() {
        return orders.get() > 0 && !goesOnWaiting;
    }

    private Map<String, ?> controller(int id, boolean isHalted) {
        long term = hasGoneOn() && !forgetsTheOrder ? Quorum.TERMS_PER_LOSS : 2;
        var status = new QuorumStatus(true, "", 2, term, 3, Map.of(), Set.of());
        if (id == 1 && isFirstCatchingUp) {
            return Map.of(
                    "id",
                    id,
                    "address",
                    address,
                    "controller",
                    true,
                    "report",
                    Map.of("quorum", status.heldUpBy("catching up")));
        }
        return Map.of(
                "id",
                id,
                "address",
                address,
                "controller",
                true,
                "report",
                Map.of("quorum", isHalted ? status.heldUpBy(Quorum.ASK_OPERATOR) : status));
    }
}
