package quire.system.recorder;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import quire.system.Await;
import quire.system.history.Event;
import quire.system.history.Event.CommittedRead;
import quire.system.history.Event.Read;
import quire.system.history.Event.Transaction;
import quire.system.history.Event.TransactionPart;
import quire.system.history.Event.TransactionalOffset;

/**
 * Writes transactions over a topic whose partitions move, and keeps reading what is committed. Some transactions are aborted, some are
 * left to their writer's successor, and some are committed only after their timeout.
 */
final class TransactionalLoad {
    private static final int PARTITIONS = 8;
    private static final Duration READ_LIMIT = Duration.ofSeconds(90);

    private final RecordingSession session;
    private final Admin admin;
    private final Operator operator;
    private final List<TopicPartition> partitions;
    private final boolean isShared;
    private final Random random = new Random();
    private volatile boolean wasSentToAFollower;

    /** By writer, when its last confirmed transaction began. */
    private final Map<String, Long> lastCommits = new ConcurrentHashMap<>();

    /** @param isShared whether the partitions are those of the {@link SharedTopic} */
    TransactionalLoad(
            RecordingSession session,
            Admin admin,
            Operator operator,
            List<TopicPartition> partitions,
            boolean isShared) {
        this.session = session;
        this.admin = admin;
        this.operator = operator;
        this.partitions = partitions;
        this.isShared = isShared;
    }

    static List<TopicPartition> createTopic(Topics topics) {
        return topics.createLasting("ledger", PARTITIONS, Map.of());
    }

    void start(RecordedWorkload workload) {
        for (int i = 0; i < 3; i++) {
            startWriter("java" + i, TransactionalClient.Java::new);
        }
        if (workload.librdkafka) {
            startWriter("librdkafka", TransactionalClient.Librdkafka::new);
        }
        if (workload.librdkafka && isShared) {
            new LibrdkafkaReader(session, partitions).start();
        }
        session.spawn("committed-tail", () -> read("committed-tail", _ -> session.isRunning()));
        session.spawn("committed-backlog", () -> session.every(Duration.ofSeconds(10), this::rereadBacklog));
        if (!workload.noMoves) {
            session.spawn(
                    "ledger-mover",
                    () -> session.every(Duration.ofSeconds(1), () -> operator.moveBlindly(List.of(anyPartition()))));
        }
    }

    boolean hasCommittedSince(long time) {
        return lastCommits.values().stream().allMatch(began -> began > time);
    }

    private void startWriter(String kind, BiFunction<RecordingSession, String, TransactionalClient> clients) {
        String name = partitions.getFirst().topic() + "-" + kind;
        var numbers = new AtomicLong();
        lastCommits.put(name, 0L);
        session.spawn(
                name,
                () -> session.every(Duration.ofMillis(200), () -> {
                    try (TransactionalClient client = clients.apply(session, name)) {
                        client.init();
                        readOffset(name, numbers.get());
                        for (int left = random.nextInt(300); left >= 0 && session.isRunning(); left--) {
                            transact(client, name, numbers.getAndIncrement(), left > 0);
                        }
                    } catch (KafkaException _) {
                        // The next instance settles what this one has left.
                    }
                }));
    }

    private void transact(TransactionalClient client, String name, long number, boolean ends) {
        List<TopicPartition> parts =
                Stream.generate(this::anyPartition).limit(random.nextInt(1, 6)).toList();
        boolean commits = ends && random.nextInt(4) != 0;
        long askedAt = session.now();
        long commitAskedAt = Long.MAX_VALUE;
        boolean confirmed = false;
        try {
            client.write(
                    number,
                    parts.stream()
                            .map(partition -> new TransactionalClient.Part(partition, newKey(commits)))
                            .toList());
            Await.sleep(Duration.ofMillis(
                    random.nextInt(400) == 0
                            ? TransactionalClient.TIMEOUT_MILLIS
                            : random.nextInt(isShared ? 400 : 20)));
            if (ends && !commits) {
                client.end(false);
            } else if (ends) {
                commitAskedAt = session.now();
                client.end(true);
                confirmed = true;
                lastCommits.put(name, askedAt);
            }
        } finally {
            session.history.add(new Transaction(
                    askedAt,
                    session.now(),
                    name,
                    number,
                    parts.stream().map(session::nameOf).toList(),
                    commitAskedAt,
                    confirmed));
        }
    }

