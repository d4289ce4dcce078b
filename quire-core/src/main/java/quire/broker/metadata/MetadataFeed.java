package quire.broker.metadata;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import quire.broker.Host;
import quire.broker.RecalledCatalog;
import quire.broker.link.NodeMessenger;
import quire.broker.status.Telemetry;
import quire.model.Ticks;
import quire.model.metadata.Catalog;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Member;
import quire.model.metadata.MetadataPosition;
import quire.protocol.ControlMessage.Backlog;
import quire.protocol.ControlMessage.FirstPull;
import quire.protocol.ControlMessage.Hello;
import quire.protocol.ControlMessage.Knock;
import quire.protocol.ControlMessage.Offer;
import quire.protocol.ControlMessage.Outset;
import quire.protocol.ControlMessage.Pull;
import quire.protocol.ControlMessage.Recollection;
import quire.spi.EngineConfig;
import quire.storage.Store;

/** Registers this incarnation with the controller, and keeps the node's copy of the metadata up to date. */
public final class MetadataFeed {
    private static final int HELLO_TICKS = 2;
    private static final int PULL_PATIENCE_TICKS = Ticks.PER_SECOND;
    private static final int OWN_CONTROLLERS_TICKS = Ticks.ofMillis(15_000);
    private static final int STALLED_TICKS = Ticks.ofMillis(3000);

    private final EngineConfig config;
    private final ClusterState cluster;
    private final Store store;
    private final Host host;
    private final NodeMessenger messenger;
    private final CatalogCache cache;
    private final Telemetry telemetry;
    private final ClusterState.Observer topics;
    private final Runnable onAdvance;
    private final Set<Integer> foreignSeeds = new HashSet<>();
    private final LocalHistory history;
    private final OtherCopies otherCopies;
    /**
     * What the disk held at the start. Nothing is taken from it but the parts that a voter says are current. It is kept, here
     * and on the disk, until this node is registered, since the controllers may turn out to have less.
     */
    private CatalogImage saved;

    /** That, with the parts of a large catalog that have come so far. */
    private CatalogImage gathered;

    private CatalogAmendments amendments;

    private boolean hasBeenRegistered;
    private boolean isRecalling;
    private boolean isLoading;
    private long tick;
    private long pullAgainTick;
    private int pulledFrom;
    private long offeredVersion;
    private long controllersVersion;
    private long lastProgressTick;

    public MetadataFeed(
            EngineConfig config,
            ClusterState cluster,
            Store store,
            IntConsumer giveUpReplica,
            Host host,
            NodeMessenger messenger,
            CatalogCache cache,
            Telemetry telemetry,
            ClusterState.Observer topics,
            Runnable onAdvance) {
        this.config = config;
        this.cluster = cluster;
        this.store = store;
        this.host = host;
        this.messenger = messenger;
        this.cache = cache;
        this.telemetry = telemetry;
        this.topics = cache.before(topics);
        this.onAdvance = onAdvance;
        this.history = new LocalHistory(config.self(), cluster, store, giveUpReplica, host);
        this.otherCopies = new OtherCopies(config.self().node(), cluster, messenger);
        this.saved = CatalogImage.decode(host.savedCatalog());
        this.gathered = saved;
        this.amendments = CatalogAmendments.decode(host.savedAmendments(), store.clusterId());
    }

    /** An incarnation is random, so metadata that names this one is newer than anything the disk may remember. */
    public boolean isRegistered() {
        return cluster.topology().isRegistered(config.self());
    }

    /** Whether its first metadata has arrived, and is being decoded. */
    public boolean isLoading() {
        return isLoading;
    }

    /** Whether the controller's pings show newer metadata, none of which has come for seconds. The silence before a first ping counts too. */
    public boolean isStalled() {
        return cluster.version() < controllersVersion && tick - lastProgressTick > STALLED_TICKS;
    }

