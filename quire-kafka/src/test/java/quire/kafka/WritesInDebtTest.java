package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.PRODUCE_BY_NAME;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.produce;
import static quire.kafka.TestServer.await;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.kafka.compat.ClientSoftware;
import quire.model.metadata.Change;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.Topic;

/** A debt may delay writes, but neither reorder nor lose them. */
class WritesInDebtTest {
    private static final String ORDERS = "acme.orders";
    private static final long SCANT_RATE = 4000;
    private static final Map<Quota, Long> SCANT = Map.of(Quota.BYTES_IN, SCANT_RATE);
    private static final MemoryRecords WORTH_THE_LONGEST_DEBT = batch("x".repeat(100_000));

    @Test
    void javaWithoutIdempotenceKeepsItsOrderThoughTheDebtOutlastsItsTimeout() {
        List<String> values = IntStream.range(0, 5).mapToObj(String::valueOf).toList();
        // Each message is a request of its own. The timeout passes once, since a second time would restore the order.
        Map<String, Object> settings =
                Map.of("enable.idempotence", false, "batch.size", 0, "request.timeout.ms", 12_000);
        try (var node = new TestServer();
                var other = new RawClient(node.port)) {
            Topic orders = node.broker.createTopic(ORDERS, 1);
            limit(node, SCANT);
            try (var producer = node.producer(settings)) {
                producer.partitionsFor(ORDERS);
                Requests.write(other, ORDERS, 0, WORTH_THE_LONGEST_DEBT);
                values.forEach(value -> producer.send(new ProducerRecord<>(ORDERS, value)));
            }

            assertThat(Requests.values(other.call(Requests.fetch(orders, 1), FetchResponseData.class)))
                    .isEqualTo(values);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 8, 9, PRODUCE_BY_NAME})
    void aWriteThatIsLetInEarlyIsOwedOnTopOfTheLongestDebt(int version) throws IOException {
        try (var node = new SecureServer();
                RawClient other = node.connectAs("acme");
                RawClient java = greetAs(ClientSoftware.JAVA_NAME, node)) {
            node.broker.createTopic(ORDERS, 1);
            node.setQuotas("acme", SCANT);
            Requests.write(other, ORDERS, 0, WORTH_THE_LONGEST_DEBT);

            java.send(produce(ORDERS, 0, WORTH_THE_LONGEST_DEBT).setTimeoutMs(300), version);

            assertThat(java.receive(ProduceResponseData.class).throttleTimeMs()).isBetween(30_000, 46_000);
        }
    }

    @Test
    void aClientThatIgnoresItsThrottleTimeIsLetInEarlyOnlySoFar() throws IOException {
        assertThat(isLeftToWaitBeyondTheLargestAdvance()).isTrue();
    }

    private static boolean isLeftToWaitBeyondTheLargestAdvance() throws IOException {
        try (var node = new SecureServer();
                RawClient java = greetAsOlderJava(node)) {
            node.broker.createTopic(ORDERS, 1);
            node.setQuotas("acme", SCANT);
            for (String value : List.of("x".repeat(100_000), "x".repeat(500_000))) {
                java.send(produce(ORDERS, 0, batch(value)).setTimeoutMs(300), PRODUCE_BY_NAME);
                java.receive(ProduceResponseData.class);
            }

            java.send(produce(ORDERS, 0, batch("waits")).setTimeoutMs(300), PRODUCE_BY_NAME);

            return java.staysSilentFor(1000);
        }
    }

    @ParameterizedTest
    @CsvSource({"apache-kafka-java, 0", "librdkafka, -1"})
    void aProducerThatRetriesInOrderIsNotLetInEarly(String software, long producerId) throws IOException {
        try (var node = new SecureServer();
                RawClient client = greetAs(software, node)) {
            node.broker.createTopic(ORDERS, 1);
            node.setQuotas("acme", SCANT);
            Requests.write(client, ORDERS, 0, WORTH_THE_LONGEST_DEBT);
            MemoryRecords records = producerId < 0
                    ? batch("waits")
                    : MemoryRecords.withIdempotentRecords(
                            Compression.NONE, producerId, (short) 0, 0, Requests.records("waits"));

            client.send(produce(ORDERS, 0, records).setTimeoutMs(300), PRODUCE_BY_NAME);

            assertThat(client.staysSilentFor(1000)).isTrue();
        }
    }

