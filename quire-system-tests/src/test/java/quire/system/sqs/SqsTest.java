package quire.system.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quire.system.sqs.TestQueue.assertRefused;
import static quire.system.sqs.TestQueue.receiveCountOf;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.SqsClients;
import quire.system.TestCluster;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.ChangeMessageVisibilityBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.DeleteMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.QueueDoesNotExistException;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;

/** Amazon's client checks every checksum in these replies. */
class SqsTest {
    private static final String NOT_IN_FLIGHT = "AWS.SimpleQueueService.MessageNotInflight";
    private static final String MISSING = "AWS.SimpleQueueService.NonExistentQueue";

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3);

    private final List<SqsClient> nodes = CLUSTER.nodes().stream()
            .map(node -> SqsClients.of(node.address(), "acme"))
            .toList();
    private final SqsClient sqs = nodes.getFirst();

    @Test
    void aMessageIsSentReceivedAndDeletedThroughThreeDifferentNodes() {
        TestQueue queue = TestQueue.create(sqs, "plain");
        String body = "a <job> & \"more\"\r\n\t\u00e9\ud83d\ude00";
        Map<String, MessageAttributeValue> attributes = Map.of(
                "text",
                        MessageAttributeValue.builder()
                                .dataType("String.\u00e9")
                                .stringValue("\u00fc")
                                .build(),
                "a.number",
                        MessageAttributeValue.builder()
                                .dataType("Number")
                                .stringValue("1.5")
                                .build(),
                "bytes",
                        MessageAttributeValue.builder()
                                .dataType("Binary")
                                .binaryValue(SdkBytes.fromByteArray(new byte[] {0, -1}))
                                .build());
        String id = sqs.sendMessage(
                        r -> r.queueUrl(queue.url()).messageBody(body).messageAttributes(attributes))
                .messageId();

        Message message = queue.through(nodes.get(1)).receiveOne(0);
        assertThat(List.of(message.messageId(), message.body(), message.messageAttributes()))
                .containsExactly(id, body, attributes);
        assertThat(queue.counts()).containsExactly(0, 1, 0);
        assertThat(queue.receive(0)).isEmpty();

        queue.hide(message, 0);
        Message again = sqs.receiveMessage(r -> r.queueUrl(queue.url()).messageAttributeNames("a.*"))
                .messages()
                .getFirst();
        assertThat(again.messageAttributes()).containsOnlyKeys("a.number");
        assertThat(again.attributes()).isEmpty();
        queue.through(nodes.get(2)).delete(again);
        assertThat(queue.counts()).containsExactly(0, 0, 0);
        assertThat(queue.url()).isEqualTo("http://" + CLUSTER.node(1).address() + "/acme/plain");
    }

    @Test
    void onlyTheLatestHandleChangesVisibilityButAnyDeletes() {
        TestQueue queue = TestQueue.create(sqs, "handles", "VisibilityTimeout", "1");
        queue.send("job");
        long askedNanos = System.nanoTime();
        Message first = queue.receiveOne(0);
        queue.set("VisibilityTimeout", "600");
        Message second = queue.receiveOne(20);

        assertThat(Duration.ofNanos(System.nanoTime() - askedNanos)).isGreaterThan(Duration.ofSeconds(1));
        assertThat(receiveCountOf(second)).isEqualTo(2);
        assertRefused(NOT_IN_FLIGHT, () -> queue.hide(first, 0));
        assertRefused(
                "ReceiptHandleIsInvalid",
                () -> TestQueue.create(sqs, "handles2").delete(second));
        queue.delete(first);
        queue.delete(first);
        assertRefused(NOT_IN_FLIGHT, () -> queue.hide(second, 0));
        assertThat(queue.counts()).containsExactly(0, 0, 0);
    }

    @Test
    void aBatchsEntriesSucceedOrFailByThemselves() {
        TestQueue queue = TestQueue.create(sqs, "batches", "MaximumMessageSize", "1024");
        var sent = sqs.sendMessageBatch(r -> r.queueUrl(queue.url())
                .entries(entry("a", "one"), entry("b", "\0"), entry("c", "x".repeat(1025)), entry("d", "two")));
        assertThat(sent.failed())
                .extracting(each -> each.id() + " " + each.code())
                .containsExactly("b InvalidMessageContents", "c InvalidParameterValue");
        List<Message> messages = queue.receive(0);
        assertThat(messages).extracting(Message::body).containsExactly("one", "two");

        var deleted = sqs.deleteMessageBatch(r -> r.queueUrl(queue.url())
                .entries(
                        DeleteMessageBatchRequestEntry.builder()
                                .id("a")
                                .receiptHandle("nonsense")
                                .build(),
                        DeleteMessageBatchRequestEntry.builder()
                                .id("b")
                                .receiptHandle(messages.getFirst().receiptHandle())
                                .build()));
        assertThat(deleted.failed())
                .extracting(each -> each.id() + " " + each.code())
                .containsExactly("a ReceiptHandleIsInvalid");
        var changed = sqs.changeMessageVisibilityBatch(r -> r.queueUrl(queue.url())
                .entries(messages.stream()
                        .map(each -> ChangeMessageVisibilityBatchRequestEntry.builder()
                                .id(each.body())
                                .receiptHandle(each.receiptHandle())
                                .visibilityTimeout(0)
                                .build())
                        .toList()));
        assertThat(changed.failed())
                .extracting(each -> each.id() + " " + each.code())
                .containsExactly("one " + NOT_IN_FLIGHT);
        assertThat(queue.receiveOne(0).body()).isEqualTo("two");

        assertRefused(
                "AWS.SimpleQueueService.BatchEntryIdsNotDistinct",
                () -> sqs.sendMessageBatch(r -> r.queueUrl(queue.url()).entries(entry("a", "1"), entry("a", "2"))));
        assertRefused(
                "AWS.SimpleQueueService.BatchRequestTooLong",
                () -> sqs.sendMessageBatch(r ->
                        r.queueUrl(queue.url()).entries(entry("a", "x".repeat(1 << 20)), entry("b", "x"))));
    }

    private static SendMessageBatchRequestEntry entry(String id, String body) {
        return SendMessageBatchRequestEntry.builder().id(id).messageBody(body).build();
    }

    @Test
    void theLargestMessagesPassThroughEveryNodeAndIntoADeadLetterQueue() {
        TestQueue dead = TestQueue.create(sqs, "large-dead");
        TestQueue queue = TestQueue.create(sqs, "large", "RedrivePolicy", dead.redrivePolicy(1));
        String body = "\u00e9".repeat(1 << 19);
        for (SqsClient node : nodes) {
            String id = queue.through(node).send(body);
            queue.hide(queue.through(node).receiveOne(0), 0);
            assertThat(queue.receive(0)).isEmpty();
            Message letter = dead.through(node).receiveOne(20);
            assertThat(letter.messageId()).isEqualTo(id);
            assertThat(letter.body().equals(body)).isTrue();
        }
        assertRefused("InvalidParameterValue", () -> queue.send(body + "x"));
        assertThat(sqs.listDeadLetterSourceQueues(r -> r.queueUrl(dead.url())).queueUrls())
                .containsExactly(queue.url());
    }

    @Test
    void aKafkaProducersRecordKeepsItsIdAndItsTimeAsADeadLetter() {
        TestQueue dead = TestQueue.create(sqs, "foreign-dead");
        TestQueue queue = TestQueue.create(sqs, "foreign", "RedrivePolicy", dead.redrivePolicy(1));
        try (var producer =
                new KafkaProducer<>(CLUSTER.clientSettings(), new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.send(new ProducerRecord<>("acme.foreign", 0, 1234L, null, "job".getBytes(UTF_8)));
        }
        Message message = queue.receiveOne(20);
        queue.hide(message, 0);
        assertThat(queue.receive(0)).isEmpty();

        Message letter = dead.receiveOne(20);

        assertThat(letter.messageId()).isEqualTo(message.messageId());
        assertThat(letter.attributesAsStrings()).containsEntry("SentTimestamp", "1234");
    }

    @Test
    void aKafkaProducersRecordThatIsTooLargeForSqsGetsItsDeadLetter() throws Exception {
        TestQueue dead = TestQueue.create(sqs, "huge-dead");
        TestQueue queue = TestQueue.create(sqs, "huge", "RedrivePolicy", dead.redrivePolicy(1));
        CLUSTER.quire("topic", "alter", "acme.huge", "--set", "max.message.bytes=4000000")
                .checked();
        Map<String, Object> settings = new HashMap<>(CLUSTER.clientSettings());
        settings.put("max.request.size", 4_000_000);
        byte[] noise = new byte[2_000_000];
        new Random(1).nextBytes(noise);
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.send(new ProducerRecord<>("acme.huge", noise)).get();
        }
        queue.hide(queue.receiveOne(20), 0);

        assertThat(queue.receive(0)).isEmpty();
        assertThat(dead.receiveOne(20).body()).contains("too large for SQS");
    }

    @Test
    void messagesKeepComingWhileTheirDeadLetterQueueIsGone() {
        TestQueue dead = TestQueue.create(sqs, "gone-dead");
        TestQueue queue =
                TestQueue.create(sqs, "gone", "VisibilityTimeout", "0", "RedrivePolicy", dead.redrivePolicy(1));
        sqs.deleteQueue(r -> r.queueUrl(dead.url()));
        queue.send("job");

        assertThat(Stream.generate(() -> receiveCountOf(queue.receiveOne(0))).limit(3))
                .containsExactly(1, 2, 3);
    }

    @Test
    void delayedMessagesHoldUpNoOthersAndComeWhenTheyAreDue() {
        TestQueue queue = TestQueue.create(sqs, "delays", "DelaySeconds", "2");
        IntStream.range(0, 30).forEach(_ -> queue.sendTen(900));
        sqs.sendMessage(r -> r.queueUrl(queue.url()).messageBody("now").delaySeconds(0));
        assertThat(queue.receiveOne(0).body()).isEqualTo("now");
        assertThat(queue.counts()).containsExactly(0, 1, 300);

        long sentNanos = System.nanoTime();
        queue.send("soon");
        assertThat(queue.through(nodes.get(1)).receiveOne(20).body()).isEqualTo("soon");
        assertThat(Duration.ofNanos(System.nanoTime() - sentNanos)).isGreaterThan(Duration.ofMillis(1990));

        sqs.purgeQueue(r -> r.queueUrl(queue.url()));
        assertThat(queue.counts()).containsExactly(0, 0, 0);
        queue.sendTen(0);
        assertThat(queue.receive(0)).hasSize(10);
    }

    @Test
    void moreMessagesCanBeInFlightThanAShareGroupMayHave() {
        TestQueue queue = TestQueue.create(sqs, "many", "VisibilityTimeout", "600");
        IntStream.range(0, 500).parallel().forEach(_ -> queue.sendTen(0));

        // The last receive of a round may get fewer than ten.
        assertThat(IntStream.range(0, 32)
                        .parallel()
                        .flatMap(_ -> IntStream.generate(() -> queue.receive(0).size())
                                .takeWhile(count -> count > 0))
                        .sum())
                .isEqualTo(5000);
        assertThat(queue.counts()).containsExactly(0, 5000, 0);
    }

    @Test
    void longPollsOnEveryNodeAreWokenAndOneThatHasLeftTakesNothing() throws Exception {
        TestQueue queue = TestQueue.create(sqs, "polls");
        assertThatThrownBy(() -> queue.through(SqsClients.of(CLUSTER.node(1).address(), "acme", Duration.ofMillis(500)))
                        .receive(20))
                .hasMessageContaining("timed out");
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<List<Message>>> polls = Stream.concat(nodes.stream(), nodes.stream())
                    .map(node -> threads.submit(() -> node.receiveMessage(
                                    r -> r.queueUrl(queue.url()).waitTimeSeconds(20))
                            .messages()))
                    .toList();
            Await.sleep(Duration.ofMillis(500));
            queue.sendTen(0);
            for (Future<List<Message>> poll : polls) {
                assertThat(poll.get()).hasSize(1);
            }
        }
        assertThat(queue.counts()).containsExactly(4, 6, 0);
    }

    @Test
    void queuesAreCreatedAgainListedAndDeletedAsInSqs() {
        SqsClient own = SqsClients.of(CLUSTER.node(2).address(), "lister");
        TestQueue first = TestQueue.create(own, "a1", "DelaySeconds", "0");
        TestQueue second = TestQueue.create(own, "a2", "MessageRetentionPeriod", "60");
        TestQueue.create(own, "b");
        CLUSTER.createTopic("lister.a3", 1);

        assertThat(TestQueue.create(own, "a1", "VisibilityTimeout", "30")).isEqualTo(first);
        assertRefused("QueueAlreadyExists", () -> TestQueue.create(own, "a1", "VisibilityTimeout", "31"));
        assertRefused("QueueAlreadyExists", () -> TestQueue.create(own, "a3"));
        assertThat(second.attributes())
                .containsEntry("MessageRetentionPeriod", "60")
                .containsEntry("QueueArn", "arn:aws:sqs:eu-west-1:lister:a2");
        assertThat(own.listQueuesPaginator(r -> r.queueNamePrefix("a").maxResults(1))
                        .queueUrls())
                .containsExactly(first.url(), second.url());
        assertRefused(MISSING, () -> first.through(sqs).send("another tenant's"));

        first.send("old");
        own.deleteQueue(r -> r.queueUrl(first.url()));
        assertThatThrownBy(() -> own.getQueueUrl(r -> r.queueName("a1")))
                .isInstanceOf(QueueDoesNotExistException.class);
        TestQueue.create(own, "a1").send("new");
        assertThat(first.receiveOne(0).body()).isEqualTo("new");
    }

    @Test
    void whatQuireCannotHonourIsRefusedByName() {
        TestQueue queue = TestQueue.create(sqs, "refusals");

        assertThatThrownBy(() -> TestQueue.create(sqs, "jobs.fifo", "FifoQueue", "true"))
                .hasMessageContaining("no FIFO queues");
        assertThatThrownBy(() -> queue.set("KmsMasterKeyId", "key")).hasMessageContaining("KmsMasterKeyId");
        assertThatThrownBy(() -> sqs.sendMessage(
                        r -> r.queueUrl(queue.url()).messageBody("x").messageGroupId("g")))
                .hasMessageContaining("MessageGroupId");
        assertThatThrownBy(() -> sqs.tagQueue(r -> r.queueUrl(queue.url()).tags(Map.of("a", "b"))))
                .hasMessageContaining("TagQueue");
        assertRefused("InvalidAttributeValue", () -> queue.set("DelaySeconds", "901"));
        assertRefused("InvalidParameterValue", () -> queue.set("RedrivePolicy", queue.redrivePolicy(1)));
        assertThatThrownBy(() -> CLUSTER.admin()
                        .createPartitions(Map.of("acme.refusals", NewPartitions.increaseTo(2)))
                        .all()
                        .get())
                .hasMessageContaining("SQS queue");
        var compact = new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET);
        assertThatThrownBy(() -> CLUSTER.admin()
                        .incrementalAlterConfigs(Map.of(
                                new ConfigResource(ConfigResource.Type.TOPIC, "acme.refusals"), List.of(compact)))
                        .all()
                        .get())
                .hasMessageContaining("SQS queue");
        assertThat(queue.counts()).containsExactly(0, 0, 0);
    }

    @Test
    void aKafkaProducersCommittedMessagesAreReceived() {
        TestQueue queue = TestQueue.create(sqs, "mixed");
        Map<String, Object> settings = new HashMap<>(CLUSTER.clientSettings());
        settings.putAll(
                Map.of("transactional.id", "acme.writer", "compression.type", "zstd", "max.request.size", 4 << 20));
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("acme.mixed", "aborted".getBytes(UTF_8)));
            producer.flush();
            assertThat(queue.receive(0)).isEmpty();
            producer.abortTransaction();
            producer.beginTransaction();
            Stream.of("text".getBytes(UTF_8), new byte[] {-1}, new byte[2 << 20])
                    .forEach(value -> producer.send(new ProducerRecord<>("acme.mixed", value)));
            producer.commitTransaction();
        }
        List<Message> messages = new ArrayList<>();
        Await.until(
                "all have come",
                Duration.ofSeconds(30),
                () -> messages.addAll(queue.receive(1)) && messages.size() >= 3);

        assertThat(messages)
                .extracting(Message::body)
                .startsWith("text", "/w==")
                .hasSize(3);
        assertThat(messages.subList(1, 3))
                .extracting(each -> each.messageAttributes().get("Quire.Encoding"))
                .extracting(MessageAttributeValue::stringValue)
                .containsExactly("base64", "omitted");
    }

    @Test
    void aWorkerThatTakesTheQueuesNameIsRefusedAndLeavesNoGroupBehind() throws IOException {
        TestQueue.create(sqs, "taken").send("job");

        var refusal = CLUSTER.quire("queue", "consume", "acme.taken", "--count", "1");

        assertThat(refusal.err()).contains("An SQS queue has this name");
        assertThat(CLUSTER.quire("queue", "list", "acme.taken")
                        .checked()
                        .lines()
                        .skip(1))
                .singleElement()
                .asString()
                .containsPattern("acme.taken +sqs +1 ");
    }

    @Test
    void formsAreAnsweredInXml() throws Exception {
        assertThat(post(
                        "/",
                        "Action=CreateQueue&QueueName=forms&Attribute.1.Name=VisibilityTimeout&Attribute.1.Value=5"))
                .contains("<CreateQueueResult><QueueUrl>http://"
                        + CLUSTER.node(3).address() + "/default/forms</QueueUrl>");
        assertThat(post(
                        "/default/forms",
                        "Action=SendMessageBatch&SendMessageBatchRequestEntry.1.Id=a&SendMessageBatchRequestEntry.1.MessageBody=x;y+%0D%3C"
                                + "&SendMessageBatchRequestEntry.1.MessageAttribute.1.Name=n&SendMessageBatchRequestEntry.1.MessageAttribute.1.Value.DataType=String"
                                + "&SendMessageBatchRequestEntry.1.MessageAttribute.1.Value.StringValue=v"))
                .contains("<SendMessageBatchResultEntry>", "<Id>a</Id>");
        assertThat(post(
                        "/default/forms",
                        "Action=ReceiveMessage&AttributeName.1=ApproximateReceiveCount&MessageAttributeName=All"))
                .contains(
                        "<Body>x;y &#xD;&lt;</Body>",
                        "<Attribute><Name>ApproximateReceiveCount</Name><Value>1</Value></Attribute>",
                        "<MessageAttribute><Name>n</Name><Value>");
        assertThat(post("/default/none", "Action=PurgeQueue")).contains("<Code>" + MISSING + "</Code>");
    }

    private static String post(String path, String form) throws Exception {
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            var request = HttpRequest.newBuilder(
                            URI.create("http://" + CLUSTER.node(3).address() + path))
                    .POST(HttpRequest.BodyPublishers.ofString(form));
            return http.send(request.build(), HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }

    @Test
    void malformedAndOversizedRequestsAreRefusedAtOnce() throws IOException {
        assertThat(answerTo("POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 99999999999\r\n\r\n"))
                .contains("413", "RequestEntityTooLarge");
        assertThat(answerTo("POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n"))
                .contains("400", "Content-Length, and");
        assertThat(answerTo("POST / HTTP/1.1\r\nHost: h\r\nX: " + "x".repeat(20_000) + "\r\n\r\n"))
                .contains("400", "too long");
        assertThat(answerTo("POST nonsense\r\n\r\n")).contains("400");
        assertThat(answerTo("POST / HTTP/1.1\r\nHost: h\r\nOrigin: http://other\r\n\r\n"))
                .contains("403", "browser");
        assertThat(
                        answerTo(
                                "POST / HTTP/1.0\r\nHost: h\r\nX-Amz-Target: AmazonSQS.ListQueues\r\nContent-Length: 2\r\n\r\n{["))
                .contains("400", "SerializationException");
    }

    /** All up to the close. */
    private static String answerTo(String request) throws IOException {
        try (var socket = new Socket(CLUSTER.node(1).host(), CLUSTER.node(1).port())) {
            socket.setSoTimeout(10_000);
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