    public void tick() {
        if (hasBeenRegistered) {
            cache.tick();
        }
        if (cluster.version() >= controllersVersion && messenger.hearsController()) {
            lastProgressTick = tick;
        }
        if (tick++ % HELLO_TICKS != 0 || (isRegistered() && messenger.hearsController() && !isPullOverdue())) {
            return;
        }
        if (isWithheld()) {
            if (otherCopies.areConfirmed(history.describe(), tick)) {
                store.giveUpUnreadable();
            }
            return;
        }
        Hello hello = hello();
        // The metadata here may be too old to name any of the present controllers.
        Set<Integer> voters = new TreeSet<>(cluster.controllers().idsOr(List.of()));
        voters.addAll(config.voters());
        voters.addAll(host.rumouredControllers());
        voters.forEach(voter -> messenger.send(voter, hello));
        if (isRegistered()) {
            cluster.topology().journals().stream()
                    .filter(row -> row.replicas().contains(config.self().node()))
                    .flatMap(row -> row.replicas().stream())
                    .distinct()
                    .forEach(peer -> messenger.send(peer, new Knock(false)));
        }
    }

    /** Such a node only listens, so that no election takes its shortened logs for all that its disk has. */
    private boolean isWithheld() {
        return !store.withheldFor().isEmpty();
    }

    public void onKnockAnswered(Member from) {
        otherCopies.onAnswer(from, tick);
    }

    private Hello hello() {
        return new Hello(
                store.clusterId(),
                config.address(),
                config.rack(),
                history.describe(),
                config.maxProducers(),
                host.build(),
                host.savedClusterVersion());
    }

    /** Returns false if the controller belongs to another cluster. One that knows less than this node is told so. */
    public boolean onPing(int controller, long clusterId, MetadataPosition theirs) {
        if (!onOffer(controller, clusterId, theirs.version())) {
            return false;
        }
        controllersVersion = theirs.version();
        if (isWithheld()) {
            otherCopies.onPing(theirs.version());
        } else if (theirs.version() <= cluster.version() && !theirs.equals(cluster.position())) {
            messenger.send(controller, hello());
        }
        return true;
    }

    /** A voter that doesn't know this incarnation may be far behind, and all the topics would then come as commits. */
    public void onOffer(int voter, Offer offer) {
        onOffer(voter, offer.clusterId(), offer.registered() || cluster.version() > 0 ? offer.version() : 0);
    }

    /** A voter has metadata up to a version. Returns false if it belongs to another cluster. */
    private boolean onOffer(int voter, long clusterId, long version) {
        if (store.clusterId() != 0 && store.clusterId() != clusterId) {
            onForeignNode(voter);
            return false;
        }
        // After an unanswered pull, the other voters get the first chance.
        long dueTick = pullAgainTick + (voter == pulledFrom && isPullOverdue() ? PULL_PATIENCE_TICKS : 0);
        if (version > cluster.version() && tick >= dueTick && !isLoading) {
            pulledFrom = voter;
            offeredVersion = version;
            pullAgainTick = tick + PULL_PATIENCE_TICKS;
            messenger.send(
                    voter, cluster.version() == 0 ? new FirstPull(gathered.digests()) : new Pull(cluster.position()));
        }
        return true;
    }

    /** Hearing a controller doesn't mean reaching it. A hello then brings the other voters' offers. */
    private boolean isPullOverdue() {
        return cluster.version() < offeredVersion && tick >= pullAgainTick;
    }

    /** It takes most of the seeds to show that this disk is the odd one out. Controllers that it knows besides them get time to answer. */
    public void onForeignNode(int id) {
        List<Integer> seeds = config.voters();
        if (isRegistered() || !seeds.contains(id)) {
            return;
        }
        foreignSeeds.add(id);
        if (2 * foreignSeeds.size() > seeds.size()
                && (seeds.containsAll(host.rumouredControllers())
                        || (tick > OWN_CONTROLLERS_TICKS && offeredVersion == 0))) {
            host.fail(
                    "this data directory belongs to another cluster than the controllers given. Keep it, since it may hold the"
                            + " only copy of its messages, and check --data and --controllers here, and that the controllers have"
                            + " their own disks");
        }
    }

