package quire.model.metadata;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.PieceIds;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/** The large half of the cluster's metadata, which never changes at failover. One thread writes; any may read. */
public final class Catalog {
    private final ShelfRevisions shelves = new ShelfRevisions();
    private final Tenants tenants = new Tenants(shelves);
    private final ConfiguredGroups groups = new ConfiguredGroups(shelves);
    private final ForgottenTopics forgotten = new ForgottenTopics();
    private final LinkedHashSet<Integer> deletedNameHashes = new LinkedHashSet<>();
    private final Map<Integer, Integer> partitionsByJournal = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> partitionsByHome = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> groupShardsByJournal = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> pinnedByJournal = new ConcurrentHashMap<>();
    private final Int2ObjectMap<LongSet> movedInto = new Int2ObjectOpenHashMap<>();
    private volatile TopicIndex topics = new TopicIndex();
    private volatile RouteTable routes = RouteTable.NONE;
    private volatile long nextTopicNumber = 1;
    private volatile List<Lineage.Skip> skips = List.of();
    private volatile int partitionCount;
    private volatile long topicsWeight;
    private volatile long firstProducerIdAfterRebirths;
    private long revision;
    private long routeChanges;
    private long deletions;

    /** For {@link ClusterState#startFrom}. This is the slow part, and any thread may do it. */
    public static Catalog of(CatalogImage.Rows rows) {
        Catalog catalog = new Catalog();
        catalog.replaceRoutes(RouteTable.of(rows.routes()), rows.routes());
        catalog.tenants.advanceTo(rows.tenants(), rows.acls(), ClusterState.Observer.NONE);
        catalog.groups.advanceTo(rows.groups());
        rows.topics().forEach(catalog::put);
        return catalog;
    }

    public Tenants tenants() {
        return tenants;
    }

    public ConfiguredGroups groups() {
        return groups;
    }

    public ForgottenTopics forgotten() {
        return forgotten;
    }

    /** Costs nothing for other tenants' topics. */
    public List<Topic> topicsOf(String tenant) {
        return topics.of(tenant);
    }

    /** The newest first, and at no cost for those that aren't read. */
    public Stream<Topic> newestTopicsOf(String tenant) {
        return topics.newestOf(tenant);
    }

    /** Of the tenants that have topics, in the order of their names. Null stands for both ends. */
    public @Nullable String tenantAfter(@Nullable String tenant) {
        return topics.tenantAfter(tenant);
    }

    public @Nullable Topic topic(String name) {
        return topics.named(name);
    }

    /** By its own number, or by one that it got as it grew. */
    public @Nullable Topic topic(long number) {
        return topics.numbered(number);
    }

    /** By a partition's id or a piece's. Null if the partition is gone, or this copy hasn't heard of it yet. */
    public @Nullable Topic topicOfPartition(long partitionId) {
        return topic(Topic.numberOf(partitionId)) instanceof Topic topic && topic.indexOf(partitionId) >= 0
                ? topic
                : null;
    }

    public @Nullable Topic topic(UUID id) {
        return topics.withId(id);
    }

    /** To pair a route with its journal's epoch on another thread, use {@link ClusterState#routing} instead. */
    public RouteTable routes() {
        return routes;
    }

    public Route routeOf(Topic topic, int index) {
        return routes.of(topic, index);
    }

    /** Null if the partition is gone, or this copy hasn't heard of it yet. */
    public @Nullable Route routeOf(long partitionId) {
        return topicOfPartition(partitionId) instanceof Topic topic ? routeOf(topic, topic.indexOf(partitionId)) : null;
    }

    /** The routes of the partitions that have moved to a journal and are there now. For the writing thread only. */
    public List<Route> routesInto(int journal) {
        return movedInto
                .getOrDefault(journal, LongSet.of())
                .longStream()
                .sorted()
                .mapToObj(routes::get)
                .toList();
    }

    /** A live view, in no particular order. */
    public Collection<Topic> topics() {
        return topics.all();
    }

    /** True only if this copy has seen the topic's deletion; mere absence from a stale copy is not enough. */
    public boolean isDeleted(long topicNumber) {
        return topicNumber < nextTopicNumber && topic(topicNumber) == null;
    }

    /** Whether such a topic was never deleted, but made in a history that the controllers have lost. */
    public boolean isForgotten(long topicNumber) {
        return !forgotten.isDeleted(topicNumber)
                && skips.stream().anyMatch(skip -> skip.from() <= topicNumber && topicNumber < skip.to());
    }

    /** Before the next number passes them, so that no reader takes one for a deleted topic's. */
    void noteSkips(List<Lineage.Skip> all) {
        skips = all;
    }

