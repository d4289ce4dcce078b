package quire.kafka.cluster;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.ReadableJournal;
import quire.broker.ServingState;
import quire.kafka.Caller;
import quire.kafka.FrontDoor;
import quire.kafka.FrontEndClock;
import quire.kafka.names.Namespace;
import quire.model.WatchedFuture;
import quire.model.metadata.Address;
import quire.model.metadata.Catalog;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/** Answers "where is this partition?" in Kafka's terms. */
public final class PartitionLocator {
    public static final int NO_EPOCH = -1;

    /** How long a fetch or a look-up waits for a partition that is {@linkplain #routeIfExpectedHere expected here}. */
    public static final int EARLY_MILLIS = 300;
    /** The same, for one that {@linkplain #staysHere stays here}. It allows for slow followers, and for a client's timeout of 3 s. */
    public static final int STAYING_MILLIS = 2500;
    /** For how long after a move a partition {@linkplain #hasJustMoved has just moved}. */
    public static final int RECENT_MILLIS = 10_000;

    static final Location NOT_LEADER = new Location.Elsewhere(Errors.NOT_LEADER_OR_FOLLOWER);
    private static final Location CLIENT_IS_BEHIND = new Location.Elsewhere(Errors.FENCED_LEADER_EPOCH);
    private static final Location CLIENT_IS_AHEAD = new Location.Elsewhere(Errors.UNKNOWN_LEADER_EPOCH);
    private static final Location FORBIDDEN = new Location.Elsewhere(Errors.TOPIC_AUTHORIZATION_FAILED);
    /** The right may just have been given through another node, so it takes a sync to say that it hasn't. */
    private static final Location DENIED = new Location.Unknown(Errors.TOPIC_AUTHORIZATION_FAILED);

