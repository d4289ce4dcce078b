package quire.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import quire.controller.Controller;
import quire.controller.move.PartitionMover;
import quire.controller.recovery.Fork;
import quire.feature.tiering.SimulatedBucket;
import quire.model.PieceIds;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Build;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Move;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage;

/** A whole cluster on one thread. Time passes only inside the methods that run it, and every step is checked. */
public final class SimulatedCluster {
    private static final Duration SETTLING_LIMIT = ofSeconds(60);

    final Blueprint blueprint;
    final World world;
    final Invariants invariants;
    final Consensus consensus;
    Build buildOfNewNodes = Build.THIS;
    final Inspector inspector;
    final MoveWatch moveWatch;
    final MessageTexts texts;
    final AfterLossWatch afterLoss;
    final SimulatedCoordinators coordinators = new SimulatedCoordinators(this);
    private final SimulatedNetwork network;
    private final SimulatedBucket bucket;
    private final BucketWatch bucketWatch;
    private long leastBucketMicros = World.MILLI;
    private long mostBucketMicros = 50 * World.MILLI;
    private Instant wallOrigin = Instant.parse("2027-01-01T00:00:00Z");
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final Map<Long, SimulatedPartition> partitions = new TreeMap<>();

    public static Blueprint withNodes(int nodes) {
        return new Blueprint(nodes);
    }

    SimulatedCluster(Blueprint blueprint) {
        this.blueprint = blueprint;
        this.buildOfNewNodes = blueprint.build;
        this.world = new World(blueprint.seed, blueprint.trace);
        this.texts = new MessageTexts(world, blueprint.extras);
        this.afterLoss = new AfterLossWatch(this);
        this.invariants = new Invariants(this);
        this.network = new SimulatedNetwork(this);
        this.consensus = new Consensus(this);
        this.inspector = new Inspector(this);
        this.moveWatch = new MoveWatch(this);
        RandomStream chance = world.stream("bucket");
        this.bucket = new SimulatedBucket(
                chance, call -> world.after(chance.between(leastBucketMicros, mostBucketMicros), call));

        this.bucketWatch = new BucketWatch(this);
        for (int i = 0; i < blueprint.nodes; i++) {
            addNode();
        }
    }

    public SimulatedNetwork network() {
        return network;
    }

    /** The nodes use it only if the blueprint says so. */
    public SimulatedBucket bucket() {
        return bucket;
    }

    public BucketWatch bucketWatch() {
        return bucketWatch;
    }

    /** How long each request to the bucket takes from now on. */
    public void delayBucket(Duration least, Duration most) {
        leastBucketMicros = World.micros(least);
        mostBucketMicros = World.micros(most);
    }

    /** As the controllers have committed it. */
    public Topology topology() {
        return consensus.committed().topology();
    }

    public SimulatedNode node(int id) {
        return nodes.get(id);
    }

    /** Retired ones too. */
    public List<SimulatedNode> nodes() {
        return Collections.unmodifiableList(nodes);
    }

    public SimulatedNode addNode() {
        SimulatedNode node = new SimulatedNode(this, nodes.size());
        nodes.add(node);
        node.start();
        return node;
    }

    public SimulatedNode activeController() {
        return node(consensus.leader());
    }

    /** Another controller takes over, and the active one finds out only later. */
    public void deposeController() {
        consensus.usurp();
    }

    /** Every controller reloads its state from a snapshot, so a node that is behind must jump ahead too. */
    public void compactControllers() {
        consensus.compact();
        runFor(ofMillis(1));
    }

    /** Returns what stops the controllers and puts their metadata back to how it is now. The stores stay as they are. */
    public Runnable backUpControllers() {
        Consensus.Backup backup = consensus.backUp();
        return () -> {
            nodes.stream().filter(SimulatedNode::isController).forEach(SimulatedNode::kill);
            consensus.restore(backup);
            invariants.forfeitAll();
        };
    }

    /** As the operator must when most controllers' disks are known to be lost. Call it while they are down. */
    public void acceptLossInQuorum() {
        consensus.acceptLoss();
    }

    /** The same, but starts them too, and they hear no node before the new era. */
    public void acceptLossBeforeAnyNodeIsHeard() {
        var hellos = network().hold(envelope -> envelope.message() instanceof ControlMessage.Hello);
        acceptLossInQuorum();
        nodes.stream().filter(SimulatedNode::isController).forEach(SimulatedNode::start);
        runUntil(this::isAuditing, Duration.ofSeconds(30));
        hellos.close();
    }

