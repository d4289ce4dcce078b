package quire.system.queues;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.TestInstance;
import quire.security.ClientLogin;
import quire.system.ClusterSecurity;
import quire.system.TestCluster;

/** A tenant with short names uses queues on a secure cluster. The cases share it, and each has a topic and a group of its own name. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class TenantWithQueues {
    static final Duration PATIENCE = Duration.ofSeconds(90);

    final TestCluster cluster = TestCluster.ofNodes(3);
    final ClusterSecurity security = new ClusterSecurity(cluster);
    final ClientLogin login;
    final Admin admin;
    final KafkaProducer<String, String> producer;

    TenantWithQueues() {
        this(Map.of());
    }

    TenantWithQueues(Map<String, Object> nodeSettings) {
        nodeSettings.forEach(cluster::set);
        cluster.start();
        login = security.createTenants(List.of("acme")).getFirst();
        admin = Admin.create(security.settings(login));
        producer = new KafkaProducer<>(security.settings(login), new StringSerializer(), new StringSerializer());
    }

    @AfterAll
    void stop() {
        producer.close(Duration.ZERO);
        admin.close(Duration.ZERO);
        cluster.close();
    }

    void createQueue(String name, String... settings) throws Exception {
        admin.createTopics(List.of(new NewTopic(name, 1, (short) 3))).all().get();
        Map<String, String> all = new HashMap<>(Map.of("share.auto.offset.reset", "earliest"));
        for (int i = 0; i < settings.length; i += 2) {
            all.put(settings[i], settings[i + 1]);
        }

        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.GROUP, name), setting(all)))
                .all()
                .get();
    }

    static Collection<AlterConfigOp> setting(Map<String, String> values) {
        return values.entrySet().stream()
                .map(each ->
                        new AlterConfigOp(new ConfigEntry(each.getKey(), each.getValue()), AlterConfigOp.OpType.SET))
                .toList();
    }

    static List<String> numbered(int count) {
        return IntStream.range(0, count).mapToObj("job-%05d"::formatted).toList();
    }

    Path clientConfig() throws IOException {
        var properties = new Properties();
        security.settings(login).forEach((key, value) -> properties.put(key, value.toString()));
        Path file = cluster.directory().resolve("acme.properties");
        try (var out = Files.newBufferedWriter(file)) {
            properties.store(out, null);
        }
        return file;
    }

    String quire(String arguments) throws IOException {
        return cluster.quire(("queue " + arguments + " --client-config " + clientConfig()).split(" "))
                .checked();
    }
}
