package quire.simulator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Build;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Quota;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/** Changes topics, duties and the set of nodes at random, and afterwards does what a person would to tidy up. */
final class Operator {
    private static final int MAX_NODES = 7;
    private static final int MAX_PARTITIONS = 14;
    private static final int LARGE_CALL_COMMANDS = 1500;

    /**
     * More keys make a call take more commits, and commits provoke more calls. Past this many calls, those that begin in a
     * crowd share a key, which ends that spiral. Any of them may speak last, so their words say whose they are.
     */
    private static final int CALLS_BEFORE_SHARING = 100;

    private static final int CROWD = 4;
    private static final String SHARED_KEY = "crowd";
    private static final String SIGNED = ":";

    /** How long a journal is seen without a leader, with every node that can be running, before loss is accepted. */
    private static final long PATIENCE = 8 * World.SECOND;

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final Set<String> spentKeys = new HashSet<>();
    private final Set<String> confirmedSpeakers = new HashSet<>();
    private final Set<String> lastWordsCommitted = new HashSet<>();
    private int topics;
    private int calls;
    private int keysMade;
    private boolean expectsLoss;
    private boolean areCopiesWhole;

    Operator(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("operator");
        cluster.invariants.watchTopics(topic -> {
            if (topic.settings().get(SHARED_KEY) instanceof String said
                    && said.endsWith(SIGNED + LARGE_CALL_COMMANDS)) {
                lastWordsCommitted.add(said);
            }
        });
    }

    AdminCommand.CreateTopic newTopic() {
        Map<String, String> settings = switch (random.nextInt(4)) {
            case 0 -> Map.of(Topic.RETENTION_MS, "" + random.between(300, 6000));
            case 1 -> Map.of(Topic.RETENTION_BYTES, "" + random.between(200, 8000));
            default -> Map.of();
        };
        String name = "tenant" + random.nextInt(3) + ".topic" + topics++;
        return new AdminCommand.CreateTopic(name, random.nextInt(1, 4), settings, random.nextLong());
    }

    void changeTopics() {
        List<SimulatedPartition> partitions = cluster.partitions();
        Topic topic = random.oneOf(partitions).topic();
        if (random.chance(0.3) && topic.number() > 1) {
            submit(new AdminCommand.DeleteTopic(topic.number()));
        } else if (partitions.size() < MAX_PARTITIONS) {
            submit(
                    random.chance(0.6)
                            ? newTopic()
                            : new AdminCommand.GrowTopic(topic.number(), topic.partitionCount() + 1));
        }
    }

    /** A leader that is late to hear of it must not go on by the old limit. */
    void changeRetention() {
        Topic topic = random.oneOf(cluster.partitions()).topic();
        boolean isByAge = random.chance(0.7);
        String limit = random.chance(0.4) ? "-1" : "" + random.between(300, isByAge ? 6000 : 8000);
        String key = isByAge ? Topic.RETENTION_MS : Topic.RETENTION_BYTES;
        submit(new AdminCommand.ConfigureTopic(topic.number(), Map.of(key, limit), List.of()));
    }

    /** No schedule writes this much, but its nodes must keep counting, and a wrong count would stall the producers. */
    void limitStorage() {
        String tenant = random.oneOf(cluster.partitions()).topic().tenant();
        submit(new TenantCommand.SetQuotas(tenant, Map.of(Quota.STORED_BYTES, 50L << 20)));
    }

    /** A call that takes several requests and commits. Whatever befalls them, its last word must be the one that stays. */
    void alterAgainAndAgain() {
        SimulatedNode node = random.oneOf(cluster.nodes());
        Topic topic = random.oneOf(cluster.partitions()).topic();
        boolean shares = calls++ >= CALLS_BEFORE_SHARING && keysMade - spentKeys.size() >= CROWD;
        String key = shares ? SHARED_KEY : "call" + keysMade++;
        String speaker = shares ? calls + SIGNED : "";
        // Every command rewrites all of a topic's settings, so they mustn't pile up.
        List<String> spent = topic.settings().keySet().stream()
                .filter(spentKeys::contains)
                .sorted()
                .toList();
        List<AdminCommand> commands = IntStream.rangeClosed(1, LARGE_CALL_COMMANDS)
                .<AdminCommand>mapToObj(i -> new AdminCommand.ConfigureTopic(
                        topic.number(), Map.of(key, speaker + i), i == 1 ? spent : List.of()))
                .toList();
        if (node.isRunning()) {
            node.broker().administer(commands, 5000).thenAccept(results -> {
                boolean isConfirmed = results.stream().allMatch(AdminResult::isOk);
                if (isConfirmed && shares) {
                    if (!lastWordsCommitted.contains(speaker + LARGE_CALL_COMMANDS)) {
                        throw world.violation("call %s was confirmed, but its last word was never committed", speaker);
                    }
                    confirmedSpeakers.add(speaker);
                    checkSharedSetting(topic.number());
                    world.after(World.SECOND, () -> checkSharedSetting(topic.number()));
                } else if (isConfirmed) {
                    world.after(World.SECOND, () -> checkSetting(topic.number(), key));
                } else if (!shares) {
                    spentKeys.add(key);
                }
            });
        } else if (!shares) {
            spentKeys.add(key);
        }
    }

    private void checkSetting(long number, String key) {
        if (cluster.consensus.committed().catalog().topic(number) instanceof Topic topic
                && !("" + LARGE_CALL_COMMANDS).equals(topic.settings().get(key))) {
            throw world.violation(
                    "a confirmed call left %s of %s at %s",
                    key, topic, topic.settings().get(key));
        }
        spentKeys.add(key);
    }