    /** As the operator must when a node has shown that the metadata has gone back. */
    public void acceptLossAtController() {
        requireNonNull(activeController().process()).onController(Controller::acceptLoss);
    }

    /** What the operator is told beforehand. */
    public Map<Integer, List<Integer>> forksAtController() {
        var forks = new CompletableFuture<Map<Integer, List<Integer>>>();
        requireNonNull(activeController().process()).onController(controller -> forks.complete(controller.forks()));
        return await(forks);
    }

    /** Heals, and sees that nothing is served while journals that only lost metadata knew lack logs. Then accepts their loss. */
    public void acceptLossOfForgottenJournals() {
        for (int round = 0; round < 2; round++) {
            heal();
            runFor(ofSeconds(15));
        }
        List<JournalRow> waiting =
                topology().journals().stream().filter(JournalRow::wasForgotten).toList();
        if (waiting.isEmpty() || !isAuditing()) {
            throw world.violation("nothing waits for a forgotten journal; %s", describe());
        }
        waiting.forEach(row -> administer(new AdminCommand.AcceptLoss(row.id())));
    }

    /** The partitions of which the operator is asked to keep a side. */
    public List<Fork> undecidedForks() {
        return consensus.leader() != JournalRow.NOBODY && activeController().process() instanceof NodeProcess process
                ? process.undecidedForks()
                : List.of();
    }

    /** Heals, and runs until the operator is asked about a fork, or else until the audit is over. */
    public List<Fork> healAndAwaitForks() {
        heal();
        // The commit that begins the era, and the audit with it.
        runFor(ofSeconds(3));
        awaitNone(
                () -> undecidedForks().isEmpty() ? inspector.unrest() : Optional.empty(),
                () -> nodes.forEach(SimulatedNode::start));
        return undecidedForks();
    }

    public void keep(Fork fork, Fork.Side side) {
        requireNonNull(activeController().process())
                .onController(controller -> controller.keep(Map.of(fork.partitionId(), side)));
    }

    /** The controllers' wall clock, which reads this at the simulation's start. */
    public void setWallClock(Instant origin) {
        wallOrigin = origin;
    }

    long wallMillis() {
        return wallOrigin.toEpochMilli() + elapsed().toMillis();
    }

    /** Cuts it off from the other nodes. Clients still reach it. */
    public void isolate(SimulatedNode node) {
        nodes.stream().filter(other -> other != node).forEach(other -> network.cut(node, other));
    }

    /** Its journal's replicas are on these nodes, and only the controllers' own decisions move them. */
    public SimulatedPartition createPartitionOn(String topic, Map<String, String> settings, List<SimulatedNode> homes) {
        List<SimulatedNode> others =
                nodes.stream().filter(node -> !homes.contains(node)).toList();
        others.forEach(node -> node.setDuty(NodeInfo.Duty.MAINTENANCE));
        SimulatedPartition partition = createTopic(topic, 1, settings).getFirst();
        others.forEach(node -> node.setDuty(NodeInfo.Duty.NORMAL));
        healAndSettle();
        return partition;
    }

    /** Adds three nodes, and a journal that only they hold. */
    public int createJournalOnAddedNodes() {
        List<SimulatedNode> added = List.of(addNode(), addNode(), addNode());
        healAndSettle();
        int journal = createPartition("other.added").journal();
        healAndSettle();
        if (!added.stream()
                .map(SimulatedNode::id)
                .toList()
                .containsAll(topology().journal(journal).replicas())) {
            throw world.violation("journal %d isn't on the added nodes; %s", journal, describe());
        }
        return journal;
    }

    /** For good. Once the controllers forget the journal, nothing can bring it back. */
    public void retireNodesOf(int journal) {
        topology().journal(journal).replicas().stream().map(this::node).forEach(SimulatedNode::retire);
    }

    public SimulatedPartition createPartition(String topic) {
        return createTopic(topic, 1, Map.of()).getFirst();
    }

    public List<SimulatedPartition> createTopic(String name, int count, Map<String, String> settings) {
        AdminResult result = administer(new AdminCommand.CreateTopic(
                name, count, settings, world.stream("topics").nextLong()));
        if (!result.isOk()) {
            throw world.violation("topic %s couldn't be created: %s", name, result);
        }
        return partitions().stream()
                .filter(partition -> partition.topic().number() == result.value())
                .toList();
    }

    /** Through the active controller's own node. Runs the cluster until there is an answer. */
    public AdminResult administer(AdminCommand command) {
        runUntil(
                () -> consensus.leader() != JournalRow.NOBODY
                        && activeController().isRunning(),
                ofSeconds(10));
        return await(activeController().broker().administer(List.of(command), 5000))
                .getFirst();
    }

