package quire.model.metadata;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;

/** A copy of all that the controller has committed. One thread advances it; any may read it. */
public final class ClusterState {
    private final Catalog catalog = new Catalog();
    private volatile Routing routing = Routing.EMPTY;
    private volatile long clusterId;
    private volatile long version;
    private volatile long snapshotVersion;
    private volatile long nextProducerId;
    private volatile Set<Integer> retiredNodes = Set.of();
    private volatile Versions versions = Versions.NONE;
    private volatile Controllers controllers = Controllers.UNKNOWN;
    private Receipts receipts = new Receipts();
    private volatile Lineage lineage = Lineage.EMPTY;
    private volatile PieceAudit audit = PieceAudit.NONE;
    private volatile AcceptedLosses acceptedLosses = AcceptedLosses.NONE;

    private volatile Restoration restoration = Restoration.NONE;
    private volatile boolean hasBucket;

    /** Hears of each topic as it changes. */
    public interface Observer {
        Observer NONE = (_, _) -> {};

        /** {@code before} is null for a new topic, and {@code after} for a deleted one. */
        void topicChanged(@Nullable Topic before, @Nullable Topic after);

        /** In any way, its deletion included. */
        default void tenantChanged(String tenant) {}

        /** @param tenant may be {@link Tenant#DEFAULTS} */
        default void retentionCapChanged(String tenant) {}

        /** A partition has moved. After a jump to a snapshot, it may have done so several times. */
        default void routeChanged(Route route) {}
    }

    public Catalog catalog() {
        return catalog;
    }

    /** Has the journals of every topic and route that was read from the catalog before this call. */
    public Topology topology() {
        return routing.topology();
    }

    /** Has the routes of every topic that was read from the catalog before this call, unless that is deleted. */
    public Routing routing() {
        return routing;
    }

    /** 0 until the cluster is founded. */
    public long clusterId() {
        return clusterId;
    }

    public long version() {
        return version;
    }

    /** Of the latest snapshot that this copy jumped to. It has seen each commit since. */
    public long snapshotVersion() {
        return snapshotVersion;
    }

    public Versions versions() {
        return versions;
    }

    public Controllers controllers() {
        return controllers;
    }

    public long nextProducerId() {
        return nextProducerId;
    }

    /** The nodes that were decommissioned and have left the topology. Silence doesn't prove that one is gone for good. */
    public Set<Integer> retiredNodes() {
        return retiredNodes;
    }

    /** For the advancing thread only. */
    public Receipts receipts() {
        return receipts;
    }

    /** For the advancing thread only. */
    public Lineage lineage() {
        return lineage;
    }

    /** For the advancing thread only. */
    public PieceAudit audit() {
        return audit;
    }

    public Restoration restoration() {
        return restoration;
    }

    /** Whether the cluster has claimed a prefix in a bucket. It is recorded only from cluster version 4. */
    public boolean hasBucket() {
        return hasBucket;
    }

    public AcceptedLosses acceptedLosses() {
        return acceptedLosses;
    }

    /**
     * Whether the partition may have lost offsets that it gave out, so that it takes no write on this route. Groups' shards never
     * do, since nobody keeps a place in one.
     */
    public boolean mustJump(Route route) {
        return acceptedLosses.offsetFloor() != 0
                && catalog.topicOfPartition(route.partitionId()) instanceof Topic topic
                && acceptedLosses.affect(route, topic)
                && !topic.name().equals(Topic.GROUPS);
    }

    /** In a journal, of metadata or of moved partitions, and by any release. */
    public boolean hasAcceptedLoss() {
        return audit.latestId() != 0
                || lineage.era().number() != 0
                || topology().journals().stream().anyMatch(row -> row.lossEpoch() != 0);
    }

    /** For the advancing thread only. */
    public MetadataPosition position() {
        return new MetadataPosition(lineage.era().number(), lineage.latest().id(), version);
    }

    /** Whether this state is the bookmarked one, or came from it. For the advancing thread only. */
    public boolean includes(MetadataPosition position) {
        return lineage.includes(position, version);
    }

