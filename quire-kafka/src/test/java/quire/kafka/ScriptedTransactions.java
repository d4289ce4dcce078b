package quire.kafka;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.protocol.TransactionMessage.Enlisted;

/** Coordinators of transactions that give whatever answers a test has set. */
public final class ScriptedTransactions implements TransactionDesk {
    public volatile Answer answer = Answer.refused(Ruling.UNKNOWN_PRODUCER);
    public volatile List<Answer> listed = List.of();
    public volatile CompletableFuture<Enlisted> enlisted = CompletableFuture.completedFuture(granted(1));
    public volatile Decision decision = Decision.NONE;
    private volatile @Nullable OffsetHost host;

    public static Enlisted granted(long serial) {
        return new Enlisted(0, Ruling.GRANTED, serial, 60_000, Decision.NONE);
    }

    public OffsetHost host() {
        return Objects.requireNonNull(host);
    }

    @Override
    public void attach(OffsetHost attached) {
        host = attached;
    }

    @Override
    public CompletableFuture<Answer> initProducer(ProducerSession producer, int timeoutMillis) {
        return CompletableFuture.completedFuture(answer);
    }

    @Override
    public CompletableFuture<Answer> addPartitions(
            ProducerSession producer, List<Long> partitionIds, long connectedNanos) {
        return CompletableFuture.completedFuture(answer);
    }

    @Override
    public CompletableFuture<Answer> end(ProducerSession producer, boolean commits, boolean endsEpoch, Origin origin) {
        return CompletableFuture.completedFuture(answer);
    }

    @Override
    public CompletableFuture<Answer> describe(String transactionalId) {
        return CompletableFuture.completedFuture(answer);
    }

    @Override
    public CompletableFuture<Optional<List<Answer>>> list(@Nullable String tenant) {
        return CompletableFuture.completedFuture(Optional.of(listed));
    }

    @Override
    public CompletableFuture<Enlisted> enlist(ProducerSession producer, boolean adds, long partitionId) {
        return enlisted;
    }

    @Override
    public CompletableFuture<Decision> askDecision(ProducerSession producer, long serial) {
        return CompletableFuture.completedFuture(decision);
    }
}
