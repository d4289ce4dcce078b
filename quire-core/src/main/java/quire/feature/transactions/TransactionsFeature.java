package quire.feature.transactions;

import java.util.List;
import quire.feature.transactions.coordinator.CoordinatorService;
import quire.feature.transactions.protocol.TransactionMessage;
import quire.spi.Feature;
import quire.spi.MessageFamily;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Decides whether each transaction commits, and sees that all its partitions hear of that. */
public final class TransactionsFeature implements Feature {
    @Override
    public List<MessageFamily<?>> messages() {
        return List.of(TransactionMessage.FAMILY);
    }

    @Override
    public NodeService start(NodeContext node) {
        return new CoordinatorService(node);
    }
}
