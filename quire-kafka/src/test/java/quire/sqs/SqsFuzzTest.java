package quire.sqs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quire.feature.queues.Settlement;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsHost;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;
import quire.kafka.InMemoryBroker;
import quire.kafka.KafkaConfig;
import quire.kafka.KafkaServer;
import quire.kafka.QuorumView;
import quire.kafka.batch.BatchValidator;
import quire.kafka.batch.Inflation;
import quire.kafka.cluster.UnadvertisedBrokers;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Topic;

/**
 * The target of {@code bin/fuzz sqs}, and a replay of its seeds and of damaged copies of them. An input is one request without its
 * Content-Length. A real server must answer it without an internal error. It also serves as a Kafka client's header and value,
 * which must make a legal message.
 */
public class SqsFuzzTest {
    private static final int REQUESTS_PER_SERVER = 5000;
    private static final String HANDLE = new ReceiptHandle(new UUID(1, 2), 3, 4).encode();
    private static final String SIGNED =
            "X-Amz-Date: 20270101T000000Z\r\nAuthorization: AWS4-HMAC-SHA256 Credential=acme/20270101/any/sqs/aws4_request,"
                    + " SignedHeaders=host;x-amz-date;x-amz-target, Signature=00\r\n";

    private static final List<String> SEEDS = List.of(
            json("CreateQueue", "\"QueueName\":\"q\",\"Attributes\":{\"DelaySeconds\":\"0\"}"),
            json(
                    "SetQueueAttributes",
                    "\"QueueUrl\":\"q\",\"Attributes\":{\"RedrivePolicy\":\"{\\\"deadLetterTargetArn\\\":\\\"arn:aws:sqs:r:acme:d\\\",\\\"maxReceiveCount\\\":2}\"}"),
            json("GetQueueAttributes", "\"QueueUrl\":\"http://h/acme/q\",\"AttributeNames\":[\"All\"]"),
            json("ListQueues", "\"MaxResults\":1,\"NextToken\":\"a\",\"QueueNamePrefix\":\"\""),
            json(
                    "SendMessageBatch",
                    "\"QueueUrl\":\"q\",\"Entries\":[{\"Id\":\"a\",\"MessageBody\":\"\\ud83d\\ude00\",\"DelaySeconds\":1,\"MessageAttributes\":"
                            + "{\"n\":{\"DataType\":\"Number.x\",\"StringValue\":\"1e5\"},\"b\":{\"DataType\":\"Binary\",\"BinaryValue\":\"AAE=\"}}}]"),
            json(
                    "ReceiveMessage",
                    "\"QueueUrl\":\"q\",\"AttributeNames\":[\"All\"],\"MessageAttributeNames\":[\"n.*\",\"b\"]"),
            json(
                    "ChangeMessageVisibility",
                    "\"QueueUrl\":\"q\",\"VisibilityTimeout\":1,\"ReceiptHandle\":\"" + HANDLE + "\""),
            form(
                    "Action=SendMessage&MessageBody=a+%C3%A9&MessageAttribute.1.Name=n&MessageAttribute.1.Value.DataType=String&MessageAttribute.1.Value.StringValue=v"),
            form("Action=ReceiveMessage&AttributeName.1=All&MessageAttributeName=All"),
            form(
                    "Action=DeleteMessageBatch&DeleteMessageBatchRequestEntry.1.Id=a&DeleteMessageBatchRequestEntry.1.ReceiptHandle="
                            + HANDLE),
            "GET /?Action=GetQueueUrl&QueueName=q HTTP/1.1\r\nHost: h\r\n" + SIGNED + "\r\n",
            "sqs.attribute.n:Number\r\n\r\n12");

    private static @Nullable Server server;
    private static int requests;

    private static String json(String action, String fields) {
        return "POST / HTTP/1.1\r\nHost: h\r\n" + SIGNED + "X-Amz-Target: AmazonSQS." + action + "\r\n\r\n{" + fields
                + "}";
    }

    private static String form(String fields) {
        return "POST /acme/q?Version=2012-11-05 HTTP/1.1\r\nHost: h\r\n" + SIGNED + "\r\n" + fields;
    }

    @Test
    void seedsAndDamagedCopiesDoNoHarm() throws IOException {
        var random = new Random(1);
        try {
            for (String seed : SEEDS) {
                String answer = serve(seed);
                assertThat(answer.contains("200 OK"))
                        .as(answer)
                        .isEqualTo(!seed.contains("sqs.attribute") && !seed.contains("ChangeMessage"));
                for (int i = 0; i < 200; i++) {
                    byte[] damaged = seed.getBytes(ISO_8859_1);
                    damaged[random.nextInt(damaged.length)] =
                            random.nextBoolean() ? (byte) random.nextInt() : damaged[random.nextInt(damaged.length)];
                    fuzzerTestOneInput(damaged);
                }
            }
        } finally {
            fuzzerTearDown();
        }
    }

