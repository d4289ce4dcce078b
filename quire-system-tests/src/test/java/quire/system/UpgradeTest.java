package quire.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quire.system.upgrade.SaveReleaseCommand.MOVED;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.common.errors.AuthenticationException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.security.ClientLogin;
import quire.system.upgrade.ClusterContents;
import quire.system.upgrade.FeatureSamples;
import quire.system.upgrade.ReleasedSqsQueues;
import quire.system.upgrade.SaveReleaseCommand;
import quire.system.upgrade.SavedCluster;
import quire.system.upgrade.SentBatch;

/** Starts this build on the data that real releases left under {@code bin/save-release}. */
class UpgradeTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration LIMIT = Duration.ofSeconds(60);

    private final Path saved;
    private final Path secure;

    UpgradeTest(@TempDir Path folder) {
        saved = folder.resolve("saved");
        secure = folder.resolve("secure");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "00668c1-stopped",
                "00668c1-killed",
                "27be2b82-stopped",
                "27be2b82-killed",
                "0.2.0-stopped",
                "0.2.0-killed",
                "0.3.0-stopped",
                "0.3.0-killed",
                "0.4.0-stopped",
                "0.4.0-killed"
            })
    void allThatAnEarlierReleaseStoredIsWhole(String name) throws Exception {
        new SavedCluster(name).unpackInto(saved);
        Consumer<TestCluster> operator = name.matches("0.[34].0-killed") ? UpgradeTest::trustCopies : _ -> {};
        try (var cluster = TestCluster.ofNodes(3).in(saved).start(operator)) {
            awaitHealth(cluster);
            if (!name.startsWith("00668c1")) {
                assertUsageIsKept(cluster, name.endsWith("killed") ? SavedCluster.EARLIER_USAGE : SavedCluster.USAGE);
            }
            assertThat(ClusterContents.of(cluster)).isEqualTo(Files.readAllLines(saved.resolve(SavedCluster.CONTENTS)));
            assertRetriesAreRecognised(cluster);
            assertQuotasAreKept(cluster);
            assertAProducerGoesOnAcrossAnotherMove(cluster);
            if (name.startsWith("0.")) {
                assertFeaturesAreKept(cluster);
                if (name.startsWith("0.4")) {
                    ReleasedSqsQueues.assertAreKept(cluster);
                }
            } else {
                assertThat(cluster.nodes())
                        .allSatisfy(node -> assertThat(node.log()).contains("from storage format"));
            }
            assertThat(cluster.nodes())
                    .allSatisfy(node -> assertThat(node.log()).doesNotContain("Data was lost", " ERROR "));

            cluster.killAll();
            Files.createDirectories(secure);
            for (NodeProcess node : cluster.nodes()) {
                Files.move(node.data(), secure.resolve("node-" + node.id()));
            }
        }
        assertLoginsAreKept();
    }

    /** Since 0.3.0 a folder notes where it was made, so unpacking shows these to be copies from a crash. */
    private static void trustCopies(TestCluster cluster) {
        Await.until(
                "the journals wait", LIMIT, () -> cluster.quire("status").out().contains("`quire node trust-copies`"));
        Await.until(
                "the copies are trusted",
                LIMIT,
                () -> cluster.quire("node", "trust-copies").exitCode() == 0
                        && cluster.quire("health").exitCode() == 0);
    }

    private static void awaitHealth(TestCluster cluster) {
        Await.until(
                "all replicas are in sync", LIMIT, () -> cluster.quire("health").exitCode() == 0);
    }

    /** That release lost what it had counted just before a kill. The one before it stored no usage. */
    private void assertUsageIsKept(TestCluster cluster, String leastFile) throws IOException {
        JsonNode least = JSON.readTree(saved.resolve(leastFile).toFile()).required(0);
        JsonNode most =
                JSON.readTree(saved.resolve(SavedCluster.USAGE).toFile()).required(0);
        Await.until(
                "usage is whole", LIMIT, () -> cluster.quire("tenant", "usage").exitCode() == 0);
        JsonNode now = JSON.readTree(cluster.quire("tenant", "usage", "--json").checked())
                .valueStream()
                .filter(row -> row.required("tenant").asText().equals("acme"))
                .findFirst()
                .orElseThrow();
        assertThat(least.required("bytesIn").asLong()).isPositive();
        for (String figure : List.of("bytesIn", "bytesOut")) {
            assertThat(now.required(figure).asLong())
                    .as(figure)
                    .isBetween(
                            least.required(figure).asLong(),
                            most.required(figure).asLong());
        }
        assertThat(now.required("storedBytes")).isEqualTo(most.required("storedBytes"));
    }

    private Map<SentBatch, Long> sentBatches() throws IOException {
        Map<SentBatch, Long> offsets = new LinkedHashMap<>();
        for (String line : Files.readAllLines(saved.resolve(SavedCluster.BATCHES))) {
            String[] sides = line.split("=", -1);
            offsets.put(SentBatch.parse(sides[0]), Long.parseLong(sides[1]));
        }
        return offsets;
    }

    /** Among them are batches that have been deleted or left behind by a move, and a producer's that was archived. */
    private void assertRetriesAreRecognised(TestCluster cluster) throws IOException {
        boolean hadArchives = !cluster.node(1).log().contains("from storage format 6");
        Map<SentBatch, Long> offsets = sentBatches();
        if (!hadArchives) {
            // That release itself had forgotten, for good, all who wrote before the crowd.
            List<SentBatch> inOrder = List.copyOf(offsets.keySet());
            inOrder.subList(0, inOrder.indexOf(SaveReleaseCommand.FORGOTTEN) + 1)
                    .forEach(offsets::remove);
        }
        assertThat(offsets).hasSizeGreaterThan(12);
        offsets.forEach((batch, offset) ->
                assertThat(batch.send(cluster)).as("%s", batch).isEqualTo(offset));
    }

    private static void assertFeaturesAreKept(TestCluster cluster) throws ExecutionException, InterruptedException {
        var samples = new FeatureSamples(cluster);
        assertThat(samples.committedIn(FeatureSamples.PAYMENTS)).containsExactly("committed");
        assertThat(samples.committedIn(FeatureSamples.PRICES)).containsExactly("current");
        assertThat(samples.work(1)).containsExactly("hard 2");
        assertThat(cluster.admin().listTransactions().all().get())
                .extracting(TransactionListing::transactionalId)
                .containsExactly(FeatureSamples.TRANSACTIONAL_ID);
    }

    private static void assertQuotasAreKept(TestCluster cluster) throws IOException {
        assertThat(cluster.quire("tenant", "describe", "acme").checked())
                .containsPattern("partitions\\s+77\\b")
                .containsPattern("bytes-out\\s+9,?000,?000\\b")
                .containsPattern("groups\\s+55\\b");
        JsonNode tenants =
                JSON.readTree(cluster.quire("tenant", "list", "--json").checked());
        assertThat(tenants.toString()).contains("acme", "dormant").doesNotContain("gone");
    }

    private void assertAProducerGoesOnAcrossAnotherMove(TestCluster cluster) throws IOException {
        SentBatch last = sentBatches().keySet().stream()
                .filter(batch -> batch.topic().equals(MOVED))
                .toList()
                .getLast();
        long offset = last.send(cluster);
        var moves = new MoveClient(cluster.node(1).httpAddress(), LIMIT);
        int first = moves.routes(MOVED).getFirst().pieces().getFirst().journal();
        Await.until("it has moved", LIMIT, () -> moves.move(MOVED, List.of(0), first));

        assertThat(last.send(cluster)).isEqualTo(offset);
        assertThat(last.next().send(cluster)).isEqualTo(offset + SentBatch.MESSAGES);
    }

    /** It is also the first restart after the upgrade. */
    private void assertLoginsAreKept() throws ExecutionException, InterruptedException {
        try (var cluster = new SecureCluster(secure)) {
            for (String login : List.of("acme", "acme.second")) {
                assertThat(topicsSeenBy(cluster, login, login + "-password"))
                        .containsExactlyInAnyOrder(SaveReleaseCommand.ORDERS, MOVED, SaveReleaseCommand.CROWDED);
            }
            for (String login : List.of("acme.revoked", "dormant", "gone")) {
                assertThatThrownBy(() -> topicsSeenBy(cluster, login, login + "-password"))
                        .as(login)
                        .hasCauseInstanceOf(AuthenticationException.class);
            }
            assertThat(cluster.logs()).doesNotContain("Upgraded");
        }
    }

    private static Set<String> topicsSeenBy(SecureCluster cluster, String login, String password)
            throws ExecutionException, InterruptedException {
        try (Admin admin = Admin.create(cluster.settings(new ClientLogin(login, password, cluster.authorities())))) {
            return admin.listTopics().names().get();
        }
    }
}
