package quire.system.admission;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quire.system.sqs.BareSqsClient;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.SqsResponse;

/** The largest inputs of SQS's actions. */
public final class SqsRoutes {
    private static final String URL = "\"QueueUrl\":\"" + Tenant.QUEUE + "\"";

    /** One such character has Java keep two bytes for each. */
    private static final String HUGE = "\"\u0101" + "a".repeat(4_000_000) + "\"";

    private static final String MANY = String.join(",", Collections.nCopies(1900, "\"a\""));

    private SqsRoutes() {}

    /** Of all that Amazon's SDK has, those that the node doesn't refuse as unsupported. */
    public static Set<String> servedTo(Tenant tenant) throws IOException {
        Set<String> served = Arrays.stream(SqsClient.class.getMethods())
                .map(method -> method.getReturnType())
                .filter(SqsResponse.class::isAssignableFrom)
                .map(response -> response.getSimpleName().replace("Response", ""))
                .collect(Collectors.toCollection(TreeSet::new));
        try (BareSqsClient sqs = tenant.sqs(new Socket())) {
            for (String action : List.copyOf(served)) {
                if (sqs.call(action, "{}").body().contains("UnsupportedOperation")) {
                    served.remove(action);
                }
            }
        }
        return served;
    }

    public static List<Route> all() {
        String message = "\"MessageBody\":\"\u0101" + "x".repeat(1_000_000) + "\"";
        String attributes = IntStream.range(0, 10)
                .mapToObj(i -> "\"%s%d\":{\"DataType\":\"String\",\"StringValue\":\"%s\"}"
                        .formatted("n".repeat(250), i, "v".repeat(9000)))
                .collect(Collectors.joining(","));
        String poll = URL + ",\"WaitTimeSeconds\":20,\"VisibilityTimeout\":60,\"MessageAttributeNames\":";
        String names = IntStream.range(0, 200)
                .mapToObj(i -> "\"" + i + "n".repeat(70) + "\"")
                .collect(Collectors.joining(","));
        byte[] firstSend = object(URL + "," + message);
        List<Route> routes = new ArrayList<>(List.of(
                proved("SendMessage", "a megabyte", false, true, firstSend),
                new Route("SendMessage", "a megabyte as its first request", false, true, (tenant, socket) -> {
                    BareSqsClient sqs = tenant.sqs(socket);
                    return () -> sqs.send("SendMessage", firstSend);
                }),
                light("SendMessageBatch", entries("\"MessageBody\":\"x\",\"MessageAttributes\":{" + attributes + "}")),
                proved(
                        "SendMessage",
                        "10 KB",
                        false,
                        false,
                        object(URL + ",\"MessageBody\":\"" + "x".repeat(10_000) + "\"")),
                proved("ReceiveMessage", "200 names", false, false, object(poll + "[" + names + "]")),
                proved("ListQueues", "the longest URLs", true, false, object("")),
                new Route("ReceiveMessage", "a reply in XML", true, true, (tenant, socket) -> {
                    BareSqsClient sqs = proved(tenant, socket);
                    String form = "Action=ReceiveMessage&MaxNumberOfMessages=10&VisibilityTimeout=0&QueueUrl=";
                    return () -> sqs.send("", form + Tenant.QUEUE);
                }),
                proved("ReceiveMessage", "a huge name", false, true, object(poll + "[" + HUGE + "]")),
                light("ReceiveMessage", poll + "[" + MANY + "]"),
                light("ListQueues", "\"QueueNamePrefix\":" + HUGE),
                light("ListDeadLetterSourceQueues", URL + ",\"NextToken\":" + HUGE),
                light("GetQueueAttributes", URL + ",\"AttributeNames\":[\"All\"," + HUGE + "]"),
                light("GetQueueAttributes", URL + ",\"AttributeNames\":[\"All\"," + MANY + "]"),
                light("GetQueueUrl", "\"QueueName\":\"a\",\"QueueOwnerAWSAccountId\":" + HUGE),
                light("CreateQueue", "\"QueueName\":\"a\",\"Attributes\":{\"RedrivePolicy\":" + HUGE + "}"),
                light("SetQueueAttributes", URL + ",\"Attributes\":{\"DelaySeconds\":" + HUGE + "}")));
        for (String action : List.of("DeleteQueue", "PurgeQueue")) {
            routes.add(light(action, "\"QueueUrl\":" + HUGE));
        }
        String change = "\"VisibilityTimeout\":1,\"ReceiptHandle\":\"" + "r".repeat(400_000) + "\"";
        String deletion = change.substring(change.indexOf(',') + 1);
        routes.add(light("DeleteMessage", URL + "," + deletion));
        routes.add(light("DeleteMessageBatch", entries(deletion)));
        routes.add(light("ChangeMessageVisibility", URL + "," + change));
        routes.add(light("ChangeMessageVisibilityBatch", entries(change)));
        return routes;
    }

    private static String entries(String fields) {
        return IntStream.range(0, 10)
                .mapToObj(i -> "{\"Id\":\"" + i + "\"," + fields + "}")
                .collect(Collectors.joining(",", URL + ",\"Entries\":[", "]"));
    }

    private static byte[] object(String fields) {
        return ("{" + fields + "}").getBytes(UTF_8);
    }

    private static Route light(String action, String fields) {
        byte[] body = object(fields);
        return proved(action, body.length + " bytes", false, false, body);
    }

    private static Route proved(String action, String input, boolean needsFlushes, boolean isHeavy, byte[] body) {
        return new Route(action, input, needsFlushes, isHeavy, (tenant, socket) -> {
            BareSqsClient sqs = proved(tenant, socket);
            return () -> sqs.send(action, body);
        });
    }

    /** Even a refusal leaves the connection its tenant's. */
    private static BareSqsClient proved(Tenant tenant, Socket socket) throws IOException {
        BareSqsClient sqs = tenant.sqs(socket);
        var _ = sqs.call("GetQueueUrl", "{}");
        return sqs;
    }
}
