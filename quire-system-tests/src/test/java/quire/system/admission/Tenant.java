package quire.system.admission;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import quire.http.Json;
import quire.security.AccessKey;
import quire.security.ClientLogin;
import quire.system.Await;
import quire.system.neighbours.wire.Dialler;
import quire.system.neighbours.wire.RoutingClient;
import quire.system.sqs.BareSqsClient;

/** A tenant with a queue and a topic. It asks the first node for all that any node can serve. */
public final class Tenant {
    static final String QUEUE = "jobs";
    static final String TOPIC = "logs";
    static final Duration PATIENCE = Duration.ofSeconds(120);

    /** XML takes five bytes for each, which is more than the kernel buffers of a reply over loopback. */
    private static final String LARGE_MESSAGE = "&".repeat(900_000);

    final ClientLogin login;
    final Dialler dialler;
    final SSLContext trust;
    final int port;
    volatile AccessKey key = new AccessKey("", "");
    volatile int queuePort;
    volatile int topicPort;

    /** @param ports the nodes' client ports */
    public Tenant(ClientLogin login, List<Integer> ports, SSLContext trust)
            throws IOException, GeneralSecurityException {
        this.login = login;
        this.trust = trust;
        port = ports.getFirst();
        dialler = new Dialler(login, ports, PATIENCE);
    }

    /** Gets its key, and makes its topic and its queue. */
    public void prepare() throws IOException {
        Await.until(login.name() + " has its key", PATIENCE, () -> {
            String answer = HttpRoutes.ask(login, port, trust, "POST /api/access-key?name=" + login.name());
            key = Json.read(answer.getBytes(UTF_8), AccessKey.class);
            return true;
        });
        createQueue(QUEUE);
        try (var kafka = new RoutingClient(dialler, 1)) {
            kafka.createTopic(TOPIC, 1, Map.of("compression.type", "uncompressed"));
        }
        findLeaders();
    }

    public void sendLargeMessage() {
        call("SendMessage", "{\"QueueUrl\":\"%s\",\"MessageBody\":\"%s\"}".formatted(QUEUE, LARGE_MESSAGE));
    }

    /** As many as one listing shows, with the longest names. */
    public List<Runnable> queuesToCreate() {
        return IntStream.range(0, 1000)
                .<Runnable>mapToObj(i -> () -> createQueue("%04d".formatted(i) + "q".repeat(76)))
                .toList();
    }

    private void findLeaders() {
        Await.until(login.name() + " knows its leaders", PATIENCE, () -> {
            try (var kafka = new RoutingClient(dialler, 1)) {
                queuePort = kafka.leader(QUEUE, 0);
                topicPort = kafka.leader(TOPIC, 0);
            }
            return true;
        });
    }

    private void createQueue(String name) {
        call("CreateQueue", "{\"QueueName\":\"%s\"}".formatted(name));
    }

    private void call(String action, String json) {
        Await.until(login.name() + " has done " + action, PATIENCE, () -> {
            try (BareSqsClient sqs = sqs(new Socket())) {
                sqs.call(action, json).checked();
            }
            return true;
        });
    }

    /** With the longest name for the node, which every queue's URL repeats. */
    BareSqsClient sqs(Socket socket) throws IOException {
        return new BareSqsClient(socket, "h".repeat(300), port, key, trust);
    }

    static String basic(ClientLogin login) {
        return "Basic " + Base64.getEncoder().encodeToString((login.name() + ":" + login.password()).getBytes(UTF_8));
    }
}
