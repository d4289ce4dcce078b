package quire.system.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** {@code produce|consume TOPIC [SETTING=VALUE]...} See {@link StockClient} for what it reads and prints. */
final class JavaClient {
    private JavaClient() {}

    public static void main(String[] arguments) throws InterruptedException, ExecutionException {
        Map<String, Object> settings = new HashMap<>();
        for (String pair : List.of(arguments).subList(2, arguments.length)) {
            settings.put(pair.substring(0, pair.indexOf('=')), pair.substring(pair.indexOf('=') + 1));
        }
        if (arguments[0].equals("produce")) {
            produce(arguments[1], settings);
        } else {
            consume(arguments[1], settings);
        }
    }

    private static void produce(String topic, Map<String, Object> settings)
            throws InterruptedException, ExecutionException {
        settings.put("compression.type", "lz4");
        List<Future<?>> acknowledgements = new ArrayList<>();
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().forEach(line -> {
                String[] keyAndValue = line.split("\t");
                var record = new ProducerRecord<>(topic, keyAndValue[0], keyAndValue[1]);
                record.headers().add("origin", "test".getBytes(UTF_8));
                acknowledgements.add(producer.send(record));
            });
        }
        for (Future<?> acknowledgement : acknowledgements) {
            acknowledgement.get();
        }
    }

    private static void consume(String topic, Map<String, Object> settings) {
        settings.put("group.id", topic);
        settings.put("auto.offset.reset", "earliest");
        Semaphore stop = new Semaphore(0);
        Semaphore stopped = new Semaphore(0);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stop.release();
            stopped.acquireUninterruptibly();
        }));
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic));
            while (!stop.tryAcquire()) {
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
                    Header header = record.headers().iterator().next();
                    System.out.printf(
                            "%s:%s\t%s\t%s%n",
                            header.key(), new String(header.value(), UTF_8), record.key(), record.value());
                }
            }
        } finally {
            stopped.release();
        }
    }
}
