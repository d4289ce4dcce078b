package quire.feature.transactions.coordinator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.TransactionMessage.EndOffsets;
import quire.feature.transactions.protocol.TransactionMessage.EndTransaction;
import quire.feature.transactions.protocol.TransactionMessage.TransactionEnded;
import quire.feature.transactions.state.Ending;
import quire.feature.transactions.state.TransactionRow;
import quire.feature.transactions.state.TransactionTable;
import quire.model.Message;
import quire.model.metadata.Catalog;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/**
 * Tells the partitions of decided transactions, until each has confirmed. Only this leader knows which have, so its successor tells
 * them all again, unless the row has been settled.
 */
final class DecisionSender {
    private static final PeerCalls.Patience PATIENCE = PeerCalls.Patience.repeating(1000, 200);
    private static final int PARTITIONS_PER_MESSAGE = 512;

    private static final class Delivery {
        final String transactionalId;
        final Decision decision;
        final Decision before;
        final Set<Long> unconfirmed;
        final Set<Long> asked = new HashSet<>();
        final List<CompletableFuture<Boolean>> waiting = new ArrayList<>(0);

        /** The id's next decision, if it came while this one was on its way. */
        Decision after = Decision.NONE;

        Delivery(String transactionalId, Ending ending, Decision before) {
            this.transactionalId = transactionalId;
            this.decision = ending.decision();
            this.before = before;
            this.unconfirmed = new LinkedHashSet<>(ending.partitionIds());
        }
    }

    private final NodeContext node;
    private final Catalog catalog;

    /** Of every ending that a row still lists as unsettled. */
    private final Map<Decision, Delivery> deliveries = new LinkedHashMap<>();

    DecisionSender(NodeContext node) {
        this.node = node;
        this.catalog = node.cluster().catalog();
    }

    /** Starts on those of the row's endings that are new to it. */
    void follow(TransactionRow row) {
        start(row, row.earlier(), Decision.NONE);
        start(row, row.latest(), row.earlier().decision());
    }

    private void start(TransactionRow row, Ending ending, Decision before) {
        if (!ending.isSettled() && !deliveries.containsKey(ending.decision())) {
            var delivery = new Delivery(row.transactionalId(), ending, before);
            deliveries.put(ending.decision(), delivery);
            if (deliveries.get(before) instanceof Delivery earlier) {
                earlier.after = ending.decision();
            }
            send(delivery);
        }
    }

    boolean isConfirmed(Ending ending) {
        return ending.isSettled()
                || (deliveries.get(ending.decision()) instanceof Delivery delivery && delivery.unconfirmed.isEmpty());
    }

    /** Completes the result with true when it is, unless the caller has completed it first. */
    void whenConfirmed(Ending ending, CompletableFuture<Boolean> result) {
        List<CompletableFuture<Boolean>> waiting = Objects.requireNonNull(deliveries.get(ending.decision())).waiting;
        waiting.removeIf(CompletableFuture::isDone);
        waiting.add(result);
    }

    /** Tries again where it has had no confirmation, and returns the rows that can be settled. */
    List<TransactionRow> tick(TransactionTable table) {
        List<TransactionRow> confirmed = new ArrayList<>();
        for (Delivery delivery : List.copyOf(deliveries.values())) {
            TransactionRow row = table.row(delivery.transactionalId);
            if (row == null || !(isUnsettled(row.latest(), delivery) || isUnsettled(row.earlier(), delivery))) {
                deliveries.remove(delivery.decision);
            } else if (!delivery.unconfirmed.isEmpty()) {
                send(delivery);
            } else if (isUnsettled(row.latest(), delivery) && isConfirmed(row.earlier())) {
                confirmed.add(row);
            }
        }
        return confirmed;
    }

    private static boolean isUnsettled(Ending ending, Delivery delivery) {
        return !ending.isSettled() && ending.decision().equals(delivery.decision);
    }

    private void send(Delivery delivery) {
        Set<Long> behind = deliveries.get(delivery.before) instanceof Delivery earlier ? earlier.unconfirmed : Set.of();
        Map<Integer, List<Long>> byJournal = new TreeMap<>();
        List<Long> deleted = new ArrayList<>(0);
        for (long partitionId : delivery.unconfirmed) {
            if (delivery.asked.contains(partitionId) || behind.contains(partitionId)) {
                continue;
            }
            if (catalog.topicOfPartition(partitionId) instanceof Topic topic
                    && catalog.routeOf(partitionId) instanceof Route route) {
                if (topic.name().equals(Topic.GROUPS)) {
                    ask(
                            delivery,
                            route.journal(),
                            List.of(partitionId),
                            id -> new EndOffsets(id, delivery.transactionalId, delivery.decision, partitionId));
                } else {
                    byJournal
                            .computeIfAbsent(route.journal(), _ -> new ArrayList<>())
                            .add(partitionId);
                }
            } else if (catalog.isDeleted(Topic.numberOf(partitionId))) {
                deleted.add(partitionId);
            }
        }
        byJournal.forEach((journal, all) -> all.stream()
                .gather(Gatherers.windowFixed(Math.min(all.size(), PARTITIONS_PER_MESSAGE)))
                .forEach(some ->
                        ask(delivery, journal, some, id -> new EndTransaction(journal, id, delivery.decision, some))));
        confirm(delivery, deleted);
    }

    private void ask(Delivery delivery, int journal, List<Long> partitionIds, LongFunction<Message> request) {
        delivery.asked.addAll(partitionIds);
        var _ = node.calls()
                .ask(() -> node.cluster().topology().leaderOf(journal), request, TransactionEnded.class, PATIENCE)
                .thenAccept(reply -> {
                    partitionIds.forEach(delivery.asked::remove);
                    reply.ifPresent(ended -> confirm(delivery, ended.partitionIds()));
                    // Left to the tick, it would be late for its own successor, and so would each one from then on.
                    if (deliveries.get(delivery.after) instanceof Delivery next) {
                        send(next);
                    }
                });
    }

    private static void confirm(Delivery delivery, List<Long> partitionIds) {
        partitionIds.forEach(delivery.unconfirmed::remove);
        while (delivery.unconfirmed.isEmpty() && !delivery.waiting.isEmpty()) {
            delivery.waiting.removeFirst().complete(true);
        }
    }
}
