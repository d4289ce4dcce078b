package quire.feature.queues;

import java.util.List;
import quire.spi.Feature;
import quire.spi.MessageFamily;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Serves queues in SQS's way: through any node, and with hidden messages in place of locks. */
public final class SqsFeature implements Feature {
    @Override
    public List<MessageFamily<?>> messages() {
        return List.of(SqsMessage.FAMILY);
    }

    @Override
    public NodeService start(NodeContext node) {
        return new SqsService(node.service(QueueService.class).node);
    }
}
