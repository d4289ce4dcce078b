package quire.registry;

import java.util.List;
import quire.feature.compaction.Cleanings;
import quire.feature.moves.JournalCount;
import quire.feature.producers.Producers;
import quire.feature.queues.state.Queues;
import quire.feature.tiering.state.Tiers;
import quire.feature.transactions.partition.PartitionTransactions;
import quire.feature.transactions.state.TransactionTable;
import quire.feature.usage.UsageLedger;
import quire.spi.StateMachineType;

/** The state machines that every journal runs. Each entry reaches them in this order. */
public final class StateMachines {
    public static final List<StateMachineType<?>> ALL = List.of(
            // One line each, by section.
            Producers.TYPE,
            UsageLedger.TYPE,
            Tiers.TYPE,
            Cleanings.TYPE,
            Queues.TYPE,
            TransactionTable.TYPE,
            PartitionTransactions.TYPE,
            JournalCount.TYPE);

    private StateMachines() {}
}
