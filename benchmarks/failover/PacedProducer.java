import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** NODES TOPIC: Java's producer with its defaults. It reads the messages a second, and reports when its input ends. */
void main(String[] arguments) throws InterruptedException {
    long gapMillis = 1000 / Integer.parseInt(IO.readln());
    Thread input = Thread.ofPlatform().start(IO::readln);
    var longestWaitMillis = new AtomicLong();
    var failed = new ConcurrentLinkedQueue<Integer>();
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", arguments[0]), text, text)) {
        for (int sent = 0; input.isAlive(); sent++) {
            int number = sent;
            producer.partitionsFor(arguments[1]);
            long began = System.nanoTime();
            producer.send(new ProducerRecord<>(arguments[1], String.valueOf(number)), (_, failure) -> {
                longestWaitMillis.accumulateAndGet((System.nanoTime() - began) / 1_000_000, Math::max);
                if (failure != null) {
                    failed.add(number);
                }
            });
            Thread.sleep(gapMillis);
        }
    }
    IO.println("{\"longestWaitMillis\": %s, \"failed\": %s}".formatted(longestWaitMillis, failed));
}
