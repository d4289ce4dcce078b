package quire.sqs;

import java.util.UUID;
import java.util.random.RandomGenerator;

/** Ids of messages and requests. They need only differ, and the JDK's own random UUIDs take a lock. */
final class RandomIds {
    private RandomIds() {}

    /** A UUID of version 4. */
    static String next(RandomGenerator random) {
        return new UUID((random.nextLong() & ~0xF000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE)
                .toString();
    }
}
