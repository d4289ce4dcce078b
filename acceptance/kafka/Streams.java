package shop;

import static shop.Tenant.*;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.*;

/** Kafka Streams applications. The argument names one. */
public class Streams {
    static Tenant me;
    static String application, in, out;

    public static void main(String[] args) {
        exitAfter(() -> {
            me = Tenant.from("MY_LOGIN");
            application = args[0];
            in = me.create(application + "-input", 2);
            out = me.create(application + "-output", 2);
            switch (application) {
                case "stateless" -> shout(s -> s);
                case "repartition" -> shout(s -> s.selectKey((key, value) -> value).repartition());
                case "window" -> shout(s -> s.groupByKey().windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofDays(1)))
                        .reduce((old, latest) -> latest).toStream((window, value) -> window.key()));
                case "table", "eos" -> count();
                default -> throw new IllegalArgumentException(application);
            }
        });
    }

    static void shout(UnaryOperator<KStream<String, String>> first) throws Exception {
        me.send(in, numbered("word", 100));
        start(s -> first.apply(s).mapValues(value -> value.toUpperCase()));
        await("the output", () -> me.values(out).size() >= 100);
        same(numbered("WORD", 100), me.values(out), "the output");
    }

    /** The second instance has no local state, so it must restore its counts from the changelog. */
    static void count() throws Exception {
        for (String total : List.of("10", "20")) {
            me.send(in, numbered("word", 100));
            try (var _ = start(s -> s.groupByKey().count().toStream().mapValues(n -> n.toString()))) {
                await("counts of " + total, () -> List.copyOf(me.table(out).values()).equals(Collections.nCopies(10, total)));
            }
        }
    }

    static KafkaStreams start(UnaryOperator<KStream<String, String>> steps) throws Exception {
        var builder = new StreamsBuilder();
        steps.apply(builder.stream(in)).to(out);
        String serde = Serdes.StringSerde.class.getName();
        var streams = new KafkaStreams(builder.build(), new StreamsConfig(me.settings("application.id", application + "-app",
                "processing.guarantee", application.equals("eos") ? "exactly_once_v2" : "at_least_once",
                "default.key.serde", serde, "default.value.serde", serde,
                "state.dir", Files.createTempDirectory(Path.of("."), "state"), "commit.interval.ms", 200,
                "statestore.cache.max.bytes", 0, "session.timeout.ms", 6000, "heartbeat.interval.ms", 1000)));
        streams.setUncaughtExceptionHandler(e -> {
            fail(e);
            return null;
        });
        streams.start();
        return streams;
    }
}