    /** Behind a front door, nothing shows that it has timed out. The writes that it sent first would be stored after its retries. */
    @ParameterizedTest
    @ValueSource(strings = {"librdkafka", "ClickHouse"})
    void behindADoorLibrdkafkaIsSentAwayBeforeItsTimeoutIfItsSocketIsFull(String name) {
        try (var node = new TestServer(FrontDoorTest.TRUSTED);
                var client = new RawClient(node.port)) {
            Topic orders = node.broker.createTopic(ORDERS, 1);
            client.write(FrontDoorTest.header("192.0.2.7", 19_000 + InMemoryBroker.NODE));
            fillSocketInDebt(node, client, name, 1500);

            assertThat(client.isClosedByServer()).isTrue();

            limit(node, Map.of());
            await("it has gone", () -> node.stats().connections() == 0);
            assertThat(node.broker.log(orders.partitionId(0)).nextOffset).isOne();
        }
    }

    /** Its hang-up would be seen, and a close costs each of its messages a retry. */
    @Test
    void withoutADoorLibrdkafkaIsLeftToWait() throws IOException {
        try (var node = new TestServer();
                var client = new RawClient(node.port)) {
            node.broker.createTopic(ORDERS, 1);
            fillSocketInDebt(node, client, 1500);

            assertThat(client.staysSilentFor(3000)).isTrue();
        }
    }

    @Test
    @ExpectedToFail(value = "No request carries its socket.timeout.ms", withExceptions = AssertionError.class)
    void behindADoorLibrdkafkaWithALongerSocketTimeoutIsLeftToWait() {
        try (var node = new TestServer(FrontDoorTest.TRUSTED);
                var client = new RawClient(node.port)) {
            node.broker.createTopic(ORDERS, 1);
            client.write(FrontDoorTest.header("192.0.2.7", 19_000 + InMemoryBroker.NODE));
            fillSocketInDebt(node, client, 1500);

            assertThat(client.isClosedByServer()).isFalse();
        }
    }

    /** It has a socket.timeout.ms of 3 s, and the default request.timeout.ms. */
    @Test
    @ExpectedToFail(value = "No request carries its socket.timeout.ms", withExceptions = AssertionError.class)
    void behindADoorLibrdkafkaWithAShorterSocketTimeoutIsSentAwayInTime() throws IOException {
        try (var node = new TestServer(FrontDoorTest.TRUSTED);
                var client = new RawClient(node.port)) {
            node.broker.createTopic(ORDERS, 1);
            client.write(FrontDoorTest.header("192.0.2.7", 19_000 + InMemoryBroker.NODE));
            fillSocketInDebt(node, client, 30_000);

            assertThat(client.staysSilentFor(3000)).isFalse();
        }
    }

    private static void fillSocketInDebt(TestServer node, RawClient client, int timeoutMillis) {
        fillSocketInDebt(node, client, "librdkafka", timeoutMillis);
    }

    private static void fillSocketInDebt(TestServer node, RawClient client, String name, int timeoutMillis) {
        limit(node, SCANT);
        greet(client, name);
        Requests.write(client, ORDERS, 0, WORTH_THE_LONGEST_DEBT);
        byte[] frame = client.frame(produce(ORDERS, 0, WORTH_THE_LONGEST_DEBT).setTimeoutMs(timeoutMillis), 10);
        var _ = CompletableFuture.runAsync(
                () -> IntStream.range(0, 300).forEach(_ -> client.write(frame)), task -> new Thread(task).start());
    }

