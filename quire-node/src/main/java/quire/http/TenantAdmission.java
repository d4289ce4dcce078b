package quire.http;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quire.model.TokenBucket;

/** Keeps tenants from crowding each other, or operators, off the HTTP port. For the port's thread. */
final class TenantAdmission {
    static final int MOST_AT_ONCE = 32;

    private static final int MOST_FOR_A_TENANT = 6;

    /** These go only to tenants that have no request under way, so that a few slow ones can't take all. */
    private static final int KEPT_FOR_NEWCOMERS = 12;

    /** One request may have every node asked. */
    private static final int REQUESTS_PER_SECOND = 10;

    private static final class Use {
        final TokenBucket rate = new TokenBucket(System.nanoTime());
        int open;
    }

    private final Map<String, Use> byTenant = new HashMap<>();
    private int open;

    /** The request counts until its work has ended and its connection has closed, so that abandoned work and unread answers count too. */
    void admit(String tenant, Channel connection, CompletableFuture<?> work) {
        long now = System.nanoTime();
        byTenant.values()
                .removeIf(
                        use -> use.open == 0 && use.rate.credit(REQUESTS_PER_SECOND, now) > REQUESTS_PER_SECOND - 0.01);
        Use use = byTenant.computeIfAbsent(tenant, _ -> new Use());
        if (open >= MOST_AT_ONCE
                || use.open >= (open < MOST_AT_ONCE - KEPT_FOR_NEWCOMERS ? MOST_FOR_A_TENANT : 1)
                || use.rate.waitMillis(REQUESTS_PER_SECOND, System.nanoTime()) > 0) {
            throw new ApiException(ApiException.TOO_MANY_REQUESTS, "too many requests; try again in a moment");
        }
        use.rate.spend(1, REQUESTS_PER_SECOND, System.nanoTime());
        use.open++;
        open++;
        Runnable release = () -> connection.closeFuture().addListener(_ -> {
            use.open--;
            open--;
        });
        var _ = work.whenComplete((_, _) -> {
            if (connection.eventLoop().inEventLoop()) {
                release.run();
            } else {
                // A loop that has stopped refuses a task quietly, but logs an error for a listener.
                connection.eventLoop().execute(release);
            }
        });
    }
}
