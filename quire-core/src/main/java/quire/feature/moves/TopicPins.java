package quire.feature.moves;

import java.util.concurrent.CompletableFuture;
import quire.model.metadata.Topic;
import quire.spi.NodeService;

/** Lets the front end keep a topic's partitions on their nodes, for a client that a move could harm. */
public interface TopicPins extends NodeService {
    /**
     * Has the controller record that the topic has a fragile client. It completes when this node's catalog shows that, so no leader
     * that is read afterwards will be changed for balance. Without a controller it completes in two seconds at most, and the node goes on
     * asking. Any thread may call it.
     */
    CompletableFuture<Void> pin(Topic topic);
}
