import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.FetchCollector;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.slf4j.LoggerFactory;

static final int CONSUMERS = 30;
static final int SEARCHES = 200;

Map<String, Object> settings;

/**
 * Stock consumers of all topics whose names end so: BOOTSTRAP ENDING, and then `crowd`, `search`, or a pace in messages a second.
 * Readers go from offset 0 to where the end was as they began, and fail at a gap. It says "ready", and begins at a line of input.
 */
void main(String[] words) throws Exception {
    settings = Map.of("bootstrap.servers", words[0], "auto.offset.reset", "none");
    var all = newConsumer().listTopics().values().stream()
            .flatMap(List::stream)
            .filter(each -> each.topic().endsWith(words[1]))
            .map(each -> new TopicPartition(each.topic(), each.partition()))
            .sorted(Comparator.comparing(TopicPartition::topic))
            .toList();
    IO.println(
            switch (words[2]) {
                case "crowd" -> readTogether(all, CONSUMERS, Double.POSITIVE_INFINITY);
                case "search" -> search(all);
                default -> readTogether(all, 1, Double.parseDouble(words[2]));
            });
    System.exit(0);
}

KafkaConsumer<?, ?> newConsumer() {
    return new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer());
}

/** A consumer retries without a word, but for its log. */
LongAdder countErrorReplies() {
    var count = new LongAdder();
    var counter = new AppenderBase<ILoggingEvent>() {
        @Override
        protected void append(ILoggingEvent event) {
            count.add(event.getMessage().contains("Error in fetch") ? 1 : 0);
        }
    };
    counter.start();
    var log = (Logger) LoggerFactory.getLogger(FetchCollector.class);
    log.setLevel(Level.DEBUG);
    log.setAdditive(false);
    log.addAppender(counter);
    return count;
}

long awaitStart() {
    IO.println("ready");
    IO.readln();
    return System.nanoTime();
}

String readTogether(List<TopicPartition> all, int consumers, double pace) throws Exception {
    var firstNanos = new ConcurrentHashMap<TopicPartition, Long>();
    List<Callable<Long>> readers = new ArrayList<>();
    for (var share : all.stream().gather(Gatherers.windowFixed(Math.ceilDiv(all.size(), consumers))).toList()) {
        var consumer = newConsumer();
        var ends = new HashMap<>(consumer.endOffsets(share));
        ends.values().removeIf(end -> end == 0);
        consumer.assign(ends.keySet());
        ends.keySet().forEach(partition -> consumer.seek(partition, 0));
        readers.add(() -> read(consumer, ends, pace, firstNanos));
    }
    var errors = countErrorReplies();
    long began = awaitStart();
    long messages = 0;
    try (var threads = Executors.newFixedThreadPool(consumers)) {
        for (var reader : threads.invokeAll(readers)) {
            messages += reader.get();
        }
    }
    double[] firsts = firstNanos.values().stream().mapToDouble(nanos -> (nanos - began) / 1e9).sorted().toArray();
    return "%d partitions had their first records after %.1f s (median) to %.1f s, and all %d after %.1f s, with %d error replies"
            .formatted(firsts.length, firsts[firsts.length / 2], firsts[firsts.length - 1], messages, (System.nanoTime() - began) / 1e9, errors.sum());
}

long read(KafkaConsumer<?, ?> consumer, Map<TopicPartition, Long> ends, double pace, Map<TopicPartition, Long> firstNanos) {
    var next = new HashMap<TopicPartition, Long>();
    long began = System.nanoTime();
    long messages = 0;
    while (!ends.isEmpty()) {
        LockSupport.parkNanos(began + (long) (messages / pace * 1e9) - System.nanoTime());
        var records = consumer.poll(Duration.ofMinutes(1));
        if (records.isEmpty()) {
            throw new IllegalStateException("the messages of " + ends.size() + " partitions don't come");
        }
        for (var partition : records.partitions()) {
            firstNanos.computeIfAbsent(partition, _ -> System.nanoTime());
            for (var record : records.records(partition)) {
                if (next.merge(partition, 1L, Long::sum) != record.offset() + 1) {
                    throw new IllegalStateException(partition + " skips to offset " + record.offset());
                }
                messages++;
            }
            if (next.get(partition) >= ends.get(partition)) {
                ends.remove(partition);
                consumer.pause(List.of(partition));
            }
        }
    }
    return messages;
}

/** One after the other, for random times in the life of random partitions. */
String search(List<TopicPartition> all) {
    var consumer = newConsumer();
    var random = new Random(1);
    long oldest = consumer.offsetsForTimes(Map.of(all.getFirst(), 0L)).get(all.getFirst()).timestamp();
    awaitStart();
    double[] millis = new double[SEARCHES];
    for (int i = 0; i < SEARCHES; i++) {
        var partition = all.get(random.nextInt(all.size()));
        long time = random.nextLong(oldest, System.currentTimeMillis());
        long began = System.nanoTime();
        var found = consumer.offsetsForTimes(Map.of(partition, time)).get(partition);
        millis[i] = (System.nanoTime() - began) / 1e6;
        if (found != null && found.timestamp() < time) {
            throw new IllegalStateException(partition + " answers a search for " + time + " with " + found);
        }
    }
    Arrays.sort(millis);
    return "%d searches by time took %.0f ms (median) to %.0f ms".formatted(SEARCHES, millis[SEARCHES / 2], millis[SEARCHES - 1]);
}
