package quire.feature.quotas;

import java.util.List;
import quire.spi.Feature;
import quire.spi.MessageFamily;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Shares tenants' rates among the nodes. It also declares the messages of {@link HoldingsExchange}. */
public final class QuotasFeature implements Feature {
    @Override
    public List<MessageFamily<?>> messages() {
        return List.of(QuotaMessage.FAMILY);
    }

    @Override
    public NodeService start(NodeContext node) {
        return new RateExchange(node);
    }
}
