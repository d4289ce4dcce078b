package quire.feature.transactions.partition;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import quire.feature.transactions.protocol.Coordinators;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.TransactionMessage;
import quire.model.PieceIds;
import quire.model.Ticks;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/**
 * Has a leader ask the coordinators about the transactions that have been open for a while. Usually a coordinator tells of its decision
 * unasked, but it can't if a restore or an accepted loss has made it forget the transaction, or has opened that again.
 */
final class LingeringTransactions {
    private static final int ROUND_MILLIS = 5000;
    private static final int QUESTIONS_PER_TICK = 64;

    private record Name(ProducerSession producer, long serial) {}

    private final NodeContext node;
    private final PartitionTransactions committed;
    private final BiConsumer<Decision, List<Long>> onDecision;
    private Set<Name> openLastRound = Set.of();

    /** With the ids of their partitions. */
    private final SequencedMap<Name, List<Long>> unasked = new LinkedHashMap<>();

    private int ticksSinceRound;

    LingeringTransactions(
            NodeContext node, PartitionTransactions committed, BiConsumer<Decision, List<Long>> onDecision) {
        this.node = node;
        this.committed = committed;
        this.onDecision = onDecision;
    }

    void tick() {
        if (++ticksSinceRound >= Ticks.ofMillis(ROUND_MILLIS) && unasked.isEmpty()) {
            ticksSinceRound = 0;
            beginRound();
        }
        for (int i = 0; i < QUESTIONS_PER_TICK && !unasked.isEmpty(); i++) {
            var next = unasked.pollFirstEntry();
            ask(next.getKey(), next.getValue());
        }
    }

    private void beginRound() {
        Set<Name> openNow = new HashSet<>();
        for (long pieceId : committed.openBytes().pieceIds()) {
            for (OpenTransaction open : committed.openIn(pieceId)) {
                var name = new Name(open.producer(), open.serial());
                openNow.add(name);
                if (openLastRound.contains(name)) {
                    unasked.computeIfAbsent(name, _ -> new ArrayList<>()).add(PieceIds.partitionOf(pieceId));
                }
            }
        }
        openLastRound = openNow;
    }

    private void ask(Name name, List<Long> partitionIds) {
        if (Coordinators.routeOf(node.cluster().catalog(), name.producer().transactionalId()) instanceof Route shard) {
            node.calls()
                    .ask(
                            () -> node.cluster().topology().leaderOf(shard.journal()),
                            id -> new TransactionMessage.AskDecision(
                                    shard.journal(), id, name.producer(), name.serial()),
                            TransactionMessage.DecisionTold.class,
                            PeerCalls.Patience.once(ROUND_MILLIS))
                    .thenAccept(answer -> answer.ifPresent(told -> onDecision.accept(told.decision(), partitionIds)));
        } else {
            abortIfNobodyCoordinates(name, partitionIds);
        }
    }

    /** A restored catalog may be from before the cluster had shards. */
    private void abortIfNobodyCoordinates(Name name, List<Long> partitionIds) {
        node.barrier().sync().thenAccept(isCurrent -> {
            if (isCurrent && node.cluster().catalog().topic(Topic.GROUPS) == null) {
                onDecision.accept(
                        new Decision(
                                name.producer().producerId(), name.producer().epoch(), name.serial(), false),
                        partitionIds);
            }
        });
    }
}
