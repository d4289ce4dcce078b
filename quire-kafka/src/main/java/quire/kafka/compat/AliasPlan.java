package quire.kafka.compat;

import io.netty.util.NetUtil;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;

/**
 * The {@linkplain BrokerAliases aliases} of one Metadata answer. They follow from the metadata and the time, so all nodes list the same.
 *
 * <p>An alias stands for a journal, or for a partition that has just moved. It is listed at every node that may lead that, so that it needn't
 * go when the leader changes again: kafkajs would break a connection that is logging in, which ends a consumer for good.
 *
 * <p>Each has a spelling of its node's host to itself, because kafkajs makes one broker of all that are spelt like its bootstrap address. So
 * journals share an alias where spellings are few. Its rack then tells who shares it: kafkajs takes a broker with another rack for a new one.
 */
final class AliasPlan {
    /** For so long after a change, a partition is shown at an alias. It is a little more than the age at which kafkajs refreshes its metadata. */
    private static final long USED_NANOS = TimeUnit.MINUTES.toNanos(6);

    /** An alias stays listed for longer. kafkajs disconnects from a broker that goes, which would fail the sends that it has waiting. */
    static final long LISTED_NANOS = 2 * USED_NANOS;

    /** Node 7's third alias is broker 1,000,007,003. */
    private static final int FIRST_ID = 1_000_000_000;

    private static final int IDS_PER_NODE = 1000;

    private final MetadataResponseBrokerCollection brokers;
    private final Routing routing;
    private final LeaderChanges changes;
    private final boolean mayMap;
    private final long oldestUsedVersion;
    private final long oldestListedVersion;

    private static final class Alias {
        /** The partitions that it may stand for by their ids, and the journals by their ids' complements. */
        final LongSet members = new LongOpenHashSet();

        /** Changes whenever its node gains one of them. */
        long hashOfLed;

        /** With one member it is never given a partition that it didn't have, so it needn't be replaced. */
        long mark() {
            return members.size() == 1 ? members.iterator().nextLong() : hashOfLed;
        }
    }

    /** By id. One that ends in 000 is of a node whose host has no other spelling, and isn't listed. */
    private final Map<Integer, Alias> aliases = new TreeMap<>();

    private final Long2IntMap aliasByPartition = new Long2IntOpenHashMap();

    /** @param mayMap whether a client can reach an IPv4 address in its IPv6 form */
    AliasPlan(
            MetadataResponseBrokerCollection brokers,
            List<Topic> topics,
            Routing routing,
            LeaderChanges changes,
            Predicate<String> mayMap) {
        this.brokers = brokers;
        this.routing = routing;
        this.changes = changes;
        // All or none, or nodes with certificates of their own wouldn't agree.
        this.mayMap = brokers.stream()
                .map(MetadataResponseBroker::host)
                .filter(NetUtil::isValidIpV4Address)
                .allMatch(mayMap);
        oldestUsedVersion = changes.versionBefore(USED_NANOS) + 1;
        oldestListedVersion = changes.hasAnyNodeStarted(LISTED_NANOS) ? 0 : changes.versionBefore(LISTED_NANOS) + 1;
        for (Topic topic : topics) {
            IntStream.range(0, topic.partitionCount()).forEach(index -> place(topic, index));
        }
    }

    /** Lists the aliases, and returns the one to show as each partition's leader, for those that have one. */
    Long2IntMap addAliases() {
        aliases.forEach((id, alias) -> {
            MetadataResponseBroker node = nodeOf(id);
            if (id % IDS_PER_NODE > 0) {
                brokers.add(new MetadataResponseBroker()
                        .setNodeId(id)
                        .setHost(HostSpellings.of(node.host(), id % IDS_PER_NODE))
                        .setPort(node.port())
                        .setRack(marked(node.rack(), alias.mark())));
            }
        });
        return aliasByPartition;
    }