    /** Returns false, and does nothing, unless the changes were decided on exactly this state. */
    public boolean apply(ChangeSet set, Observer observer) {
        if (set.version() != version + 1
                || set.afterTenure() != lineage.latest().id()) {
            return false;
        }
        List<Route> moved = set.changes().stream()
                .flatMap(change -> change instanceof Change.PutRoute(Route route) ? Stream.of(route) : Stream.empty())
                .toList();
        retiredNodes = retiredAfter(set.changes());
        versions = versions.after(set.changes());
        publish(topologyAfter(set.changes()), routing.routes().with(moved), moved);
        for (Change change : set.changes()) {
            switch (change) {
                case Change.Founded(long id) -> clusterId = id;
                case Change.BeginTenure begun -> {
                    lineage = lineage.with(new Lineage.Tenure(begun.id(), set.version()))
                            .with(new Lineage.Skip(catalog.nextTopicNumber(), begun.nextTopicNumber()));
                    catalog.noteSkips(lineage.everSkipped());
                    catalog.skipNumbersBelow(begun.nextTopicNumber());
                    nextProducerId = begun.nextProducerId();
                }
                case Change.BeginEra(Lineage.Era era) -> {
                    lineage = lineage.with(era);
                    // So many that the count is above any that the lost history reached.
                    catalog.countDeletions(era.number());
                }
                case Change.Recalled(MetadataPosition recalled) -> lineage = lineage.withRecalled(recalled);
                case Change.PutTopic(Topic topic) -> {
                    observer.topicChanged(catalog.put(topic), topic);
                    catalog.skipNumbersBelow(topic.lastNumber() + 1);
                }
                case Change.RemoveTopic(long number) -> removeTopic(number, observer);
                case Change.ForgetDeletedNames(int kept) -> catalog.forgetDeletedNames(kept);
                case Change.ReserveProducerIds(long next) -> nextProducerId = next;
                case Change.PutTenant(Tenant tenant) -> catalog.tenants().put(tenant, observer);
                case Change.PutAcls(TenantAcls row) -> catalog.tenants().put(row, observer);
                case Change.PutGroupSettings(GroupSettings row) ->
                    catalog.groups().put(row);
                case Change.RemoveTenant(String name) -> {
                    catalog.groups().removeTenant(name);
                    catalog.tenants().remove(name, observer);
                    catalog.countDeletions(catalog.forgotten().delete(name, _ -> true));
                }
                case Change.PutForgotten(ForgottenTopics.Owner owner) ->
                    catalog.forgotten().add(owner);
                case Change.PutReceipt(Receipt receipt) -> receipts.add(receipt);
                case Change.ResumeDeletions _ -> acceptedLosses = acceptedLosses.withDeletionsResumed();
                case Change.OwnSources _ -> restoration = restoration.owningSources();
                case Change.RecordBucket _ -> hasBucket = true;
                case Change.PutAudit put -> audit = put.audit();
                case Change.PutControllers put -> controllers = put.controllers();
                case Change.PutRestoration put -> {
                    restoration = put.restoration();
                    // Restored topics may have numbers that this cluster skipped while it was empty.
                    lineage = new Lineage(lineage.era(), lineage.tenures(), List.of(), List.of());
                    catalog.noteSkips(List.of());
                    catalog.skipNumbersBelow(put.nextTopicNumber());
                }
                case Change.RecordLoss(int journal, long topicsBelow, long floor) ->
                    acceptedLosses =
                            acceptedLosses.with(new AcceptedLosses.Loss(journal, set.version(), topicsBelow), floor);
                default -> {}
            }
        }
        moved.forEach(observer::routeChanged);
        version = set.version();
        return true;
    }

    private void removeTopic(long number, Observer observer) {
        catalog.countDeletions(1);
        Topic removed = catalog.remove(number);
        if (removed != null) {
            catalog.forgotten().delete(removed.tenant(), owner -> owner.topic() == number);
        }
        observer.topicChanged(removed, null);
        List<Route> gone = removed == null ? List.of() : catalog.storedRoutesOf(removed);
        publish(topology(), routing.routes().without(gone), gone);
    }

    private void publish(Topology topology, RouteTable routes, List<Route> differing) {
        routing = new Routing(topology, routes);
        catalog.replaceRoutes(routes, differing);
    }

    private Set<Integer> retiredAfter(List<Change> changes) {
        var retired = new TreeSet<>(retiredNodes);
        for (Change change : changes) {
            switch (change) {
                case Change.PutNode(NodeInfo node) -> retired.remove(node.id());
                case Change.RemoveNode(int node) -> retired.add(node);
                default -> {}
            }
        }
        return Collections.unmodifiableSet(retired);
    }

    private Topology topologyAfter(List<Change> changes) {
        var nodes = new TreeMap<>(topology().nodes());
        var journals = new ArrayList<>(topology().journals());
        for (Change change : changes) {
            switch (change) {
                case Change.PutNode(NodeInfo node) -> nodes.put(node.id(), node);
                case Change.RemoveNode(int node) -> nodes.remove(node);
                case Change.PutJournal(JournalRow row) when row.id() == journals.size() -> journals.add(row);
                case Change.PutJournal(JournalRow row)
                when row.id() < 0 || row.id() > journals.size() ->
                    throw new MalformedException("there is no journal " + row.id() + " to change");
                case Change.PutJournal(JournalRow row) -> journals.set(row.id(), row);
                case Change.RaiseFloor(int id, CommitFloor _)
                when id < 0 || id >= journals.size() ->
                    throw new MalformedException("there is no journal " + id + " to change");
                case Change.RaiseFloor(int id, CommitFloor floor) ->
                    journals.set(id, journals.get(id).withFloorAtLeast(floor));
                default -> {}
            }
        }
        return new Topology(Collections.unmodifiableSortedMap(nodes), List.copyOf(journals));
    }

