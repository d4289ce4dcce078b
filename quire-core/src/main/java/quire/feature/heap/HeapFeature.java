package quire.feature.heap;

import java.util.List;
import quire.spi.Feature;
import quire.spi.MessageFamily;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Keeps leaders from admitting more state than their followers' heaps can hold. */
public final class HeapFeature implements Feature {
    @Override
    public List<MessageFamily<?>> messages() {
        return List.of(HeapMessage.FAMILY);
    }

    @Override
    public NodeService start(NodeContext node) {
        return new HeapWatch(node);
    }
}
