package quire.kafka.api.fetch;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.broker.EpochEnd;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.model.WatchedFuture;

/**
 * A client may say in which epoch the last message that it fetched was written (KIP-595). If that message has been lost,
 * it gets no records, but is told where to go back to. Stock consumers ask OffsetForLeaderEpoch instead.
 */
final class DivergenceChecks {
    /** Each may search the index. */
    private static final int AT_ONCE = 16;

    /** @param divergence null if the client's history agrees with the partition's, or there is an error */
    record Result(
            FetchPartitionResult partitionResult,
            int leaderEpoch,
            Errors error,
            @Nullable EpochEnd divergence) {}

    private record Check(FetchPartitionResult partitionResult, Location.Here here) {}

    private final PartitionLocator locator;
    private final Queue<Check> waiting = new ArrayDeque<>();
    private final List<CompletableFuture<?>> searches = new ArrayList<>();

    DivergenceChecks(PartitionLocator locator) {
        this.locator = locator;
    }

    void add(FetchPartitionResult result, Location.Here here) {
        waiting.add(new Check(result, here));
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    CompletableFuture<List<Result>> runSome() {
        searches.clear();
        List<CompletableFuture<Result>> results = new ArrayList<>();
        while (results.size() < AT_ONCE && waiting.poll() instanceof Check check) {
            results.add(run(check.partitionResult(), check.here()));
        }
        return WatchedFuture.allOf(results.toArray(CompletableFuture[]::new))
                .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
    }

    void cancel() {
        searches.forEach(search -> search.cancel(false));
    }

    private CompletableFuture<Result> run(FetchPartitionResult result, Location.Here here) {
        int epoch = result.cursor.lastFetchedEpoch;
        long offset = result.cursor.offset;
        int current = here.epoch();
        if (epoch > current) {
            return ifConfirmed(here, new Result(result, current, Errors.OFFSET_OUT_OF_RANGE, null));
        }
        CompletableFuture<EpochEnd> search = here.journal().findEpochEnd(here.topic(), here.route(), epoch);
        searches.add(search);
        return search.thenCompose(end -> offset < here.startOffset() || (end.epoch() == epoch && end.offset() >= offset)
                        ? completedFuture(new Result(result, current, Errors.NONE, null))
                        : ifConfirmed(here, new Result(result, current, Errors.NONE, end)))
                .exceptionally(_ -> new Result(result, current, Errors.KAFKA_STORAGE_ERROR, null));
    }

    /** A deposed leader may be behind its client, and must not make it give up its place. */
    private CompletableFuture<Result> ifConfirmed(Location.Here here, Result result) {
        return here.journal()
                .confirm()
                .thenApply(confirmed -> confirmed && here.isLed() && locator.isStillHere(here)
                        ? result
                        : new Result(
                                result.partitionResult(), result.leaderEpoch(), Errors.NOT_LEADER_OR_FOLLOWER, null));
    }
}
