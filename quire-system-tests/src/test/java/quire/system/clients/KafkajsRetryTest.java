package quire.system.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.security.ClientLogin;
import quire.system.Await;
import quire.system.ClusterSecurity;
import quire.system.Distribution;
import quire.system.Processes;
import quire.system.TestCluster;

/** The retry of a send for several nodes skips those that have answered, though they may have been given other partitions. */
class KafkajsRetryTest {
    private static final String TOPIC = "acme.spread";
    private static final int PARTITIONS = 3;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final TestCluster cluster = TestCluster.ofNodes(3).javaOptions("-Xmx256m");
    private final List<Process> started = new ArrayList<>();
    private @Nullable ClusterSecurity security;

    @AfterEach
    void stop() {
        started.forEach(Process::destroyForcibly);
        cluster.close();
    }

    /** The partition goes to the node from which it bootstrapped, which it is the most loath to replace. */
    @ParameterizedTest(name = "with TLS: {0}")
    @ValueSource(booleans = {false, true})
    void aSendThatSucceedsHasHadAllItsMessagesConfirmed(boolean isSecure) throws IOException {
        security = isSecure ? new ClusterSecurity(cluster) : null;
        Process producer = startProducer();

        give(1, 1);

        assertThat(send(producer)).isEqualTo("" + PARTITIONS);
    }

    @Test
    void soHasOneThatMeetsANodeInMaintenance() throws IOException {
        Process producer = startProducer();

        quire("maintenance", "enable", "2", "--wait").checked();

        assertThat(send(producer)).isEqualTo("" + PARTITIONS);
    }

    /** Its retry opens the replaced brokers of the two other nodes again, and its disconnection doesn't know of them. */
    @Test
    void aProducerThatHasMetADeadNodeStillEnds() throws IOException {
        Process producer = startProducer();
        cluster.node(3).kill();
        Await.until(
                "it has been replaced",
                PATIENCE,
                () -> cluster.leaderOf(TOPIC, 2).id() != 3);
        assertThat(send(producer)).isEqualTo("" + PARTITIONS);

        producer.getOutputStream().close();

        assertThat(Processes.awaitExit(producer, PATIENCE, "the producer")).isZero();
    }

    private Process startProducer() throws IOException {
        cluster.start();
        quire("topic", "create", TOPIC, "--partitions", "" + PARTITIONS).checked();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            give(partition, partition + 1);
        }
        var script = Distribution.checkout().resolve("quire-system-tests/src/test/resources/clients/spread.js");
        var command = new ArrayList<>(List.of("node", script.toString(), TOPIC, "" + PARTITIONS, cluster.bootstrap()));
        if (security != null) {
            ClientLogin login = security.operator;
            command.addAll(List.of("" + login.authorities(), login.name(), login.password()));
        }
        var builder = new ProcessBuilder(command);
        builder.environment().put("NODE_PATH", Distribution.checkout() + "/.tools/node_modules");
        Process producer = Processes.start(builder);
        started.add(producer);
        assertThat(send(producer)).isEqualTo("" + PARTITIONS);
        return producer;
    }

    private void give(int partition, int node) {
        Await.until(
                "node " + node + " leads partition " + partition,
                PATIENCE,
                () -> quire("topic", "move", TOPIC, "--partition", "" + partition, "--node", "" + node)
                                .exitCode()
                        == 0);
    }

    private Processes.Result quire(String... arguments) {
        return security == null ? cluster.quire(arguments) : security.quire(arguments);
    }

    private static String send(Process producer) throws IOException {
        producer.outputWriter(UTF_8).append("paid\n").flush();
        if (producer.inputReader(UTF_8).readLine() instanceof String outcome) {
            return outcome;
        }
        throw new IllegalStateException("the producer has exited");
    }
}
