package quire.kafka.compat;

import io.netty.util.NetUtil;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.jspecify.annotations.Nullable;
import quire.kafka.net.InFlightRequest;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;

/**
 * Keeps kafkajs from dropping part of a {@code send}. Its retry leaves out each broker that has answered, though that one may have been
 * given the failed partitions since. It takes a broker whose rack or host has changed for a new one, and then sends everything again. So
 * after a change of leader, both are made to depend on who leads. The rack alone would do, but kafkajs never replaces the broker that is spelt
 * like its bootstrap address.
 *
 * <p>Replacing a broker breaks a connection that is being opened to it, which can end a consumer for good. So only a connection that has shown
 * itself to be a producer's is given such an answer.
 */
public final class BrokerRenaming {
    /** A little more than the age at which kafkajs refreshes its metadata. */
    private static final long STALE_NANOS = TimeUnit.MINUTES.toNanos(6);

    /** Longer than a retry waits. A client that still wants the connection opens it again. */
    private static final int IDLE_SECONDS = 8;

    /** Longer than any throttle time. A producer that keeps to one is silent though it has sends waiting, and a close would fail them. */
    private static final int THROTTLED_IDLE_SECONDS = 130;

    private static final int ZERO_GROUPS_IN_MAPPED_ADDRESS = 5;

    private final LeaderChanges changes;
    private final Predicate<String> mayMap;

    /** @param mayMap whether a client can reach an IPv4 address in its IPv6 form, which a certificate must then name */
    public BrokerRenaming(LeaderChanges changes, Predicate<String> mayMap) {
        this.changes = changes;
        this.mayMap = mayMap;
    }

    /**
     * A retry that still holds a replaced broker connects it again. Nothing in kafkajs closes that connection, and it would keep the
     * process from ending.
     */
    public void noteWrite(InFlightRequest request, ClientProfile client) {
        if (client == ClientProfile.KAFKAJS && changes.areUnderWay()) {
            request.closeIfIdleFor(request.allowance().isMetered() ? THROTTLED_IDLE_SECONDS : IDLE_SECONDS);
        }
    }

    /**
     * A connection that hasn't written may be a producer's all the same, whatever it asks about now. kafkajs asks over any open
     * connection, so this one, which gets the true names, mustn't stay among them.
     */
    public void noteMetadataRequest(InFlightRequest request) {
        if (request.software().skipsAnsweredBrokers(request.header())
                && !request.isFromKafkajsProducer()
                && !request.isFromMember()) {
            request.closeIfIdleFor(IDLE_SECONDS);
        }
    }

    /**
     * @param found has null for a topic that is missing
     * @param routing by which the answer describes the topics
     */
    public void apply(
            InFlightRequest request,
            Collection<MetadataResponseBroker> brokers,
            List<@Nullable Topic> found,
            Routing routing) {
        if (!request.software().skipsAnsweredBrokers(request.header()) || !request.isFromKafkajsProducer()) {
            return;
        }
        List<Route> routes = found.stream()
                .flatMap(Stream::ofNullable)
                .flatMap(topic -> IntStream.range(0, topic.partitionCount())
                        .mapToObj(index -> routing.routes().of(topic, index)))
                .toList();
        long staleVersion = changes.versionBefore(STALE_NANOS);
        List<Route> lateMoves = found.stream()
                .flatMap(Stream::ofNullable)
                .flatMap(topic -> IntStream.range(0, topic.partitionCount())
                        .filter(index -> hasChangedNode(topic, index, routing))
                        .mapToObj(index -> routing.routes().of(topic, index)))
                .filter(route -> route.version() > staleVersion)
                .toList();
        // A send for one journal goes to one node, and so fails or succeeds whole.
        boolean spansJournals = routes.stream()
                .anyMatch(route -> route.journal() != routes.getFirst().journal());
        long withinNanos = Math.max(STALE_NANOS, changes.nanosSince(request.connectedNanos()));
        if (!lateMoves.isEmpty()
                || (spansJournals
                        && routes.stream()
                                .anyMatch(route -> changes.hasChanged(journalOf(route, routing), withinNanos)))) {
            rename(brokers, hashOfLeaders(lateMoves, routing));
        }
    }

    private static JournalRow journalOf(Route route, Routing routing) {
        return routing.topology().journal(route.journal());
    }

    /** A route tells only of its last move, which may have been within the node to which an earlier one brought it. */
    private static boolean hasChangedNode(Topic topic, int index, Routing routing) {
        Route route = routing.routes().of(topic, index);
        return route.hasMoved()
                && IntStream.of(route.from(), route.home(), topic.birthJournal(index))
                        .anyMatch(earlier -> routing.topology().journal(earlier).leader()
                                != journalOf(route, routing).leader());
    }

    /** It doesn't depend on which other topics the client asks about, or each new one would have it replace its brokers under a send. */
    private static long hashOfLeaders(List<Route> moved, Routing routing) {
        long hash = 0;
        for (JournalRow row : routing.topology().journals()) {
            hash = HashCommon.murmurHash3(hash + row.leader() + 2);
        }
        for (Route route : moved) {
            hash += HashCommon.murmurHash3(HashCommon.murmurHash3(route.partitionId())
                    + journalOf(route, routing).leader());
        }
        return hash;
    }

    private void rename(Collection<MetadataResponseBroker> brokers, long mark) {
        // All or none, or nodes with certificates of their own wouldn't agree.
        boolean maps = brokers.stream()
                .map(MetadataResponseBroker::host)
                .filter(NetUtil::isValidIpV4Address)
                .allMatch(mayMap);
        for (MetadataResponseBroker broker : brokers) {
            broker.setRack(Objects.toString(broker.rack(), "") + "~" + Long.toHexString(mark));
            if (!NetUtil.isValidIpV4Address(broker.host())) {
                broker.setHost(recase(broker.host(), mark));
            } else if (maps) {
                broker.setHost(mapped(broker.host(), mark));
            }
        }
    }

    /** The spelling varies too, since kafkajs takes another broker's for its bootstrap address when that node hangs up. */
    private static String recase(String host, long mark) {
        var spelt = new StringBuilder();
        boolean differs = false;
        for (int i = 0; i < host.length(); i++) {
            char own = host.charAt(i);
            char other = Character.isUpperCase(own) ? Character.toLowerCase(own) : Character.toUpperCase(own);
            spelt.append(differs && (mark >>> i & 1) == 0 ? own : other);
            differs |= other != own;
        }
        return spelt.toString();
    }

    private static String mapped(String address, long mark) {
        var spelt = new StringBuilder();
        for (int group = 0; group < ZERO_GROUPS_IN_MAPPED_ADDRESS; group++) {
            spelt.repeat('0', 1 + (int) (mark >>> (2 * group) & 3)).append(':');
        }
        return spelt + "ffff:" + address;
    }
}
