package quire.system.faults;

import java.io.IOException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import quire.system.Await;
import quire.system.NodeProcess;
import quire.system.TestCluster;
import quire.system.faults.move.HeldMove;
import quire.system.faults.move.MoveAim;
import quire.system.faults.move.MoveAim.Role;
import quire.system.faults.move.MoveAim.Step;
import quire.system.history.History;
import quire.system.recorder.Recorder;

/** Injects faults one after another under a recorder's load, letting the cluster recover fully between them. */
final class Campaign {
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(90);
    private static final long LONGEST_BACKLOG_MICROS = 3_000_000;
    private static final int TRIES_TO_HIT_A_MOVE = 5;

    private final Testbed testbed;
    private final TestCluster cluster;
    private final History history;
    private final Recorder recorder;
    private final Random random;
    private final List<MoveAim> moveAims = new ArrayList<>(MoveAim.all());
    private @Nullable FaultKind latest;
    private boolean hasHitAMove;

    Campaign(Testbed testbed, History history, Recorder recorder, long seed) {
        this.testbed = testbed;
        this.cluster = testbed.cluster;
        this.history = history;
        this.recorder = recorder;
        this.random = new Random(seed);
        Collections.shuffle(moveAims, new Random(seed));
    }

    /** @param afterwards kinds that come once each, when all else is done */
    void run(List<FaultKind> kinds, List<Aim> aims, int faults, List<FaultKind> afterwards) throws IOException {
        try {
            deal(kinds, aims, faults);
            hitAMoveIfNoneWas();
            deal(afterwards, aims, afterwards.size());
        } catch (AssertionError stuck) {
            history.mishap("in or after " + latest + ": " + stuck.getMessage()
                    + (stuck.getCause() == null ? "" : ": " + stuck.getCause().getMessage()));
        }
    }

    /** Deals the kinds like cards, so that each comes up once before any comes again, and then under its next aim. */
    private void deal(List<FaultKind> kinds, List<Aim> aims, int faults) throws IOException {
        List<FaultKind> deck = new ArrayList<>(kinds);
        int firstAim = random.nextInt(aims.size());
        for (int i = 0; i < faults; i++) {
            if (i % deck.size() == 0) {
                Collections.shuffle(deck, random);
            }
            FaultKind kind = deck.get(i % deck.size());
            int round = i / deck.size();
            var dice = new Random(random.nextLong());
            latest = kind;
            if (kind.strikesAMove()) {
                strikeAMove(kind, moveAims.get((2 * kind.ordinal() + round) % moveAims.size()), dice);
            } else {
                Aim aim = aims.get((firstAim + kinds.indexOf(kind) + round) % aims.size());
                List<NodeProcess> pair = aim == Aim.CONTROLLER ? controllerPair(dice) : journalPair(dice);
                strike(kind, aim.name(), aim == Aim.FOLLOWER ? pair.reversed() : pair, null, dice);
            }
        }
    }

    /** Other faults meet moves only by chance. On a busy machine the move may be too slow to be held, so this tries again. */
    private void hitAMoveIfNoneWas() throws IOException {
        for (int i = 0; i < TRIES_TO_HIT_A_MOVE && recorder.movesPartitions() && !hasHitAMove; i++) {
            latest = FaultKind.PAUSE_MID_MOVE;
            var dice = new Random(random.nextLong());
            var aim = new MoveAim(
                    dice.nextBoolean() ? Role.SOURCE : Role.TARGET, dice.nextBoolean() ? Step.ROUTED : Step.SEALED);
            strikeAMove(latest, aim, dice);
        }
    }

    private void strikeAMove(FaultKind kind, MoveAim aim, Random dice) throws IOException {
        var move = new HeldMove(cluster, recorder, history, aim, new Random(dice.nextLong()));
        strike(kind, move.aim().toString(), move.victimAndPartner(), move, dice);
        move.awaitAnswer();
        hasHitAMove |= move.wasHitBetweenJournals();
    }

    private void strike(FaultKind kind, String aim, List<NodeProcess> pair, @Nullable HeldMove move, Random dice)
            throws IOException {
        var strike = new Strike(testbed, recorder, history, dice, pair.getFirst(), pair.getLast(), move);
        System.out.printf(
                "%s %s at %s %d%n",
                LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MILLIS), kind, aim, strike.victim.id());
        try {
            kind.script.run(strike);
        } finally {
            history.add(strike.asEvent(kind, aim));
        }
        awaitRecovery();
        strike.sleepBetween(500, 2500);
    }

    private void awaitRecovery() {
        long since = history.now();
        Await.until("all partitions take writes", RECOVERY_LIMIT, () -> {
            restartCrashedNodes();
            return recorder.hasWrittenSince(since);
        });
        restartCrashedNodes();
        cluster.awaitReady();
        long ready = history.now();
        Await.until("all partitions still take writes", RECOVERY_LIMIT, () -> recorder.hasWrittenSince(ready));
        // What an outage left queued in a client would otherwise count as the next fault's stall.
        Await.until(
                "the writers have worked off their backlogs",
                RECOVERY_LIMIT,
                () -> recorder.hasWrittenSince(history.now() - LONGEST_BACKLOG_MICROS));
    }

    private void restartCrashedNodes() {
        for (NodeProcess node : cluster.nodes()) {
            if (!node.isRunning()) {
                history.mishap(node + " exited by itself");
                node.restart();
            }
        }
    }

    private List<NodeProcess> controllerPair(Random dice) {
        NodeProcess leader = cluster.controllerLeader();
        return withOneOf(leader, cluster.controllerNodes(), dice);
    }

    private List<NodeProcess> journalPair(Random dice) {
        List<TopicPartition> hot = recorder.hotPartitions();
        TopicPartition partition = hot.get(dice.nextInt(hot.size()));
        NodeProcess leader = cluster.leaderOf(partition.topic(), partition.partition());
        return withOneOf(leader, cluster.replicasOf(partition.topic(), partition.partition()), dice);
    }

    private static List<NodeProcess> withOneOf(NodeProcess leader, List<NodeProcess> members, Random dice) {
        List<NodeProcess> followers =
                members.stream().filter(node -> node != leader).toList();
        return List.of(leader, followers.get(dice.nextInt(followers.size())));
    }
}
