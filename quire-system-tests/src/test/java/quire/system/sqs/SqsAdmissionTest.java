package quire.system.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.security.AccessKey;
import quire.system.Await;
import quire.system.ClusterSecurity;
import quire.system.TestCluster;

/** SQS's requests keep to the rules that Kafka's do: for strangers, quotas, slow clients, late requests and the audit log. */
@Tag("cores:2")
class SqsAdmissionTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3);

    private static final ClusterSecurity SECURITY = new ClusterSecurity(CLUSTER);
    private static final String QUEUE = "{\"QueueUrl\":\"jobs\"}";

    private final List<BareSqsClient> clients = new ArrayList<>();

    @AfterEach
    void hangUp() throws IOException {
        for (BareSqsClient client : clients) {
            client.close();
        }
    }

    private BareSqsClient connect(AccessKey key) throws IOException {
        clients.add(new BareSqsClient(CLUSTER.node(1).port(), key, SECURITY.trust));
        return clients.getLast();
    }

    /** With the queue jobs, and no connection. */
    private static AccessKey newTenant(String name) throws IOException {
        SECURITY.createTenants(List.of(name));
        AccessKey key = SECURITY.accessKeyOf(name);
        try (var sqs = new BareSqsClient(CLUSTER.node(2).port(), key, SECURITY.trust)) {
            sqs.call("CreateQueue", "{\"QueueName\":\"jobs\"}").checked();
        }
        return key;
    }

    private static String message(int bytes) {
        return "{\"QueueUrl\":\"jobs\",\"MessageBody\":\"" + "x".repeat(bytes) + "\"}";
    }

    @Test
    void aKeysIdAloneTakesNoneOfItsTenantsConnectionsAndRunsUpNoBill() throws IOException {
        AccessKey key = newTenant("known");
        SECURITY.quire("tenant", "quota", "known", "connections=3").checked();
        var guessed = new AccessKey(key.accessKeyId(), "wrong");
        assertThat(connect(guessed).call("ListQueues", message(4_000_000)).body())
                .contains("SignatureDoesNotMatch");
        for (int i = 0; i < 30; i++) {
            BareSqsClient stranger = connect(guessed);
            stranger.write(stranger.headFor("SendMessage", new byte[4_000_000]));
        }

        connect(key).call("SendMessage", message(5)).checked();
        // They may have filled the memory for such bodies, which can cost it one try.
        BareSqsClient sender = connect(key);
        if (sender.call("SendMessage", message(1_000_000)).status() != 200) {
            sender.call("SendMessage", message(1_000_000)).checked();
        }

        assertThat(SECURITY.quire("tenant", "usage", "known", "--json")
                        .checked()
                        .replaceAll("\\s", ""))
                .containsPattern("\"requests\":\\d\\D");
    }

    @Test
    void sendsThatHaveWaitedForADebtDoNotAllGetInTogether() throws Exception {
        AccessKey key = newTenant("metered");
        List<Callable<Integer>> sends = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            BareSqsClient sqs = connect(key);
            sqs.call("ListQueues", "{}").checked();
            sends.add(() -> {
                try {
                    return sqs.call("SendMessage", message(300_000)).status();
                } catch (IOException _) {
                    return 0;
                }
            });
        }
        SECURITY.quire("tenant", "quota", "metered", "bytes-in=100000").checked();
        BareSqsClient first = connect(key);
        first.call("CreateQueue", "{\"QueueName\":\"jobs\"}").checked();
        first.call("SendMessage", message(300_000)).checked();

        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            // Each is three seconds of the quota, and waits for eight. Two may get in at once on different loops.
            assertThat(threads.invokeAll(sends).stream().map(Future::resultNow).filter(status -> status == 200))
                    .hasSizeBetween(1, 6);
        }
    }

    @Test
    void aConnectionWhoseSendWasThrottledIsNotLeftUnread() throws IOException {
        BareSqsClient sqs = connect(newTenant("deep"));
        SECURITY.quire("tenant", "quota", "deep", "bytes-in=1000").checked();
        sqs.call("CreateQueue", "{\"QueueName\":\"jobs\"}").checked();
        sqs.call("SendMessage", message(60_000)).checked();
        assertThat(sqs.call("SendMessage", message(17_000)).body()).contains("RequestThrottled");

        // The node hangs up instead if the refused body hadn't all come with its head.
        assertThat(catchThrowable(() -> sqs.call("ListQueues", "{}").checked()))
                .satisfiesAnyOf(
                        failure -> assertThat(failure).isNull(),
                        failure -> assertThat(failure)
                                .isInstanceOf(IOException.class)
                                .isNotInstanceOf(SocketTimeoutException.class));
    }

    @Test
    void deletionsGoAheadOfADebt() throws IOException {
        BareSqsClient sqs = connect(newTenant("busy"));
        for (int i = 0; i < 10; i++) {
            sqs.call("SendMessage", message(5)).checked();
        }
        List<String> receipts = new ArrayList<>();
        while (receipts.size() < 10) {
            receipts.addAll(sqs.call(
                            "ReceiveMessage",
                            "{\"QueueUrl\":\"jobs\",\"MaxNumberOfMessages\":10,\"VisibilityTimeout\":600}")
                    .values("ReceiptHandle"));
        }
        SECURITY.quire("tenant", "quota", "busy", "requests=1").checked();
        sqs.call("ListQueues", "{}");

        long beganNanos = System.nanoTime();
        for (String receipt : receipts) {
            sqs.call("DeleteMessage", "{\"QueueUrl\":\"jobs\",\"ReceiptHandle\":\"" + receipt + "\"}")
                    .checked();
        }

        assertThat(Duration.ofNanos(System.nanoTime() - beganNanos)).isLessThan(Duration.ofSeconds(7));
    }

    @Test
    void aLongPollMayNotKeepLargeParameters() throws IOException {
        BareSqsClient sqs = connect(newTenant("wordy"));
        for (String names : List.of("\"" + "a".repeat(100_000) + "\"", "\"a\",".repeat(1000) + "\"a\"")) {
            assertThat(sqs.call("ReceiveMessage", "{\"QueueUrl\":\"jobs\",\"MessageAttributeNames\":[" + names + "]}")
                            .body())
                    .contains("Only a send may have more than");
        }
    }

    @Test
    void aSlowButSteadySenderIsServedEvenAtItsFirstRequest() throws IOException {
        BareSqsClient sqs = connect(newTenant("remote"));
        byte[] body = message(660_000).getBytes(UTF_8);
        int bytesPerSecond = 20_000;

        sqs.write(sqs.headFor("SendMessage", body));
        for (int at = 0; at < body.length; at += bytesPerSecond) {
            sqs.write(Arrays.copyOfRange(body, at, Math.min(body.length, at + bytesPerSecond)));
            Await.sleep(Duration.ofSeconds(1));
        }

        assertThat(sqs.receive().status()).isEqualTo(200);
    }

    /** A cut that heals delivers the request first, and the hang-up once that has been acknowledged. */
    @Test
    void aPurgeOrDeletionThatEndsASilenceWaitsToSeeIfItsClientHasGone() throws IOException {
        AccessKey key = newTenant("hasty");
        BareSqsClient owner = connect(key);
        owner.call("PurgeQueue", QUEUE).checked();
        for (String action : List.of("PurgeQueue", "DeleteQueue")) {
            Duration untilHangUp;
            // A turn in which this process was itself held up shows nothing.
            do {
                owner.call("CreateQueue", "{\"QueueName\":\"jobs\"}").checked();
                owner.call("SendMessage", message(5)).checked();
                untilHangUp = askAfterASilenceAndHangUp(key, action);
                Await.sleep(Duration.ofSeconds(1));
            } while (untilHangUp.toMillis() > 150);

            assertThat(owner.call("ReceiveMessage", QUEUE).checked().values("Body"))
                    .containsExactly("xxxxx");
        }
    }

    private Duration askAfterASilenceAndHangUp(AccessKey key, String action) throws IOException {
        long sentNanos;
        try (BareSqsClient late = connect(key)) {
            late.call("ListQueues", "{}").checked();
            Await.sleep(Duration.ofSeconds(2));
            sentNanos = System.nanoTime();
            late.send(action, QUEUE);
            Await.sleep(Duration.ofMillis(50));
        }
        return Duration.ofNanos(System.nanoTime() - sentNanos);
    }

    @Test
    void loginsAndRefusedChangesAreAudited() throws IOException {
        BareSqsClient sqs = connect(newTenant("audited"));
        sqs.call("ReceiveMessage", QUEUE).checked();
        sqs.call("SetQueueAttributes", "{\"QueueUrl\":\"jobs\",\"Attributes\":{\"DelaySeconds\":\"5\"}}")
                .checked();
        assertThat(sqs.call("DeleteQueue", "{\"QueueUrl\":\"absent\"}").status())
                .isEqualTo(400);

        awaitLine("who=\"audited\" from=\"127.0.0.1\" action=\"log in with an access key\" outcome=\"done\"");
        awaitLine("action=\"SetQueueAttributes audited.jobs {DelaySeconds=5}\" outcome=\"done\"");
        awaitLine("action=\"DeleteQueue audited.absent\" outcome=\"refused: ");
    }

    private static void awaitLine(String part) {
        Await.until(
                "the node has logged " + part,
                Duration.ofSeconds(30),
                () -> CLUSTER.node(1).log().contains(part));
    }
}