    /** Rises with each deletion of a topic, and with each loss of metadata, which forgets some. For the writing thread only. */
    public long deletions() {
        return deletions;
    }

    void countDeletions(long count) {
        deletions += count;
    }

    public long nextTopicNumber() {
        return nextTopicNumber;
    }

    public int partitionCount() {
        return partitionCount;
    }

    long topicsWeight() {
        return topicsWeight;
    }

    /** No topic here has a higher {@link Topic#firstNewProducerId}. */
    public long firstProducerIdAfterRebirths() {
        return firstProducerIdAfterRebirths;
    }

    /** Of the hidden topic that holds the groups. {@link #partitionsIn} counts them too. */
    public int groupShardsIn(int journal) {
        return groupShardsByJournal.getOrDefault(journal, 0);
    }

    public int partitionsIn(int journal) {
        return partitionsByJournal.getOrDefault(journal, 0);
    }

    /** Whether the journal has a partition of a topic that {@linkplain Topic#keepsLeaders keeps its leaders}. */
    public boolean pinsLeaderOf(int journal) {
        return pinnedByJournal.getOrDefault(journal, 0) > 0;
    }

    /** Those that are away in hot journals count too. */
    public int partitionsWithHome(int journal) {
        return partitionsByHome.getOrDefault(journal, 0);
    }

    /** For the writing thread only. Rises whenever a row changes in this copy, and means nothing to other copies. */
    public long revision() {
        return revision + tenants.version() + groups.version() + routeChanges;
    }

    ShelfRevisions shelves() {
        return shelves;
    }

    /** For a controller's writing thread only. May be true by chance. */
    public boolean wasRecentlyDeleted(String name) {
        return deletedNameHashes.contains(name.hashCode());
    }

    /** For a controller's writing thread only. */
    public int deletedNames() {
        return deletedNameHashes.size();
    }

    void forgetDeletedNames(int kept) {
        while (deletedNameHashes.size() > kept) {
            deletedNameHashes.removeFirst();
        }
    }

    void skipNumbersBelow(long next) {
        nextTopicNumber = Math.max(nextTopicNumber, PieceIds.requireRoomFor(next));
    }

    /** Returns the topic that it replaces. */
    @Nullable
    Topic put(Topic topic) {
        revision++;
        Topic before = topics.put(topic);
        topicsWeight += CatalogWeight.of(topic) - CatalogWeight.of(before);
        shelves.raise(topic);
        skipNumbersBelow(topic.number() + 1);
        firstProducerIdAfterRebirths = Math.max(firstProducerIdAfterRebirths, topic.firstNewProducerId());
        if (before != null && before.keepsLeaders() != topic.keepsLeaders()) {
            for (int index = 0; index < before.partitionCount(); index++) {
                pinnedByJournal.merge(routeOf(before, index).journal(), topic.keepsLeaders() ? 1 : -1, Integer::sum);
            }
        }
        countPartitions(topic, before == null ? 0 : before.partitionCount(), 1);
        return before;
    }

    @Nullable
    Topic remove(long number) {
        Topic topic = topics.remove(number);
        if (topic != null) {
            revision++;
            shelves.raise(topic);
            countPartitions(topic, 0, -1);
            topicsWeight -= CatalogWeight.of(topic);
            deletedNameHashes.addLast(topic.name().hashCode());
        }
        return topic;
    }

    List<Route> storedRoutesOf(Topic topic) {
        return IntStream.range(0, routes.size() == 0 ? 0 : topic.partitionCount())
                .mapToObj(index -> routes.get(topic.partitionId(index)))
                .filter(Objects::nonNull)
                .toList();
    }

    /** @param differing a route of each partition for which the old and the new differ */
    void replaceRoutes(RouteTable next, List<Route> differing) {
        long[] ids = differing.stream().mapToLong(Route::partitionId).distinct().toArray();
        for (long id : ids) {
            countRoute(id, -1);
        }
        routes = next;
        for (long id : ids) {
            countRoute(id, 1);
        }
        routeChanges += ids.length;
    }

    private void countRoute(long partitionId, int sign) {
        if (topicOfPartition(partitionId) instanceof Topic topic) {
            count(topic, topic.indexOf(partitionId), sign);
        }
        if (routes.get(partitionId) instanceof Route stored) {
            LongSet moved = movedInto.computeIfAbsent(stored.journal(), _ -> new LongOpenHashSet());
            if (sign > 0) {
                moved.add(partitionId);
            } else {
                moved.remove(partitionId);
            }
        }
    }

