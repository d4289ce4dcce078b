package quire.system.neighbours.attack;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Base64;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import quire.http.Json;
import quire.security.AccessKey;
import quire.security.ClientLogin;
import quire.security.Pem;
import quire.system.Await;
import quire.system.sqs.BareSqsClient;

/** Floods of SQS's API. */
final class SqsAttacks {
    private static final String QUEUE = "\"QueueUrl\":\"jobs\"";
    private static final String RECEIVE = "{" + QUEUE + ",\"MaxNumberOfMessages\":10,\"VisibilityTimeout\":0}";
    private static final String LARGEST_SEND = "{" + QUEUE + ",\"MessageBody\":\"" + "\\u00e9".repeat(1 << 19) + "\"}";

    private interface Step {
        void take(BareSqsClient client) throws IOException;
    }

    private final Attacker attacker;
    private final SSLContext tls;
    private final AccessKey key;

    SqsAttacks(Attacker attacker) throws Exception {
        this.attacker = attacker;
        ClientLogin login = attacker.dialler.login();
        this.tls = Pem.trusting(Files.readString(Objects.requireNonNull(login.authorities())));
        String pair = Base64.getEncoder().encodeToString((login.name() + ":" + login.password()).getBytes(UTF_8));
        var request = HttpRequest.newBuilder(URI.create("https://127.0.0.1:%d/api/access-key?name=%s"
                        .formatted(attacker.dialler.port(0) + Attack.HTTP_PORT, login.name())))
                .headers("Authorization", "Basic " + pair, "Content-Type", Json.TYPE)
                .POST(HttpRequest.BodyPublishers.noBody());
        try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
            this.key = Json.read(
                    http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                            .body(),
                    AccessKey.class);
        }
        try (var client = new BareSqsClient(attacker.dialler.port(0), key, tls)) {
            client.call("CreateQueue", "{\"QueueName\":\"jobs\"}").checked();
        }
    }

    void smallRequests() {
        repeat(32, key, client -> ask(client, "SendMessage", "{" + QUEUE + ",\"MessageBody\":\"job\"}"));
        repeat(32, key, client -> ask(client, "ReceiveMessage", RECEIVE));
        repeat(16, key, client -> ask(client, "GetQueueAttributes", "{" + QUEUE + ",\"AttributeNames\":[\"All\"]}"));
        repeat(16, key, client -> ask(client, "SendMessage", "{" + "\"a\":[".repeat(5000)));
    }

    /** The largest requests, the same messages again and again, and replies that it never reads. */
    void largeMessages() {
        repeat(16, key, client -> ask(client, "SendMessage", LARGEST_SEND));
        repeat(16, key, client -> ask(client, "ReceiveMessage", RECEIVE));
        repeat(64, key, client -> {
            attacker.count(AttackProcess.SENT);
            client.send("ReceiveMessage", RECEIVE);
            Await.sleep(Duration.ofSeconds(5));
        });
    }

    void withoutAKey() {
        repeat(32, new AccessKey("nobody-0123456789abcdef", "guess"), client -> ask(client, "ReceiveMessage", RECEIVE));
        repeat(32, new AccessKey(key.accessKeyId(), "guess"), client -> ask(client, "ReceiveMessage", RECEIVE));
        repeat(
                8,
                new AccessKey("nobody-0123456789abcdef", "guess"),
                client -> ask(client, "SendMessage", LARGEST_SEND));
    }

    private void repeat(int connectionsToEachNode, AccessKey signer, Step step) {
        for (int i = 0; i < connectionsToEachNode * attacker.dialler.ports().size(); i++) {
            int port = attacker.dialler.port(i);
            attacker.loop(() -> {
                try (var client = new BareSqsClient(port, signer, tls)) {
                    while (true) {
                        step.take(client);
                    }
                }
            });
        }
    }

    private void ask(BareSqsClient client, String action, String json) throws IOException {
        attacker.count(AttackProcess.SENT);
        int status = client.call(action, json).status();
        attacker.count(status == 200 ? Attacker.SERVED : "status " + status);
        if (status == 403) {
            throw new IOException("the node closes the connection after that");
        }
    }
}