    /** Those of deleted topics too, if they were seen here before. */
    public List<SimulatedPartition> partitions() {
        for (Topic topic : consensus.committed().catalog().topics()) {
            for (int index = 0; index < topic.partitionCount() && !coordinators.own(topic); index++) {
                if (!partitions.containsKey(topic.partitionId(index))) {
                    partitions.put(topic.partitionId(index), new SimulatedPartition(this, topic, index));
                }
            }
        }
        return partitions.values().stream()
                .sorted(Comparator.comparingLong(partition -> partition.topic().number()))
                .toList();
    }

    /** By its own id or a piece's. */
    SimulatedPartition partition(long id) {
        long partitionId = PieceIds.partitionOf(id);
        if (!partitions.containsKey(partitionId)) {
            partitions();
        }
        return requireNonNull(partitions.get(partitionId));
    }

    /** Asks the partitions' leaders once, as the active controller does for its policy. Nothing may come of it. */
    public void requestMoves(List<Move> moves) {
        if (consensus.leader() != JournalRow.NOBODY && activeController().process() instanceof NodeProcess process) {
            world.note(() -> "OPERATOR " + moves);
            new PartitionMover(consensus.committed(), process).request(moves);
        }
    }

    /** For stories in which a journal meets more faults than are promised for. */
    public void forfeitPromises(int journal) {
        invariants.journal(journal).forfeited = true;
    }

    /** Whether the controllers have yet to put moved partitions in order after an accepted loss. */
    public boolean isAuditing() {
        return consensus.committed().audit().isUnderWay();
    }

    public boolean hasEndedAnAudit() {
        return consensus.committed().audit().endedId() != 0;
    }

    /** How many commits the controllers have made. */
    public int deletedNames() {
        return consensus.committed().catalog().deletedNames();
    }

    /** Also for a node that is refused for its build. */
    public void giveNewNodes(Build build) {
        buildOfNewNodes = build;
    }

    public int clusterVersion() {
        return consensus.committed().versions().current();
    }

    public long metadataVersion() {
        return consensus.committed().version();
    }

    /** The same, without those that only record how far journals have got. */
    public long decisions() {
        return invariants.decisions();
    }

    /** Runs until every journal is back with its preferred leader, since a write that meets a handover is refused. */
    public void awaitPreferredLeaders() {
        runUntil(() -> topology().journals().stream().noneMatch(JournalRow::awaitsPreferredLeader), SETTLING_LIMIT);
    }

    public Duration elapsed() {
        return Duration.ofNanos(1000 * world.now());
    }

    public void runFor(Duration duration) {
        world.runFor(World.micros(duration));
    }

    /** Fails unless the condition comes to hold within the limit. */
    public void runUntil(BooleanSupplier condition, Duration limit) {
        if (!world.runUntil(condition, World.MILLI / 10, World.micros(limit))) {
            throw world.violation("what was awaited didn't happen in %d ms; %s", limit.toMillis(), describe());
        }
    }

    public <T> T await(CompletableFuture<T> future) {
        runUntil(future::isDone, ofSeconds(10));
        return future.join();
    }

    /** Ends every fault, and starts every node that isn't retired. */
    public void heal() {
        network.heal();
        bucket.heal();
        consensus.setFalseFailures(0);
        consensus.delayCommits(0);
        nodes.forEach(SimulatedNode::heal);
    }

    /** Heals, and runs until every replica is in sync and has every retained batch. */
    public void healAndSettle() {
        heal();
        awaitNone(inspector::unrest, () -> nodes.forEach(SimulatedNode::start));
    }

    /** Runs until nothing is left to complain of, doing the chores every so often. */
    void awaitNone(Supplier<Optional<String>> complaint, Runnable chores) {
        awaitNone(complaint, chores, Duration.ZERO);
    }

    void awaitNone(Supplier<Optional<String>> complaint, Runnable chores, Duration extraTime) {
        Duration limit = SETTLING_LIMIT.plus(extraTime);
        BooleanSupplier content = () -> {
            chores.run();
            return complaint.get().isEmpty();
        };
        // At one pace, every look can fall just when a workload's timer has given a node something to do.
        long half = World.micros(limit) / 2;
        if (!world.runUntil(content, 200 * World.MILLI, half) && !world.runUntil(content, 125 * World.MILLI, half)) {
            throw world.violation(
                    "%d s after the faults ended, %s; %s",
                    limit.toSeconds(), complaint.get().orElse(""), describe());
        }
    }

    String describe() {
        return topology().journals().stream().map(Trace::describe).collect(Collectors.joining("; "));
    }
}
