package quire.system.upgrade;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import quire.security.AccessKey;
import quire.system.Await;
import quire.system.TestCluster;
import quire.system.sqs.BareSqsClient;
import quire.system.sqs.BareSqsClient.Reply;

/** What releases have stored since 0.4.0: an SQS queue with a message in each state, and its dead-letter queue. */
public record SqsSamples(TestCluster cluster) {
    public static final String TASKS = "tasks";
    public static final String DEAD = "tasks-dead";

    private static final AccessKey KEY = new AccessKey("shop", "unchecked");
    private static final Duration LIMIT = Duration.ofSeconds(60);

    void write() throws IOException {
        try (var client = connect()) {
            client.call("CreateQueue", "{\"QueueName\":\"" + DEAD + "\"}").checked();
            String arn = call(client, "GetQueueAttributes", DEAD, "\"AttributeNames\":[\"QueueArn\"]")
                    .values("QueueArn")
                    .getFirst();
            String policy = "{\\\"deadLetterTargetArn\\\":\\\"" + arn + "\\\",\\\"maxReceiveCount\\\":2}";
            client.call(
                            "CreateQueue",
                            "{\"QueueName\":\"" + TASKS + "\",\"Attributes\":{\"RedrivePolicy\":\"" + policy + "\"}}")
                    .checked();
            send(client, "deleted", 0);
            call(client, "DeleteMessage", TASKS, receiptOf(client, 600));
            send(client, "dead", 0);
            release(client, receiptOf(client, 600));
            release(client, receiptOf(client, 600));
            send(client, "hidden", 0);
            receiptOf(client, 43_200);
            send(client, "released", 0);
            release(client, receiptOf(client, 600));
            send(client, "new", 0);
            send(client, "delayed", 1);
            Await.until("the dead letter is written", LIMIT, () -> count(client, DEAD) == 1);
        }
    }

    /** Takes that many messages, and returns each one's body with its count of receives. */
    public List<String> receive(String queue, int messages) throws IOException {
        List<String> taken = new ArrayList<>();
        try (var client = connect()) {
            Await.until("the messages have come", LIMIT, () -> {
                Reply reply = receive(client, queue, 600);
                reply.values("Body")
                        .forEach(body -> taken.add(body + " "
                                + reply.values("ApproximateReceiveCount").getFirst()));
                return taken.size() >= messages;
            });
        }
        return taken;
    }

    /** Those that are visible, hidden or delayed. */
    public int count(String queue) throws IOException {
        try (var client = connect()) {
            return count(client, queue);
        }
    }

    private static int count(BareSqsClient client, String queue) throws IOException {
        Reply reply = call(client, "GetQueueAttributes", queue, "\"AttributeNames\":[\"All\"]");
        return List.of("", "NotVisible", "Delayed").stream()
                .mapToInt(state -> Integer.parseInt(
                        reply.values("ApproximateNumberOfMessages" + state).getFirst()))
                .sum();
    }

    private static void send(BareSqsClient client, String body, int delaySeconds) throws IOException {
        call(client, "SendMessage", TASKS, "\"MessageBody\":\"" + body + "\",\"DelaySeconds\":" + delaySeconds);
    }

    private static void release(BareSqsClient client, String receipt) throws IOException {
        call(client, "ChangeMessageVisibility", TASKS, receipt + ",\"VisibilityTimeout\":0");
    }

    /** Receives a message, and returns the field that names it. */
    private static String receiptOf(BareSqsClient client, int hiddenSeconds) throws IOException {
        return "\"ReceiptHandle\":\""
                + receive(client, TASKS, hiddenSeconds).values("ReceiptHandle").getFirst() + "\"";
    }

    private static Reply receive(BareSqsClient client, String queue, int hiddenSeconds) throws IOException {
        return call(
                client,
                "ReceiveMessage",
                queue,
                "\"AttributeNames\":[\"All\"],\"WaitTimeSeconds\":10,\"VisibilityTimeout\":" + hiddenSeconds);
    }

    private static Reply call(BareSqsClient client, String action, String queue, String fields) throws IOException {
        String url = client.call("GetQueueUrl", "{\"QueueName\":\"" + queue + "\"}")
                .checked()
                .values("QueueUrl")
                .getFirst();
        return client.call(action, "{\"QueueUrl\":\"" + url + "\"," + fields + "}")
                .checked();
    }

    private BareSqsClient connect() throws IOException {
        return new BareSqsClient(cluster.node(1).port(), KEY, null);
    }
}
