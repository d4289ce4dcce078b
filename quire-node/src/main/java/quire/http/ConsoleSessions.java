package quire.http;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.Login;
import quire.security.ClientLogin;

/**
 * Logins to this node's console. The page sends its session's token in a header, and never as a cookie, so no other site can have a browser
 * send it. A session keeps its password in memory, to log in to the Kafka port with. Any thread may call it.
 */
final class ConsoleSessions {
    private static final Duration LIFETIME = Duration.ofHours(12);
    private static final int MOST_FOR_A_TENANT = 32;
    private static final int MOST_IN_ALL = 10_000;
    private static final int TOKEN_BYTES = 32;

    /** @param stored as it was when the password was checked */
    record Session(ClientLogin given, Login stored, long startNanos) {}

    private final SecureRandom random = new SecureRandom();
    private final SequencedMap<String, Session> byToken = new LinkedHashMap<>();

    /** The tenant's oldest session gives way first, so that no tenant can end another's. */
    synchronized String open(ClientLogin given, Login stored) {
        List<String> own = byToken.entrySet().stream()
                .filter(each -> each.getValue().stored.tenant().equals(stored.tenant()))
                .map(Map.Entry::getKey)
                .toList();
        if (own.size() >= MOST_FOR_A_TENANT) {
            byToken.remove(own.getFirst());
        } else if (byToken.size() >= MOST_IN_ALL) {
            byToken.pollFirstEntry();
        }
        byte[] secret = new byte[TOKEN_BYTES];
        random.nextBytes(secret);
        String token = HexFormat.of().formatHex(secret);
        byToken.put(token, new Session(given, stored, System.nanoTime()));
        return token;
    }

    synchronized @Nullable Session find(String token) {
        while (!byToken.isEmpty()
                && System.nanoTime() - byToken.firstEntry().getValue().startNanos > LIFETIME.toNanos()) {
            byToken.pollFirstEntry();
        }
        return byToken.get(token);
    }

    synchronized void close(String token) {
        byToken.remove(token);
    }
}