    /** Off the engine, since it visits every topic. */
    public void onRecall(int controller, List<byte[]> digests) {
        if (isRecalling) {
            return;
        }
        isRecalling = true;
        Supplier<RecalledCatalog> recall = recollect(digests);
        boolean isWhole = hasBeenRegistered || amendments.complete(saved);
        host.maintenance().execute(() -> {
            RecalledCatalog recalled = recall.get();
            host.engine().execute(() -> {
                isRecalling = false;
                messenger.send(controller, new Recollection(recalled.rows(), recalled.position(), isWhole));
            });
        });
    }

    /** What the holder of an image with these digests lacks. Getting it visits every topic, and so is for another thread. */
    public Supplier<RecalledCatalog> recollect(List<byte[]> digests) {
        Optional<CatalogImage> onDisk = hasBeenRegistered ? Optional.empty() : Optional.of(saved);
        CatalogAmendments since = amendments;
        MetadataPosition upTo = hasBeenRegistered ? cluster.position() : since.upTo();
        return () -> new RecalledCatalog(
                upTo,
                since.appliedTo(onDisk.orElseGet(() -> CatalogImage.of(cluster.catalog()))
                        .rowsBeyond(digests)));
    }

    public void onCommit(int from, byte[] changeSet) {
        // Commits are pushed unasked, so one may be from another cluster's controller that knew a node at this address.
        if (from == messenger.controller() && cluster.version() > 0) {
            advance(new Backlog(new byte[0], List.of(changeSet)));
        }
    }

    /** The rows are decoded and indexed off the engine. That can take seconds, in which the node must answer the controller. */
    public void onOutset(Outset outset) {
        if (cluster.version() > 0 || isLoading) {
            return;
        }
        isLoading = true;
        telemetry.metadataBytes += outset.outline().length + outset.rows().bytes();
        CatalogImage own = gathered;
        boolean isAsSaved = outset.rows().isEmpty() && own.equals(saved);
        host.maintenance().execute(() -> {
            Optional<Catalog> current = own.rowsWith(outset.rows()).map(Catalog::of);
            CatalogImage soFar = current.isPresent() ? own : own.with(outset.rows());
            host.engine().execute(() -> {
                isLoading = false;
                pullAgainTick = 0;
                gathered = soFar;
                if (current.isPresent() && cluster.startFrom(outset.outline(), current.get(), topics)) {
                    gathered = CatalogImage.EMPTY;
                    cache.onFilled(own, isAsSaved, amendments);
                    advanced();
                }
            });
        });
    }

    public void onBacklog(Backlog backlog) {
        pullAgainTick = 0;
        advance(backlog);
    }

    private void advance(Backlog backlog) {
        long version = cluster.version();
        if (backlog.snapshot().length > 0) {
            telemetry.metadataBytes += backlog.snapshot().length;
            cluster.advanceTo(backlog.snapshot(), topics);
        }
        for (byte[] changeSet : backlog.changeSets()) {
            telemetry.metadataBytes += changeSet.length;
            if (cluster.apply(ChangeSet.decode(changeSet), topics)) {
                telemetry.metadataCommits++;
            }
        }
        if (cluster.version() != version) {
            advanced();
        }
    }

    private void advanced() {
        if (cluster.versions().current() > host.build().newest()) {
            host.fail(host.build().refusal(cluster.versions().current()).orElseThrow());
            return;
        }
        lastProgressTick = tick;
        if (store.clusterId() == 0) {
            store.joinCluster(cluster.clusterId());
        }
        if (isRegistered()) {
            hasBeenRegistered = true;
            host.saveClusterVersion(cluster.versions().current());
            saved = CatalogImage.EMPTY;
            amendments = CatalogAmendments.NONE;
            history.advanced();
        }
        // Controllers that have gone back must not make it forget those that may have the rest.
        if (isRegistered() || history.describe().unknownTo(cluster).isEmpty()) {
            host.saveControllers(cluster.controllers().voters());
        }
        onAdvance.run();
    }
}
