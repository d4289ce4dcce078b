package quire.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import quire.feature.queues.Claim;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueHost;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.Deliveries;
import quire.feature.queues.delivery.Lease;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.delivery.Window;
import quire.feature.queues.state.QueueRow;
import quire.model.OffsetGaps;
import quire.model.metadata.Route;

/** Stands in for the core's queues. It lends only what it is told to, agrees to everything, and notes what it was asked. */
public final class ScriptedQueues implements QueueDesk {
    public final List<QueueOrder> orders = new CopyOnWriteArrayList<>();
    public final List<Long> tickets = new CopyOnWriteArrayList<>();
    public final List<Acknowledgement> acknowledgements = new CopyOnWriteArrayList<>();
    public final AtomicInteger claims = new AtomicInteger();
    public final AtomicInteger departures = new AtomicInteger();
    public volatile QueueResult resultOfOrders = QueueResult.OK;
    public volatile boolean dropsTimeOut;

    /** Orders are answered once this completes. */
    public volatile CompletableFuture<Void> leaders = completedFuture(null);

    private final BlockingQueue<Claim.Loan> nextLoan = new ArrayBlockingQueue<>(1);
    private final Map<Map.Entry<String, Long>, Integer> enrolments = new ConcurrentHashMap<>();

    /** The next claim gets the partition's first message. */
    void lendFirst(Route route, int epoch) {
        TestServer.await("the last loan has been taken", nextLoan::isEmpty);
        var lease = new Lease(this, 30_000, () -> 0, false);
        new Deliveries(QueueRow.started("any", 1, 0, List.of()), QueueSettings.DEFAULTS, 0)
                .lock(lease, 1, true, 1, new Window(0, 1), OffsetGaps.NONE);
        nextLoan.add(new Claim.Loan(route, epoch, lease, 1, false));
    }

    @Override
    public void attach(QueueHost host) {}

    @Override
    public void claim(QueueWorker worker, Claim claim) {
        claims.incrementAndGet();
        if (nextLoan.poll() instanceof Claim.Loan loan) {
            claim.grant().complete(new Claim.Grant(List.of(loan), Map.of(), 0));
        } else if (!claim.mayWait()) {
            claim.withdraw();
        }
    }

    @Override
    public void amend(QueueWorker worker, Claim.Loan loan, List<OffsetGaps.Gap> empty, long unsentOffset) {}

    @Override
    public CompletableFuture<QueueResult> acknowledge(
            QueueWorker worker, long partitionId, List<Acknowledgement> sent) {
        acknowledgements.addAll(sent);
        return completedFuture(QueueResult.OK);
    }

    @Override
    public void leave(QueueWorker worker) {
        departures.incrementAndGet();
    }

    @Override
    public CompletableFuture<Map<Long, QueueStatus>> order(String group, long ticket, List<QueueOrder> given) {
        if (!given.isEmpty() && given.getFirst().verb() == QueueOrder.Verb.ENROL) {
            return completedFuture(
                    given.stream().collect(Collectors.toMap(QueueOrder::partitionId, order -> enrol(group, order))));
        }
        orders.addAll(given);
        tickets.add(ticket);
        return leaders.thenApply(_ -> given.stream()
                .collect(Collectors.toMap(
                        QueueOrder::partitionId,
                        order -> QueueStatus.bare(
                                order.partitionId(),
                                dropsTimeOut && order.verb() == QueueOrder.Verb.DROP
                                        ? QueueResult.UNAVAILABLE
                                        : resultOfOrders))));
    }

    private QueueStatus enrol(String group, QueueOrder order) {
        int count = enrolments.computeIfAbsent(Map.entry(group, order.partitionId()), _ -> (int) order.argument());
        return QueueStatus.enrolled(order.partitionId(), count);
    }
}
