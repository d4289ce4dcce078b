package quire.kafka.compat;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;
import quire.kafka.net.InFlightRequest;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;

/**
 * Keeps kafkajs from dropping part of a {@code send}, on one connection. Its retry leaves out each broker that has answered, though that one
 * may have been given the failed partitions since. So a partition that has lately changed its node is shown at an alias of the new one: a
 * further broker, which can't have answered. The other partitions stay at the brokers that they had, so the retry doesn't repeat them.
 *
 * <p>kafkajs asks over any of its connections, even a new one, so a consumer or a client that only looks like kafkajs is given the same
 * answer. To them an alias is one more way to the leader. See journal/decisions/kafkajs-is-shown-aliases.md.
 */
public final class BrokerAliases {
    /** Longer than a retry waits. A client that still wants the connection opens it again. */
    private static final int IDLE_SECONDS = 8;

    /** A client that goes on asking for so long, while nothing changes, can't reach the aliases. kafkajs tries a send for 9 s. */
    private static final long UNREACHED_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final LeaderChanges changes;
    private final Predicate<String> mayMap;

    private long lastFingerprint;
    private long firstAskedNanos;
    private long lastAskedNanos;

    /** @param mayMap whether a client can reach an IPv4 address in its IPv6 form, which a certificate must then name */
    public BrokerAliases(LeaderChanges changes, Predicate<String> mayMap) {
        this.changes = changes;
        this.mayMap = mayMap;
    }

    /**
     * If its bootstrap broker closes a connection in good order, kafkajs takes another's address for the bootstrap address, and never replaces
     * the broker that has it. That mustn't be an alias, so its connections end with a reset.
     */
    public static void noteWrite(InFlightRequest request, ClientProfile client) {
        if (client == ClientProfile.KAFKAJS) {
            request.resetOnClose();
        }
    }

    /**
     * kafkajs's retry sends one to a broker that has lost its partitions. If that broker is no longer listed, nothing in kafkajs closes the
     * connection, which would keep its process from ending.
     */
    public static void noteEmptyWrite(InFlightRequest request) {
        if (request.software().mayBeKafkajs()) {
            request.closeIfIdleFor(IDLE_SECONDS);
        }
    }

    /**
     * Adds any aliases to the brokers, and returns the one to show as the leader of each partition that has one.
     *
     * @param routing by which the answer describes the topics
     * @param isSettled whether this node knows of no failure that the routing has yet to show
     */
    public synchronized Long2IntMap apply(
            InFlightRequest request,
            MetadataResponseBrokerCollection brokers,
            List<Topic> topics,
            Routing routing,
            boolean isSettled) {
        if (!request.software().skipsAnsweredBrokers(request.header())
                || request.role() == ClientRole.ADMIN
                || !maySpanNodes(topics, routing)) {
            return Long2IntMaps.EMPTY_MAP;
        }
        var plan = new AliasPlan(brokers, topics, routing, changes, mayMap);
        boolean reachesAliases = !keepsAsking(plan.fingerprint(), isSettled);
        Long2IntMap aliases = reachesAliases ? plan.addAliases() : Long2IntMaps.EMPTY_MAP;
        // Replacing a broker breaks a connection that is being opened to it, which can end a consumer for good.
        if (request.role() == ClientRole.PRODUCER) {
            plan.markNodes(reachesAliases);
        }
        return aliases;
    }

    /** A send for partitions that have always shared a journal goes to one node, and so fails or succeeds whole. */
    private static boolean maySpanNodes(List<Topic> topics, Routing routing) {
        return topics.stream()
                        .flatMapToLong(topic -> IntStream.range(0, topic.partitionCount())
                                .mapToObj(index -> routing.routes().of(topic, index))
                                .mapToLong(route -> route.hasMoved() ? ~route.partitionId() : route.journal()))
                        .distinct()
                        .limit(2)
                        .count()
                > 1;
    }

    /** A machine may not know the other spellings: musl reads /etc/hosts with its case, and a kernel may lack IPv6. */
    private boolean keepsAsking(long fingerprint, boolean isSettled) {
        long now = changes.elapsedNanos();
        boolean hadGivenUp = lastAskedNanos - firstAskedNanos >= UNREACHED_NANOS;
        boolean hasPaused = now - lastAskedNanos > TimeUnit.SECONDS.toNanos(IDLE_SECONDS);
        if (fingerprint != lastFingerprint || (!hadGivenUp && (hasPaused || !isSettled))) {
            firstAskedNanos = now;
        }
        lastFingerprint = fingerprint;
        lastAskedNanos = now;
        return now - firstAskedNanos >= UNREACHED_NANOS;
    }
}
