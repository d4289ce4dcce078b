package quire.system.upgrade;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import quire.system.Await;
import quire.system.TestCluster;

/** A little of what releases have stored since 0.2.0: transactions, a compacted topic, and a queue with an unfinished job. */
public record FeatureSamples(TestCluster cluster) {
    public static final String PAYMENTS = "shop.payments";
    public static final String PRICES = "shop.prices";
    public static final String TRANSACTIONAL_ID = "shop.till";

    private static final String JOBS = "shop.jobs";
    private static final String WORKERS = "shop.workers";
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration LIMIT = Duration.ofSeconds(90);

    void write() throws ExecutionException, InterruptedException {
        cluster.createTopic(PAYMENTS, 1);
        cluster.createTopic(JOBS, 1);
        var compacted = Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "100");
        cluster.admin()
                .createTopics(List.of(new NewTopic(PRICES, 1, (short) 3).configs(compacted)))
                .all()
                .get();
        try (var producer = producer(Map.of("transactional.id", TRANSACTIONAL_ID))) {
            producer.initTransactions();
            producer.beginTransaction();
            send(producer, PAYMENTS, "aborted");
            producer.abortTransaction();
            producer.beginTransaction();
            send(producer, PAYMENTS, "committed");
            producer.commitTransaction();
        }
        try (var producer = producer(Map.of())) {
            send(producer, PRICES, "replaced", "current");
            send(producer, JOBS, "easy", "hard", "easy");
        }
        Await.until("it is compacted", LIMIT, () -> committedIn(PRICES).size() == 1);
        var fromTheStart =
                new AlterConfigOp(new ConfigEntry("share.auto.offset.reset", "earliest"), AlterConfigOp.OpType.SET);
        cluster.admin()
                .incrementalAlterConfigs(
                        Map.of(new ConfigResource(ConfigResource.Type.GROUP, WORKERS), List.of(fromTheStart)))
                .all()
                .get();
        work(3);
    }

    /** Takes that many jobs, accepts the easy ones, and returns each with its count of deliveries. */
    public List<String> work(int jobs) {
        List<String> taken = new ArrayList<>();
        var settings = settings(Map.of("group.id", WORKERS, "share.acknowledgement.mode", "explicit"));
        try (var worker = new KafkaShareConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            worker.subscribe(List.of(JOBS));
            Await.until("the jobs have come", LIMIT, () -> {
                for (var job : worker.poll(POLL)) {
                    taken.add(job.value() + " " + job.deliveryCount().orElseThrow());
                    worker.acknowledge(
                            job, job.value().equals("easy") ? AcknowledgeType.ACCEPT : AcknowledgeType.RELEASE);
                }
                worker.commitSync();
                return taken.size() >= jobs;
            });
        }
        return taken;
    }

    public List<String> committedIn(String topic) {
        var partition = new TopicPartition(topic, 0);
        List<String> values = new ArrayList<>();
        var settings = settings(Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"));
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            long end = consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L);
            Await.until(topic + " is read", LIMIT, () -> {
                consumer.poll(POLL).forEach(message -> values.add(message.value()));
                return consumer.position(partition) >= end;
            });
        }
        return values;
    }

    private static void send(KafkaProducer<String, String> producer, String topic, String... values)
            throws ExecutionException, InterruptedException {
        for (String value : values) {
            producer.send(new ProducerRecord<>(topic, "key", value)).get();
        }
    }

    private KafkaProducer<String, String> producer(Map<String, Object> own) {
        return new KafkaProducer<>(settings(own), new StringSerializer(), new StringSerializer());
    }

    private Map<String, Object> settings(Map<String, Object> own) {
        Map<String, Object> all = new HashMap<>(own);
        cluster.clientSettings().forEach((name, value) -> all.putIfAbsent(String.valueOf(name), value));
        return all;
    }
}
