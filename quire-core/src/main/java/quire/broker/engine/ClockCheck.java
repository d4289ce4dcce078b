package quire.broker.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quire.broker.link.NodeMessenger;
import quire.model.WatchedFuture;
import quire.model.metadata.ClusterState;
import quire.protocol.ControlMessage.ClockQuery;
import quire.protocol.ControlMessage.ClockReading;
import quire.spi.EngineConfig;
import quire.spi.Inbox;
import quire.spi.NodeService;
import quire.spi.PeerCalls;

/**
 * Keeps the {@link SteadyClock} from running faster than the median of this node's clock and the voters'. Every two seconds
 * it reads theirs, and takes back what its own has gained.
 *
 * <p>A voter reads its clock at some time between the question and the answer, so each round gives a least and a most by
 * which this clock is ahead of that one. A gain is the least of now beyond the most of earlier. So no delay on the network can
 * pass for one, and a sound clock is left alone.
 */
final class ClockCheck implements NodeService {
    /** By the clock itself, so that one which leaps is checked sooner. */
    private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** Small gains on different voters show in different rounds, so each is kept until the others agree. */
    private static final long MOST_OUTVOTED_NANOS = Duration.ofMillis(500).toNanos();

    private static final PeerCalls.Patience PATIENCE = PeerCalls.Patience.once(500);

    private record Offset(int voter, long incarnation, long leastNanos, long mostNanos) {}

    /** How far this clock may be ahead of a voter's without having gained on it. */
    private record Baseline(long incarnation, long nanos) {}

    private final EngineConfig config;
    private final ClusterState cluster;
    private final SteadyClock clock;
    private final LongSupplier hostNanos;
    private final NodeMessenger messenger;
    private final Map<Integer, Baseline> baselines = new HashMap<>();
    private long lastRoundNanos;
    private boolean isAsking;

    ClockCheck(
            EngineConfig config,
            ClusterState cluster,
            SteadyClock clock,
            LongSupplier hostNanos,
            NodeMessenger messenger) {
        this.config = config;
        this.cluster = cluster;
        this.clock = clock;
        this.hostNanos = hostNanos;
        this.messenger = messenger;
        this.lastRoundNanos = clock.correctedNanos();
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(
                ClockQuery.class,
                (from, query) -> messenger.send(
                        from.node(), new ClockReading(query.id(), config.self().incarnation(), hostNanos.getAsLong())));
    }

    @Override
    public void tick() {
        if (isAsking || clock.correctedNanos() - lastRoundNanos < INTERVAL_NANOS) {
            return;
        }
        isAsking = true;
        List<Offset> offsets = new ArrayList<>();
        WatchedFuture.allOf(cluster.controllers().idsOr(config.voters()).stream()
                        .filter(voter -> voter != config.self().node())
                        .map(voter -> measure(voter, offsets))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> endRound(offsets));
    }

    private CompletableFuture<Void> measure(int voter, List<Offset> offsets) {
        long asked = clock.correctedNanos();
        return messenger
                .calls()
                .ask(() -> voter, ClockQuery::new, ClockReading.class, PATIENCE)
                .thenAccept(answer -> answer.ifPresent(theirs -> offsets.add(new Offset(
                        voter,
                        theirs.incarnation(),
                        asked - theirs.elapsedNanos(),
                        clock.correctedNanos() - theirs.elapsedNanos()))));
    }

    private void endRound(List<Offset> offsets) {
        // A voter whose own clock has stood still for long must not stop this one for as long.
        long gained = Math.min(medianGain(offsets), clock.correctedNanos() - lastRoundNanos);
        clock.holdBack(gained);
        offsets.forEach(offset -> rebase(offset, gained));
        lastRoundNanos = clock.correctedNanos();
        isAsking = false;
    }

    /** Of two in the middle it takes the greater, since a slow clock only keeps messages for longer. */
    private long medianGain(List<Offset> offsets) {
        List<Long> gains = new ArrayList<>(List.of(0L));
        for (Offset offset : offsets) {
            if (baselineOf(offset) instanceof Baseline earlier) {
                gains.add(Math.max(0, offset.leastNanos() - earlier.nanos()));
            }
        }
        gains.sort(null);
        return gains.get(gains.size() / 2);
    }

    /** Time that this clock has lost is not made up later, and a large gain that the others have outvoted is forgotten. */
    private void rebase(Offset offset, long gained) {
        long most = offset.mostNanos() - gained;
        long nanos = baselineOf(offset) instanceof Baseline earlier
                ? Math.min(most, Math.max(earlier.nanos(), offset.leastNanos() - gained - MOST_OUTVOTED_NANOS))
                : most;
        baselines.put(offset.voter(), new Baseline(offset.incarnation(), nanos));
    }

    private @Nullable Baseline baselineOf(Offset offset) {
        return baselines.get(offset.voter()) instanceof Baseline known && known.incarnation() == offset.incarnation()
                ? known
                : null;
    }
}
