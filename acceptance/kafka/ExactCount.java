package shop;

import static shop.Tenant.*;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;

/** `count` is an instance of an exactly-once word count. `feed` writes words until the file `stop` appears, and checks the counts. */
public class ExactCount {
    static final String IN = "words", OUT = "counts";
    static final int WORDS = 37;

    public static void main(String[] args) {
        exitAfter(() -> {
            Tenant me = Tenant.from("MY_LOGIN");
            if (args[0].equals("count")) count(me);
            else check(me, feed(me));
        });
    }

    /** Without a cache, every word gives a message with its new count. */
    static void count(Tenant me) throws Exception {
        var builder = new StreamsBuilder();
        builder.<String, String>stream(IN).groupBy((key, word) -> word).count().toStream().mapValues(n -> n.toString()).to(OUT);
        String serde = Serdes.StringSerde.class.getName();
        var streams = new KafkaStreams(builder.build(), new StreamsConfig(me.settings("application.id", "counter",
                "processing.guarantee", "exactly_once_v2", "default.key.serde", serde, "default.value.serde", serde,
                "state.dir", Files.createTempDirectory(Path.of("."), "state"), "statestore.cache.max.bytes", 0,
                "topic.max.compaction.lag.ms", 5000, "session.timeout.ms", 6000, "heartbeat.interval.ms", 1000)));
        streams.setUncaughtExceptionHandler(_ -> StreamThreadExceptionResponse.REPLACE_THREAD);
        streams.start();
        new CountDownLatch(1).await();
    }

    static Map<String, Long> feed(Tenant me) throws Exception {
        Map<String, Long> sent = new HashMap<>();
        try (var producer = me.producer("delivery.timeout.ms", 600_000)) {
            for (int number = 0; !Files.exists(Path.of("stop")); number++) {
                String word = "word-" + number % WORDS;
                producer.send(new ProducerRecord<>(IN, "" + number, word), (_, failure) -> {
                    if (failure != null) fail(failure);
                });
                sent.merge(word, 1L, Long::sum);
                Thread.sleep(2);
            }
        }
        return sent;
    }

    static void check(Tenant me, Map<String, Long> sent) throws Exception {
        await("every word to be counted", () -> {
            Map<String, Long> counted = new HashMap<>();
            for (var update : me.records(OUT)) {
                same(counted.merge(update.key(), 1L, Long::sum), Long.valueOf(update.value()), "the next count of " + update.key());
            }
            return counted.equals(sent);
        });
        System.out.println("Counted exactly: " + sent.values().stream().mapToLong(n -> n).sum());
    }
}
