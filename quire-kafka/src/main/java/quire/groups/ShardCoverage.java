package quire.groups;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import quire.kafka.InternalTopics;
import quire.kafka.cluster.Directory;
import quire.model.NodeInfo;
import quire.model.Topic;
import quire.model.Topology;

/**
 * A client lists groups by adding up all the nodes' answers, so a shard that no node answers for would pass for empty.
 * Every node refuses meanwhile: the client asks again only those that did, and any of them may get the shard.
 */
record ShardCoverage(Directory directory) {
    /** Fails unless each shard has a coordinator, and this node knows which of them are its own. */
    CompletableFuture<Void> confirm(Executor executor) {
        return directory
                .syncPatiently()
                .thenAcceptAsync(
                        synced -> {
                            if (!synced || !everyShardHasACoordinator()) {
                                throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
                            }
                        },
                        executor);
    }

    private boolean everyShardHasACoordinator() {
        Topic shards = directory.catalog().topic(InternalTopics.GROUPS);
        Topology topology = directory.topology();
        return shards == null
                || IntStream.range(0, shards.partitionCount())
                        .map(shard -> topology.journal(shards.journalOf(shard)).leader())
                        .allMatch(leader -> topology.node(leader) instanceof NodeInfo node && node.isRunning());
    }
}
