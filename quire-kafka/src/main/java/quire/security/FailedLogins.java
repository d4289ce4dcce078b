package quire.security;

import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.TokenBucket;

/**
 * Limits guessing. Failures count against an address, and more tightly against one login from that address. They never
 * count against a login alone, or a stranger could lock a tenant out.
 */
final class FailedLogins {
    /** In units of which {@link #ALLOWANCE} a second are forgiven: so 2 failures a second, and 20. */
    private static final int COST_TO_LOGIN = 10;

    private static final int COST_TO_ADDRESS = 1;
    private static final int ALLOWANCE = 20;
    private static final int MAX_REMEMBERED = 20_000;

    private record Key(long origin, @Nullable String login) {}

    private final LinkedHashMap<Key, TokenBucket> failures = new LinkedHashMap<>();

    synchronized boolean allows(InetAddress address, String login, long nowNanos) {
        long origin = Logins.networkOf(address);
        return Stream.of(new Key(origin, login), new Key(origin, null))
                .map(failures::get)
                .allMatch(bucket -> bucket == null || bucket.waitMillis(ALLOWANCE, nowNanos) == 0);
    }

    synchronized void record(InetAddress address, String login, long nowNanos) {
        long origin = Logins.networkOf(address);
        charge(new Key(origin, login), COST_TO_LOGIN, nowNanos);
        charge(new Key(origin, null), COST_TO_ADDRESS, nowNanos);
    }

    private void charge(Key key, int cost, long nowNanos) {
        TokenBucket bucket = Objects.requireNonNullElseGet(failures.get(key), () -> new TokenBucket(nowNanos));
        bucket.spend(cost, ALLOWANCE, nowNanos);
        failures.putLast(key, bucket);
        if (failures.size() > MAX_REMEMBERED) {
            failures.pollFirstEntry();
        }
    }
}
