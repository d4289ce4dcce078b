package quire.http;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.BrokerStatus;
import quire.broker.Holdings;
import quire.broker.RecalledCatalog;
import quire.controller.recovery.Fork;
import quire.feature.quotas.Held;
import quire.groups.coordinator.GroupSummary;
import quire.groups.limits.GroupStats;
import quire.kafka.Caller;
import quire.kafka.KafkaStats;
import quire.kafka.quota.Accounts;
import quire.model.metadata.Address;
import quire.model.metadata.Catalog;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Topic;
import quire.node.config.LiveSettings;
import quire.quorum.QuorumStatus;
import quire.security.Tls;
import quire.storage.StoreStats;

/** What the HTTP port may know of its node, and do to it. Any thread may call it, and no call blocks for long. */
public interface NodeView {
    Broker broker();

    /** For an answer that lists things, or says that one is missing. It may wait a second, so not for the port's thread. */
    default Catalog syncedCatalog() {
        if (!broker().sync().join()) {
            throw new ApiException(ApiException.UNAVAILABLE, "no controller answered", "; see `quire status`");
        }
        return broker().cluster().catalog();
    }

    default Topic syncedTopic(String name) {
        Topic topic = syncedCatalog().topic(name);
        if (topic == null) {
            throw new ApiException(ApiException.NOT_FOUND, "there is no topic " + name);
        }
        return topic;
    }

    /** The one that its disk belongs to or is to join, even before it has any metadata; 0 if it doesn't know. */
    long clusterId();

    /**
     * Whether it is that cluster's node. One on an empty disk goes by what its own controllers say.
     *
     * @param hasController whether the caller has just heard from a controller of that cluster
     */
    boolean answersFor(long clusterId, boolean hasController);

    CompletableFuture<BrokerStatus> status();

    /** Empty unless this node is a controller. */
    Optional<QuorumStatus> quorum();

    LiveSettings liveSettings();

    StoreStats storage();

    /** How many files of messages that were set aside are on its disk now. It may read the disk, so not for the port's thread. */
    int givenUpFiles();

    /** Null while authentication is off. */
    @Nullable
    Tls tls();

    Accounts accounts();

    Billing billing();

    KafkaStats clients();

    /** The running nodes that answer it on the peer port now. It may wait 1.5 s, so not for the port's thread. */
    Set<Integer> reachedNodes();

    /** Whether its disk takes a write and a flush now. The answer comes within 1.5 s. */
    CompletableFuture<Boolean> tryDisk();

    /** What it has sent to other nodes since it started. */
    long peerSentBytes();

    /** How long a busy turn of its event loops lasts at least, just now. */
    long busyTurnNanos();

    GroupStats groups();

    /** What the tenant's groups hold on this node. */
    Held groupsOf(String tenant);

    /** The bytes a second that this node has lately acknowledged for the tenant. */
    CompletableFuture<Long> writeRateOf(String tenant);

    /** See {@link quire.groups.Groups#summarise}. */
    CompletableFuture<List<GroupSummary>> groupsIn(int journal, Caller caller);

    /** A sentence for each event loop that is stuck, and for the group coordinator and the controller if they are. */
    List<String> stalls();

    /** By node id. They are all that a node knows of its cluster until one of them has answered. */
    SortedMap<Integer, Address> controllers();

    /** This and the next two may take a while, so they are not for the port's. */
    Holdings holdings();

    RecalledCatalog recalledCatalog();

    /** What its controller's whole log gives, committed or not. Empty unless this node is a controller. */
    Optional<ClusterState> controllerState() throws IOException;

    /** While its controller has halted: the journals that have gone on without some replica, and the nodes that they went on with. */
    Map<Integer, List<Integer>> forkedJournals();

    /** Its metadata may not list them, nor any other node know of them. */
    Map<Integer, Address> callersOfAHaltedController();

    /** Whether it leads the journal, and has damaged archives there that no replica has mended. It may wait, so not for the port's thread. */
    boolean giveUpDamagedArchives(int journal);

    /** Lets this controller vote without hearing from enough of the others to be sure that it has lost nothing. See {@link quire.quorum.RatisQuorum#acceptLoss}. */
    boolean acceptControllerLoss(long takeOver);

    /** Empty unless this node is the active controller. */
    List<Fork> undecidedForks();

    /** Gives its controller an operator's choices, by partition. It waits, so not for the port's thread. */
    void keep(Map<Long, Fork.Side> sides);
}
