package quire.broker.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import quire.broker.LedJournal;
import quire.broker.RetryContext;
import quire.broker.status.Telemetry;
import quire.model.Outcome;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Address;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.EngineConfig;

/** A tenant may have 512 searches at rest. */
class LogSearchesTest {
    private static final Topic TOPIC = new Topic("shop.orders", 1, 1, 0, new int[1], Map.of());

    private enum Leg {
        FINISHES,
        STOPS_SHORT,
        FAILS_AT_ONCE
    }

    private final ArrayDeque<Runnable> engine = new ArrayDeque<>();
    private final LogSearches searches = new LogSearches(
            (LedJournal) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {LedJournal.class}, (_, _, _) -> null),
            engine::add,
            new Telemetry(new EngineConfig(
                    new Member(1, 1, 1), new Address("here", 1), "", List.of(1), 1, 1, 1, 1, 1, 1500)));
    private final List<Outcome> refusals = new ArrayList<>();
    private int producers;
    private int handedOn;
    private int looks;

    @Test
    void aNewSearchDoesNotLookAtAllThatRest() {
        search(511, Leg.STOPS_SHORT);

        search(1000, Leg.FINISHES);

        assertThat(refusals).isEmpty();
        assertThat(looks).isLessThan(5000);
    }

    @Test
    void aRefusedSearchDoesNotLookAtAllThatRest() {
        search(512, Leg.STOPS_SHORT);

        search(1000, Leg.FINISHES);

        assertThat(refusals).hasSize(1000);
        assertThat(looks).isLessThan(5000);
    }

    /** As when the journal that holds one topic's archives is down. */
    @Test
    void searchesThatCouldReadNothingKeepNoOtherOut() {
        search(600, Leg.FAILS_AT_ONCE);

        search(1, Leg.FINISHES);

        assertThat(handedOn).isOne();
    }

    private void search(int count, Leg leg) {
        for (int i = 0; i < count; i++) {
            var write = new ProducedBatch(
                    TOPIC,
                    Route.first(0, 0),
                    new BatchBytes(new byte[0]),
                    -1,
                    RetryContext.NONE,
                    result -> refusals.add(result.outcome()),
                    0);
            var key = new LogSearches.Key(0, 0, producers++, -1);
            searches.await(write, key, Search.class, () -> searchThat(leg), (_, _) -> handedOn++);
            while (!engine.isEmpty()) {
                engine.remove().run();
            }
        }
    }

    private Search searchThat(Leg leg) {
        return new Search() {
            @Override
            public boolean isFinished() {
                looks++;
                return leg == Leg.FINISHES;
            }

            @Override
            public long bytesRead() {
                return leg == Leg.FAILS_AT_ONCE ? 0 : 100;
            }

            @Override
            public CompletableFuture<Void> runLeg(LedJournal led, Executor executor) {
                return leg == Leg.FAILS_AT_ONCE
                        ? CompletableFuture.failedFuture(new IOException("no replica answers"))
                        : CompletableFuture.completedFuture(null);
            }
        };
    }
}
