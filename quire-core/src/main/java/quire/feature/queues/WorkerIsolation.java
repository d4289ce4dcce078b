package quire.feature.queues;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/**
 * Makes a message's last delivery the only thing that its worker has from any node. A client fetches from all its nodes at once, and hands over
 * their replies together, or not at all if it closes first. So only then is the worker's silence that message's fault.
 *
 * <ol>
 *   <li>A fetch finds such a message. This node asks the other leaders to lend that worker nothing, and does the same.
 *   <li>While the worker holds locks anywhere, its fetches end empty. Each new one shows that the application is polling, and asks the leaders again.
 *   <li>Once it holds none, it gets the message. The leaders go on when it has answered, or when this node stops reminding them.
 * </ol>
 */
final class WorkerIsolation {
    private static final int HOLD_TICKS = 3 * Ticks.PER_SECOND;
    private static final int REMINDER_TICKS = Ticks.PER_SECOND;
    private static final PeerCalls.Patience PATIENCE = PeerCalls.Patience.once(1000);

    /** A queue tries another worker if the last is still busy after this. */
    private static final int HEAD_START_TICKS = 2 * Ticks.PER_SECOND;

    /** A worker that has asked in vain for so long gets the message anyway. Its silence then proves nothing. */
    private static final int MAX_WAIT_TICKS = 30 * Ticks.PER_SECOND;

    /** A fetch that reaches another node just after a verdict here may have been sent before that job was even taken. */
    private static final int SETTLING_TICKS = 3;

    private static final class Attempt {
        final QueueWorker worker;
        final ActiveQueue queue;
        boolean isAsking;
        boolean hasLent;
        int waitedTicks;

        Attempt(QueueWorker worker, ActiveQueue queue) {
            this.worker = worker;
            this.queue = queue;
        }

        boolean isOver() {
            return worker.queues.get(queue.route.partitionId()) != queue
                    || (hasLent ? !worker.holdsLocks() || waitedTicks > MAX_WAIT_TICKS : !queue.needsIsolatedWorker());
        }
    }

    private final NodeContext context;
    private final BiConsumer<QueueWorker, Claim> serve;
    private final Map<String, QueueWorker> workers = new HashMap<>();
    private final Map<QueueWorker, Attempt> attempts = new LinkedHashMap<>();

    /** For each worker, the nodes that are isolating it, and until which tick. It may have no session here yet. */
    private final Map<String, Map<Integer, Long>> holds = new LinkedHashMap<>();

    private long tick;

    /** @param serve serves a claim that was held back */
    WorkerIsolation(NodeContext context, BiConsumer<QueueWorker, Claim> serve) {
        this.context = context;
        this.serve = serve;
    }

    void add(QueueWorker worker) {
        workers.put(worker.id, worker);
    }

    void remove(QueueWorker worker) {
        workers.remove(worker.id, worker);
        if (attempts.get(worker) instanceof Attempt attempt) {
            end(attempt);
        }
    }

    void noteVerdictOf(QueueWorker worker) {
        worker.busyUntilTick = tick + SETTLING_TICKS;
    }

    boolean holdsBack(QueueWorker worker) {
        return attempts.containsKey(worker) || holds.containsKey(worker.id);
    }

    boolean wantsWorkerFor(ActiveQueue queue) {
        return tick >= queue.nextIsolationTick && queue.needsIsolatedWorker();
    }

    /** Returns whether it has taken over a claim that has just arrived. */
    boolean tryBegin(QueueWorker worker, ActiveQueue queue, Claim claim) {
        if (!wantsWorkerFor(queue) || holdsBack(worker)) {
            return false;
        }
        queue.nextIsolationTick = tick + HEAD_START_TICKS;
        attempts.put(worker, new Attempt(worker, queue));
        return tryContinue(worker, claim);
    }

    /** The same, for a worker that it may be isolating already. */
    boolean tryContinue(QueueWorker worker, Claim claim) {
        if (!(attempts.get(worker) instanceof Attempt attempt)) {
            return false;
        }
        if (attempt.isOver()) {
            end(attempt);
            return false;
        }
        if (++attempt.waitedTicks > MAX_WAIT_TICKS && !attempt.hasLent) {
            attempt.queue.lendSuspect(worker, claim, false);
            end(attempt);
        } else if (!attempt.isAsking && !attempt.hasLent) {
            ask(attempt, claim);
        } else if (!claim.mayWait) {
            claim.withdraw();
        }
        return true;
    }

