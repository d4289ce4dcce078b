import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

// The clients of benchmarks/racks/run. Node N is in rack N % 3, and the consumer in rack R reads every third partition.
// A message is its number in its partition, the time at which it was sent, and the same filling.

static final String TOPIC = "racks.events";
static final int RACKS = 3;
static final int HEAD_BYTES = 2 * Long.BYTES;

final Map<String, Object> cluster = Map.of("bootstrap.servers", System.getProperty("bootstrap"));
final int partitions = Integer.getInteger("partitions");
final long rate = Long.getLong("rate");
final byte[] filling = "0123456789".repeat(100).getBytes();
final Recorder delayMicros = new Recorder(3);
final AtomicLong read = new AtomicLong();
final AtomicLong wrong = new AtomicLong();
final List<KafkaConsumer<byte[], byte[]>> consumers = new ArrayList<>();
long sent;

void main() throws Exception {
    try (Admin admin = Admin.create(cluster)) {
        admin.createTopics(List.of(new NewTopic(TOPIC, partitions, (short) 3))).all().get();
    }
    IntStream.range(0, RACKS).forEach(this::startConsumer);
    var settings = new HashMap<>(cluster);
    settings.put("batch.size", 256 << 10);
    var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    produce(producer, Integer.getInteger("warmup"));

    delayMicros.reset();
    double near = -bytesRead(true);
    double far = -bytesRead(false);
    double cpu = -cpuSeconds();
    int seconds = Integer.getInteger("seconds");
    produce(producer, seconds);
    var delays = delayMicros.getIntervalHistogram();
    near += bytesRead(true);
    far += bytesRead(false);
    cpu += cpuSeconds();

    producer.close();
    for (int waits = 0; waits < 600 && read.get() < sent; waits++) {
        Thread.sleep(100);
    }
    System.out.printf(
            Locale.ROOT,
            "{\"percentAcrossRacks\": %.2f, \"p50Ms\": %.1f, \"p99Ms\": %.1f, \"nodeCores\": %.2f, \"read\": %d,"
                    + " \"missing\": %d, \"wrong\": %d}%n",
            100 * far / (near + far),
            delays.getValueAtPercentile(50) / 1e3,
            delays.getValueAtPercentile(99) / 1e3,
            cpu / seconds,
            read.get(),
            Math.max(0, sent - read.get()),
            wrong.get());
}

void produce(KafkaProducer<byte[], byte[]> producer, int seconds) {
    long start = System.nanoTime();
    for (long count = 0; count < rate * seconds; count++, sent++) {
        LockSupport.parkNanos(start + count * 1_000_000_000 / rate - System.nanoTime());
        var value = ByteBuffer.wrap(filling.clone()).putLong(sent / partitions).putLong(System.nanoTime());
        producer.send(new ProducerRecord<>(TOPIC, (int) (sent % partitions), null, value.array()));
    }
}

void startConsumer(int rack) {
    var settings = new HashMap<>(cluster);
    settings.put("client.rack", Boolean.getBoolean("namesRacks") ? "rack" + rack : "");
    settings.put("auto.offset.reset", "earliest");
    var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.assign(IntStream.iterate(rack, index -> index < partitions, index -> index + RACKS)
            .mapToObj(index -> new TopicPartition(TOPIC, index))
            .toList());
    consumers.add(consumer);
    Thread.ofPlatform().daemon().start(() -> consume(consumer));
}

void consume(KafkaConsumer<byte[], byte[]> consumer) {
    long[] next = new long[partitions];
    while (true) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
            var value = ByteBuffer.wrap(record.value());
            boolean isInOrder = value.getLong() == next[record.partition()]++;
            delayMicros.recordValue((System.nanoTime() - value.getLong()) / 1000);
            if (!isInOrder || !value.equals(ByteBuffer.wrap(filling).position(HEAD_BYTES))) {
                wrong.incrementAndGet();
            }
            read.incrementAndGet();
        }
    }
}

/** By the consumers' own counts for each node. */
double bytesRead(boolean inOwnRack) {
    double bytes = 0;
    for (int rack = 0; rack < RACKS; rack++) {
        for (var metric : consumers.get(rack).metrics().values()) {
            if (metric.metricName().name().equals("incoming-byte-total")
                    && metric.metricName().tags().get("node-id") instanceof String node
                    && (Integer.parseInt(node.substring("node-".length())) % RACKS == rack) == inOwnRack) {
                bytes += (double) metric.metricValue();
            }
        }
    }
    return bytes;
}

double cpuSeconds() {
    return Stream.of(System.getProperty("pids").split(","))
            .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
            .mapToDouble(node -> node.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
            .sum();
}
