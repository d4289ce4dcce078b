package quire.feature.heap;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quire.feature.heap.HeapMessage.HeapUsage;
import quire.feature.queues.state.Queues;
import quire.feature.transactions.partition.PartitionTransactions;
import quire.feature.transactions.state.TransactionTable;
import quire.model.Ticks;
import quire.model.metadata.HeapLimits;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topology;
import quire.spi.HeapRoom;
import quire.spi.Inbox;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;

/** Counts what this node's replicas hold, and tells their leaders once that is much. */
final class HeapWatch implements HeapRoom {
    private static final int REPORT_TICKS = Ticks.PER_SECOND / 2;
    private static final int REPORT_LIFE_TICKS = 10 * Ticks.PER_SECOND;

    /** No leader cares about less. */
    private static final int LEAST_REPORTED_PERCENT = 20;

    private record Part(JournalContext journal) implements JournalPart {
        long amountOf(Use use) {
            var state = journal.replica().state();
            return switch (use) {
                case PARTITIONS -> state.partitionCount();
                case QUEUES -> state.machine(Queues.TYPE).weight();
                case TRANSACTIONAL_IDS -> state.machine(TransactionTable.TYPE).weight();
                case OPEN_TRANSACTIONS -> PartitionTransactions.of(state).openWeight();
            };
        }
    }

    private record Report(HeapUsage usage, long tick) {}

    private final NodeContext node;
    private final Map<Integer, Report> reports = new HashMap<>();

    /** Each is counted at most once in a tick. */
    private final Map<Use, Long> neededBytes = new EnumMap<>(Use.class);

    private long tick;

    HeapWatch(NodeContext node) {
        this.node = node;
    }

    @Override
    public JournalPart createPart(JournalContext journal) {
        return new Part(journal);
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(HeapUsage.class, (from, usage) -> reports.put(from.node(), new Report(usage, tick)));
    }

    /** A follower that says nothing is taken to hold as much as this node. */
    @Override
    public double fullness(Use use, int journal) {
        Topology topology = node.cluster().topology();
        // A loss of metadata can take a row away.
        List<Integer> replicas =
                journal < topology.journals().size() ? topology.journal(journal).replicas() : List.of(self());
        double fullness = (double) heapNeededBy(use) / HeapLimits.smallestHeap(topology, replicas);
        for (Integer replica : replicas) {
            if (reports.get(replica) instanceof Report report && tick - report.tick() < REPORT_LIFE_TICKS) {
                fullness = Math.max(fullness, report.usage().percentOf(use) / 100.0);
            }
        }
        return fullness;
    }

    /** The heap in which that use would have just its share. */
    private long heapNeededBy(Use use) {
        int heapBytesForEach = switch (use) {
            case PARTITIONS -> HeapLimits.BYTES_PER_WRITTEN_PARTITION;
            case QUEUES -> HeapLimits.BYTES_PER_QUEUE_BYTE;
            case TRANSACTIONAL_IDS -> HeapLimits.BYTES_PER_TRANSACTIONAL_ID_BYTE;
            case OPEN_TRANSACTIONS -> HeapLimits.BYTES_PER_OPEN_TRANSACTION_BYTE;
        };
        return neededBytes.computeIfAbsent(
                use,
                _ -> heapBytesForEach
                        * node.parts(Part.class).stream()
                                .mapToLong(part -> part.amountOf(use))
                                .sum());
    }

    private int percentOf(Use use) {
        return (int) (100
                * heapNeededBy(use)
                / HeapLimits.smallestHeap(node.cluster().topology(), List.of(self())));
    }

    private int self() {
        return node.config().self().node();
    }

    @Override
    public void tick() {
        neededBytes.clear();
        if (++tick % REPORT_TICKS == 0
                && Stream.of(Use.values()).anyMatch(use -> percentOf(use) >= LEAST_REPORTED_PERCENT)) {
            var usage = new HeapUsage(
                    percentOf(Use.PARTITIONS),
                    percentOf(Use.QUEUES),
                    percentOf(Use.TRANSACTIONAL_IDS),
                    percentOf(Use.OPEN_TRANSACTIONS));
            node.cluster().topology().journals().stream()
                    .filter(row -> row.hasLeader()
                            && row.leader() != self()
                            && row.replicas().contains(self()))
                    .mapToInt(JournalRow::leader)
                    .distinct()
                    .forEach(leader -> node.network().send(leader, usage));
        }
    }
}
