import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The stock Java clients, for history.py. Each line of input is a command, and is answered with its rate in MB/s. */
class Backlog {
    static final int MESSAGE_BYTES = 1000;

    public static void main(String[] arguments) throws Exception {
        String bootstrap = arguments[0];
        for (var in = new Scanner(System.in); in.hasNext(); ) {
            System.out.println(switch (in.next()) {
                case "create" -> create(bootstrap, in.next());
                case "write" -> write(bootstrap, in.next(), in.nextInt(), in.nextInt());
                default -> read(bootstrap, new TopicPartition(in.next(), 0));
            });
        }
    }

    static double create(String bootstrap, String topic) throws Exception {
        try (var admin = Admin.create(Map.<String, Object>of("bootstrap.servers", bootstrap))) {
            admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3))).all().get();
        }
        return 0;
    }

    static double write(String bootstrap, String topic, int megabytes, int batchBytes) {
        Map<String, Object> settings = Map.of("bootstrap.servers", bootstrap, "batch.size", batchBytes);
        long began = System.nanoTime();
        long count = megabytes * 1_000_000L / MESSAGE_BYTES;
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (long number = 0; number < count; number++) {
                producer.send(new ProducerRecord<>(topic, ByteBuffer.allocate(MESSAGE_BYTES).putLong(number).array()));
            }
        }
        return rate(count, began);
    }

    /** Times from the first record on, so that connecting doesn't count, and checks that none is missing. */
    static double read(String bootstrap, TopicPartition partition) {
        Map<String, Object> settings = Map.of("bootstrap.servers", bootstrap, "auto.offset.reset", "none");
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(partition));
            long end = consumer.endOffsets(List.of(partition)).get(partition);
            consumer.seek(partition, 0);
            long began = 0;
            for (long next = 0; next < end; ) {
                for (var record : consumer.poll(Duration.ofSeconds(1))) {
                    began = next == 0 ? System.nanoTime() : began;
                    if (ByteBuffer.wrap(record.value()).getLong() != next++) {
                        throw new IllegalStateException("offset " + record.offset() + " holds the wrong message");
                    }
                }
            }
            return rate(end, began);
        }
    }

    static double rate(long messages, long beganNanos) {
        return 1e3 * messages * MESSAGE_BYTES / (System.nanoTime() - beganNanos);
    }
}
