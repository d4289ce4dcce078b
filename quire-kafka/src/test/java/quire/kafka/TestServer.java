package quire.kafka;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import quire.kafka.KafkaConfig.Limits;
import quire.kafka.KafkaConfig.Loops;
import quire.kafka.KafkaConfig.NewTopics;
import quire.kafka.cluster.UnadvertisedBrokers;
import quire.kafka.spec.ApiSpec;

/** The real front end on a free port, before an {@link InMemoryBroker}. */
final class TestServer implements AutoCloseable {
    /** Long enough for anything that should happen at once, on a busy machine. */
    static final Duration PATIENCE = Duration.ofSeconds(20);

    private static final NewTopics ON_REQUEST = new NewTopics(false, 1);

    final int port = freePort();
    final InMemoryBroker broker = new InMemoryBroker(port);
    final UnadvertisedBrokers unadvertised = new UnadvertisedBrokers(() -> 0);
    final KafkaServer server;

    TestServer() {
        this(ON_REQUEST, Limits.USUAL);
    }

    TestServer(NewTopics newTopics) {
        this(newTopics, Limits.USUAL);
    }

    TestServer(long memoryBytes, ApiSpec... handlers) {
        this(ON_REQUEST, new Limits(memoryBytes, Limits.USUAL.idleTimeout(), Limits.USUAL.stallTimeout()), handlers);
    }

    TestServer(Duration idleTimeout, Duration stallTimeout) {
        this(ON_REQUEST, new Limits(Limits.USUAL.memoryBytes(), idleTimeout, stallTimeout));
    }

    TestServer(FrontDoor frontDoor) {
        this(frontDoor, ON_REQUEST, Limits.USUAL);
    }

    TestServer(NewTopics newTopics, Limits limits, ApiSpec... handlers) {
        this(FrontDoor.NONE, newTopics, limits, handlers);
    }

    private TestServer(FrontDoor frontDoor, NewTopics newTopics, Limits limits, ApiSpec... handlers) {
        try {
            server = KafkaServer.start(
                    config(port, newTopics, limits, frontDoor),
                    broker,
                    () -> new QuorumView(1, 4, 17, Map.of(1, 17L)),
                    List.of(handlers),
                    unadvertised,
                    null,
                    null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static KafkaConfig config(int port, NewTopics newTopics, Limits limits) {
        return config(port, newTopics, limits, FrontDoor.NONE);
    }

    static KafkaConfig config(int port, NewTopics newTopics, Limits limits, FrontDoor frontDoor) {
        return new KafkaConfig("127.0.0.1", port, Loops.single(), newTopics, limits, frontDoor);
    }

    static int freePort() {
        try (ServerSocket socket = new ServerSocket(0)) {
            return socket.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadline) {
                throw new AssertionError("Gave up waiting until " + what);
            }
            LockSupport.parkNanos(2_000_000);
        }
    }

    KafkaStats stats() {
        return server.stats();
    }

    Admin admin() {
        return Admin.create(withAddress(Map.of()));
    }

    KafkaProducer<String, String> producer(Map<String, Object> settings) {
        return new KafkaProducer<>(withAddress(settings), new StringSerializer(), new StringSerializer());
    }

    KafkaConsumer<String, String> consumer(Map<String, Object> settings) {
        return new KafkaConsumer<>(withAddress(settings), new StringDeserializer(), new StringDeserializer());
    }

    Map<String, Object> withAddress(Map<String, Object> settings) {
        Map<String, Object> all = new HashMap<>(settings);
        all.put("bootstrap.servers", "127.0.0.1:" + port);
        return all;
    }

    @Override
    public void close() {
        server.close();
        broker.close();
    }
}
