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
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.broker.BrokerStatus.Damage;
import quire.cli.Quire;
import quire.cli.support.CommandFailure;

/** {@code journal accept-loss}, against a stand-in for a journal that has three copies in sync, of which two are damaged beyond mending. */
class GiveUpArchivesTest {
    private final HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final String address = "127.0.0.1:" + (node.getAddress().getPort() - 3);
    private final List<String> orders = new CopyOnWriteArrayList<>();
    private volatile List<Integer> inSync = List.of(1, 2, 3);
    private volatile int leader = 2;
    private volatile Damage third = Damage.UNMENDED;

    GiveUpArchivesTest() throws IOException {
        node.createContext("/", this::answer);
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void theLeaderIsToldIfAllThreeCopiesAreDamaged() {
        assertThat(Quire.run("journal", "accept-loss", "7", "--yes", "--bootstrap", address))
                .isZero();
        assertThat(orders).singleElement().asString().startsWith("/api/node/give-up-archives?journal=7");
    }

    @Test
    void nothingIsGivenUpWithoutConfirmation() {
        assertThat(Quire.run("journal", "accept-loss", "7", "--bootstrap", address))
                .isEqualTo(CommandFailure.FAILED);
        assertThat(orders).isEmpty();
    }

    @Test
    void nothingIsGivenUpWhileTheThirdCopyMayBeIntact() {
        third = Damage.NONE;

        assertThat(Quire.run("journal", "accept-loss", "7", "--yes", "--bootstrap", address))
                .isEqualTo(CommandFailure.FAILED);
        assertThat(orders).isEmpty();
    }

    @Test
    void allTakesInAJournalWhoseOnlyCopyIsDamagedButNotOneWhoseOnlyCopyIsIntact() {
        leader = 3;
        inSync = List.of(3);
        third = Damage.NONE;
        assertThat(Quire.run("journal", "accept-loss", "--all", "--yes", "--bootstrap", address))
                .isEqualTo(CommandFailure.FAILED);

        third = Damage.UNMENDED;
        assertThat(Quire.run("journal", "accept-loss", "--all", "--yes", "--bootstrap", address))
                .isZero();
        assertThat(orders).singleElement().asString().contains("accept-loss");
    }

    private void answer(HttpExchange exchange) throws IOException {
        if (exchange.getRequestMethod().equals("POST")) {
            orders.add(exchange.getRequestURI().toString());
        }
        var journal = Map.of(
                "id",
                7,
                "leader",
                leader,
                "kind",
                "QUIET",
                "health",
                "UNAVAILABLE",
                "waitingFor",
                "",
                "replicas",
                List.of(1, 2, 3),
                "inSync",
                inSync);
        var nodes = List.of(replica(1, Damage.UNMENDED), replica(2, Damage.UNMENDED), replica(3, third));
        byte[] body = new ObjectMapper()
                .writeValueAsBytes(
                        exchange.getRequestURI().getPath().equals("/api/cluster")
                                ? Map.of("current", true, "journals", List.of(journal), "nodes", nodes)
                                : Map.of("topics", List.of(), "pieces", List.of()));
        exchange.sendResponseHeaders(200, body.length);
        try (exchange) {
            exchange.getResponseBody().write(body);
        }
    }

    private Map<String, ?> replica(int id, Damage damage) {
        var engine = Map.of(
                "replicas",
                List.of(Map.of("journal", 7, "damage", damage, "reach", Map.of("end", Map.of(), "floor", Map.of()))));
        return Map.of("id", id, "address", address, "report", Map.of("engine", engine));
    }
}