    private static final Location UNKNOWN_NAME = new Location.Unknown(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    private static final Location UNKNOWN_ID = new Location.Unknown(Errors.UNKNOWN_TOPIC_ID);

    private final Broker broker;
    private final FrontEndClock clock;
    private final FrontDoor frontDoor;
    private final UnadvertisedBrokers unadvertised;
    private final MetadataWaits sync;
    private final PendingLeaderships pending;
    private final Caller caller;
    /** Of the names that it is asked about. */
    private final Namespace namespace;

    /** What the caller must be allowed to do to a topic. Null if it may do anything. */
    private final @Nullable AclOperation operation;

    /** @param leaderEpoch the one that the client knows, or {@link #NO_EPOCH} */
    public record Question(PartitionRef partition, int leaderEpoch) {}

    public record LeaderHint(NodeInfo node, int epoch) {}

    /** For those who tell clients no addresses. */
    public PartitionLocator(Broker broker, FrontEndClock clock) {
        this(broker, FrontDoor.NONE, new UnadvertisedBrokers(clock::nanos), clock);
    }

    public PartitionLocator(Broker broker, FrontDoor frontDoor, UnadvertisedBrokers unadvertised, FrontEndClock clock) {
        this(
                broker,
                clock,
                frontDoor,
                unadvertised,
                new MetadataWaits(broker, clock),
                PendingLeaderships.watch(broker, clock),
                Caller.ANYONE,
                Namespace.FULL,
                null);
    }

    private PartitionLocator(
            Broker broker,
            FrontEndClock clock,
            FrontDoor frontDoor,
            UnadvertisedBrokers unadvertised,
            MetadataWaits sync,
            PendingLeaderships pending,
            Caller caller,
            Namespace namespace,
            @Nullable AclOperation operation) {
        this.operation = operation;
        this.broker = broker;
        this.clock = clock;
        this.frontDoor = frontDoor;
        this.unadvertised = unadvertised;
        this.sync = sync;
        this.pending = pending;
        this.caller = caller;
        this.namespace = namespace;
    }

    /** A view that has no topics but those that the caller may describe. */
    public PartitionLocator seenBy(Caller viewer) {
        return seenBy(viewer, AclOperation.DESCRIBE);
    }

    /** A view that has no topics but those that the caller may do this to. */
    public PartitionLocator seenBy(Caller viewer, AclOperation doing) {
        return viewOf(viewer, Namespace.FULL, doing);
    }

    /** The same, for requests that haven't been translated: it takes names as the caller gives them. */
    public PartitionLocator namedBy(Caller viewer, AclOperation doing) {
        return viewOf(viewer, viewer.namespace(), doing);
    }

    private PartitionLocator viewOf(Caller viewer, Namespace names, AclOperation doing) {
        AclOperation checked = viewer.mayDoAnything() ? null : doing;
        return viewer == caller && names.equals(namespace) && checked == operation
                ? this
                : new PartitionLocator(broker, clock, frontDoor, unadvertised, sync, pending, viewer, names, checked);
    }

    public FrontEndClock clock() {
        return clock;
    }

    public Caller caller() {
        return caller;
    }

    public List<Topic> topics() {
        String tenant = caller.tenant();
        List<Topic> topics =
                tenant == null ? List.copyOf(catalog().topics()) : catalog().topicsOf(tenant);
        return !caller.isCurrent()
                ? List.of()
                : operation == null
                        ? topics
                        : topics.stream().filter(topic -> permits(topic.name())).toList();
    }

    public Broker broker() {
        return broker;
    }

    public UnadvertisedBrokers unadvertised() {
        return unadvertised;
    }

    public boolean hasJustMoved(long partitionId) {
        return pending.hasJustMoved(partitionId);
    }

    /** With the same view. */
    public ConfirmingLocator confirming() {
        return new ConfirmingLocator(this, pending);
    }

    public Catalog catalog() {
        return broker.cluster().catalog();
    }

    public Topology topology() {
        return broker.cluster().topology();
    }

    public String clusterId() {
        long id = broker.cluster().clusterId();
        return new Uuid(id >>> 8, id).toString();
    }

    public @Nullable Topic topic(@Nullable String name, Uuid id) {
        String fullName = name == null || TopicIds.isGiven(id) ? null : namespace.toFull(name);
        Topic topic = caller.see(TopicIds.find(catalog(), fullName, id));
        return topic == null || permits(topic.name()) ? topic : null;
    }

    private boolean permits(String fullName) {
        return operation == null || caller.mayOnTopic(operation, fullName);
    }

    /** Whether it is the caller's rights that keep the topic from this view. A name is denied whether or not it exists. */
    public boolean isDenied(@Nullable String name, Uuid id) {
        if (TopicIds.isGiven(id)) {
            return caller.see(TopicIds.find(catalog(), null, id)) instanceof Topic topic && !permits(topic.name());
        }
        return name != null && !(caller.mayName(namespace.toFull(name)) && permits(namespace.toFull(name)));
    }

    /** Where clients are told to find the node. */
    public Address addressOf(NodeInfo node) {
        return frontDoor.addressOf(node);
    }

    public static @Nullable String rackOf(NodeInfo node) {
        return node.rack().isEmpty() ? null : node.rack();
    }

    public Location locate(PartitionRef partition, int clientEpoch) {
        return locate(partition, clientEpoch, false);
    }

    /** @param orFollowed whether a follower will do. It may not have the partition's piece until it has been confirmed. */
    public Location locate(PartitionRef partition, int clientEpoch, boolean orFollowed) {
        Topic topic = topic(partition.name(), partition.topicId());
        if (topic == null) {
            if (!partition.isById() && !caller.mayName(namespace.toFull(partition.name()))) {
                return FORBIDDEN;
            }
            return isDenied(partition.name(), partition.topicId())
                    ? DENIED
                    : partition.isById() ? UNKNOWN_ID : UNKNOWN_NAME;
        }
        if (!has(topic, partition.index())) {
            return UNKNOWN_NAME;
        }
        Route route = catalog().routeOf(topic, partition.index());
        ReadableJournal journal = broker.led(route.journal());
        if (journal == null || !journal.serves(route)) {
            journal = orFollowed ? broker.followed(route.journal()) : null;
        }
        if (journal == null) {
            return NOT_LEADER;
        }
        int epoch = route.clientEpoch(journal.epoch());
        if (clientEpoch < 0 || clientEpoch == epoch) {
            return new Location.Here(topic, partition.index(), route, journal);
        }
        return clientEpoch < epoch ? CLIENT_IS_BEHIND : CLIENT_IS_AHEAD;
    }

    /**
     * The partition's topic, if the engine will hold a write that it can't take yet. That is so if this node has been
     * elected to lead the partition, or has just passed it on to a leader that may not have heard.
     */
    public @Nullable Topic topicIfWritesWait(PartitionRef partition) {
        Topic topic = topicWith(partition);
        if (topic == null) {
            return null;
        }
        Route route = catalog().routeOf(topic, partition.index());
        return isElectedTo(route.journal()) || (route.hasMoved() && isElectedTo(route.from())) ? topic : null;
    }

    /** The partition's route, if this node is to lead it: by its own metadata, or by a client's that is newer. */
    public @Nullable Route routeIfExpectedHere(PartitionRef partition, int clientEpoch) {
        Topic topic = topicWith(partition);
        if (topic == null) {
            return null;
        }
        Routing routing = broker.cluster().routing();
        Route route = routing.routes().of(topic, partition.index());
        JournalRow row = routing.topology().journal(route.journal());
        return isElectedTo(row.id()) || clientEpoch > route.clientEpoch(row.epoch()) ? route : null;
    }

    /** Whether this node leads both journals of the partition's last move. No other node could serve it, so a refusal helps nobody. */
    public boolean staysHere(Route route) {
        return route.hasMoved() && isElectedTo(route.journal()) && isElectedTo(route.from());
    }

    /** How long to wait for a partition that is {@linkplain #routeIfExpectedHere expected here}. */
    public int patienceMillis(Route route) {
        return staysHere(route) ? STAYING_MILLIS : EARLY_MILLIS;
    }

    private boolean isElectedTo(int journal) {
        return topology().journal(journal).leader() == broker.nodeId() && !broker.hasStoodDown(journal);
    }

    /** The connection is then closed after the refusal, or its client would ask this node, which can't know, who leads. */
    public boolean hasStoodDownFrom(PartitionRef partition) {
        return broker.servingState() == ServingState.CONTROLLER_UNREACHABLE
                && journalOf(partition).anyMatch(broker::hasStoodDown);
    }

    /** The leader to name in a refusal with this error, so that the client needn't ask (KIP-951). */
    public @Nullable LeaderHint hint(PartitionRef partition, Errors error) {
        if (error != Errors.NOT_LEADER_OR_FOLLOWER && error != Errors.FENCED_LEADER_EPOCH) {
            return null;
        }
        Topic topic = topicWith(partition);
        if (topic == null) {
            return null;
        }
        Routing routing = broker.cluster().routing();
        Route route = routing.routes().of(topic, partition.index());
        JournalRow row = routing.topology().journal(route.journal());
        NodeInfo leader = routing.topology().node(row.leader());
        // A deleted topic has no routes, so it would seem to be back where it was born.
        return leader != null && leader.isRunning() && !catalog().isDeleted(topic.number())
                ? new LeaderHint(leader, route.clientEpoch(row.epoch()))
                : null;
    }

    /**
     * If one of these journals is led by a suspect, completes once that is settled; otherwise null. A stock client that
     * is told of a dead leader asks again after 100 ms, then 200, 400 and 800, so a short wait here saves a longer one.
     *
     * @param journals not called unless there are suspects
     */
    public @Nullable CompletableFuture<Void> verdictOnLeadersOf(Supplier<IntStream> journals) {
        Map<Integer, CompletableFuture<Void>> suspects = broker.suspects();
        if (suspects.isEmpty()) {
            return null;
        }
        CompletableFuture<?>[] verdicts = journals.get()
                .map(journal -> topology().journal(journal).leader())
                .filter(suspects::containsKey)
                .distinct()
                .mapToObj(suspects::get)
                .toArray(CompletableFuture[]::new);
        return verdicts.length == 0 ? null : WatchedFuture.allOf(verdicts);
    }

    /** Empty if there is no such partition. */
    public IntStream journalOf(PartitionRef partition) {
        Topic topic = topicWith(partition);
        return topic == null
                ? IntStream.empty()
                : IntStream.of(catalog().routeOf(topic, partition.index()).journal());
    }

    /** True once a topic that is missing from the catalog may be called unknown. Soon false if that can't be shown. */
    public CompletableFuture<Boolean> sync() {
        return sync.request();
    }

    /** The same, but it gives up sooner. For answers that are given either way. */
    public CompletableFuture<Boolean> syncBriefly() {
        return sync.requestBriefly();
    }

    /** The same, but it waits out an election of the controllers. */
    public CompletableFuture<Boolean> syncPatiently() {
        return sync.requestPatiently();
    }

    /**
     * Gives an answer that claims to be complete, such as a listing, once the metadata here has all that was confirmed
     * before the call. Fails with a {@link StaleMetadataException} if that can't be shown.
     */
    public <T> CompletableFuture<T> whenCurrent(Supplier<T> answer, Executor executor) {
        return syncPatiently()
                .thenApplyAsync(
                        synced -> {
                            if (!synced) {
                                throw new StaleMetadataException();
                            }
                            return answer.get();
                        },
                        executor);
    }

    /**
     * A partition looks empty once it has been deleted or has moved, or its journal has left this node. So ask this after reading
     * from it, and before saying that it has no such offset or message.
     */
    public boolean isStillHere(Location.Here here) {
        int journal = here.route().journal();
        return !catalog().isDeleted(here.topic().number())
                && here.journal().equals(here.isLed() ? broker.led(journal) : broker.followedInSync(journal))
                && here.journal().serves(here.route())
                && catalog().routes().latest(here.route()).equals(here.route());
    }

    /** Null unless the caller has such a topic, with that partition. */
    public @Nullable Topic topicWith(PartitionRef partition) {
        Topic topic = topic(partition.name(), partition.topicId());
        return topic != null && has(topic, partition.index()) ? topic : null;
    }

    private static boolean has(Topic topic, int index) {
        return index >= 0 && index < topic.partitionCount();
    }
}
