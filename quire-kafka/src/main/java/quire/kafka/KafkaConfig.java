package quire.kafka;

import java.time.Duration;
import quire.pacing.Pace;

/** The front end's settings. */
public record KafkaConfig(
        String bindHost, int port, Loops loops, NewTopics newTopics, Limits limits, FrontDoor frontDoor) {
    /** Without a front door. */
    public KafkaConfig(String bindHost, int port, Loops loops, NewTopics newTopics, Limits limits) {
        this(bindHost, port, loops, newTopics, limits, FrontDoor.NONE);
    }

    public record Loops(int count, Pace pace) {
        /** It never rests. */
        public static Loops single() {
            return new Loops(1, Pace.NO_RESTS);
        }
    }

    /**
     * @param autoCreate whether a Metadata request may create the topics that it names
     * @param partitions for a topic whose creator doesn't say
     */
    public record NewTopics(boolean autoCreate, int partitions) {}

    /**
     * @param memoryBytes for writes being served. Replies being sent may take as much again, and other requests and reads from disk half as much each.
     * @param sessionBytes for fetch sessions. It has no ceiling, since every partition that is being read needs some.
     * @param idleTimeout closes a connection that asks nothing for this long
     * @param stallTimeout closes a connection that takes this long to finish sending a request, or to read a reply
     */
    public record Limits(long memoryBytes, long sessionBytes, Duration idleTimeout, Duration stallTimeout) {
        private static final long SHARED_BYTES = Runtime.getRuntime().maxMemory() / 4;
        private static final long USUAL_BYTES = Math.min(SHARED_BYTES / 3, 512 << 20);

        public static final Limits USUAL =
                new Limits(USUAL_BYTES, SHARED_BYTES - 2 * USUAL_BYTES, Duration.ofMinutes(10), Duration.ofSeconds(30));

        /** With as much for fetch sessions as for writes. */
        public Limits(long memoryBytes, Duration idleTimeout, Duration stallTimeout) {
            this(memoryBytes, memoryBytes, idleTimeout, stallTimeout);
        }
    }
}
