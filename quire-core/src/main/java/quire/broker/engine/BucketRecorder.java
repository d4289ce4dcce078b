package quire.broker.engine;

import quire.broker.link.NodeMessenger;
import quire.feature.tiering.bucket.BucketService;
import quire.model.metadata.ClusterState;
import quire.protocol.ControlMessage;
import quire.spi.NodeService;

/** Tells the controller that the cluster has claimed a prefix, for as long as the metadata {@linkplain ClusterState#hasBucket doesn't say so}. */
record BucketRecorder(ClusterState cluster, BucketService bucket, NodeMessenger messenger) implements NodeService {
    @Override
    public void tick() {
        if (!cluster.hasBucket() && bucket.hasClaim() && cluster.versions().allows(4)) {
            messenger.tellController(new ControlMessage.BucketClaimed());
        }
    }
}
