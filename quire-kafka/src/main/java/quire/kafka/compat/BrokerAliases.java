package quire.kafka.compat;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;
import quire.kafka.net.InFlightRequest;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;

/**
 * Keeps kafkajs from dropping part of a {@code send}. Its retry leaves out each broker that has answered, though that one
 * may have been given the failed partitions since. So a partition that has lately changed its node is shown at an alias of the new one: a
 * further broker, which can't have answered. The other partitions stay at the brokers that they had, so the retry doesn't repeat them.
 *
 * <p>kafkajs asks over any of its connections, even a new one, so a consumer or a client that only looks like kafkajs is given the same
 * answer. To them an alias is one more way to the leader. Nor may the aliases depend on what a connection has asked before: if they came and went,
 * kafkajs would fail their sends, and its retry would skip the nodes. See journal/decisions/kafkajs-is-shown-aliases.md.
 */
public final class BrokerAliases {
    /** Longer than a retry waits. A client that still wants the connection opens it again. */
    private static final int IDLE_SECONDS = 8;

    private final LeaderChanges changes;
    private final Predicate<String> mayMap;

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
     */
    public Long2IntMap apply(
            InFlightRequest request, MetadataResponseBrokerCollection brokers, List<Topic> topics, Routing routing) {
        if (!request.software().skipsAnsweredBrokers(request.header())
                || request.role() == ClientRole.ADMIN
                || !maySpanNodes(topics, routing)) {
            return Long2IntMaps.EMPTY_MAP;
        }
        var plan = new AliasPlan(brokers, topics, routing, changes, mayMap);
        Long2IntMap aliases = plan.addAliases();
        // Replacing a broker breaks a connection that is being opened to it, which can end a consumer for good.
        if (request.role() == ClientRole.PRODUCER) {
            plan.markNodes();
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
}
