package quire.broker.history;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Gives tenants their turns at this node's disk. Cancelling a result spares its read. */
public interface ReadScheduler {
    /** What a read from disk costs besides its bytes. */
    int READ_COST = 16 << 10;

    interface Read<T> {
        T run() throws IOException;
    }

    <T> CompletableFuture<T> submit(String tenant, int cost, Read<T> read);

    /** For a consumer that has earned, at its partition's leader, the right not to wait. */
    <T> CompletableFuture<T> submitOnCredit(String tenant, int cost, Read<T> read);
}
