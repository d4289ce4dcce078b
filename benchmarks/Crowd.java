import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

static final int CONSUMERS = 30;

/** Stock consumers read all partitions from offset 0 at the same moment, and fail at a gap. It times each partition's first record. */
void main(String[] bootstrap) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", bootstrap[0], "auto.offset.reset", "none");
    var consumers = Stream.generate(() -> new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer()))
            .limit(CONSUMERS)
            .toList();
    var all = consumers.getFirst().listTopics().values().stream()
            .flatMap(List::stream)
            .filter(each -> !each.topic().startsWith("__"))
            .map(each -> new TopicPartition(each.topic(), each.partition()))
            .sorted(Comparator.comparing(TopicPartition::topic))
            .toList();
    var shares = all.stream().gather(Gatherers.windowFixed(Math.ceilDiv(all.size(), CONSUMERS))).toList();
    var firstNanos = new ConcurrentHashMap<TopicPartition, Long>();
    List<Callable<Long>> readers = new ArrayList<>();
    for (var share : shares) {
        var consumer = consumers.get(readers.size());
        consumer.assign(share);
        share.forEach(partition -> consumer.seek(partition, 0));
        long goal = consumer.endOffsets(share).values().stream().mapToLong(end -> end).sum();
        readers.add(() -> read(consumer, goal, firstNanos));
    }
    long began = System.nanoTime();
    long messages = 0;
    try (var threads = Executors.newFixedThreadPool(CONSUMERS)) {
        for (var reader : threads.invokeAll(readers)) {
            messages += reader.get();
        }
    }
    double[] firsts = firstNanos.values().stream().mapToDouble(nanos -> (nanos - began) / 1e9).sorted().toArray();
    IO.println("%d partitions had their first records after %.1f s (median) to %.1f s, and all %d after %.1f s"
            .formatted(firsts.length, firsts[firsts.length / 2], firsts[firsts.length - 1], messages, (System.nanoTime() - began) / 1e9));
    System.exit(0);
}

long read(KafkaConsumer<?, ?> consumer, long goal, Map<TopicPartition, Long> firstNanos) {
    var next = new HashMap<TopicPartition, Long>();
    for (long messages = 0; messages < goal; ) {
        var records = consumer.poll(Duration.ofMinutes(1));
        if (records.isEmpty()) {
            throw new IllegalStateException((goal - messages) + " messages don't come");
        }
        for (var record : records) {
            var partition = new TopicPartition(record.topic(), record.partition());
            firstNanos.computeIfAbsent(partition, _ -> System.nanoTime());
            if (next.merge(partition, 1L, Long::sum) != record.offset() + 1) {
                throw new IllegalStateException(partition + " skips to offset " + record.offset());
            }
            messages++;
        }
    }
    return goal;
}
