package quire.feature.transactions.partition;

import quire.spi.Feature;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Begins and ends transactions in the partitions that a node leads, and finds the aborted ones for their readers. */
public final class PartitionTransactionsFeature implements Feature {
    @Override
    public NodeService start(NodeContext node) {
        var searches = new AbortSearches(node.engine());
        var lateWrites = new LateWrites();
        return new NodeService() {
            @Override
            public void tick() {
                searches.tick();
            }

            @Override
            public JournalPart createPart(JournalContext journal) {
                return new JournalTransactions(node, journal, searches, lateWrites);
            }
        };
    }
}