    @Test
    void aClientThatIsTooOldToKeepToThrottleTimesIsNotLetInEarly() throws IOException {
        try (var node = new SecureServer();
                RawClient client = node.connectAs("acme")) {
            node.broker.createTopic(ORDERS, 1);
            node.setQuotas("acme", SCANT);
            Requests.write(client, ORDERS, 0, WORTH_THE_LONGEST_DEBT);

            client.send(produce(ORDERS, 0, batch("waits")).setTimeoutMs(300), 5);

            assertThat(client.staysSilentFor(1000)).isTrue();
        }
    }

    /** kafkajs would send a copy behind it, and Java 2.3 would reverse its batches. */
    @Test
    void anOldClientThatDoesNotNameItselfIsLetInEarlyToo() throws IOException {
        try (var node = new SecureServer();
                RawClient client = node.connectAs("acme")) {
            node.broker.createTopic(ORDERS, 1);
            node.setQuotas("acme", SCANT);
            Requests.write(client, ORDERS, 0, WORTH_THE_LONGEST_DEBT);

            client.send(produce(ORDERS, 0, WORTH_THE_LONGEST_DEBT).setTimeoutMs(60_000), 7);

            assertThat(client.receive(ProduceResponseData.class).throttleTimeMs())
                    .isGreaterThan(25_000);
        }
    }

    @Test
    @ExpectedToFail(
            value = "Nothing ties a producer's new connection to its old one",
            withExceptions = AssertionError.class)
    void aProducerThatWantsNoRepliesKeepsItsOrderThoughItReconnectsWithWritesUnread() {
        try (var node = new TestServer();
                var old = new RawClient(node.port);
                var fresh = new RawClient(node.port);
                var reader = new RawClient(node.port)) {
            Topic orders = node.broker.createTopic(ORDERS, 1);
            byte[] first = old.frame(produce(ORDERS, 0, batch("first")).setAcks((short) 0), PRODUCE_BY_NAME);
            // The rest stays in the client's own socket, as it does behind a write that waits for a debt.
            old.write(Arrays.copyOf(first, 20));

            fresh.send(produce(ORDERS, 0, batch("second")).setAcks((short) 0), PRODUCE_BY_NAME);
            await("one is stored", () -> node.broker.storedBytes("acme") > 0);
            old.write(Arrays.copyOfRange(first, 20, first.length));
            await("both are stored", () -> node.broker.log(orders.partitionId(0)).nextOffset == 2);

            assertThat(Requests.values(reader.call(Requests.fetch(orders, 0), FetchResponseData.class)))
                    .containsExactly("first", "second");
        }
    }

    @Test
    @ExpectedToFail(value = "An advance is at most 90 seconds' worth", withExceptions = AssertionError.class)
    void olderJavaIsAnsweredWithinItsTimeoutHoweverMuchItHasInFlight() throws IOException {
        assertThat(isLeftToWaitBeyondTheLargestAdvance()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "All that it has in flight is stored in advance", withExceptions = AssertionError.class)
    void olderJavaWithoutIdempotenceKeepsToItsRateOverAMinute() throws IOException {
        try (var node = new SecureServer();
                RawClient java = greetAsOlderJava(node)) {
            node.broker.createTopic(ORDERS, 1);
            node.setQuotas("acme", SCANT);
            long began = System.nanoTime();

            for (int i = 0; i < 5; i++) {
                java.send(produce(ORDERS, 0, batch("x".repeat(70_000))).setTimeoutMs(300), PRODUCE_BY_NAME);
            }
            IntStream.range(0, 5).forEach(_ -> Requests.acknowledgement(java));

            long seconds = Math.max(60, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - began));
            assertThat(node.broker.storedBytes("acme") / seconds).isLessThanOrEqualTo(SCANT_RATE * 11 / 10);
        }
    }

