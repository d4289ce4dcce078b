package quire.kafka;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The front end's settings.
 *
 * @param threads event loops
 * @param autoCreateTopics whether a Metadata request may create the topics that it names
 * @param defaultPartitions for a topic whose creator doesn't say
 * @param memoryBytes for writes being served. Replies being sent and fetch sessions may each take as much again, and
 *     other requests half as much.
 * @param idleTimeout closes a connection that asks nothing for this long
 * @param stallTimeout closes a connection that takes this long to finish sending a request, or to read a reply
 * @param restNanos how long a busy event loop rests between turns just now
 */
public record KafkaConfig(
        String bindHost,
        int port,
        int threads,
        boolean autoCreateTopics,
        int defaultPartitions,
        long memoryBytes,
        Duration idleTimeout,
        Duration stallTimeout,
        LongSupplier restNanos) {

    public static KafkaConfig defaults(String bindHost, int port) {
        Runtime runtime = Runtime.getRuntime();
        int threads = Math.clamp(runtime.availableProcessors() / 2, 1, 4);
        long memoryBytes = Math.min(runtime.maxMemory() / 12, 512 << 20);
        return new KafkaConfig(
                bindHost,
                port,
                threads,
                false,
                1,
                memoryBytes,
                Duration.ofMinutes(10),
                Duration.ofSeconds(30),
                () -> 0);
    }

    public KafkaConfig withThreads(int count) {
        return new KafkaConfig(
                bindHost,
                port,
                count,
                autoCreateTopics,
                defaultPartitions,
                memoryBytes,
                idleTimeout,
                stallTimeout,
                restNanos);
    }

    public KafkaConfig withTopicDefaults(boolean autoCreate, int partitions) {
        return new KafkaConfig(
                bindHost, port, threads, autoCreate, partitions, memoryBytes, idleTimeout, stallTimeout, restNanos);
    }

    public KafkaConfig withMemoryBytes(long bytes) {
        return new KafkaConfig(
                bindHost,
                port,
                threads,
                autoCreateTopics,
                defaultPartitions,
                bytes,
                idleTimeout,
                stallTimeout,
                restNanos);
    }

    public KafkaConfig withTimeouts(Duration idle, Duration stall) {
        return new KafkaConfig(
                bindHost, port, threads, autoCreateTopics, defaultPartitions, memoryBytes, idle, stall, restNanos);
    }

    public KafkaConfig withPace(LongSupplier rest) {
        return new KafkaConfig(
                bindHost,
                port,
                threads,
                autoCreateTopics,
                defaultPartitions,
                memoryBytes,
                idleTimeout,
                stallTimeout,
                rest);
    }
}