    /** Nothing replaces a message that may commit. One that won't has a key of the table, whose value it must not displace. */
    private @Nullable String newKey(boolean commits) {
        if (!isShared) {
            return null;
        }
        return commits ? UUID.randomUUID().toString() : CompactedLoad.anyKey(random);
    }

    private void readOffset(String name, long nextNumber) {
        admin.listConsumerGroupOffsets(
                        name,
                        new ListConsumerGroupOffsetsOptions()
                                .requireStable(true)
                                .timeoutMs(5000))
                .partitionsToOffsetAndMetadata()
                .toCompletionStage()
                .toCompletableFuture()
                .thenAccept(offsets -> {
                    // The client leaves out a partition whose offset isn't stable yet, which looks the same as having
                    // none.
                    if (offsets.get(partitions.getFirst()) instanceof OffsetAndMetadata stable) {
                        session.history.add(new TransactionalOffset(session.now(), name, nextNumber, stable.offset()));
                    }
                })
                .exceptionally(_ -> null)
                .join();
    }

    private void rereadBacklog() {
        long until = session.now() + 2_000_000;
        read(session.uniqueName("committed-backlog"), _ -> session.now() < until);
    }

    /** For when the writers have stopped. What they have left open must time out, so that a reader gets to the very end. */
    void finish() {
        if (isShared && session.namesRacks && !wasSentToAFollower) {
            session.history.mishap("no reader of transactions was ever sent to a follower");
        }
        Map<TopicPartition, Long> ends;
        try (var consumer = session.consumer("ledger-ends", Map.of())) {
            ends = consumer.endOffsets(partitions, READ_LIMIT);
        }
        long deadline = session.now() + READ_LIMIT.toNanos() / 1000;
        read(Read.FINAL_READER, consumer -> {
            List<TopicPartition> unread = partitions.stream()
                    .filter(each -> consumer.position(each, READ_LIMIT) < ends.getOrDefault(each, 0L))
                    .toList();
            if (!unread.isEmpty() && session.now() > deadline) {
                session.history.mishap("a transaction hangs in " + unread);
                return false;
            }
            return !unread.isEmpty();
        });
    }

    private void read(String reader, Predicate<KafkaConsumer<byte[], byte[]>> goesOn) {
        try (var consumer = session.consumer(reader, Map.of("isolation.level", "read_committed"))) {
            consumer.assign(partitions);
            partitions.forEach(partition -> consumer.seek(partition, 0));
            while (goesOn.test(consumer)) {
                var records = consumer.poll(Duration.ofMillis(200));
                if (isShared && !wasSentToAFollower && readsFromAFollower(consumer)) {
                    wasSentToAFollower = true;
                }
                for (TopicPartition partition : records.partitions()) {
                    session.history.add(new CommittedRead(
                            session.now(),
                            reader,
                            session.nameOf(partition),
                            records.records(partition).stream()
                                    .flatMap(record -> partIn(record).stream())
                                    .toList()));
                    if (isShared && reader.equals(Read.FINAL_READER)) {
                        records.records(partition)
                                .forEach(record -> session.history.add(new Event.Job(
                                        session.now(),
                                        session.nameOf(partition),
                                        record.offset(),
                                        RecordedPayloads.checksum(record.value()))));
                    }
                }
            }
        }
    }

    private static boolean readsFromAFollower(KafkaConsumer<?, ?> consumer) {
        return consumer.metrics().values().stream()
                .anyMatch(metric -> metric.metricName().name().equals("preferred-read-replica")
                        && metric.metricValue() instanceof Integer node
                        && node >= 0);
    }

    /** Empty for a message of the table. */
    static Optional<TransactionPart> partIn(ConsumerRecord<byte[], byte[]> record) {
        return CompactedLoad.wrote(record)
                ? Optional.empty()
                : Optional.of(partAt(record.offset(), new String(record.value(), StandardCharsets.UTF_8)));
    }

    static TransactionPart partAt(long offset, String value) {
        String[] words = value.split(" ", 3);
        return new TransactionPart(offset, words[0], Long.parseLong(words[1]), Integer.parseInt(words[2]));
    }

    private TopicPartition anyPartition() {
        return partitions.get(random.nextInt(partitions.size()));
    }
}