    /** Each message is a request of its own, and takes three times the producer's timeout to pay for. */
    @Test
    void javaWithoutIdempotenceKeepsToItsRateAndItsOrder() {
        int bytes = 12_000;
        List<String> values =
                IntStream.range(0, 6).mapToObj(i -> ("" + i).repeat(bytes)).toList();
        Map<String, Object> settings = Map.of("enable.idempotence", false, "batch.size", 0, "request.timeout.ms", 1000);
        try (var node = new TestServer();
                var reader = new RawClient(node.port)) {
            Topic orders = node.broker.createTopic(ORDERS, 1);
            limit(node, SCANT);
            var mostAhead = new LongAccumulator(Math::max, 0);
            try (var producer = node.producer(settings)) {
                producer.partitionsFor(ORDERS);
                long began = System.nanoTime();
                values.forEach(value -> producer.send(new ProducerRecord<>(ORDERS, value), (_, _) -> {
                    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
                    mostAhead.accumulate(node.broker.storedBytes("acme") - SCANT_RATE * millis / 1000);
                }));
            }

            // A second's worth may be spent at once, and one request may lead into debt.
            assertThat(mostAhead.get()).isLessThan(SCANT_RATE + bytes + 1000);
            assertThat(Requests.values(reader.call(Requests.fetch(orders, 0), FetchResponseData.class)))
                    .isEqualTo(values);
        }
    }

    @Test
    void onlyTheFirstOfJavasWritesIsLetInEarlySinceItsAnswerGivesTheOthersTime() throws IOException {
        try (var node = new SecureServer();
                RawClient other = node.connectAs("acme");
                RawClient java = greetAs(ClientSoftware.JAVA_NAME, node)) {
            Topic orders = node.broker.createTopic(ORDERS, 1);
            node.setQuotas("acme", SCANT);
            Requests.write(other, ORDERS, 0, WORTH_THE_LONGEST_DEBT);

            for (int i = 0; i < 5; i++) {
                java.send(produce(ORDERS, 0, batch("x".repeat(70_000))).setTimeoutMs(1500), PRODUCE_BY_NAME);
            }

            assertThat(java.receive(ProduceResponseData.class).throttleTimeMs()).isGreaterThan(30_000);
            assertThat(java.staysSilentFor(2000)).isTrue();
            assertThat(node.broker.log(orders.partitionId(0)).nextOffset).isEqualTo(2);
        }
    }

    /** As kafka-python does, which looks like kafkajs. */
    @Test
    void aClientThatWritesDuringItsThrottleTimeGetsNoMoreAdvances() throws IOException {
        try (var node = new SecureServer();
                RawClient client = node.connectAs("acme")) {
            node.broker.createTopic(ORDERS, 1);
            node.setQuotas("acme", SCANT);
            // The second may have crossed the first one's answer.
            for (MemoryRecords records : List.of(WORTH_THE_LONGEST_DEBT, batch("in advance"))) {
                client.send(produce(ORDERS, 0, records).setTimeoutMs(30_000), 7);
                client.receive(ProduceResponseData.class);
            }

            client.send(produce(ORDERS, 0, batch("waits")).setTimeoutMs(30_000), 7);

            assertThat(client.staysSilentFor(2500)).isTrue();
        }
    }

    @Test
    void aLightProducerDoesNotRepayAnotherOnesAdvance() throws IOException {
        try (var node = new SecureServer();
                RawClient other = node.connectAs("acme");
                RawClient heavy = greetAsOlderJava(node);
                RawClient light = greetAsOlderJava(node)) {
            node.broker.createTopic(ORDERS, 1);
            node.setQuotas("acme", SCANT);
            Requests.write(other, ORDERS, 0, WORTH_THE_LONGEST_DEBT);
            heavy.send(produce(ORDERS, 0, batch("x".repeat(300_000))).setTimeoutMs(300), PRODUCE_BY_NAME);
            assertThat(heavy.receive(ProduceResponseData.class).throttleTimeMs())
                    .isGreaterThan(90_000);

            light.send(produce(ORDERS, 0, batch("small")).setTimeoutMs(300), PRODUCE_BY_NAME);

            assertThat(light.receive(ProduceResponseData.class).throttleTimeMs())
                    .isBetween(1, 1000);
        }
    }

