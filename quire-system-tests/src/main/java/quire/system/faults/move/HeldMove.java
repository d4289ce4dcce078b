package quire.system.faults.move;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import quire.system.Await;
import quire.system.MoveClient;
import quire.system.MoveClient.Journal;
import quire.system.MoveClient.Route;
import quire.system.NodeProcess;
import quire.system.TestCluster;
import quire.system.faults.move.MoveAim.Step;
import quire.system.history.Event.MoveStruck;
import quire.system.history.History;
import quire.system.recorder.Operator;
import quire.system.recorder.Recorder;

/**
 * One move, held at a step until a fault has struck. A commit waits for every in-sync replica, so pausing a node that follows
 * only the source holds back the seal, and one that follows only the target holds back the handoff. That node is woken
 * again before it is missed.
 */
public final class HeldMove {
    private static final Duration PLANNING_LIMIT = Duration.ofSeconds(60);
    private static final Duration REQUEST_LIMIT = Duration.ofSeconds(15);
    private static final Duration LONGEST_HOLD = Duration.ofMillis(400);
    private static final Duration TIME_FOR_A_STEP = Duration.ofMillis(60);

    /** @param holder the node to pause, if any */
    private record Plan(
            Step step,
            int movesBefore,
            Journal source,
            Journal target,
            @Nullable NodeProcess holder) {}

    private final TestCluster cluster;
    private final Operator operator;
    private final TopicPartition partition;
    private final History history;
    private final MoveAim.Role role;
    private final NodeProcess controller;
    private final Plan plan;
    private CompletableFuture<Boolean> request = CompletableFuture.completedFuture(false);
    private boolean hit;

    public HeldMove(TestCluster cluster, Recorder recorder, History history, MoveAim aim, Random dice) {
        this.cluster = cluster;
        this.operator = recorder.operator();
        this.partition = recorder.aimedPartition();
        this.history = history;
        this.role = aim.role();
        controller = cluster.controllerLeader();
        var found = new AtomicReference<@Nullable Plan>();
        Await.until("two journals are fit for a move", PLANNING_LIMIT, () -> {
            found.set(plan(aim.step(), dice));
            return found.get() != null;
        });
        plan = Objects.requireNonNull(found.get());
    }

    /** The step is ROUTED rather than SEALED if no node can hold the latter, as when all journals share three nodes. */
    public MoveAim aim() {
        return new MoveAim(role, plan.step());
    }

    /** The victim, and a leader that it has to work with. */
    public List<NodeProcess> victimAndPartner() {
        NodeProcess source = cluster.node(plan.source().leader());
        NodeProcess target = cluster.node(plan.target().leader());
        return switch (role) {
            case SOURCE -> List.of(source, target);
            case TARGET -> List.of(target, source);
            case CONTROLLER -> List.of(controller, controller == source ? target : source);
        };
    }

    /** Begins the move, and injects the fault at its step. That must take only a moment. */
    public void strike(Runnable fault, boolean leavesVictimPaused) {
        NodeProcess victim = victimAndPartner().getFirst();
        NodeProcess holder = plan.holder();
        MoveClient client = clientOf(cluster.nodes().stream()
                .filter(node -> node != victim && node != holder)
                .findFirst()
                .orElseThrow());
        if (holder != null) {
            holder.pause();
        }
        try {
            request = CompletableFuture.supplyAsync(
                    () -> operator.move(
                            client, List.of(partition), plan.target().id()),
                    Thread::startVirtualThread);
            boolean atStep = awaitStep(client) && !request.isDone();
            long at = history.now();
            fault.run();
            hit = atStep && !request.getNow(false);
            history.add(new MoveStruck(at, partition.toString(), plan.step().name(), hit));
        } finally {
            if (holder != null && holder.isRunning() && !(holder == victim && leavesVictimPaused)) {
                holder.resume();
            }
        }
    }

    /** Whether the fault came after the route's commit, and before the new piece served. */
    public boolean wasHitBetweenJournals() {
        return hit && plan.step() != Step.REQUESTED;
    }

    /** Returns when the operator has had an answer, or has given up. */
    public void awaitAnswer() {
        request.join();
    }

    /** Whether the move is unfinished, and has got as far as the step. */
    private boolean awaitStep(MoveClient client) {
        if (plan.step() == Step.CONTINUED) {
            awaitAnswer();
            return false;
        }
        if (plan.step() == Step.REQUESTED) {
            Await.sleep(TIME_FOR_A_STEP);
            return true;
        }
        long deadline = System.nanoTime() + LONGEST_HOLD.toNanos();
        while (!isBetweenJournals(client)) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            Await.sleep(Duration.ofMillis(5));
        }
        if (plan.step() == Step.SEALED) {
            Await.sleep(TIME_FOR_A_STEP);
        }
        return isBetweenJournals(client);
    }

    private boolean isBetweenJournals(MoveClient client) {
        return operator.look(client, partition.topic()).stream()
                .anyMatch(route ->
                        route.moves() > plan.movesBefore() && route.pieces().isEmpty());
    }

    private @Nullable Plan plan(Step step, Random dice) {
        MoveClient client = clientOf(controller);
        Route route = operator.look(client, partition.topic()).getFirst();
        List<Journal> journals = new ArrayList<>(client.journals());
        Journal source = journals.stream()
                .filter(journal -> journal.id() == route.journal() && journal.canReceive())
                .findFirst()
                .orElseThrow();
        Collections.shuffle(journals, dice);
        journals.removeIf(target -> !target.canReceive() || !target.isQuiet() || target.leader() == source.leader());
        for (Step each : step == Step.SEALED ? List.of(step, Step.ROUTED) : List.of(step)) {
            for (Journal target : journals) {
                NodeProcess holder = holderFor(each, source, target);
                if (holder != null || each == Step.CONTINUED) {
                    return new Plan(each, route.moves(), source, target, holder);
                }
            }
        }
        return null;
    }

    private @Nullable NodeProcess holderFor(Step step, Journal source, Journal target) {
        return switch (step) {
            case REQUESTED -> cluster.node(source.leader());
            case ROUTED -> followerOf(source, List.of(target.leader()));
            case SEALED -> followerOf(target, source.replicas());
            case CONTINUED -> null;
        };
    }

    private @Nullable NodeProcess followerOf(Journal journal, List<Integer> except) {
        return journal.inSync().stream()
                .filter(id -> id != journal.leader() && id != controller.id() && !except.contains(id))
                .findFirst()
                .map(cluster::node)
                .orElse(null);
    }

    private static MoveClient clientOf(NodeProcess node) {
        return new MoveClient(node.httpAddress(), REQUEST_LIMIT);
    }
}
