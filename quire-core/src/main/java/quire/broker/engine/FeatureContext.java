package quire.broker.engine;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.broker.Host;
import quire.broker.journal.HostedJournal;
import quire.broker.journal.HostedJournals;
import quire.broker.link.NodeMessenger;
import quire.broker.metadata.ProducerIds;
import quire.model.Network;
import quire.model.ToController;
import quire.model.WatchedFuture;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRequest;
import quire.protocol.ControlMessage;
import quire.spi.BatchSource;
import quire.spi.BucketHost;
import quire.spi.CleanerHost;
import quire.spi.EngineConfig;
import quire.spi.EvictedBatches;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.NodeService;
import quire.spi.Partitions;
import quire.spi.PeerCalls;
import quire.spi.ReadBarrier;
import quire.storage.Store;

/** Shows the features only what they may use of this node. */
record FeatureContext(
        EngineConfig config,
        ClusterState cluster,
        Host host,
        Store store,
        NodeMessenger messenger,
        PeerCalls calls,
        ReadBarrier barrier,
        BatchSource batches,
        EvictedBatches evicted,
        Partitions partitions,
        HostedJournals journals,
        NodeServices services,
        ProducerIds producerIds,
        LongConsumer onMoved)
        implements NodeContext {
    @Override
    public Network network() {
        return messenger;
    }

    @Override
    public void tellController(ToController message) {
        messenger.tellController(message);
    }

    @Override
    public void requestOfController(JournalRequest request) {
        tellController(new ControlMessage.AboutJournal(request));
    }

    @Override
    public boolean hearsController() {
        return messenger.hearsController();
    }

    @Override
    public CompletableFuture<OptionalLong> newProducerId(String tenant) {
        CompletableFuture<OptionalLong> result = new WatchedFuture<>();
        producerIds.take(tenant, result);
        return result;
    }

    @Override
    public long freeBytes() {
        return store.stats().freeBytes();
    }

    @Override
    public boolean isShortOfSpace() {
        return store.space() != Store.Space.ENOUGH;
    }

    @Override
    public Executor engine() {
        return host.engine();
    }

    @Override
    public Executor maintenance() {
        return host.maintenance();
    }

    @Override
    public @Nullable BucketHost bucketHost() {
        return host.bucketHost();
    }

    @Override
    public long elapsedNanos() {
        return host.elapsedNanos();
    }

    @Override
    public <P extends JournalPart> @Nullable P part(int journal, Class<P> type) {
        return journals.get(journal) instanceof HostedJournal hosted
                ? hosted.parts().find(type)
                : null;
    }

    @Override
    public <P extends JournalPart> List<P> parts(Class<P> type) {
        return journals.all().stream()
                .flatMap(hosted -> Stream.ofNullable(hosted.parts().find(type)))
                .toList();
    }

    @Override
    public <S extends NodeService> S service(Class<S> type) {
        return services.get(type);
    }

    @Override
    public void announceMove(long partitionId) {
        onMoved.accept(partitionId);
    }

    @Override
    public CleanerHost cleanerHost() {
        return host.cleanerHost();
    }
}
