package quire.system.queues;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.kafka.api.queue.DeadLetterHeaders;
import quire.system.Await;

/** The letters are written here as a queue would write them. */
class RedriveTest extends TenantWithQueues {
    @Test
    void redrivesThatOverlapWriteEachLetterOnce() throws Exception {
        createQueueWithLetters("race");
        List<String> jobs = numbered(20_000);
        jobs.forEach(job -> producer.send(letter("race", "race", "race", job)));
        producer.flush();
        String[] command = ("queue redrive race --client-config " + clientConfig()).split(" ");

        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, 3).forEach(_ -> threads.execute(() -> cluster.quire(command)));
        }

        assertThat(valuesIn("race")).isEqualTo(jobs);
        assertThat(call("GET", "account/refusals?tenant=acme"))
                .doesNotContain("FENCED_INSTANCE_ID", "UNKNOWN_MEMBER_ID", "ILLEGAL_GENERATION");
    }

    @ParameterizedTest
    @CsvSource({"crash, 0, 0", "expired-copies, 0, 2", "expired-letter, 1, 0", "expired-both, 1, 2"})
    void redriveThatFindsAStepWrittenButNotSavedWritesNothingTwice(String name, int goneLetters, int goneCopies)
            throws Exception {
        createQueueWithLetters(name);
        List<String> jobs = numbered(2);
        jobs.forEach(job -> producer.send(letter(name, name, name, job)));
        producer.flush();
        var letters = new TopicPartition(name + "-dead", 0);
        var halfDone = new OffsetAndMetadata(
                0,
                "redrive %s step=%d,0,2"
                        .formatted(
                                requireNonNull(admin.describeTopics(List.of(letters.topic()))
                                                .allTopicNames()
                                                .get()
                                                .get(letters.topic()))
                                        .topicId(),
                                admin.describeProducers(List.of(letters))
                                        .partitionResult(letters)
                                        .get()
                                        .activeProducers()
                                        .getFirst()
                                        .producerId()));

        admin.alterConsumerGroupOffsets(name + "-redrive", Map.of(letters, halfDone))
                .all()
                .get();
        assertThat(quire("redrive " + name)).contains("Redrove 2 messages");
        assertThat(valuesIn(name)).isEqualTo(jobs);
        var source = new TopicPartition(name, 0);
        admin.deleteRecords(Map.of(
                        letters,
                        RecordsToDelete.beforeOffset(goneLetters),
                        source,
                        RecordsToDelete.beforeOffset(goneCopies)))
                .all()
                .get();

        admin.alterConsumerGroupOffsets(name + "-redrive", Map.of(letters, halfDone))
                .all()
                .get();
        assertThat(quire("redrive " + name)).contains("Redrove " + (2 - goneLetters));

        assertThat(admin.listOffsets(Map.of(source, OffsetSpec.latest()))
                        .partitionResult(source)
                        .get()
                        .offset())
                .isEqualTo(2);
    }

    @Test
    void redriveTakesOnlyItsGroupsCommittedLettersAndKeepsThoseOfAMissingTopic() throws Exception {
        createQueueWithLetters("own");
        for (var each : List.of(
                letter("own", "own", "gone", "kept"),
                letter("own", "test.own", "test.own", "another group's"),
                letter("own", "acme.own", "acme.own", "a third's", DeadLetterHeaders.TENANT),
                letter("own", "own", "own", "aborted", DeadLetterHeaders.ABORTED),
                letter("own", "acme.own", "acme.own", "full"),
                letter("own", "own", "own", "short"))) {
            producer.send(each).get();
        }

        assertThat(quire("redrive own")).contains("Redrove 2 ", "over 2 that", "1 from aborted", "from gone are kept");
        createQueue("gone");
        admin.alterShareGroupOffsets("own", Map.of(new TopicPartition("gone", 0), 0L))
                .all()
                .get();
        assertThat(quire("redrive own")).contains("Redrove 1 ").doesNotContain("kept");

        assertThat(valuesIn("own")).containsExactly("full", "short");
        assertThat(valuesIn("gone")).containsExactly("kept");
    }

    @ParameterizedTest
    @CsvSource({"handed-up, later, true", "handed-down, sooner, false", "lookalike, acme.own, true"})
    void tenantAndOperatorGoOnFromEachOthersKeptLetters(String name, String missing, boolean isTenantFirst)
            throws Exception {
        createQueueWithLetters(name);
        Callable<String> tenant = () -> quire("redrive " + name);
        Callable<String> operator =
                () -> security.quire("queue", "redrive", "acme." + name).checked();
        Callable<String> first = isTenantFirst ? tenant : operator;
        Callable<String> second = isTenantFirst ? operator : tenant;
        producer.send(letter(name, name, missing, "kept")).get();
        assertThat(first.call()).contains("Redrove 0 ", missing + " are kept");
        createQueue(missing);
        admin.alterShareGroupOffsets(name, Map.of(new TopicPartition(missing, 0), 0L))
                .all()
                .get();
        producer.send(letter(name, name, missing, "newer")).get();

        assertThat(second.call()).contains("Redrove 2 ").doesNotContain("kept");
        assertThat(first.call()).contains("Redrove 0 ");

        assertThat(valuesIn(missing)).containsExactly("kept", "newer");
    }

    @Test
    void redriveFitsItsBatchesToTheTopicAndSaysHowFarItGot() throws Exception {
        createQueueWithLetters("tight");
        var topic = new ConfigResource(ConfigResource.Type.TOPIC, "tight");
        admin.incrementalAlterConfigs(Map.of(topic, setting(Map.of("max.message.bytes", "2000"))))
                .all()
                .get();
        List<String> jobs = new ArrayList<>(numbered(500));
        jobs.addAll(List.of("x".repeat(900_000), new BigInteger(40_000, new Random(1)).toString(36), "last"));
        jobs.forEach(job -> producer.send(letter("tight", "tight", "tight", job)));
        producer.flush();

        assertThatThrownBy(() -> quire("redrive tight")).hasMessageContainingAll("after redriving 501 ", "offset 501");
        admin.incrementalAlterConfigs(Map.of(topic, setting(Map.of("max.message.bytes", "20000"))))
                .all()
                .get();
        assertThat(quire("redrive tight")).contains("Redrove 2 ");

        assertThat(valuesIn("tight")).isEqualTo(jobs);
    }

    @Test
    void lettersOfMoreMissingTopicsThanCanBeRememberedStopNoRedrive() throws Exception {
        createQueueWithLetters("many");
        numbered(200).forEach(name -> producer.send(letter("many", "many", name.repeat(4), "old")));
        producer.send(letter("many", "many", "many", "job")).get();

        assertThat(quire("redrive many")).contains("Redrove 1 ", "so those from job-00000");
    }

    @Test
    void consolesRedriveCarriesALetterThatInflatesFar() throws Exception {
        createQueueWithLetters("vast");
        Map<String, Object> settings = security.settings(login);
        settings.putAll(Map.of("compression.type", "zstd", "max.request.size", 30 << 20));
        try (var large = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            large.send(letter("vast", "vast", "vast", "x".repeat(20 << 20))).get();
        }

        assertThat(call("POST", "queue/redrive?name=vast")).contains("\"redriven\":1");

        assertThat(valuesIn("vast")).map(String::length).containsExactly(20 << 20);
    }

    private String call(String method, String path) throws Exception {
        String credentials =
                Base64.getEncoder().encodeToString((login.name() + ":" + login.password()).getBytes(UTF_8));
        var request = HttpRequest.newBuilder(
                        URI.create("https://%s/api/%s".formatted(cluster.node(1).httpAddress(), path)))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .headers("Authorization", "Basic " + credentials, "Content-Type", "application/json")
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().sslContext(security.trust).build()) {
            HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
            return response.body();
        }
    }

    private void createQueueWithLetters(String name) throws Exception {
        createQueue(name + "-dead");
        createQueue(name, "errors.deadletterqueue.topic.name", name + "-dead");
        admin.alterShareGroupOffsets(name, Map.of(new TopicPartition(name, 0), 0L))
                .all()
                .get();
    }

    private static ProducerRecord<String, String> letter(
            String queue, String group, String topic, String value, String... marks) {
        var letter = new ProducerRecord<String, String>(queue + "-dead", value);
        letter.headers()
                .add(DeadLetterHeaders.GROUP, group.getBytes(UTF_8))
                .add(DeadLetterHeaders.TOPIC, topic.getBytes(UTF_8))
                .add(DeadLetterHeaders.PARTITION, "0".getBytes(UTF_8));
        List.of(marks).forEach(mark -> letter.headers().add(mark, new byte[0]));
        return letter;
    }

    private List<String> valuesIn(String topic) {
        var partition = new TopicPartition(topic, 0);
        List<String> values = new ArrayList<>();
        try (var reader =
                new KafkaConsumer<>(security.settings(login), new StringDeserializer(), new StringDeserializer())) {
            reader.assign(List.of(partition));
            reader.seek(partition, 0);
            long end = requireNonNull(reader.endOffsets(List.of(partition)).get(partition));
            Await.until("all has been read", PATIENCE, () -> {
                reader.poll(Duration.ofMillis(100)).forEach(message -> values.add(message.value()));
                return reader.position(partition) == end;
            });
        }
        return values;
    }
}
