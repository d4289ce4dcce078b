package quire.system.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quire.system.sqs.TestQueue.assertRefused;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.security.AccessKey;
import quire.security.ClientLogin;
import quire.system.ClusterSecurity;
import quire.system.SqsClients;
import quire.system.TestCluster;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;

/** Keys, rights, quotas and bills, over TLS. */
class SqsAccessTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3);

    private static final ClusterSecurity SECURITY = new ClusterSecurity(CLUSTER);
    private static final Path AUTHORITIES = Objects.requireNonNull(SECURITY.operator.authorities());

    private static SqsClient clientOf(AccessKey key, int node) {
        return SqsClients.of(CLUSTER.node(node).address(), key, AUTHORITIES);
    }

    private static SqsClient newTenant(String name) {
        SECURITY.createTenants(List.of(name));
        return clientOf(SECURITY.accessKeyOf(name), 1);
    }

    @Test
    void onlyAKeysOwnSecretServesAndOnlyForItsTenant() {
        TestQueue queue = TestQueue.create(newTenant("acme"), "jobs");
        AccessKey key = SECURITY.accessKeyOf("acme");
        String large = "x".repeat(1 << 20);
        queue.through(clientOf(key, 2)).send(large);
        assertThat(queue.through(clientOf(key, 3)).receiveOne(0).body().equals(large))
                .isTrue();

        assertRefused(
                "SignatureDoesNotMatch",
                () -> queue.through(clientOf(new AccessKey(key.accessKeyId(), "wrong"), 1))
                        .send("x"));
        assertRefused(
                "InvalidClientTokenId",
                () -> queue.through(clientOf(new AccessKey("acme-0123456789abcdef", key.secretAccessKey()), 1))
                        .send("x"));
        assertRefused(
                "InvalidClientTokenId",
                () -> queue.through(clientOf(new AccessKey("acme", "x"), 1)).send("x"));
        SqsClient other = newTenant("other");
        assertRefused(
                "AWS.SimpleQueueService.NonExistentQueue",
                () -> queue.through(other).receive(0));
        assertRefused(
                "InvalidParameterValue",
                () -> TestQueue.create(other, "thief", "RedrivePolicy", queue.redrivePolicy(1)));
        assertThat(other.listQueues().queueUrls()).isEmpty();
        assertThat(CLUSTER.node(1).log()).contains("CreateQueue acme.jobs").doesNotContain(key.secretAccessKey());
    }

    @Test
    void aNewPasswordEndsTheKeyAndItsWaitingPollGetsNoMessage() throws Exception {
        TestQueue queue = TestQueue.create(newTenant("rotated"), "jobs");
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<List<Message>> poll = threads.submit(() -> queue.receive(20));
            SECURITY.quire("tenant", "rotate", "rotated").checked();
            TestQueue renewed = queue.through(clientOf(SECURITY.accessKeyOf("rotated"), 2));
            renewed.send("secret");

            assertThatThrownBy(poll::get).hasMessageContaining("403");
            assertRefused("InvalidClientTokenId", () -> queue.send("x"));
            SECURITY.quire("tenant", "suspend", "rotated").checked();
            assertRefused("AccessDenied", () -> renewed.receive(0));
            SECURITY.quire("tenant", "resume", "rotated").checked();
            assertThat(TestQueue.receiveCountOf(renewed.receiveOne(0))).isEqualTo(1);
        }
    }

    @Test
    void aRestrictedLoginMayDoWhatItsAclsAllow() throws Exception {
        ClientLogin owner = SECURITY.createTenants(List.of("shop")).getFirst();
        TestQueue queue = TestQueue.create(clientOf(SECURITY.accessKeyOf("shop"), 1), "jobs");
        try (Admin admin = Admin.create(SECURITY.settings(owner))) {
            var password = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
            admin.alterUserScramCredentials(
                            List.of(new UserScramCredentialUpsertion("shop.web", password, "a long password")))
                    .all()
                    .get();
            var write = new AccessControlEntry("User:shop.web", "*", AclOperation.WRITE, AclPermissionType.ALLOW);
            admin.createAcls(List.of(new AclBinding(
                            new ResourcePattern(ResourceType.TOPIC, "jobs", PatternType.LITERAL), write)))
                    .all()
                    .get();
        }
        TestQueue web = queue.through(clientOf(SECURITY.accessKeyOf("shop.web"), 2));

        web.send("order");
        Message message = queue.receiveOne(0);
        assertRefused("AccessDenied", () -> web.receive(0));
        assertRefused("AccessDenied", () -> web.delete(message));
        assertRefused("AccessDenied", () -> web.set("DelaySeconds", "1"));
        assertRefused("AccessDenied", () -> web.sqs().purgeQueue(r -> r.queueUrl(web.url())));
        assertRefused("AccessDenied", () -> web.sqs().deleteQueue(r -> r.queueUrl(web.url())));
        assertRefused("AccessDenied", () -> TestQueue.create(web.sqs(), "more"));
        assertRefused("AccessDenied", () -> web.sqs().getQueueUrl(r -> r.queueName("unknown")));

        var restricted = new ClientLogin("shop.web", "a long password", AUTHORITIES);
        assertThat(statusOfKeyRequest(restricted, "shop.web")).isEqualTo(200);
        assertThat(statusOfKeyRequest(restricted, "shop")).isEqualTo(403);
        assertThat(statusOfKeyRequest(owner, "shop.web")).isEqualTo(200);
        assertThat(statusOfKeyRequest(owner, "acme")).isEqualTo(403);
    }

    private static int statusOfKeyRequest(ClientLogin asker, String login) throws Exception {
        var request = HttpRequest.newBuilder(
                        URI.create("https://" + CLUSTER.node(1).httpAddress() + "/api/access-key?name=" + login))
                .header(
                        "Authorization",
                        "Basic "
                                + Base64.getEncoder()
                                        .encodeToString((asker.name() + ":" + asker.password()).getBytes(UTF_8)))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.noBody());
        try (HttpClient http =
                HttpClient.newBuilder().sslContext(SECURITY.trust).build()) {
            return http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }

    @Test
    void quotasHoldATenantBackAndItsTrafficIsBilled() throws IOException {
        SqsClient sqs = newTenant("metered");
        TestQueue queue = TestQueue.create(sqs, "jobs");
        SECURITY.quire("tenant", "quota", "metered", "bytes-in=100000", "partitions=1")
                .checked();
        assertRefused("OverLimit", () -> TestQueue.create(sqs, "second"));

        long beganNanos = System.nanoTime();
        IntStream.range(0, 5).forEach(_ -> queue.send("x".repeat(100_000)));
        assertThat(Duration.ofNanos(System.nanoTime() - beganNanos)).isGreaterThan(Duration.ofSeconds(2));
        assertThat(queue.receive(0)).hasSize(5);

        String usage = SECURITY.quire("tenant", "usage", "--json").checked();
        assertThat(usage.replaceAll("\\s", ""))
                .containsPattern("\"metered\"[^}]*\"bytesIn\":50\\d{4},\"bytesOut\":50\\d{4},\"requests\":\\d");
    }
}
