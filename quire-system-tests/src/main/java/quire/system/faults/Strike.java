package quire.system.faults;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import quire.system.Await;
import quire.system.NodeProcess;
import quire.system.TestCluster;
import quire.system.faults.move.HeldMove;
import quire.system.history.Event.Fault;
import quire.system.history.History;
import quire.system.recorder.Guests;
import quire.system.recorder.Operator;
import quire.system.recorder.Recorder;

/** One fault in progress: what a {@link FaultKind.Script} works with. */
final class Strike {
    /** Past the 10 s limit, so that a cluster which recovers only when the fault ends is caught. */
    static final Duration BEYOND_THE_LIMIT = Duration.ofSeconds(12);

    final Testbed testbed;
    final TestCluster cluster;
    final Random random;
    final NodeProcess victim;

    /** Shares a hot journal, the controller quorum or a move with the victim; one of the two leads it. */
    final NodeProcess partner;

    private final Recorder recorder;
    private final History history;
    private final @Nullable HeldMove move;
    private long from;
    private long until = Long.MAX_VALUE;

    Strike(
            Testbed testbed,
            Recorder recorder,
            History history,
            Random random,
            NodeProcess victim,
            NodeProcess partner,
            @Nullable HeldMove move) {
        this.testbed = testbed;
        this.cluster = testbed.cluster;
        this.recorder = recorder;
        this.history = history;
        this.random = random;
        this.victim = victim;
        this.partner = partner;
        this.move = move;
        from = history.now();
    }

    /** Marks the end of a script's harmless preparation. */
    void begin() {
        from = history.now();
    }

    /** Marks the return of a quorum, if that comes before the script's end. */
    void end() {
        until = history.now();
    }

    /** Only for the kinds that {@linkplain FaultKind#strikesAMove strike one}. */
    HeldMove move() {
        return Objects.requireNonNull(move);
    }

    Fault asEvent(FaultKind kind, String aim) {
        String target = "%s %d, partner %d".formatted(aim, victim.id(), partner.id());
        return new Fault(
                from, Math.min(until, history.now()), kind.name(), target, kind.limit == FaultKind.Limit.QUORUM_LOST);
    }

    List<NodeProcess> others() {
        return cluster.nodes().stream().filter(node -> node != victim).toList();
    }

    List<TopicPartition> hotPartitions() {
        return recorder.hotPartitions();
    }

    Guests guests() {
        return recorder.guests();
    }

    Operator operator() {
        return recorder.operator();
    }

    void sleepBetween(int leastMillis, int mostMillis) {
        Await.sleep(Duration.ofMillis(random.nextInt(leastMillis, mostMillis)));
    }

    /** Lets the cluster work on without the victim, so that it has something to miss. */
    void outlast() {
        awaitWrites(BEYOND_THE_LIMIT);
        sleepBetween(500, 3000);
    }

    /** Returns when all partitions have taken a new write, or at the limit, and says whether they have. The checker judges delays. */
    boolean awaitWrites(Duration limit) {
        long since = history.now();
        while (!recorder.hasWrittenSince(since) && history.now() - since < limit.toNanos() / 1000) {
            Await.sleep(Duration.ofMillis(100));
        }
        return recorder.hasWrittenSince(since);
    }

    /** For a victim that is down, once the others have taken writes without it. Metadata may lag, but not for long. */
    void checkThatVictimIsNotListedInSync() {
        Await.until(
                "Metadata stops listing " + victim + " as in sync",
                BEYOND_THE_LIMIT,
                () -> hotPartitions().stream()
                        .noneMatch(hot -> cluster.isListedInSync(victim, hot.topic(), hot.partition())));
    }

    void mishap(String what) {
        history.mishap(what);
    }

    void log(List<String> details) {
        details.forEach(detail -> System.err.println(victim + ": " + detail));
    }
}
