package quire.controller;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.broker.load.JournalLoadMeter;
import quire.model.OffsetGaps;
import quire.model.Piece;
import quire.model.PieceIds;
import quire.model.Ticks;
import quire.model.entry.SealedPiece;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.protocol.NodeReport;
import quire.protocol.NodeReport.Commits;
import quire.protocol.NodeReport.Delay;
import quire.protocol.NodeReport.Load;
import quire.protocol.Vitals;

/** The writes of a {@link ModelCluster}, the delays that they cause, and what real meters make of them. */
final class ModelTraffic {
    private static final double NOISE = 0.3;
    private static final double EXPIRY_SECONDS = 8;
    private static final double USUAL_UTILISATION = 0.2;

    private static final long LONGEST_TIMED_MICROS = 1_000_000;

    /** A node that is so busy has a queue of 25 ms. */
    private static final double BUSY_AT_AIM = 0.88;

    /** What a node of the usual speed takes to work through the smallest windows. */
    private static final double LEAST_WINDOW_MICROS = 12_000;

    /** What each hot partition's writes cost a second. */
    final Map<Long, Double> rates = new LinkedHashMap<>();

    /** Of the nodes that are slower than the rest. */
    final Map<Integer, Double> speeds = new HashMap<>();

    /** Nodes that are slow because other programs take their cores. */
    final Set<Integer> robbed = new HashSet<>();

    /** Nodes whose commits are slow while they lead anything but the hottest partition. */
    final Set<Integer> crowded = new HashSet<>();

    /** Nodes with a link or disk that any hot traffic fills, though it is ample for quiet writes. */
    final Set<Integer> narrow = new HashSet<>();

    /** Nodes whose link or disk is filled by a consumer's backlog. */
    final Set<Integer> replaying = new HashSet<>();

    /** Nodes that see a queue on the way to their clients. */
    final Set<Integer> filledByClients = new HashSet<>();

    /** Leaders whose windows admit only so many shares, though they are no later than their peers. */
    final Map<Integer, Double> admittedShares = new HashMap<>();

    /** Pairs of nodes that don't reach each other, though the controller reaches both. */
    final Set<Set<Integer>> brokenLinks = new HashSet<>();

    /** How long hot partitions' writes wait for their leader's link, whichever node that is. */
    double pacingMicros;

    /** With more, a node that has a speed of its own falls out of its hot journals' in-sync sets. */
    double heldAtMost = Double.MAX_VALUE;

    /** Whether messages expire so soon that no partition lists its earlier pieces. */
    boolean retainsNothing;

    /** How busy an average node is. */
    double utilisation = USUAL_UTILISATION;

    /** Whether a full node accepts only what it can carry. The rest then waits in the producers, where no meter sees it. */
    boolean holdsBack;

    /** Whether leaders hold back sooner, so that queues stay short. They can't where the smallest window is still too much. */
    boolean keepsAim;

    private record Leader(int epoch, JournalLoadMeter meter) {}

    private final ClusterState state;
    private final Random random;
    private final Map<Integer, Leader> leaders = new HashMap<>();
    private final Map<Long, Piece> pieces = new HashMap<>();
    private final Map<Integer, List<Delay>> quietRaces = new HashMap<>();
    private final Map<Integer, Long> carriedBytes = new HashMap<>();
    private final Map<Long, Double> backlogs = new HashMap<>();
    private double[] led = new double[0];
    private double[] held = new double[0];

    /** What each node has accepted in this tick, in the terms of {@link #work}. */
    private double[] acceptedWork = new double[0];

    ModelTraffic(ClusterState state, Random random) {
        this.state = state;
        this.random = random;
    }

    /** Replaces the hot set. Its ranks are dealt at random. */
    void heat(List<Long> partitions, double zipf, double total) {
        List<Long> ranked = new ArrayList<>(partitions);
        Collections.shuffle(ranked, random);
        double sum = IntStream.rangeClosed(1, ranked.size())
                .mapToDouble(rank -> Math.pow(rank, -zipf))
                .sum();
        rates.clear();
        ranked.forEach(partition -> rates.put(partition, total * Math.pow(rates.size() + 1, -zipf) / sum));
    }