    private void count(Topic topic, int index, int sign) {
        Route route = routeOf(topic, index);
        if (topic.keepsLeaders()) {
            pinnedByJournal.merge(route.journal(), sign, Integer::sum);
        }
        if (topic.name().equals(Topic.GROUPS)) {
            groupShardsByJournal.merge(route.journal(), sign, Integer::sum);
        }
        partitionsByJournal.merge(route.journal(), sign, Integer::sum);
        partitionsByHome.merge(route.home(), sign, Integer::sum);
    }

    private void countPartitions(Topic topic, int fromIndex, int sign) {
        for (int index = fromIndex; index < topic.partitionCount(); index++) {
            count(topic, index, sign);
        }
        partitionCount += sign * (topic.partitionCount() - fromIndex);
    }

    /** What writes the catalog as it is now, later and on any thread. Rows are immutable, so only the lists are copied. */
    Consumer<ByteWriter> prepareWriting() {
        long next = nextTopicNumber;
        long deleted = deletions;
        List<Topic> allTopics = new ArrayList<>(topics());
        List<Integer> deletedNames = new ArrayList<>(deletedNameHashes);
        List<Tenant> allTenants = new ArrayList<>(tenants.rows());
        List<TenantAcls> acls = new ArrayList<>(tenants.aclRows());
        List<GroupSettings> allGroups = groups.rows();
        return out -> out.int64(next)
                .int64(deleted)
                .structs(allTopics, Topic::write)
                .list(deletedNames, (hash, o) -> o.int32(hash))
                .structs(allTenants, Tenant::write)
                .structs(acls, TenantAcls::write)
                .structs(allGroups, GroupSettings::write);
    }

    /** The same numbers, with no rows. */
    Catalog outline() {
        Catalog empty = new Catalog();
        empty.nextTopicNumber = nextTopicNumber;
        empty.deletions = deletions;
        return empty;
    }

    /** Takes over all the rows of another catalog, which is of no further use. This one has none but the same routes. */
    void takeRowsOf(Catalog other, ClusterState.Observer observer) {
        groups.advanceTo(other.groups.rows());
        tenants.advanceTo(List.copyOf(other.tenants.rows()), List.copyOf(other.tenants.aclRows()), observer);
        partitionsByJournal.putAll(other.partitionsByJournal);
        partitionsByHome.putAll(other.partitionsByHome);
        groupShardsByJournal.putAll(other.groupShardsByJournal);
        pinnedByJournal.putAll(other.pinnedByJournal);
        movedInto.putAll(other.movedInto);
        partitionCount = other.partitionCount;
        topicsWeight = other.topicsWeight;
        firstProducerIdAfterRebirths = other.firstProducerIdAfterRebirths;
        topics = other.topics;
        skipNumbersBelow(other.nextTopicNumber);
        revision += other.revision;
        for (Topic topic : topics()) {
            shelves.raise(topic);
            observer.topicChanged(null, topic);
        }
    }

    /** Takes the numbers from an encoded {@link #outline}. */
    Catalog readOutline(ByteReader in) {
        nextTopicNumber = in.int64();
        deletions = in.int64();
        return this;
    }

    /** Catches up with a later copy in place, so that readers never see a half-empty catalog. */
    Catalog advanceTo(ByteReader in, ClusterState.Observer observer) {
        long next = in.int64();
        long deleted = in.int64();
        List<Topic> later = in.structs(Topic::read);
        List<Integer> deletedNames = in.list(ByteReader::int32);
        List<Tenant> laterTenants = in.structs(Tenant::read);
        List<TenantAcls> laterAcls = in.structs(TenantAcls::read);
        groups.advanceTo(in.structs(GroupSettings::read));
        Set<Long> kept = later.stream().map(Topic::number).collect(Collectors.toSet());
        for (Topic topic : List.copyOf(topics())) {
            if (!kept.contains(topic.number())) {
                observer.topicChanged(remove(topic.number()), null);
            }
        }
        // Between the two, so that no tenant is ever seen beside a topic of another tenant of its name.
        tenants.advanceTo(laterTenants, laterAcls, observer);
        // In order, because a reader takes a missing topic with a lower number than a present one to be deleted.
        for (Topic topic :
                later.stream().sorted(Comparator.comparingLong(Topic::number)).toList()) {
            Topic known = topic(topic.number());
            if (known == null
                    || known.partitionCount() != topic.partitionCount()
                    || known.writers() != topic.writers()
                    || !known.settings().equals(topic.settings())) {
                observer.topicChanged(put(topic), topic);
            }
        }
        nextTopicNumber = next;
        deletions = deleted;
        deletedNameHashes.clear();
        deletedNameHashes.addAll(deletedNames);
        return this;
    }
}
