package quire.bench.wire;

import io.netty.channel.EventLoop;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;

/**
 * The slow step of a run's logins. A stock client repeats it for each connection, but on a machine of its own, whereas here hundreds
 * of tenants would queue for one thread. So each is computed once, and a later login only waits for as long as that takes.
 */
public final class SaltedPasswords {
    /** @param salt in Base64 */
    record Recipe(String password, String salt, int iterations) {
        byte[] compute() {
            try {
                return new ScramFormatter(ScramLogin.MECHANISM)
                        .saltedPassword(password, Base64.getDecoder().decode(salt), iterations);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("every JDK has HMAC-SHA-256", e);
            }
        }
    }

    private final Map<Recipe, byte[]> known = new ConcurrentHashMap<>();
    private final AtomicLong leastNanos = new AtomicLong(Long.MAX_VALUE);

    void derive(Recipe recipe, EventLoop loop, Consumer<byte[]> next) {
        if (known.get(recipe) instanceof byte[] salted) {
            loop.schedule(() -> next.accept(salted), leastNanos.get(), TimeUnit.NANOSECONDS);
            return;
        }
        long began = System.nanoTime();
        byte[] salted = recipe.compute();
        leastNanos.accumulateAndGet(System.nanoTime() - began, Math::min);
        known.put(recipe, salted);
        next.accept(salted);
    }
}
