package quire.controller.health;

import static quire.model.metadata.NodeCondition.SLOW_ANSWERS;
import static quire.model.metadata.NodeCondition.SLOW_READS;
import static quire.model.metadata.NodeCondition.SLOW_WRITES;

import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import quire.flow.NodeCapacity;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.protocol.NodeReport;
import quire.protocol.NodeReport.Commits;
import quire.protocol.NodeReport.Delay;
import quire.protocol.Vitals;
import quire.protocol.Vitals.CpuUse;
import quire.protocol.Vitals.Echoes;

/** One second's reports from all nodes. It compares each node with the others, so that trouble which all share shows in none. */
final class Readings {
    /** A delay begins to count at this multiple of the others', plus its margin, and counts fully at twice the margin. */
    private static final double FAR_WORSE = 4;

    /** For all that a commit waits for: answers and flushes. */
    private static final double COMMIT_MARGIN_MICROS = 15_000;

    private static final double READ_MARGIN_MICROS = 50_000;
    private static final double FLUSH_AGE_MARGIN_MICROS = 200_000;
    private static final double STALL_MARGIN_MICROS = 1_500_000;
    private static final double WARMING_UP_MARGINS = 5;

    /** So that a node on the edge doesn't go back and forth. */
    private static final double DEMOTED_MARGINS = 0.5;

    /** What remains each second of a long flush's weight. Overloaded disks take turns, so the last few seconds count too. */
    private static final double FADING = 0.8;

    /** Added to both sides of a ratio, so that delays too short for clients to mind count for little. */
    private static final double NEGLIGIBLE_MICROS = 8_000;

    /** A follower that takes this much longer than its best has a queue which alone uses up a quiet write's time. */
    private static final double QUEUE_MICROS = 50_000;

    /** A node that is short of CPU waits for it to hear a question, and again to answer. That is load, and no illness. */
    private static final double CPU_WAITS_PER_ANSWER = 2;

    /** A node that says it keeps freezing has watched that for over a second already, and needs no comparison. */
    private static final double FROZEN_SIGN = 2;

    /** Of its time. With equal loads and cores, engines' waits for a core differ by about half as much. */
    private static final double STARVED_MARGIN_PERCENT = 20;

    private static final double ABOUT_AS_MUCH_CPU = 1.15;

    private static final int LEAST_SAMPLES = 3;

    private final Map<Integer, Map<Integer, Delay>> acknowledgementsByLeader = new HashMap<>();
    private final Map<Integer, Commits> commits = new HashMap<>();
    private final Map<NodePair, Echoes> echoes = new HashMap<>();
    private final Map<Integer, Delay> writes = new HashMap<>();
    private final Map<Integer, Long> flushAges = new HashMap<>();
    private final Map<Integer, Double> longestFlushes = new HashMap<>();
    private final Map<Integer, Double> longestEchoes = new HashMap<>();
    private final Map<Integer, DiskActivity> disks = new HashMap<>();
    private final Set<Integer> filledByClients = new HashSet<>();

    /** The reports that say so, less those that don't. */
    private final Map<Integer, Integer> holdingBack = new HashMap<>();

    private final Map<Integer, Vitals> latest = new HashMap<>();

    void add(int node, NodeReport report, Vitals vitals, long nowNanos) {
        disks.computeIfAbsent(node, _ -> new DiskActivity(nowNanos)).note(vitals, nowNanos);
        for (Delay delay : report.delays()) {
            acknowledgementsByLeader
                    .computeIfAbsent(delay.node(), _ -> new HashMap<>())
                    .merge(node, delay, Delay::plus);
        }
        commits.merge(node, report.commits(), Commits::plus);
        for (Echoes some : vitals.echoes()) {
            echoes.merge(NodePair.between(node, some.peer()), some, Echoes::plus);
            double queuedMicros = (double) some.micros() / some.count() - some.leastMicros();
            longestEchoes.merge(node, queuedMicros, Math::max);
            longestEchoes.merge(some.peer(), queuedMicros, Math::max);
        }

        vitals.writes().forEach(delay -> writes.merge(delay.node(), delay, Delay::plus));
        flushAges.merge(node, vitals.flushAgeMicros(), Math::max);
        longestFlushes.merge(node, (double) vitals.flushAgeMicros(), Math::max);
        latest.put(node, vitals);
        holdingBack.merge(node, vitals.isHoldingBack() ? 1 : -1, Integer::sum);
        if (vitals.areRepliesQueued()) {
            filledByClients.add(node);
        } else {
            filledByClients.remove(node);
        }
    }

    void beginSecond(Topology topology) {
        latest.keySet().retainAll(flushAges.keySet());
        disks.keySet().retainAll(topology.nodes().keySet());
        echoes.clear();
        writes.clear();
        acknowledgementsByLeader.clear();
        commits.clear();
        flushAges.clear();
        holdingBack.clear();
        for (Map<Integer, Double> longest : List.of(longestFlushes, longestEchoes)) {
            longest.keySet().retainAll(topology.nodes().keySet());
            longest.replaceAll((_, micros) -> FADING * micros);
        }
    }

