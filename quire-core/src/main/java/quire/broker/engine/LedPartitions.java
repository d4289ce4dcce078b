package quire.broker.engine;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import quire.broker.Broker;
import quire.broker.Host;
import quire.broker.LedJournal;
import quire.broker.RetryContext;
import quire.broker.journal.LedJournals;
import quire.broker.journal.WriteDispatcher;
import quire.broker.write.ProducedBatch;
import quire.model.Outcome;
import quire.model.RetryStyle;
import quire.model.WatchedFuture;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.Catalog;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.Partitions;

/** Gives features the same ways into a partition that Fetch and Produce have. */
record LedPartitions(Catalog catalog, LedJournals led, WriteDispatcher writes, Host host) implements Partitions {
    @Override
    public CompletableFuture<List<BatchBytes>> read(Topic topic, Route route, long offset, int maxBytes) {
        return ask(route, journal -> journal.readBatches(topic, route, offset, maxBytes));
    }

    @Override
    public CompletableFuture<List<CommittedBatch>> readStored(Topic topic, Route route, long offset, int maxBytes) {
        return ask(route, journal -> journal.read(topic, route, offset, maxBytes));
    }

    @Override
    public CompletableFuture<Optional<BatchInfo>> findTimestamp(Topic topic, Route route, long offset, long timestamp) {
        return ask(route, journal -> journal.findTimestamp(topic, route, offset, timestamp));
    }

    @Override
    public boolean isFresh(Route route, long offset) {
        return led.get(route.journal()) instanceof LedJournal journal && journal.isFresh(route.pieceId(), offset);
    }

    @Override
    public long stableOffset(Route route) {
        return led.get(route.journal()) instanceof LedJournal journal ? journal.stableOffset(route.pieceId()) : 0;
    }

    @Override
    public CompletableFuture<Aborts> findAborts(Topic topic, Route route, List<BatchBytes> batches, long from) {
        return ask(route, journal -> journal.findAborts(topic, route, batches, from, Aborts.Patience.UNLIMITED));
    }

    private <T> CompletableFuture<T> ask(Route route, Function<LedJournal, CompletableFuture<T>> question) {
        return led.get(route.journal()) instanceof LedJournal journal && journal.serves(route)
                ? question.apply(journal)
                : WatchedFuture.failedFuture(new IOException("this node doesn't lead the partition"));
    }

    @Override
    public CompletableFuture<Outcome> append(Topic topic, int partition, BatchBytes batch, boolean mayOverdraw) {
        return append(topic, partition, batch, RetryContext.ofNode(RetryStyle.SAME_BYTES, mayOverdraw));
    }

    @Override
    public CompletableFuture<Outcome> appendByNumber(
            Topic topic, int partition, BatchBytes batch, boolean mayOverdraw) {
        return append(topic, partition, batch, RetryContext.ofNode(RetryStyle.ANY_BYTES, mayOverdraw));
    }

    private CompletableFuture<Outcome> append(Topic topic, int partition, BatchBytes batch, RetryContext retry) {
        CompletableFuture<Outcome> outcome = new WatchedFuture<>();
        writes.dispatch(new ProducedBatch(
                topic,
                catalog.routeOf(topic, partition),
                batch,
                Broker.ANY_OFFSET,
                retry,
                result -> outcome.complete(result.outcome()),
                host.elapsedNanos()));
        return outcome;
    }
}
