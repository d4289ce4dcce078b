package quire.system.recorder;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import quire.system.Clients;
import quire.system.TestCluster;
import quire.system.history.History;

/** What all the clients of one recording share. */
final class RecordingSession {
    final String bootstrap;
    final History history;

    private final Map<TopicPartition, Long> acknowledgedEnds = new ConcurrentHashMap<>();
    private final Map<String, String> lives = new ConcurrentHashMap<>();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final AtomicInteger names = new AtomicInteger();

    /** By partition, as some node last said. */
    final Map<String, Integer> leaders = new ConcurrentHashMap<>();

    final boolean namesRacks;
    final AtomicInteger readsFromFollowers = new AtomicInteger();
    private final AtomicInteger consumers = new AtomicInteger();
    private volatile boolean running = true;

    RecordingSession(String bootstrap, History history, boolean namesRacks) {
        this.namesRacks = namesRacks;
        this.bootstrap = bootstrap;
        this.history = history;
    }

    long now() {
        return history.now();
    }

    boolean isRunning() {
        return running;
    }

    /** Runs a client on its own thread. A client that dies is a mishap. */
    Thread spawn(String name, Runnable client) {
        Thread thread = Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                client.run();
            } catch (RuntimeException e) {
                history.mishap(name + " died of " + e + (e.getCause() == null ? "" : " from " + e.getCause()));
            }
        });
        threads.add(thread);
        return thread;
    }

    String uniqueName(String kind) {
        return kind + "-" + names.incrementAndGet();
    }

    /** Repeats a step until the recording stops. */
    void every(Duration period, Runnable step) {
        while (running) {
            long next = System.nanoTime() + period.toNanos();
            step.run();
            LockSupport.parkNanos(next - System.nanoTime());
        }
    }

    void stop(Duration limit) throws InterruptedException {
        running = false;
        long deadline = System.nanoTime() + limit.toNanos();
        for (Thread thread : threads) {
            if (!thread.join(Duration.ofNanos(deadline - System.nanoTime()))) {
                history.mishap(thread.getName() + " was still waiting " + limit.toSeconds() + " s after the end");
            }
        }
    }

    void abandon() {
        running = false;
        threads.forEach(Thread::interrupt);
    }

    /** Returns the name under which the history knows this life of the topic, until the next begins. */
    String beginLife(String topic, int life) {
        String name = topic + "#" + life;
        lives.put(topic, name);
        return name;
    }

    /** The partition's name in the history. */
    String nameOf(TopicPartition partition) {
        return lives.getOrDefault(partition.topic(), partition.topic()) + "-" + partition.partition();
    }

    void acknowledged(TopicPartition partition, long offset) {
        acknowledgedEnds.merge(partition, offset + 1, Math::max);
    }

    long acknowledgedEnd(TopicPartition partition) {
        return acknowledgedEnds.getOrDefault(partition, 0L);
    }

    Map<String, Object> clientSettings(String name) {
        Map<String, Object> settings = Clients.settings(bootstrap);
        settings.put("client.id", name);
        settings.put("enable.metrics.push", false);
        return settings;
    }

    /** A consumer that reports every "out of range", rather than jumping. */
    KafkaConsumer<byte[], byte[]> consumer(String name, Map<String, Object> extraSettings) {
        Map<String, Object> settings = clientSettings(name);
        settings.putAll(Map.of("auto.offset.reset", "none", "enable.auto.commit", false, "max.poll.records", 5000));
        settings.put("allow.auto.create.topics", false);
        if (namesRacks) {
            settings.put("client.rack", TestCluster.rackOf(consumers.incrementAndGet()));
        }
        settings.putAll(extraSettings);
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }
}