    /** Another call may have spoken since, but no confirmed one may be caught short of its last word. */
    private void checkSharedSetting(long number) {
        if (cluster.consensus.committed().catalog().topic(number) instanceof Topic topic) {
            String[] said = topic.settings().getOrDefault(SHARED_KEY, "").split(SIGNED);
            if (said.length < 2
                    || (confirmedSpeakers.contains(said[0] + SIGNED) && !said[1].equals("" + LARGE_CALL_COMMANDS))) {
                throw world.violation("a confirmed call left %s of %s at %s", SHARED_KEY, topic, List.of(said));
            }
        }
    }

    void addNode() {
        if (cluster.nodes().size() < MAX_NODES) {
            cluster.addNode();
        }
    }

    void changeDuty() {
        SimulatedNode node = random.oneOf(cluster.nodes());
        NodeInfo.Duty duty = dutyOf(node) == NodeInfo.Duty.NORMAL
                ? random.oneOf(List.of(NodeInfo.Duty.MAINTENANCE, NodeInfo.Duty.DECOMMISSION))
                : NodeInfo.Duty.NORMAL;
        submit(new AdminCommand.SetDuty(node.id(), duty));
        cluster.topology().nodes().values().stream()
                .filter(limited -> limited.strain().lostPercent() > 0)
                .forEach(limited -> submit(new AdminCommand.ResetCapacity(limited.id())));
    }

    /** A node that holds nothing, and that nobody has switched off yet. If there is none, it orders a decommission. */
    Optional<SimulatedNode> drainedNode() {
        List<SimulatedNode> leaving = cluster.nodes().stream()
                .filter(node -> !node.isRetired() && dutyOf(node) == NodeInfo.Duty.DECOMMISSION)
                .toList();
        if (leaving.isEmpty()) {
            submit(new AdminCommand.SetDuty(random.oneOf(cluster.nodes()).id(), NodeInfo.Duty.DECOMMISSION));
        }
        return leaving.stream().filter(node -> node.replicasHeld() == 0).findFirst();
    }

    void submit(AdminCommand command) {
        SimulatedNode node = random.oneOf(cluster.nodes());
        if (node.isRunning()) {
            world.note(() -> "OPERATOR " + command);
            node.broker().administer(List.of(command), 1000);
        }
    }

    private NodeInfo.Duty dutyOf(SimulatedNode node) {
        if (cluster.topology().node(node.id()) instanceof NodeInfo info) {
            return info.duty();
        }
        return !node.isRetired() && cluster.consensus.committed().retiredNodes().contains(node.id())
                ? NodeInfo.Duty.DECOMMISSION
                : NodeInfo.Duty.NORMAL;
    }

    /** Whether three other nodes and all the controllers would remain. */
    boolean canSpare(SimulatedNode node) {
        long others = cluster.nodes().stream()
                .filter(other -> other != node && !other.isRetired() && dutyOf(other) != NodeInfo.Duty.DECOMMISSION)
                .count();
        return !node.isController() && others >= JournalRow.COPIES;
    }

    /** Disks have gone for good, so a journal may rightly wait for a command. */
    void expectLoss() {
        expectsLoss = true;
    }

    void knowCopiesToBeWhole() {
        areCopiesWhole = true;
    }

    /** Sees decommissions through, ends maintenance, restarts what has stopped, ends waits, and accepts loss if need be. */
    void tidyUp(long healedAt) {
        for (SimulatedNode node : cluster.nodes()) {
            if (dutyOf(node) == NodeInfo.Duty.DECOMMISSION && canSpare(node)) {
                if (node.replicasHeld() == 0) {
                    node.retire();
                }
            } else if (dutyOf(node) != NodeInfo.Duty.NORMAL && !node.isRetired()) {
                submit(new AdminCommand.SetDuty(node.id(), NodeInfo.Duty.NORMAL));
            }
            node.start();
        }
        endWaits();
        if (expectsLoss && world.now() - healedAt > PATIENCE) {
            cluster.topology().journals().stream()
                    .filter(row -> !row.hasLeader())
                    .forEach(row -> submit(new AdminCommand.AcceptLoss(row.id())));
        }
    }

    /** By what {@code quire status} would ask for. A controller that lacks the commands is upgraded first. */
    private void endWaits() {
        Topology topology = cluster.topology();
        List<AdminCommand> words = topology.journals().stream()
                .flatMap(row -> topology.awaitedNodes(row).stream())
                .distinct()
                .filter(id -> cluster.node(id).isRetired())
                .<AdminCommand>map(AdminCommand.DeclareLost::new)
                .collect(Collectors.toCollection(ArrayList::new));
        if (areCopiesWhole && !topology.journals().stream().allMatch(JournalRow::hasLeader)) {
            words.add(new AdminCommand.TrustCopies());
        }
        if (!words.isEmpty()
                && cluster.consensus.leader() != JournalRow.NOBODY
                && cluster.activeController().process() instanceof NodeProcess process
                && process.build().newest() < AdminCommand.AboutDisks.FIRST_VERSION) {
            process.node.install(Build.THIS);
            process.node.restart();
        }
        words.forEach(this::submit);
    }

    Optional<String> unfinished() {
        return cluster.nodes().stream()
                .filter(node -> node.isRetired()
                        ? dutyOf(node) == NodeInfo.Duty.DECOMMISSION
                        : dutyOf(node) != NodeInfo.Duty.NORMAL)
                .findFirst()
                .map(node -> node + " is still in " + dutyOf(node));
    }
}
