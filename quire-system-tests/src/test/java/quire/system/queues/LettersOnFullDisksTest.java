package quire.system.queues;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import quire.system.Await;

class LettersOnFullDisksTest extends TenantWithQueues {
    private static final String JOB = "x".repeat(50_000);

    LettersOnFullDisksTest() {
        super(Map.of("disk.max.bytes", 400 << 20));
    }

    @Test
    void retentionFreesABacklogThatHasFilledTheDisksAndEachRejectedJobGetsItsLetter() throws Exception {
        createQueue("failed");
        createQueue("jobs", "errors.deadletterqueue.topic.name", "failed");
        fillTheDisks();
        long jobs = offset("jobs", OffsetSpec.latest());
        rejectEveryFourth(jobs);
        assertThat(quire("describe jobs")).contains("the disks are full");

        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, "jobs"), setting(Map.of("retention.ms", "1000"))))
                .all()
                .get();

        Await.until("the backlog has gone", PATIENCE, () -> offset("jobs", OffsetSpec.earliest()) == jobs);
        assertThat(offset("failed", OffsetSpec.latest())).isGreaterThanOrEqualTo(Math.ceilDiv(jobs, 4));
        producer.send(new ProducerRecord<>("jobs", JOB)).get();
    }

    private void fillTheDisks() throws InterruptedException {
        Map<String, Object> settings = security.settings(login);
        settings.putAll(Map.of("delivery.timeout.ms", 8000, "request.timeout.ms", 7000));
        try (var filler = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            while (true) {
                for (Future<RecordMetadata> sent : IntStream.range(0, 20)
                        .mapToObj(_ -> filler.send(new ProducerRecord<>("jobs", JOB)))
                        .toList()) {
                    sent.get();
                }
            }
        } catch (ExecutionException _) {
            // The disks refuse it.
        }
    }

    private void rejectEveryFourth(long jobs) {
        Map<String, Object> settings = security.settings(login);
        settings.put("group.id", "jobs");
        Set<Long> seen = new HashSet<>();
        try (var worker = StockWorkers.subscribe(settings, "jobs")) {
            Await.until("every job has had its verdict", PATIENCE.multipliedBy(2), () -> {
                for (int polls = 0; polls < 20; polls++) {
                    for (var job : worker.poll(Duration.ofMillis(50))) {
                        seen.add(job.offset());
                        worker.acknowledge(
                                job, job.offset() % 4 == 0 ? AcknowledgeType.REJECT : AcknowledgeType.ACCEPT);
                    }
                }
                return seen.size() == jobs;
            });
        }
    }

    private long offset(String topic, OffsetSpec which) throws Exception {
        var partition = new TopicPartition(topic, 0);
        return admin.listOffsets(Map.of(partition, which))
                .partitionResult(partition)
                .get()
                .offset();
    }
}