    private void ask(Attempt attempt, Claim claim) {
        attempt.isAsking = true;
        CompletableFuture<Boolean> isIdle = WatchedFuture.completedFuture(!attempt.worker.holdsLocks());
        for (int leader : otherLeaders()) {
            var answer = context.calls()
                    .ask(
                            () -> leader,
                            id -> new QueueMessage.HoldWorker(id, attempt.worker.id),
                            QueueMessage.WorkerHeld.class,
                            PATIENCE);
            isIdle = isIdle.thenCombine(
                    answer,
                    (soFar, reply) -> soFar
                            && reply.filter(QueueMessage.WorkerHeld::isIdle).isPresent());
        }
        var _ = isIdle.thenAccept(isIdleEverywhere -> {
            attempt.isAsking = false;
            if (isIdleEverywhere && attempts.get(attempt.worker) == attempt && !attempt.isOver()) {
                attempt.hasLent = attempt.queue.lendSuspect(attempt.worker, claim, true);
                attempt.queue.nextIsolationTick = 0;
                attempt.waitedTicks = 0;
            } else if (!claim.mayWait) {
                claim.withdraw();
            }
        });
    }

    private int[] otherLeaders() {
        return context.cluster().topology().journals().stream()
                .filter(row -> row.hasLeader() && row.leader() != self())
                .mapToInt(JournalRow::leader)
                .distinct()
                .toArray();
    }

    private int self() {
        return context.config().self().node();
    }

    private void tellOtherLeaders(QueueMessage message) {
        for (int leader : otherLeaders()) {
            context.network().send(leader, message);
        }
    }

    private void end(Attempt attempt) {
        attempts.remove(attempt.worker);
        attempt.queue.nextIsolationTick = 0;
        tellOtherLeaders(new QueueMessage.ReleaseWorker(attempt.worker.id));
    }

    /** Of two nodes that want the same worker, the one with the lower id has it. */
    void onHold(Member from, QueueMessage.HoldWorker hold) {
        QueueWorker worker = workers.get(hold.worker());
        if (attempts.get(worker) instanceof Attempt own && !own.hasLent && from.node() < self()) {
            end(own);
        }
        boolean isHeld = !attempts.containsKey(worker);
        if (isHeld) {
            holds.computeIfAbsent(hold.worker(), _ -> new HashMap<>(2)).put(from.node(), tick + HOLD_TICKS);
        }
        boolean isIdle = isHeld && (worker == null || (!worker.holdsLocks() && tick >= worker.busyUntilTick));
        context.network().send(from.node(), new QueueMessage.WorkerHeld(hold.id(), isIdle));
    }

    void onRelease(Member from, QueueMessage.ReleaseWorker release) {
        if (holds.get(release.worker()) instanceof Map<Integer, Long> byNode) {
            byNode.remove(from.node());
            releaseIfDue(release.worker());
        }
    }

    private void releaseIfDue(String id) {
        if (holds.getOrDefault(id, Map.of()).values().stream().allMatch(until -> until <= tick)) {
            holds.remove(id);
            if (workers.get(id) instanceof QueueWorker worker && worker.openClaim() instanceof Claim claim) {
                serve.accept(worker, claim);
            }
        }
    }

    void tick() {
        tick++;
        List.copyOf(holds.keySet()).forEach(this::releaseIfDue);
        for (Attempt attempt : List.copyOf(attempts.values())) {
            boolean isOver = attempt.isOver();
            if (isOver) {
                end(attempt);
            } else if (tick % REMINDER_TICKS == 0) {
                tellOtherLeaders(new QueueMessage.HoldWorker(context.calls().nextId(), attempt.worker.id));
            }
            if (attempt.worker.openClaim() instanceof Claim claim) {
                if (attempt.isAsking && !isOver) {
                    attempt.waitedTicks++;
                } else {
                    claim.withdraw();
                }
            }
        }
    }
}