    /** Marks the racks of the nodes whose hosts have no other spelling. That has kafkajs replace all but its bootstrap broker. */
    void markNodes() {
        aliases.forEach((id, alias) -> {
            if (alias.hashOfLed != 0 && id % IDS_PER_NODE == 0) {
                nodeOf(id).setRack(marked(nodeOf(id).rack(), alias.hashOfLed));
            }
        });
    }

    private void place(Topic topic, int index) {
        Route route = routing.routes().of(topic, index);
        JournalRow row = journal(route.journal());
        int birthJournal = topic.birthJournal(index);
        if (isListed(row)) {
            list(~row.id(), row, row.leader(), row.epoch());
        }
        if (hasMovedLately(route, birthJournal, this::isListed, oldestListedVersion)) {
            int epoch = route.clientEpoch(row.epoch());
            JournalRow from = journal(route.from());
            list(route.partitionId(), row, row.leader(), epoch);
            list(route.partitionId(), from, row.leader(), epoch);
            if (isListed(from)) {
                list(~from.id(), from, from.leader(), from.epoch());
            }
        }
        if (hasMovedLately(route, birthJournal, this::isUsed, oldestUsedVersion)) {
            show(route, route.partitionId(), row.leader());
        } else if (isUsed(row)) {
            show(route, ~row.id(), row.leader());
        }
    }

    /** All nodes list what any may use, or an alias would come and go with the node that is asked. */
    private boolean isListed(JournalRow row) {
        return changes.hasChangedForAnyNode(row, LISTED_NANOS);
    }

    private boolean isUsed(JournalRow row) {
        return changes.hasChanged(row, USED_NANOS);
    }

    /** A route tells only of its last move, which may have been within the node to which an earlier one brought it. */
    private boolean hasMovedLately(
            Route route, int birthJournal, Predicate<JournalRow> hasChanged, long oldestVersion) {
        int leader = journal(route.journal()).leader();
        return route.hasMoved()
                && route.version() >= oldestVersion
                && IntStream.of(route.journal(), route.from(), route.home(), birthJournal)
                        .mapToObj(this::journal)
                        .anyMatch(row -> row.leader() != leader || hasChanged.test(row));
    }

    /** At the leader, and at each of the journal's replicas. */
    private void list(long member, JournalRow row, int leader, int epoch) {
        row.replicas().forEach(node -> listAt(node, member, leader, epoch));
        listAt(leader, member, leader, epoch);
    }

    private void listAt(int node, long member, int leader, int epoch) {
        if (!isShown(node)) {
            return;
        }
        Alias alias = aliases.computeIfAbsent(idOf(node, member), _ -> new Alias());
        if (alias.members.add(member) && node == leader) {
            alias.hashOfLed += HashCommon.murmurHash3(HashCommon.murmurHash3(member) + epoch);
        }
    }

    private void show(Route route, long member, int leader) {
        if (isShown(leader) && idOf(leader, member) % IDS_PER_NODE > 0) {
            aliasByPartition.put(route.partitionId(), idOf(leader, member));
        }
    }

    private boolean isShown(int node) {
        return node < FIRST_ID / IDS_PER_NODE && brokers.find(node) != null;
    }

    private int idOf(int node, long member) {
        int spellings = HostSpellings.countOf(brokers.find(node).host(), mayMap);
        // A topic's partitions have consecutive ids, and so do a small cluster's journals.
        return FIRST_ID + node * IDS_PER_NODE + (spellings == 0 ? 0 : 1 + Math.floorMod(member, spellings));
    }

    private MetadataResponseBroker nodeOf(int id) {
        return brokers.find((id - FIRST_ID) / IDS_PER_NODE);
    }

    private JournalRow journal(int id) {
        return routing.topology().journal(id);
    }

    private static String marked(@Nullable String rack, long mark) {
        return Objects.toString(rack, "") + "~" + Long.toHexString(mark);
    }
}