    /** Or each further producer would bring its tenant another half of the rate. */
    @Test
    void producersThatRepayTogetherShareTheRate() throws IOException {
        try (var node = new SecureServer();
                RawClient other = node.connectAs("acme")) {
            node.broker.createTopic(ORDERS, 1);
            node.setQuotas("acme", SCANT);
            Requests.write(other, ORDERS, 0, WORTH_THE_LONGEST_DEBT);

            for (int repaying = 1; repaying <= 3; repaying++) {
                try (RawClient java = greetAs(ClientSoftware.JAVA_NAME, node)) {
                    java.send(produce(ORDERS, 0, batch("x".repeat(8000))).setTimeoutMs(30), PRODUCE_BY_NAME);
                    assertThat(java.receive(ProduceResponseData.class).throttleTimeMs())
                            .isBetween(repaying * 4000 - 1500, repaying * 4000 + 1000);
                }
            }
        }
    }

    /** A batch that inflates far is checked beside the loop. */
    @ParameterizedTest
    @ValueSource(ints = {10, 500_000})
    void writesThatWantNoReplyWaitOutTheDebtThoughTheirProducerLeaves(int bytes) throws IOException {
        try (var node = new SecureServer()) {
            Topic orders = node.broker.createTopic(ORDERS, 1);
            node.setQuotas("acme", SCANT);
            try (RawClient producer = node.connectAs("acme")) {
                Requests.write(producer, ORDERS, 0, WORTH_THE_LONGEST_DEBT);
                sendThreeWithoutAcks(producer, bytes);
            }
            await("the node has seen it leave", () -> node.server.stats().connections() == 0);
            // It is counted out before its requests are looked at. A login takes several more turns of the same loop.
            node.connectAs("operator").close();
            assertThat(node.broker.log(orders.partitionId(0)).nextOffset).isOne();

            node.setQuotas("acme", Map.of(Quota.BYTES_IN, 200_000L));

            await("all are stored", () -> node.broker.log(orders.partitionId(0)).nextOffset == 4);
        }
    }

    @Test
    void withAuthenticationOffWritesThatWantNoReplyWaitOutTheDebtToo() {
        try (var node = new TestServer();
                var other = new RawClient(node.port)) {
            Topic orders = node.broker.createTopic(ORDERS, 1);
            limit(node, SCANT);
            Requests.write(other, ORDERS, 0, WORTH_THE_LONGEST_DEBT);
            try (var producer = new RawClient(node.port)) {
                producer.ping();
                sendThreeWithoutAcks(producer, 10);
            }
            await("the node has seen it leave", () -> node.stats().connections() == 1);
            assertThat(node.broker.log(orders.partitionId(0)).nextOffset).isOne();

            limit(node, Map.of());

            await("all are stored", () -> node.broker.log(orders.partitionId(0)).nextOffset == 4);
        }
    }

    private static void sendThreeWithoutAcks(RawClient producer, int bytes) {
        var records = MemoryRecords.withRecords(Compression.gzip().build(), Requests.records("x".repeat(bytes)));
        for (int i = 0; i < 3; i++) {
            producer.send(produce(ORDERS, 0, records).setAcks((short) 0), PRODUCE_BY_NAME);
        }
    }

    private static RawClient greetAs(String software, SecureServer node) {
        RawClient client = node.connectAs("acme");
        greet(client, software);
        return client;
    }

    private static void greet(RawClient client, String software) {
        greet(client, software, "4.0");
    }

    private static RawClient greetAsOlderJava(SecureServer node) {
        RawClient client = node.connectAs("acme");
        greet(client, ClientSoftware.JAVA_NAME, "3.7.2");
        return client;
    }

    private static void greet(RawClient client, String software, String release) {
        client.send(new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion(release), 3);
        client.receive(ApiVersionsResponseData.class);
    }

    private static void limit(TestServer node, Map<Quota, Long> quotas) {
        node.broker.change(new Change.PutTenant(new Tenant("acme", List.of(), quotas)));
    }
}
