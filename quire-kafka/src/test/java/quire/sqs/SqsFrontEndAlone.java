package quire.sqs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.AfterEach;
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
import quire.kafka.cluster.UnadvertisedBrokers;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Topic;

/** SQS's front end with one queue, and a desk that stands in for the queue's leader. */
abstract class SqsFrontEndAlone {
    final InMemoryBroker broker = new InMemoryBroker(0);
    final Desk desk = new Desk();
    private final KafkaServer server;
    final long number;

    SqsFrontEndAlone(KafkaConfig.Limits limits) throws IOException {
        var config = new KafkaConfig(
                "127.0.0.1", 0, KafkaConfig.Loops.single(), new KafkaConfig.NewTopics(false, 1), limits);
        server = KafkaServer.start(
                config,
                broker,
                () -> new QuorumView(1, 1, 1, Map.of()),
                List.of(),
                new UnadvertisedBrokers(() -> 0),
                desk,
                null);
        Map<String, String> settings = Map.of(SqsTopics.TYPE, SqsTopics.STANDARD, "sqs.max.message.bytes", "1024");
        broker.administer(List.of(new AdminCommand.CreateTopic("default.q", 1, settings, -1)), 1000)
                .join();
        number = broker.cluster().catalog().topic("default.q") instanceof Topic topic ? topic.number() : -1;
    }

    @AfterEach
    void stop() {
        server.close();
        broker.close();
    }

    final int statusOf(String form) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + "/default/q"))
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString(form))
                .build();
        try (HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build()) {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    /** No key, a value, and no headers. */
    static byte[] contentOfOneMessage(int bodyBytes) {
        ByteBuffer fields = ByteBuffer.allocate(bodyBytes + 16);
        ByteUtils.writeVarint(-1, fields);
        ByteUtils.writeVarint(bodyBytes, fields);
        fields.put("x".repeat(bodyBytes).getBytes(US_ASCII));
        ByteUtils.writeVarint(0, fields);
        return Utils.toArray(fields.flip());
    }

    final int port() {
        return server.port();
    }

    /** It does what its client admits, once the node has caught up. */
    final class Desk implements SqsDesk {
        final List<String> done = new CopyOnWriteArrayList<>();
        final List<SqsAnswer.Delivery> givenBack = new CopyOnWriteArrayList<>();
        volatile List<AdminCommand> learntAtFirstTry = List.of();
        volatile BiFunction<Wanted, Client, CompletableFuture<SqsAnswer>> onReceive =
                (wanted, client) -> carryOut("hide for " + wanted.hideMillis(), client);

        private CompletableFuture<SqsAnswer> carryOut(String what, Client client) {
            List<AdminCommand> news = learntAtFirstTry;
            learntAtFirstTry = List.of();
            return broker.administer(news, 1000).thenApply(_ -> {
                SqsResult result = client.admit();
                if (result == SqsResult.OK) {
                    done.add(what);
                }
                return new SqsAnswer(result, List.of(), List.of(), new SqsAnswer.Counts(0, 0, 0));
            });
        }

        @Override
        public void attach(SqsHost host) {}

        @Override
        public CompletableFuture<SqsAnswer> send(Topic topic, byte[] batch, Client client) {
            return carryOut(new String(batch, ISO_8859_1), client);
        }

        @Override
        public Poll receive(Topic topic, Wanted wanted, Client client) {
            CompletableFuture<SqsAnswer> answer = onReceive.apply(wanted, client);
            return new Poll() {
                @Override
                public CompletableFuture<SqsAnswer> answer() {
                    return answer;
                }

                @Override
                public void hurry() {}
            };
        }

        @Override
        public void giveBack(Topic topic, List<SqsAnswer.Delivery> deliveries) {
            givenBack.addAll(deliveries);
        }

        @Override
        public CompletableFuture<SqsAnswer> settle(Topic topic, List<Settlement> settlements, Client client) {
            return carryOut("settle", client);
        }

        @Override
        public CompletableFuture<SqsAnswer> count(Topic topic, Client client) {
            return carryOut("count", client);
        }

        @Override
        public CompletableFuture<SqsAnswer> purge(Topic topic, Client client) {
            return carryOut("purge", client);
        }
    }
}