    public byte[] snapshot() {
        return prepareSnapshot().get();
    }

    /** Only lists the catalog's rows. The supplier encodes them, on any thread, whatever has changed by then. */
    public Supplier<byte[]> prepareSnapshot() {
        return prepareSnapshot(catalog.prepareWriting(), routing.routes(), receipts);
    }

    /**
     * A snapshot for a node that is starting, whose size follows only the numbers of nodes and journals. Topics, routes and tenants
     * travel as a {@link CatalogImage}. Receipts and deleted names are left out, since only controllers read them.
     */
    public byte[] outline() {
        return prepareSnapshot(catalog.outline().prepareWriting(), RouteTable.NONE, new Receipts())
                .get();
    }

    private Supplier<byte[]> prepareSnapshot(Consumer<ByteWriter> rows, RouteTable routes, Receipts included) {
        ByteWriter before = new ByteWriter()
                .int64(version)
                .struct(lineage, Lineage::write)
                .int64(clusterId)
                .int64(nextProducerId)
                .structs(topology().nodes().values(), NodeInfo::write)
                .structs(topology().journals(), JournalRow::write);
        ByteWriter after = new ByteWriter()
                .structs(included.all(), Receipt::write)
                .struct(audit, PieceAudit::write)
                .list(List.copyOf(retiredNodes), (node, o) -> o.int32(node))
                .struct(catalog.forgotten(), ForgottenTopics::write)
                .struct(acceptedLosses, AcceptedLosses::write)
                .struct(controllers, Controllers::write)
                .struct(versions, Versions::write)
                .struct(restoration, Restoration::write)
                .bool(hasBucket);
        return () -> MetadataFormat.large(whole -> whole.struct(
                routes,
                (_, out) -> out.append(before)
                        .structs(routes.all(), Route::write)
                        .struct(rows, Consumer::accept)
                        .append(after)));
    }

    /** Jumps ahead to a snapshot. Returns false, and does nothing, unless it came from this state. */
    public boolean advanceTo(byte[] snapshot, Observer observer) {
        return MetadataFormat.open(snapshot).struct(in -> advanceTo(in, null, observer));
    }

    /** The same for a copy that is still empty, given an {@link #outline} and the rows that it left out. */
    public boolean startFrom(byte[] outline, Catalog leftOut, Observer observer) {
        return version == 0 && MetadataFormat.open(outline).struct(in -> advanceTo(in, leftOut, observer));
    }

    private boolean advanceTo(ByteReader in, @Nullable Catalog leftOut, Observer observer) {
        long newVersion = in.int64();
        Lineage newLineage = in.struct(Lineage::read);
        if (newVersion <= version || !newLineage.includes(position(), newVersion)) {
            return false;
        }
        lineage = newLineage;
        catalog.noteSkips(lineage.everSkipped());
        clusterId = in.int64();
        nextProducerId = in.int64();
        var nodes = new TreeMap<Integer, NodeInfo>();
        in.structs(NodeInfo::read).forEach(node -> nodes.put(node.id(), node));
        var topology = new Topology(Collections.unmodifiableSortedMap(nodes), in.structs(JournalRow::read));
        RouteTable routes = RouteTable.of(in.structs(Route::read));
        if (leftOut == null) {
            List<Route> moved = routes.notIn(routing.routes());
            publish(
                    topology,
                    routes,
                    Stream.concat(moved.stream(), routing.routes().notIn(routes).stream())
                            .toList());
            in.struct(rows -> catalog.advanceTo(rows, observer));
            moved.forEach(observer::routeChanged);
        } else {
            publish(topology, leftOut.routes(), List.of());
            catalog.takeRowsOf(leftOut, observer);
            in.struct(catalog::readOutline);
            leftOut.routes().all().forEach(observer::routeChanged);
        }
        receipts = Receipts.of(in.structs(Receipt::read));
        audit = in.struct(PieceAudit::read);
        retiredNodes = Collections.unmodifiableSet(new TreeSet<>(in.list(ByteReader::int32)));
        in.struct(catalog.forgotten()::advanceTo);
        acceptedLosses = in.struct(AcceptedLosses::read);
        controllers = in.struct(Controllers::read);
        versions = in.struct(Versions::read);
        restoration = in.struct(Restoration::read);
        hasBucket = in.bool();
        snapshotVersion = newVersion;
        version = newVersion;
        return true;
    }
}
