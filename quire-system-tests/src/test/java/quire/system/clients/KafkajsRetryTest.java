package quire.system.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.system.Await;
import quire.system.Distribution;
import quire.system.Processes;
import quire.system.TestCluster;

/** The retry of a send for several nodes skips those that have answered, though they may have been given other partitions. */
class KafkajsRetryTest {
    private static final String TOPIC = "acme.spread";
    private static final int PARTITIONS = 3;

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).javaOptions("-Xmx256m");

    private static final class Dropped extends AssertionError {
        private static final long serialVersionUID = 1;

        Dropped(String confirmed) {
            super("the send succeeded, with " + confirmed + " of " + PARTITIONS + " messages confirmed");
        }
    }

    /** Anything else that goes wrong fails it with another exception, which isn't expected. */
    @Test
    @ExpectedToFail(value = "kafkajs never sends them to their new leader", withExceptions = Dropped.class)
    void aSendThatSucceedsHasHadAllItsMessagesConfirmed() throws IOException {
        cluster.createTopic(TOPIC, PARTITIONS);
        for (int partition = 0; partition < PARTITIONS; partition++) {
            giveToItsOwnNode(partition);
        }
        var script = Distribution.checkout().resolve("quire-system-tests/src/test/resources/clients/spread.js");
        var builder = new ProcessBuilder("node", script.toString(), TOPIC, "" + PARTITIONS, cluster.bootstrap());
        builder.environment().put("NODE_PATH", Distribution.checkout() + "/.tools/node_modules");
        Process producer = Processes.start(builder);
        try {
            assertThat(send(producer)).isEqualTo("" + PARTITIONS);
            cluster.quire("maintenance", "enable", "2", "--wait").checked();

            String outcome = send(producer);

            if (!outcome.equals("" + PARTITIONS) && !outcome.equals("failed")) {
                throw new Dropped(outcome);
            }
        } finally {
            producer.destroyForcibly();
        }
    }

    private void giveToItsOwnNode(int partition) {
        int node = partition + 1;
        Await.until("node " + node + " leads a partition", Duration.ofSeconds(60), () -> {
            cluster.quire("topic", "move", TOPIC, "--partition", "" + partition, "--node", "" + node);
            return cluster.leaderOf(TOPIC, partition).id() == node;
        });
    }

    private static String send(Process producer) throws IOException {
        producer.outputWriter(UTF_8).append("paid\n").flush();
        if (producer.inputReader(UTF_8).readLine() instanceof String outcome) {
            return outcome;
        }
        throw new IllegalStateException("the producer has exited");
    }
}