    long hottest() {
        return Collections.max(rates.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    void onCommit(List<Route> routes) {
        for (JournalRow row : state.topology().journals()) {
            if (!(leaders.get(row.id()) instanceof Leader leader && leader.epoch() == row.epoch())) {
                leaders.put(row.id(), new Leader(row.epoch(), newMeter(row.id())));
                // Nodes' windows end at different moments, so some report a change before others.
                IntStream.range(0, row.leader() % 4)
                        .forEach(_ -> meter(row.id()).tick());
            }
        }
        for (Route route : routes) {
            List<SealedPiece> history =
                    new ArrayList<>(pieceOf(route.partitionId()).history());
            history.add(new SealedPiece(route.piece() - 1, route.from(), 0, 1, 1, 0, 0, 0, 0));
            pieces.put(
                    route.partitionId(),
                    new Piece(route.piece(), 0, false, retainsNothing ? List.of() : history, OffsetGaps.NONE));
            meter(route.journal()).arrived(route.pieceId());
        }
    }

    private JournalLoadMeter newMeter(int journal) {
        var open = new JournalLoadMeter.OpenPieces() {
            @Override
            public @Nullable Piece get(long pieceId) {
                Route route = routeOf(PieceIds.partitionOf(pieceId));
                return route.pieceId() == pieceId && route.journal() == journal ? pieceOf(route.partitionId()) : null;
            }

            @Override
            public long retainedBytes() {
                return 0;
            }

            @Override
            public List<Long> ids() {
                return state.catalog().routesInto(journal).stream()
                        .map(Route::pieceId)
                        .toList();
            }
        };
        return new JournalLoadMeter(
                journal, open, id -> state.topology().journal(id).kind() == JournalKind.HOT);
    }

    void tick() {
        led = new double[state.topology().nodes().size()];
        held = new double[led.length];
        double mean = rates.values().stream().mapToDouble(rate -> rate).sum() / led.length;
        rates.forEach((partition, rate) -> {
            Route route = routeOf(partition);
            JournalRow row = state.topology().journal(route.journal());
            double offered = offered(partition);
            led[row.leader()] += offered / mean;
            row.replicas().forEach(node -> held[node] += offered / mean / JournalRow.COPIES);
        });
        acceptedWork = new double[led.length];
        rates.keySet().forEach(partition -> write(partition, mean));
        for (int node = 0; node < held.length; node++) {
            // Nodes are made busier by more bytes.
            double rate = held[node] * mean * JournalRow.COPIES * utilisation / USUAL_UTILISATION
                    + 3 * led[node] * mean
                    + (replaying.contains(node) ? 1e8 : 0)
                    + (filledByClients.contains(node) ? 1e10 : 0);
            if (holdsBack) {
                rate = 3
                        * (held[node] + led[node])
                        * mean
                        * (keepsAim ? acceptedPart(node) : 1 / Math.max(1, busy(node)));
            }
            carriedBytes.merge(node, (long) (rate / Ticks.PER_SECOND), Long::sum);
        }
        leaders.values().forEach(leader -> leader.meter().tick());
    }

    /** A producer that is behind sends up to twice its rate. */
    private double offered(long partition) {
        double rate = Objects.requireNonNull(rates.get(partition));
        return rate + Math.min(rate, backlogs.getOrDefault(partition, 0.0));
    }

    private void write(long partition, double mean) {
        Route route = routeOf(partition);
        double accepted = offered(partition);
        if (holdsBack) {
            JournalRow row = state.topology().journal(route.journal());
            accepted /= excess(row);
            acceptedWork[row.leader()] += work(accepted / mean, 0);
            for (int node : row.replicas()) {
                acceptedWork[node] += work(0, accepted / mean / JournalRow.COPIES);
            }
            double rate = Objects.requireNonNull(rates.get(partition));
            double backlog = backlogs.getOrDefault(partition, 0.0) + (rate - accepted) / Ticks.PER_SECOND;
            backlogs.put(partition, Math.clamp(backlog, 0, EXPIRY_SECONDS * rate));
        }
        meter(route.journal()).written(route.pieceId(), (int) (accepted * noise() / Ticks.PER_SECOND));
    }

    /** What the journal is offered, as a multiple of what it accepts. */
    private double excess(JournalRow row) {
        double fullest = row.inSync().stream()
                .mapToDouble(member -> busy(member.node()))
                .max()
                .orElse(0);
        double overWindow = led[row.leader()] / admittedShares.getOrDefault(row.leader(), Double.MAX_VALUE);
        return Math.max(Math.max(1, overWindow), keepsAim ? fullest / BUSY_AT_AIM : fullest);
    }

    private double acceptedPart(int node) {
        return acceptedWork[node] == 0 ? 1 : acceptedWork[node] / work(led[node], held[node]);
    }

    private boolean isHoldingBack(int node) {
        return holdsBack
                && state.topology().journals().stream().anyMatch(row -> row.leader() == node && excess(row) > 1);
    }

    boolean isCutOffFromLeader(JournalRow row, int node) {
        return node != row.leader() && brokenLinks.contains(Set.of(row.leader(), node));
    }

    /** Of the partition that is furthest behind. */
    double secondsBehind() {
        return rates.entrySet().stream()
                .mapToDouble(rate -> backlogs.getOrDefault(rate.getKey(), 0.0) / rate.getValue())
                .max()
                .orElse(0);
    }

    /** Of the nodes that are running. */
    Map<Integer, NodeReport> reports() {
        double[] delays =
                IntStream.range(0, led.length).mapToDouble(this::delayMicros).toArray();
        Map<Integer, List<JournalRow>> byLeader = new HashMap<>();
        state.topology()
                .journals()
                .forEach(row -> byLeader.computeIfAbsent(row.leader(), _ -> new ArrayList<>())
                        .add(row));
        Map<Integer, NodeReport> reports = new TreeMap<>();
        for (NodeInfo node : state.topology().nodes().values()) {
            List<Load> loads = new ArrayList<>();
            List<Delay> races = new ArrayList<>();
            Commits commits = new Commits(0, 0);
            for (JournalRow row : byLeader.getOrDefault(node.id(), List.of())) {
                if (meter(row.id()).load() instanceof Load load) {
                    loads.add(load);
                    // Quiet partitions write too little to count as load, but enough to be timed.
                    if (!rates.isEmpty() && state.catalog().partitionsIn(row.id()) > 0) {
                        race(row, delays, races);
                        commits = commits.plus(commits(row, 1 + load.costPerSecond() / 100_000, delays));
                    }
                }
            }
            if (node.isRunning()) {
                reports.put(
                        node.id(),
                        new NodeReport(
                                loads,
                                races,
                                commits,
                                0,
                                true,
                                List.of(),
                                false,
                                replaying.contains(node.id()) ? 20_000_000 : 0,
                                false,
                                0,
                                false));
            }
        }
        return reports;
    }

    /** Follows {@link #reports}. */
    Vitals vitals(int node) {
        List<Delay> races = Objects.requireNonNullElse(quietRaces.remove(node), List.of());
        long queueMicros = filledByClients.contains(node) ? 50_000 : 0;
        return new Vitals(
                queueMicros == 0 ? List.of() : List.of(new Vitals.Echoes(node + 1, 1, queueMicros, 0)),
                races,
                List.of(),
                0,
                0,
                List.of(),
                carriedBytes.getOrDefault(node, 0L),
                false,
                List.of(),
                0,
                queueMicros > 0,
                0,
                0,
                isHoldingBack(node),
                cpuUse(node));
    }

    /** Its wait for a core grows with its own work, and with what others take of its cores. */
    private Vitals.CpuUse cpuUse(int node) {
        double left = robbed.contains(node) ? Math.min(1, speeds.getOrDefault(node, 1.0)) : 1;
        double busy = Math.min(1, busy(node));
        return new Vitals.CpuUse((int) (200 * left * busy), (int) ((20 + 100 * (1 - left)) * (1 + busy) / 2));
    }

    private void race(JournalRow row, double[] delays, List<Delay> races) {
        int[] followers = row.replicasBut(row.leader()).stream()
                .mapToInt(id -> id)
                .filter(id -> row.memberOn(id) != null
                        || state.topology().conditionOf(id).holdsUpCommits()
                        || hasFallenBehind(row, id))
                .toArray();
        if (followers.length == 2) {
            long first = answerMicros(row, followers[0], delays);
            long last = answerMicros(row, followers[1], delays);
            races.add(new Delay(followers[0], 1, first, last));
            races.add(new Delay(followers[1], 1, last, first));
            if (row.kind() != JournalKind.HOT && Arrays.stream(followers).noneMatch(id -> hasFallenBehind(row, id))) {
                quietRaces
                        .computeIfAbsent(row.leader(), _ -> new ArrayList<>())
                        .addAll(races.subList(races.size() - 2, races.size()));
            }
        }
    }

    /** Its leader has dropped it, and goes on timing it. */
    private boolean hasFallenBehind(JournalRow row, int node) {
        return isSwampedBy(row, node) || isCutOffFromLeader(row, node);
    }

    private long answerMicros(JournalRow row, int node, double[] delays) {
        return hasFallenBehind(row, node) ? LONGEST_TIMED_MICROS : (long) (delays[node] * random.nextExponential());
    }

    private Commits commits(JournalRow row, long batches, double[] delays) {
        double slowest = 0;
        for (Member member : row.inSync()) {
            slowest = Math.max(slowest, delays[member.node()]);
        }
        double sending = crowded.contains(row.leader()) ? 300_000 * Math.max(0, led(row.leader()) - hottestShare()) : 0;
        double paced = row.kind() == JournalKind.HOT ? pacingMicros : 0;
        return new Commits(batches, (long) (batches * (delays[row.leader()] + slowest + sending + paced)));
    }

    /** A queue's: short until the node is nearly full. Past that, producers are held back, and it grows little more. */
    private double delayMicros(int node) {
        if (keepsAim) {
            double queued = 3000 / Math.max(0.02, 1 - busy(node) * acceptedPart(node));
            double least = busy(node) > BUSY_AT_AIM ? LEAST_WINDOW_MICROS / speeds.getOrDefault(node, 1.0) : 0;
            return Math.max(queued, least) * noise();
        }
        boolean isFull = replaying.contains(node) || (narrow.contains(node) && held(node) > 0);
        return 3000 / Math.max(0.02, isFull ? 0 : 1 - busy(node)) * noise() * (holdsBack ? Math.max(1, busy(node)) : 1);
    }

    /** With all that it is offered. A node that hardly runs is busy with nothing to do. */
    double busy(int node) {
        return utilisation * Math.max(0.1, work(led(node), held(node))) / speeds.getOrDefault(node, 1.0);
    }

    /** Leading is three fifths of it. */
    private static double work(double led, double held) {
        return 0.6 * led + 0.4 * held;
    }

    private double noise() {
        return Math.max(0, 1 + NOISE * random.nextGaussian());
    }

    boolean isSwampedBy(JournalRow row, int node) {
        return node != row.leader()
                && row.kind() == JournalKind.HOT
                && speeds.containsKey(node)
                && held(node) > heldAtMost;
    }

    private JournalLoadMeter meter(int journal) {
        return Objects.requireNonNull(leaders.get(journal)).meter();
    }

    Route routeOf(long partition) {
        return Objects.requireNonNull(state.catalog().routeOf(partition));
    }

    Piece pieceOf(long partition) {
        return pieces.getOrDefault(partition, Piece.FIRST);
    }

    int mostPieces() {
        return pieces.values().stream().mapToInt(Piece::count).max().orElse(1);
    }

    /** The traffic that a node leads, as a multiple of the mean. */
    double led(int node) {
        return led[node];
    }

    /** The traffic that it holds replicas of, as a multiple of the mean. */
    double held(int node) {
        return held[node];
    }

    double mostLed() {
        return Arrays.stream(led).max().orElseThrow();
    }

    double mostHeld() {
        return Arrays.stream(held).max().orElseThrow();
    }

    /** What a node would lead with the hottest partition alone, which no balancing can improve on. */
    double hottestShare() {
        var all = rates.values().stream().mapToDouble(rate -> rate).summaryStatistics();
        return led.length * all.getMax() / all.getSum();
    }
}
