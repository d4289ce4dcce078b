package quire.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LogCacheTest {
    private static final int CAPACITY = 4 << 20;
    private static final int CHUNK = CAPACITY / 16;
    /** Enough that some are certain to have been overtaken in mid-copy, even if the threads share a core. */
    private static final long COPIED_BYTES = 8L << 30;

    /**
     * Each chunk's bytes tell its place in the log. The reader always starts at the oldest, which is the next that the
     * writer reuses.
     */
    @Test
    void aCopyThatTheRingOvertakesIsRefused() {
        var cache = new LogCache(CAPACITY, 0);
        byte[] chunk = new byte[CHUNK];
        Runnable append = () -> {
            Arrays.fill(chunk, markAt(cache.endAddress()));
            cache.append(ByteBuffer.wrap(chunk), cache.endAddress());
        };
        while (cache.oldestAddress() == 0) {
            append.run();
        }
        var done = new AtomicBoolean();
        var writer = CompletableFuture.runAsync(
                () -> {
                    while (!done.get()) {
                        append.run();
                    }
                },
                task -> Thread.ofPlatform().start(task));

        try {
            ByteBuffer copy = ByteBuffer.allocate(CAPACITY / 2);
            for (long copied = 0; copied < COPIED_BYTES; copied += copy.capacity()) {
                long address = cache.oldestAddress();
                if (cache.copy(address, copy.capacity(), copy.clear())) {
                    for (int at = 0; at < copy.capacity(); at += CHUNK / 2) {
                        assertThat(copy.get(at)).isEqualTo(markAt(address + at));
                    }
                } else {
                    assertThat(copy.position()).isZero();
                }
            }
        } finally {
            done.set(true);
            writer.join();
        }
    }

    private static byte markAt(long address) {
        return (byte) (address / CHUNK);
    }
}