    /** Writes the seeds into the folder that is named. It also runs them, or instrumenting the server would count as a hang. */
    public static void fuzzerInitialize(String[] folder) throws IOException {
        for (int i = 0; i < SEEDS.size(); i++) {
            Files.writeString(Path.of(folder[0], "seed-" + i), SEEDS.get(i));
            fuzzerTestOneInput(SEEDS.get(i).getBytes(ISO_8859_1));
        }
    }

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        String request = new String(input, ISO_8859_1);
        if (request.contains("\r\n\r\n")) {
            assertThat(serve(request)).doesNotContain("InternalFailure");
            checkSignature(input);
            readAsAKafkaRecord(request.split("\r\n\r\n", 2));
        }
    }

    public static void fuzzerTearDown() {
        if (server != null) {
            server.kafka.close();
            server.broker.close();
            server = null;
        }
    }

    /** Returns the reply's beginning, which is empty after a close. */
    private static String serve(String request) throws IOException {
        if (server == null || ++requests % REQUESTS_PER_SERVER == 0) {
            fuzzerTearDown();
            server = new Server();
        }
        String[] parts = request.split("\r\n\r\n", 2);
        String head = parts[0].toLowerCase(Locale.ROOT);
        // The server would rightly wait for more.
        if (head.contains("content-length")
                || head.contains("\n\n")
                || head.contains("\n\r\n")
                || !(request.startsWith("POST") || request.startsWith("GET "))) {
            return "";
        }
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.kafka.port())) {
            socket.setSoLinger(true, 0);
            socket.setSoTimeout(20_000);
            socket.getOutputStream()
                    .write((parts[0] + "\r\nContent-Length: " + parts[1].length() + "\r\n\r\n" + parts[1])
                            .getBytes(ISO_8859_1));
            byte[] reply = new byte[4096];
            return new String(reply, 0, Math.max(0, socket.getInputStream().read(reply)), UTF_8);
        }
    }

    private static void checkSignature(byte[] input) {
        var channel = new EmbeddedChannel(SqsConnection.newDecoder());
        channel.writeInbound(Unpooled.wrappedBuffer(input));
        try {
            if (channel.inboundMessages().peek() instanceof HttpRequest http) {
                var head = new RequestHead(http);
                Signature signature = Signature.parse(head.header("authorization"));
                signature.requireFitFor(
                        head, Instant.parse("2027-01-01T00:00:00Z").toEpochMilli());
                assertThat(signature.matches(head, Digests.sha256(input), signature.signingKey("secret")))
                        .isFalse();
            }
        } catch (SqsException _) {
            // Refused, as it should be.
        } finally {
            channel.finishAndReleaseAll();
        }
    }

    private static void readAsAKafkaRecord(String[] parts) {
        byte[] value = parts[1].getBytes(ISO_8859_1);
        var record = new SimpleRecord(0, null, value, new Header[] {new RecordHeader(parts[0], value)});
        Server present = Objects.requireNonNull(server);
        for (SqsAnswer.Delivery delivery : present.deliveriesOf(MessageLayout.batchOf(List.of(record)))) {
            MessageLayout.Content content =
                    MessageLayout.read(delivery, new Topic("acme.q", 1, 1, 0, new int[1], Map.of()));
            assertThat(MessageText.isLegal(content.id() + content.body() + content.trace()))
                    .isTrue();
            assertThat(content.attributes()).allMatch(attribute -> attribute.objection() == null);
        }
    }

    /** Its queues give out the last batch that was sent, and confirm everything. */
    private static final class Server implements SqsDesk {
        final InMemoryBroker broker = new InMemoryBroker(0);
        final KafkaServer kafka;
        private volatile List<SqsAnswer.Delivery> latest = List.of();
        private @Nullable SqsHost host;

        Server() throws IOException {
            var config = new KafkaConfig(
                    "127.0.0.1",
                    0,
                    KafkaConfig.Loops.single(),
                    new KafkaConfig.NewTopics(false, 1),
                    KafkaConfig.Limits.USUAL);
            kafka = KafkaServer.start(
                    config,
                    broker,
                    () -> new QuorumView(1, 1, 1, Map.of()),
                    List.of(),
                    new UnadvertisedBrokers(() -> 0),
                    this,
                    null);
            broker.administer(
                            Stream.of("acme.q", "acme.d")
                                    .<AdminCommand>map(name -> new AdminCommand.CreateTopic(
                                            name, 1, Map.of(SqsTopics.TYPE, SqsTopics.STANDARD), -1))
                                    .toList(),
                            1000)
                    .join();
        }

        List<SqsAnswer.Delivery> deliveriesOf(byte[] batch) {
            BatchValidator.validate(new BatchBytes(batch), new Inflation(0));
            var offsets = LongArrayList.toList(LongStream.range(0, 10));
            return Objects.requireNonNull(host)
                    .find("acme", List.of(new BatchBytes(batch)), offsets, Aborts.NONE, 1 << 20)
                    .messages()
                    .stream()
                    .map(each -> new SqsAnswer.Delivery(each.offset(), 1, each.timestamp(), each.content()))
                    .toList();
        }

        private CompletableFuture<SqsAnswer> confirm() {
            return CompletableFuture.completedFuture(
                    new SqsAnswer(SqsResult.OK, latest, List.of(), new SqsAnswer.Counts(0, 0, 0)));
        }

        @Override
        public void attach(SqsHost attached) {
            host = attached;
        }

        @Override
        public CompletableFuture<SqsAnswer> send(Topic topic, byte[] batch, Client client) {
            latest = deliveriesOf(batch);
            return confirm();
        }

        @Override
        public Poll receive(Topic topic, Wanted wanted, Client client) {
            return new Poll() {
                @Override
                public CompletableFuture<SqsAnswer> answer() {
                    return confirm();
                }

                @Override
                public void hurry() {}
            };
        }

        @Override
        public void giveBack(Topic topic, List<SqsAnswer.Delivery> deliveries) {}

        @Override
        public CompletableFuture<SqsAnswer> settle(Topic topic, List<Settlement> settlements, Client client) {
            return confirm();
        }

        @Override
        public CompletableFuture<SqsAnswer> count(Topic topic, Client client) {
            return confirm();
        }

        @Override
        public CompletableFuture<SqsAnswer> purge(Topic topic, Client client) {
            return confirm();
        }
    }
}
