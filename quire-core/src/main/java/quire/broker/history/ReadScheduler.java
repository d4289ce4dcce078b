package quire.broker.history;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import quire.model.entry.CommittedBatch;

/** Gives tenants their turns at this node's disk. Cancelling a result spares its read. */
public interface ReadScheduler {
    /** What a read from disk costs besides its bytes. */
    int READ_COST = 16 << 10;

    interface Read<T> {
        T run() throws IOException;
    }

    default <T> CompletableFuture<T> submit(String tenant, int cost, Read<T> read) {
        return submit(tenant, cost, read, _ -> List.of());
    }

    /** @param batchesIn if a result has any, its tenant is charged at most the time that they should take */
    <T> CompletableFuture<T> submit(String tenant, int cost, Read<T> read, Function<T, List<CommittedBatch>> batchesIn);

    /** For a consumer that has earned, at its partition's leader, the right not to wait. */
    <T> CompletableFuture<T> submitOnCredit(String tenant, int cost, Read<T> read);
}
