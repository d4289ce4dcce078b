package quire.kafka;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.feature.queues.SqsDesk;
import quire.kafka.auth.SaslGate;
import quire.kafka.cluster.UnadvertisedBrokers;
import quire.kafka.net.ClientPort;
import quire.kafka.net.ClientSession;
import quire.kafka.net.Loop;
import quire.kafka.quota.Accounts;
import quire.kafka.spec.ApiSpec;
import quire.security.Tls;
import quire.security.admission.UnauthenticatedConnection;
import quire.sqs.SqsServer;

/** Serves Kafka's and SQS's clients on behalf of one node. */
public final class KafkaServer implements AutoCloseable {
    /** From the beginning of a stop, which must end within 10 s. New leaders hold a client's later writes back for about as long. */
    private static final long LAST_WRITE_MILLIS = 6000;

    private final ClientPort port;
    private final FrontEnd frontEnd;
    private final @Nullable SqsServer sqs;
    private OptionalLong stopBeganNanos = OptionalLong.empty();

    private KafkaServer(ClientPort port, FrontEnd frontEnd, @Nullable SqsServer sqs) {
        this.sqs = sqs;
        this.port = port;
        this.frontEnd = frontEnd;
    }

    /** For a server that lists no groups, and has no SQS queues. */
    public static KafkaServer start(
            KafkaConfig config, Broker broker, Supplier<QuorumView> quorum, List<ApiSpec> groupApis, @Nullable Tls tls)
            throws IOException {
        return start(config, broker, quorum, groupApis, new UnadvertisedBrokers(System::nanoTime), null, tls);
    }

    /**
     * @param quorum called on an event loop, so it must not block
     * @param sqsDesk null to close the connections that speak HTTP
     * @param tls null to serve everybody, in the clear and without a login
     * @throws IOException with a one-line message, if the port can't be bound
     */
    public static KafkaServer start(
            KafkaConfig config,
            Broker broker,
            Supplier<QuorumView> quorum,
            List<ApiSpec> groupApis,
            UnadvertisedBrokers unadvertised,
            @Nullable SqsDesk sqsDesk,
            @Nullable Tls tls)
            throws IOException {
        ClientPort port = new ClientPort(config, broker);
        var frontEnd = new FrontEnd(config, broker, port.loops(), quorum, groupApis, unadvertised, tls);
        SqsServer sqs = sqsDesk == null
                ? null
                : new SqsServer(sqsDesk, frontEnd.locator, frontEnd.accounts, port.loops(), config.limits(), tls);
        port.open(
                tls == null
                        ? trusting(frontEnd.trustedSessions())
                        : new SaslGate(tls, frontEnd.locator, frontEnd.accounts, frontEnd.routes),
                sqs == null ? socket -> socket.channel().close() : sqs::serve,
                tls);
        return new KafkaServer(port, frontEnd, sqs);
    }

    private static ClientSession.Reception trusting(Supplier<ClientSession> sessions) {
        return channel -> {
            UnauthenticatedConnection.on(channel).recognise();
            return sessions.get();
        };
    }

    /** The system chooses one if the settings give 0. */
    public int port() {
        return port.number();
    }

    /** All that it serves, but for the requests that set a connection up. */
    public List<ApiSpec> apis() {
        return frontEnd.apis;
    }

    public Accounts accounts() {
        return frontEnd.accounts;
    }

    public KafkaStats stats() {
        return port.stats(frontEnd.fetch.parkedFetches());
    }

    /** Whether it sends much, and that has lately met a queue in the network. */
    public boolean areRepliesQueued() {
        return port.areRepliesQueued();
    }

    public List<Loop> loops() {
        return port.loops();
    }

    public List<ThreadProgress> progress() {
        return port.progress();
    }

    /** Reads what waits for a debt. Clients retry what a close leaves unanswered, and Java does so in reverse order. */
    public void beginStop() {
        stopBeganNanos = OptionalLong.of(System.nanoTime());
        frontEnd.accounts.waiveDebts();
        loops().forEach(Loop::attendAll);
    }

    /**
     * Sends the replies that are already decided, so that leader hints reach clients, and closes within a second. After {@link #beginStop}
     * it first finishes the writes that it is forwarding.
     */
    @Override
    public void close() {
        if (sqs != null) {
            sqs.dismissClients().join();
        }
        stopBeganNanos.ifPresent(began -> frontEnd.unsequenced
                .whenAnswered(LAST_WRITE_MILLIS - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began))
                .exceptionally(_ -> null)
                .join());
        port.close();
    }
}
