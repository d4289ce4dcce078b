package quire.http.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;
import quire.admin.Answers;
import quire.admin.BootstrapServers;
import quire.admin.QueueSetup;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.http.Request;
import quire.http.Response;
import quire.kafka.Caller;
import quire.security.ClientLogin;
import quire.security.Secrets;
import quire.security.Tls;

/** What a new tenant needs for its first application: a topic or a queue, a message to read, and its clients' settings. Calls block. */
public record SetupRoutes(NodeView node, CallerClients kafka) {
    /** The node knows the real one while a session lasts, but never shows it. */
    private static final String PASSWORD = "YOUR-PASSWORD";

    /** A few times the largest request, in place of a producer's usual 32 MiB. */
    private static final int BUFFER_BYTES = 256 << 10;

    record Message(@Nullable String key, @Nullable String value) {}

    record Sent(int partition, long offset) {}

    /**
     * @param authorities what clients must trust, as PEM; null if there is no TLS, or the node has a public certificate
     * @param sqsEndpoint null if SQS's API is off
     */
    record Connection(
            SortedMap<String, String> java,
            SortedMap<String, String> librdkafka,
            @Nullable String authorities,
            @Nullable String sqsEndpoint) {}

    public Response createTopic(Request request) {
        var topic = new NewTopic(
                ownName(request, request.text("name")), Optional.ofNullable(partitionsIn(request)), Optional.empty());
        return kafka.asCaller(request, (admin, _) -> {
            try {
                Answers.await(admin.createTopics(List.of(topic)).all());
            } catch (TopicExistsException _) {
                throw new ApiException(ApiException.CONFLICT, "topic " + topic.name() + " already exists");
            }
            kafka.noteChange(request, "CreateTopic " + topic.name());
            return Map.of("topic", topic.name());
        });
    }

    public Response createQueue(Request request) {
        String name = ownName(request, request.text("name"));
        String topic = ownName(request, request.text("topic", name));
        Integer partitions = partitionsIn(request);
        return kafka.asCaller(request, (admin, clients) -> {
            QueueSetup.Created queue = new QueueSetup(admin, clients, name).create(topic, partitions, Map.of());
            kafka.noteChange(request, "CreateQueue " + name);
            return queue;
        });
    }

    /** The Kafka port would only say that the login lacks a right. */
    private static String ownName(Request request, String name) {
        Caller caller = request.pass().caller();
        if (!caller.mayName(caller.namespace().toFull(name))) {
            throw new ApiException(
                    ApiException.BAD_REQUEST, "this login's names must begin with " + caller.tenant() + " and a dot");
        }
        return name;
    }

    private static @Nullable Integer partitionsIn(Request request) {
        if (request.has("partitions") && request.number("partitions") < 1) {
            throw new ApiException(ApiException.BAD_REQUEST, "partitions must be 1 or more");
        }
        return request.has("partitions") ? request.number("partitions") : null;
    }

    /** Its producer is idempotent, since any other would pin the topic to its leaders. */
    public Response send(Request request) {
        String topic = request.text("name");
        Message message = request.json(Message.class);
        return kafka.asCaller(request, (admin, clients) -> {
            // A producer would create it, or wait for it.
            Answers.await(topic, admin.describeTopics(List.of(topic)).allTopicNames());
            KafkaProducer<byte[], byte[]> producer =
                    clients.producer(Map.of("buffer.memory", BUFFER_BYTES, "linger.ms", 0));
            try {
                RecordMetadata stored = Answers.await(
                        producer.send(new ProducerRecord<>(topic, bytesOf(message.key), bytesOf(message.value))));
                kafka.noteChange(request, "Send to " + topic);
                return new Sent(stored.partition(), stored.offset());
            } catch (TimeoutException _) {
                throw new ApiException(
                        ApiException.UNAVAILABLE,
                        "the cluster didn't confirm the message in time, but it may have been stored");
            } finally {
                producer.close(Duration.ZERO);
            }
        });
    }

    private static byte @Nullable [] bytesOf(@Nullable String text) {
        if (text != null && !UTF_8.newEncoder().canEncode(text)) {
            throw new ApiException(
                    ApiException.BAD_REQUEST, "the message has half of a surrogate pair, which UTF-8 can't hold");
        }
        return text == null ? null : text.getBytes(UTF_8);
    }

    public Response connection(Request request) {
        return kafka.asCaller(request, (admin, _) -> {
            List<String> servers = BootstrapServers.advertisedTo(admin);
            var common = new TreeMap<>(Map.of("bootstrap.servers", String.join(",", servers)));
            if (!(node.tls() instanceof Tls tls)) {
                return new Connection(common, common, null, "http://" + servers.getFirst());
            }
            common.put("sasl.mechanism", LoginClients.mechanismOf(request.pass().name(), node));
            boolean isPublic = tls.folder().publicCertificate() != null;
            var login =
                    new ClientLogin(request.pass().name(), PASSWORD, isPublic ? null : Path.of(Secrets.AUTHORITIES));
            var connection = new Connection(
                    login.forJava(),
                    login.forLibrdkafka(),
                    isPublic ? null : tls.folder().trustedByClients(),
                    tls.folder().accessKeys().areOn() ? "https://" + servers.getFirst() : null);
            connection.java.putAll(common);
            connection.librdkafka.putAll(common);
            return connection;
        });
    }
}