    /**
     * Against the other follower of the same entries, hot ones too. A slow leader or a heavy journal delays both alike.
     * What only one of several leaders sees is the doing of their link, which less load on the node wouldn't mend.
     */
    double ratioAsFollower(int id) {
        Collection<Delay> seen =
                acknowledgementsByLeader.getOrDefault(id, Map.of()).values();
        Delay all = seen.stream().reduce(new Delay(id, 0, 0, 0), Delay::plus);
        if (all.entries() < LEAST_SAMPLES) {
            return Double.NaN;
        }
        double[] byLeader = seen.stream().mapToDouble(Readings::ratio).sorted().toArray();
        return Math.min(ratio(all), byLeader[Math.max(0, byLeader.length - 2)]);
    }

    /** Whether one of its followers is late, if only for this leader. Its commits then say nothing of the leader itself. */
    boolean hasLateFollower(int leader) {
        return acknowledgementsByLeader.entrySet().stream()
                .anyMatch(follower -> follower.getValue().get(leader) instanceof Delay seen
                        && (ratio(seen) > NodeCapacity.LATE || ratioAsFollower(follower.getKey()) > NodeCapacity.LATE));
    }

    /** Whether its engine waits for a core far longer than most, and not because the node's own threads take more than theirs. */
    boolean isStarved(int id, Topology topology) {
        List<CpuUse> others = others(latest, id, topology).map(Vitals::cpu).toList();
        return latest.get(id) instanceof Vitals own
                && own.cpu().waitedPercent()
                        > usual(others.stream().mapToDouble(CpuUse::waitedPercent)) + STARVED_MARGIN_PERCENT
                && own.cpu().usedPercent()
                        <= ABOUT_AS_MUCH_CPU * quantile(others.stream().mapToDouble(CpuUse::usedPercent), 0.5);
    }

    double ratioAsLeader(int id) {
        double median = quantile(
                commits.values().stream()
                        .filter(some -> some.batches() >= LEAST_SAMPLES)
                        .mapToDouble(Commits::meanMicros),
                0.5);
        return commits.get(id) instanceof Commits own && own.batches() >= LEAST_SAMPLES
                ? ratio(own.meanMicros(), median)
                : Double.NaN;
    }

    /** Even the quickest quarter of the nodes. Each counts by the leader that it answers soonest, since one slow leader delays all its followers. */
    boolean haveAllNodesQueues(Topology topology) {
        return quantile(
                        others(acknowledgementsByLeader, JournalRow.NOBODY, topology)
                                .mapToDouble(Readings::soonestMicros),
                        0.25)
                > QUEUE_MICROS;
    }

    /** Whether it has kept busy tenants waiting for most of the second, to spare its quiet ones. */
    boolean isHoldingBack(int id) {
        return holdingBack.getOrDefault(id, 0) > 0;
    }

    boolean hasQueue(int id) {
        return soonestMicros(acknowledgementsByLeader.getOrDefault(id, Map.of())) > QUEUE_MICROS;
    }

    private static double soonestMicros(Map<Integer, Delay> byLeader) {
        return byLeader.values().stream()
                .mapToDouble(delay -> (double) delay.micros() / delay.entries())
                .min()
                .orElse(0);
    }

    boolean isWarmingUp(int id) {
        return latest.get(id) instanceof Vitals own && own.isWarmingUp();
    }

    List<NodeCondition> faultsOf(int id) {
        return latest.get(id) instanceof Vitals own ? own.faults() : List.of();
    }

    long cpuWaitMicros(int id) {
        return latest.get(id) instanceof Vitals own ? own.cpuWaitMicros() : 0;
    }

    /** A queue that its probes meet too is at its own link, and not further on the way to its clients. */
    boolean isFilledByClients(int id) {
        return filledByClients.contains(id) && longestEchoes.getOrDefault(id, 0.0) > COMMIT_MARGIN_MICROS;
    }

    private static double ratio(Delay some) {
        return ratio((double) some.micros() / some.entries(), (double) some.rivalMicros() / some.entries());
    }

    private static double ratio(double micros, double othersMicros) {
        return (micros + NEGLIGIBLE_MICROS) / (othersMicros + NEGLIGIBLE_MICROS);
    }

    boolean hasSlowDisk(int id, Topology topology) {
        double usualMicros = usual(others(latest, id, topology).mapToDouble(Vitals::flushMicros));
        return latest.get(id) instanceof Vitals own
                && own.flushMicros() > FAR_WORSE * usualMicros + COMMIT_MARGIN_MICROS;
    }

    /** Of those that it has lately reported. */
    double longestFlushMicros(int id) {
        return longestFlushes.getOrDefault(id, 0.0);
    }

