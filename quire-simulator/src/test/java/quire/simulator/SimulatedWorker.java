package quire.simulator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.broker.LedJournal;
import quire.feature.queues.Claim;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.Lease;
import quire.spi.LeadershipWait;

/** A share consumer, together with the front end's part in its requests. It stays with a node for as long as that claims to lead. */
final class SimulatedWorker {
    private final QueueHistory queue;
    private final String memberId;
    private final World world;
    private final RandomStream random;
    private @Nullable Session session;

    SimulatedWorker(QueueHistory queue, String memberId, RandomStream random) {
        this.memberId = memberId;
        this.queue = queue;
        this.world = queue.partition.cluster.world;
        this.random = random;
    }

    /** Connects if it must, and gives up on a node that has fallen silent. */
    void keepWorking() {
        if (session != null && world.now() - session.heardAt > 6 * World.SECOND) {
            session.end();
        }
        List<SimulatedNode> claimants = queue.partition.claimants();
        if (session == null && queue.isStarted && queue.hasWork() && !claimants.isEmpty()) {
            NodeProcess process = requireNonNull(random.oneOf(claimants).process());
            // A coordinator syncs before it starts a queue, but nothing holds a leader to settings that it has yet to
            // hear of.
            if (process.broker
                    .cluster()
                    .catalog()
                    .groups()
                    .of(queue.group)
                    .values()
                    .equals(queue.values)) {
                session = new Session(process);
                session.fetch();
            }
        }
    }

    private final class Session {
        long heardAt = world.now();
        private final NodeProcess process;
        private final QueueDesk desk;
        private final QueueWorker worker = new QueueWorker(queue.group, memberId);
        private final List<QueueHistory.Holding> holdings = new ArrayList<>();

        Session(NodeProcess process) {
            this.process = process;
            this.desk = process.broker.service(QueueDesk.class);
        }

        void end() {
            session = null;
            holdings.forEach(holding -> holding.isGivenUp = true);
            desk.leave(worker);
        }

        /** Outside the future, which would swallow an exception. */
        private <T> void then(CompletableFuture<T> step, long delay, Consumer<T> next) {
            var _ = step.thenAccept(result -> world.after(delay, () -> {
                if (session == this) {
                    heardAt = world.now();
                    next.accept(result);
                }
            }));
        }

        void fetch() {
            if (!queue.hasWork() || process.node.process() != process || (queue.isUnderLoad() && random.chance(0.02))) {
                end();
                return;
            }
            int most = queue.isUnderLoad() ? (int) random.between(1, 30) : 500;
            var claim = new Claim(
                    List.of(queue.partition.id()),
                    most,
                    true,
                    process.broker.barrier().moment());
            long askedAt = world.now();
            desk.claim(worker, claim);
            world.after(random.between(300 * World.MILLI, 3 * World.SECOND), claim::withdraw);
            then(claim.grant(), 0, grant -> {
                if (!grant.refusals().isEmpty() || queue.partition.ledBy(process.node) == null) {
                    end();
                } else if (grant.loans().isEmpty()) {
                    fetch();
                } else {
                    confirm(grant.loans().getFirst(), grant.moment(), askedAt);
                }
            });
        }

        private void confirm(Claim.Loan loan, long moment, long askedAt) {
            int journal = loan.route().journal();
            if (!(process.broker.led(journal) instanceof LedJournal led) || led.epoch() != loan.epoch()) {
                end();
                return;
            }
            LeadershipWait wait = process.broker.barrier().leadershipSince(moment, new SimulatedLoop(world));
            wait.require(journal, led);
            then(wait.await(), 0, _ -> {
                if (wait.isInDoubt(journal, led)
                        || process.node.process() != process
                        || !loan.lease().trySend()) {
                    end();
                } else {
                    deliver(loan, askedAt);
                }
            });
        }

        private void deliver(Claim.Loan loan, long askedAt) {
            long unsentOffset = Long.MAX_VALUE;
            if (queue.isUnderLoad() && random.chance(0.1)) {
                unsentOffset = loan.lease().deliveries().getFirst().from() + random.nextInt(1, 4);
                desk.amend(worker, loan, List.of(), unsentOffset);
            }
            List<QueueHistory.Holding> got = new ArrayList<>();
            for (Lease.Delivery delivery : loan.lease().deliveries()) {
                for (long offset = delivery.from(); offset < Math.min(delivery.to(), unsentOffset); offset++) {
                    got.add(queue.onDelivery(
                            offset, delivery.deliveries(), loan.route().clientEpoch(loan.epoch()), askedAt));
                }
            }
            holdings.addAll(got);
            long jobTime = queue.isUnderLoad() ? random.between(World.MILLI, 3 * World.SECOND) : 0;
            then(CompletableFuture.completedFuture(got), jobTime, this::acknowledge);
        }

        private void acknowledge(List<QueueHistory.Holding> held) {
            Map<QueueHistory.Holding, Acknowledgement> said = new LinkedHashMap<>();
            for (QueueHistory.Holding holding : held) {
                if (!queue.isUnderLoad() || !random.chance(0.03)) {
                    said.put(holding, new Acknowledgement(holding.offset, holding.offset + 1, verdict()));
                }
            }
            List<Runnable> onConfirmed = new ArrayList<>();
            said.forEach((holding, each) -> onConfirmed.add(queue.onAcknowledgement(holding, each.type())));
            CompletableFuture<QueueResult> answer =
                    desk.acknowledge(worker, queue.partition.id(), List.copyOf(said.values()));
            then(answer, 0, result -> {
                if (result == QueueResult.OK) {
                    onConfirmed.forEach(Runnable::run);
                }
                List<QueueHistory.Holding> renewed = said.keySet().stream()
                        .filter(holding -> !holding.isGivenUp)
                        .toList();
                if (result == QueueResult.OK && !renewed.isEmpty()) {
                    then(
                            CompletableFuture.completedFuture(renewed),
                            random.between(World.MILLI, World.SECOND),
                            this::acknowledge);
                } else {
                    fetch();
                }
            });
        }

        private Acknowledgement.Type verdict() {
            return switch (queue.isUnderLoad() ? random.nextInt(20) : -1) {
                case 0, 1, 2 -> Acknowledgement.Type.RELEASE;
                case 3 -> Acknowledgement.Type.REJECT;
                case 4 -> Acknowledgement.Type.RENEW;
                default -> Acknowledgement.Type.ACCEPT;
            };
        }
    }
}
