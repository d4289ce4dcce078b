package quire.broker.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import quire.broker.Host;
import quire.broker.journal.HostedJournals;
import quire.broker.link.NeighbourProbes;
import quire.broker.status.FollowerDelays;
import quire.feature.tiering.bucket.BucketService;
import quire.flow.BackgroundBudget;
import quire.model.Ticks;
import quire.model.metadata.ClusterState;
import quire.model.metadata.NodeCondition;
import quire.protocol.NodeReport;
import quire.protocol.Vitals;
import quire.spi.NodeService;
import quire.storage.Store;

/** Watches this node's disk, and gathers all that the controller judges health by. */
final class VitalsMonitor implements NodeService {
    private static final double TICK_SECONDS = 1.0 / Ticks.PER_SECOND;

    /** About as many as the loads are measured over. */
    private static final int SMOOTHED_TICKS = 20;

    private final Host host;
    private final ClusterState cluster;
    private final Store store;
    private final NeighbourProbes probes;
    private final FollowerDelays delays;
    private final HostedJournals journals;
    private final BackgroundBudget budget;
    private final BucketService bucket;
    private long tick;
    private long tickNanos;
    private double secondsPerTick = TICK_SECONDS;
    private long takenTick;
    private long loggedBytes;
    private long sentBytes;
    private long clientBytes;
    private int flushTicks;
    private long readStartNanos;
    private volatile boolean isReading;
    private volatile long lastReadNanos;
    private volatile boolean hasReadFailed;

    VitalsMonitor(
            Host host,
            ClusterState cluster,
            Store store,
            NeighbourProbes probes,
            FollowerDelays delays,
            HostedJournals journals,
            BackgroundBudget budget,
            BucketService bucket) {
        this.host = host;
        this.cluster = cluster;
        this.store = store;
        this.probes = probes;
        this.delays = delays;
        this.journals = journals;
        this.budget = budget;
        this.bucket = bucket;
    }

    @Override
    public void tick() {
        if (tick > 0) {
            double seconds = Math.clamp((host.elapsedNanos() - tickNanos) / 1e9, TICK_SECONDS, 1);
            secondsPerTick += (seconds - secondsPerTick) / SMOOTHED_TICKS;
        }
        tickNanos = host.elapsedNanos();

        long logged = store.flushedBytes();
        flushTicks = store.unflushedBytes() > 0 && logged == loggedBytes ? flushTicks + 1 : 0;
        loggedBytes = logged;
        if (++tick % Ticks.PER_SECOND == 0 && !isReading) {
            tryRead(tick);
        }
    }

    /** On the threads that consumers use, so that it also shows if those are stuck. */
    private void tryRead(long turn) {
        long startNanos = host.elapsedNanos();
        readStartNanos = startNanos;
        isReading = true;
        host.readers().execute(() -> {
            hasReadFailed = !store.readsSomeBlock(turn);
            lastReadNanos = host.elapsedNanos() - startNanos;
            isReading = false;
        });
    }

    /** Loads are measured in ticks. A slow node gets fewer of those, and would seem to be late only because it carries more. */
    NodeReport.Load inRealTime(NodeReport.Load load) {
        return load.withCostsTimes(TICK_SECONDS / secondsPerTick);
    }

    Vitals take(NodeReport report) {
        long ledRate = report.loads().stream()
                .mapToLong(NodeReport.Load::costPerSecond)
                .sum();
        long ledBytes = Math.round(secondsPerTick * (tick - takenTick) * ledRate);
        takenTick = tick;
        // What it leads, it sends to two followers, and is taken to send to at least one consumer.
        long servedBytes = host.bytesSentToClients() - clientBytes;
        clientBytes += servedBytes;
        sentBytes += 2 * ledBytes + Math.max(servedBytes, ledBytes + report.backlogBytes());
        Stream<Integer> followers = journals.all().stream()
                .flatMap(journal -> Stream.ofNullable(journal.roles().leading()))
                .flatMap(role -> role.leader().followersOutOfReach());
        List<NodeCondition> faults = new ArrayList<>(host.faults());
        if (hasReadFailed) {
            faults.add(NodeCondition.UNREADABLE_DISK);
        }
        if (bucket.isAstray() && cluster.versions().allows(4)) {
            faults.add(NodeCondition.NO_BUCKET);
        }
        return new Vitals(
                probes.takeEchoes(),
                delays.takeQuiet(),
                Stream.concat(probes.stalledPeers(), followers)
                        .filter(peer -> !host.isLinkFull(peer))
                        .distinct()
                        .toList(),
                1000L * Ticks.MILLIS * flushTicks,
                Math.max(lastReadNanos, isReading ? host.elapsedNanos() - readStartNanos : 0) / 1000,
                faults,
                loggedBytes + sentBytes,
                host.isWarmingUp(),
                cluster.topology().nodes().keySet().stream()
                        .filter(host::isLinkFull)
                        .toList(),
                host.cpuWaitMicros(),
                host.areRepliesQueued(),
                loggedBytes,
                host.flushMicros(),
                budget.isOverloaded() && cluster.versions().allows(3),
                cluster.versions().allows(4) ? host.cpuUse() : Vitals.CpuUse.UNKNOWN);
    }
}