    /** Against the median, so that disks which hang together don't hide each other. */
    boolean hasStalledDisk(int id, Topology topology) {
        return latest.get(id) instanceof Vitals own
                && own.flushAgeMicros() > STALL_MARGIN_MICROS
                && othersFlushes(id, topology).findAny().isPresent()
                && own.flushAgeMicros() - STALL_MARGIN_MICROS > FAR_WORSE * quantile(othersFlushes(id, topology), 0.5);
    }

    /** Of the disks that have been in use since this one's flush began. */
    private DoubleStream othersFlushes(int id, Topology topology) {
        return longestFlushes.entrySet().stream()
                .filter(other -> other.getKey() != id
                        && isWitness(other.getKey(), topology)
                        && disks.get(other.getKey()) instanceof DiskActivity theirs
                        && disks.get(id) instanceof DiskActivity own
                        && theirs.wasUsedDuringFlushOf(own))
                .mapToDouble(Map.Entry::getValue);
    }

    /** From -1, clearly well, to 1, clearly ill, for each condition of which this second says anything. */
    Map<NodeCondition, Double> signsOf(NodeInfo node, Topology topology) {
        Map<NodeCondition, Double> signs = new EnumMap<>(NodeCondition.class);
        int id = node.id();
        if (!flushAges.containsKey(id) || !(latest.get(id) instanceof Vitals own)) {
            return signs;
        }
        var scale = new Scale(
                (own.isWarmingUp() ? WARMING_UP_MARGINS : 1) * (node.isDemoted() ? DEMOTED_MARGINS : 1),
                echoes.values().stream().mapToLong(Echoes::leastMicros).max().orElse(0),
                own.cpuWaitMicros());

        double[] witnessed = roundTrips(link -> link.touches(id) && isWitness(link.otherThan(id), topology))
                .sorted()
                .toArray();
        if (witnessed.length >= 2) {
            signs.put(
                    SLOW_ANSWERS,
                    scale.sign(
                            witnessed[witnessed.length - 2],
                            usual(roundTrips(link -> !link.touches(id))),
                            COMMIT_MARGIN_MICROS));
        }
        if (writes.get(id) instanceof Delay delay) {
            signs.put(
                    SLOW_WRITES,
                    scale.sign(
                            (double) delay.micros() / delay.entries(),
                            (double) delay.rivalMicros() / delay.entries(),
                            COMMIT_MARGIN_MICROS));
        }
        // Against the worst, since most disks may be idle. No flush under way is no sign of health.
        double stuckFlush = scale.sign(
                flushAges.getOrDefault(id, 0L),
                quantile(others(longestFlushes, id, topology).mapToDouble(micros -> micros), 1),
                FLUSH_AGE_MARGIN_MICROS);
        if (stuckFlush > 0) {
            signs.merge(SLOW_WRITES, stuckFlush, Math::max);
            // Its followers store the same bytes far sooner, so its own writers are not the cause.
            signs.put(NodeCondition.STALLED_DISK, stuckFlush);
        }
        signs.put(
                SLOW_READS,
                scale.sign(
                        own.readMicros(),
                        usual(others(latest, id, topology).mapToDouble(Vitals::readMicros)),
                        READ_MARGIN_MICROS));
        for (NodeCondition fault : own.faults()) {
            boolean isCommon = usual(others(latest, id, topology)
                            .mapToDouble(other -> other.faults().contains(fault) ? 1 : 0))
                    > 0;
            signs.put(fault, isCommon && !node.isDemoted() ? -1.0 : fault == SLOW_ANSWERS ? FROZEN_SIGN : 1.0);
        }
        return signs;
    }

    /** @param distanceMicros the longest round trip in the cluster that no lighter load would shorten */
    private record Scale(double margins, double distanceMicros, double cpuWaitMicros) {
        double sign(double micros, double othersMicros, double marginMicros) {
            double explainedMicros = Math.max(FAR_WORSE * othersMicros, CPU_WAITS_PER_ANSWER * cpuWaitMicros);
            return Math.clamp((micros - distanceMicros - explainedMicros) / (margins * marginMicros) - 1, -1, 1);
        }
    }

    private DoubleStream roundTrips(Predicate<NodePair> which) {
        return echoes.entrySet().stream()
                .filter(link -> which.test(link.getKey()))
                .mapToDouble(link ->
                        (double) link.getValue().micros() / link.getValue().count());
    }

    private static <T> Stream<T> others(Map<Integer, T> byNode, int id, Topology topology) {
        return byNode.entrySet().stream()
                .filter(other -> other.getKey() != id && isWitness(other.getKey(), topology))
                .map(Map.Entry::getValue);
    }

    private static boolean isWitness(int id, Topology topology) {
        return topology.node(id) instanceof NodeInfo node
                && node.isRunning()
                && !node.condition().holdsUpCommits();
    }

    /** What all but the worst third are within, so that trouble which more share shows in none. 0 of none. */
    private static double usual(DoubleStream values) {
        return quantile(values, 2 / 3.0);
    }

    private static double quantile(DoubleStream values, double part) {
        double[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[Math.min(sorted.length - 1, (int) (part * sorted.length))];
    }
}
