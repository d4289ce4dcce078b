package quire.http.console;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quire.http.ApiException;

/** Lets only a few of the console's requests hold much memory at once, and one for each tenant. Any thread may call it. */
final class LargeReads {
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private final Set<String> readingTenants = ConcurrentHashMap.newKeySet();
    private final Semaphore turns;
    private final String activity;

    /** @param activity what the requests are doing, for a refusal */
    LargeReads(int atOnce, String activity) {
        this.turns = new Semaphore(atOnce, true);
        this.activity = activity;
    }

    /** @param tenant null for an operator */
    Turn turnFor(@Nullable String tenant) {
        return new Turn(tenant);
    }

    /** One request's. It holds nothing until it is taken. */
    final class Turn implements AutoCloseable {
        private final @Nullable String tenant;
        private boolean isQueued;
        private boolean isTaken;

        private Turn(@Nullable String tenant) {
            this.tenant = tenant;
        }

        /** Blocks, or throws an {@link ApiException}. */
        void take() {
            if (!isQueued && tenant != null && !readingTenants.add(tenant)) {
                throw new ApiException(
                        ApiException.TOO_MANY_REQUESTS,
                        "this tenant is " + activity + " through this node already; try again");
            }
            isQueued = true;
            try {
                isTaken = isTaken || turns.tryAcquire(PATIENCE.toSeconds(), TimeUnit.SECONDS);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
            if (!isTaken) {
                throw new ApiException(
                        ApiException.UNAVAILABLE, "too many are " + activity + " through this node; try again");
            }
        }

        @Override
        public void close() {
            if (isTaken) {
                turns.release();
            }
            if (isQueued && tenant != null) {
                readingTenants.remove(tenant);
            }
        }
    }
}
