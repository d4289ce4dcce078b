package quire.feature.producers;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quire.model.PassBudget;
import quire.model.WatchedFuture;
import quire.model.metadata.Route;
import quire.spi.Feature;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Keeps each journal's table of producers within the memory that it may have, and lists them on request. */
public final class ProducersFeature implements Feature {
    private static final int PRODUCERS_PER_TICK = 30_000;

    @Override
    public NodeService start(NodeContext node) {
        var passes = new PassBudget(PRODUCERS_PER_TICK);
        return new ActiveProducers() {
            @Override
            public void tick() {
                passes.tick();
            }

            @Override
            public CompletableFuture<List<ActiveProducer>> of(Route route, int most) {
                return WatchedFuture.supplyAsync(
                        () -> node.part(route.journal(), ProducerExpiry.class) instanceof ProducerExpiry part
                                ? Producers.of(part.state())
                                        .table()
                                        .producersOf(route.pieceId(), most, ActiveProducer::of)
                                : List.of(),
                        node.engine());
            }

            @Override
            public JournalPart createPart(JournalContext journal) {
                return new ProducerExpiry(node, journal, passes);
            }
        };
    }
}
