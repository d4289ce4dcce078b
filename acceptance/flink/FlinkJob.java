package shop;

import static shop.Tenant.*;

import java.util.Map;
import java.util.Properties;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** Flink's Kafka source and sink. */
public class FlinkJob {
    public static void main(String[] args) {
        exitAfter(() -> {
            Tenant me = Tenant.from("MY_LOGIN");
            String ports = System.getenv("SPARE_PORTS");
            String job = args[0], in = me.create("trips-" + job, 2), out = me.create("fares-" + job, 2);
            me.send(in, numbered("trip", 100));
            var login = new Properties();
            login.putAll(me.login());
            var flink = StreamExecutionEnvironment.createLocalEnvironment(1, Configuration.fromMap(Map.of(
                    "restart-strategy.type", "none", "jobmanager.bind-host", "127.0.0.1", "taskmanager.bind-host", "127.0.0.1",
                    "taskmanager.host", "127.0.0.1", "rest.address", "127.0.0.1", "rest.bind-address", "127.0.0.1",
                    "rest.bind-port", ports, "blob.server.port", ports)));
            flink.enableCheckpointing(1000);
            var source = KafkaSource.<String>builder().setProperties(login).setTopics(in).setGroupId("flink-" + job)
                    .setBounded(OffsetsInitializer.latest()).setValueOnlyDeserializer(new SimpleStringSchema()).build();
            var sink = KafkaSink.<String>builder().setKafkaProducerConfig(login).setProperty("transaction.timeout.ms", "60000")
                    .setDeliveryGuarantee(DeliveryGuarantee.valueOf(job)).setTransactionalIdPrefix("flink-" + job)
                    .setRecordSerializer(KafkaRecordSerializationSchema.builder().setTopic(out)
                            .setValueSerializationSchema(new SimpleStringSchema()).build()).build();
            flink.fromSource(source, WatermarkStrategy.noWatermarks(), "trips").map(trip -> trip.toUpperCase()).sinkTo(sink);
            flink.execute();
            await("the output", () -> me.values(out).size() >= 100);
            same(numbered("TRIP", 100), me.values(out), "the output");
        });
    }
}
