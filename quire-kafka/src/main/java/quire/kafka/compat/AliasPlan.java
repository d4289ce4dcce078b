package quire.kafka.compat;

import io.netty.util.NetUtil;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.Objects;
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
 * The {@linkplain BrokerAliases aliases} of one Metadata answer. They follow from the metadata and the time, so all nodes give the same.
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

    /** By alias, a hash of what it stands for. An id that ends in 000 is of a node whose host has no other spelling. */
    private final Int2LongMap marks = new Int2LongAVLTreeMap();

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
        oldestListedVersion = changes.versionBefore(LISTED_NANOS) + 1;
        for (Topic topic : topics) {
            IntStream.range(0, topic.partitionCount()).forEach(index -> place(topic, index));
        }
        // Of all journals, or each further topic that the client asks about could have it replace a broker under a
        // send.
        for (JournalRow row : routing.topology().journals()) {
            if (changes.hasChanged(row, LISTED_NANOS) && isShown(row) && marks.containsKey(aliasOf(row))) {
                mark(aliasOf(row), ~row.id(), row.epoch());
            }
        }
    }

    /** The same for two plans only if they list the same aliases for the same partitions. It is 0 for an empty one. */
    long fingerprint() {
        return marks.values().longStream().sum();
    }

    /** Lists the aliases, and returns the one to show as each partition's leader, for those that have one. */
    Long2IntMap addAliases() {
        for (var alias : marks.int2LongEntrySet()) {
            MetadataResponseBroker node = nodeOf(alias.getIntKey());
            int spelling = alias.getIntKey() % IDS_PER_NODE;
            if (spelling > 0) {
                brokers.add(new MetadataResponseBroker()
                        .setNodeId(alias.getIntKey())
                        .setHost(HostSpellings.of(node.host(), spelling))
                        .setPort(node.port())
                        .setRack(marked(node.rack(), alias.getLongValue())));
            }
        }
        return aliasByPartition;
    }

    /**
     * Marks the racks of the nodes themselves, where no alias can stand in. That has kafkajs replace all but its bootstrap broker.
     *
     * @param areAliasesListed whether {@link #addAliases} sees to the nodes whose hosts have other spellings
     */
    void markNodes(boolean areAliasesListed) {
        for (var alias : marks.int2LongEntrySet()) {
            if (!areAliasesListed || alias.getIntKey() % IDS_PER_NODE == 0) {
                MetadataResponseBroker node = nodeOf(alias.getIntKey());
                node.setRack(marked(node.rack(), alias.getLongValue()));
            }
        }
    }

    private void place(Topic topic, int index) {
        Route route = routing.routes().of(topic, index);
        JournalRow row = routing.topology().journal(route.journal());
        if (!isShown(row) || !hasChangedNode(route, topic.birthJournal(index), LISTED_NANOS, oldestListedVersion)) {
            return;
        }
        int alias = aliasOf(row);
        marks.putIfAbsent(alias, alias);
        if (route.hasMoved()) {
            mark(alias, route.partitionId(), route.piece());
        }
        if (alias % IDS_PER_NODE > 0
                && hasChangedNode(route, topic.birthJournal(index), USED_NANOS, oldestUsedVersion)) {
            aliasByPartition.put(route.partitionId(), alias);
        }
    }

    /** A route tells only of its last move, which may have been within the node to which an earlier one brought it. */
    private boolean hasChangedNode(Route route, int birthJournal, long withinNanos, long oldestVersion) {
        JournalRow row = routing.topology().journal(route.journal());
        return changes.hasChanged(row, withinNanos)
                || (route.hasMoved()
                        && route.version() >= oldestVersion
                        && IntStream.of(route.from(), route.home(), birthJournal)
                                .mapToObj(routing.topology()::journal)
                                .anyMatch(earlier ->
                                        earlier.leader() != row.leader() || changes.hasChanged(earlier, withinNanos)));
    }

    private boolean isShown(JournalRow row) {
        return row.leader() < FIRST_ID / IDS_PER_NODE && brokers.find(row.leader()) != null;
    }

    private int aliasOf(JournalRow row) {
        int spellings = HostSpellings.countOf(brokers.find(row.leader()).host(), mayMap);
        return FIRST_ID + row.leader() * IDS_PER_NODE + (spellings == 0 ? 0 : 1 + row.id() % spellings);
    }

    private MetadataResponseBroker nodeOf(int alias) {
        return brokers.find((alias - FIRST_ID) / IDS_PER_NODE);
    }

    private void mark(int alias, long member, int count) {
        marks.put(alias, marks.get(alias) + HashCommon.murmurHash3(HashCommon.murmurHash3(member) + count));
    }

    private static String marked(@Nullable String rack, long mark) {
        return Objects.toString(rack, "") + "~" + Long.toHexString(mark);
    }
}
