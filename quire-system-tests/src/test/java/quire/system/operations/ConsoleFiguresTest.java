package quire.system.operations;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.TestCluster;

/** What the console says of topics whose offsets aren't all messages, and of groups that haven't committed everywhere. */
@EnabledIf(value = "quire.system.operations.ConsoleTest#hasBrowser", disabledReason = "needs chromium on the PATH")
class ConsoleFiguresTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3).set("journals", 2);

    private static Browser browser;

    @BeforeAll
    static void openBrowser() throws IOException {
        browser = new Browser();
    }

    @AfterAll
    static void closeBrowser() {
        browser.close();
    }

    @Test
    void theNewestMessagesOfACompactedTopicIncludeThoseBeforeItsGaps() throws Exception {
        var settings = Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "100");
        CLUSTER.admin()
                .createTopics(List.of(new NewTopic("table", 1, (short) 3).configs(settings)))
                .all()
                .get();
        try (var producer = producer(Map.of())) {
            IntStream.range(0, 5000)
                    .forEach(n -> producer.send(new ProducerRecord<>("table", "key" + n, "row " + n + ".")));
            IntStream.range(0, 60_000).forEach(n -> producer.send(new ProducerRecord<>("table", "hot", "update")));
        }
        Await.until(
                "it is cleaned",
                PATIENCE,
                () -> CLUSTER.node(1)
                        .get("/api/topic/messages?name=table&from=5000")
                        .body()
                        .contains("\"examined\":1,"));

        open("topic?name=table");
        browser.awaitText("tbody", "64999\\s+hot.*key4999.*key4951");
        open("topic?name=table&q=row+42.");
        browser.awaitText("main", "key42.*1 shown of 5,001 messages read");
        open("topic?name=table&from=start");
        browser.click(".pager a");
        browser.awaitText("tbody tr", "key50\\s");
    }

    @Test
    void messagesOfAbortedAndOpenTransactionsAreMarked() throws Exception {
        CLUSTER.createTopic("payments", 1);
        try (var producer = producer(Map.of("transactional.id", "payer"))) {
            producer.initTransactions();
            for (String key : List.of("undone", "paid", "pending")) {
                producer.beginTransaction();
                producer.send(new ProducerRecord<>("payments", key, "\0\0\0*")).get();
                if (key.equals("undone")) {
                    producer.abortTransaction();
                } else if (key.equals("paid")) {
                    producer.commitTransaction();
                }
            }

            open("topic?name=payments&from=start");
            browser.awaitText("tbody", "aborted\\s*undone.*\\d\\s+paid.*00 00 00 2a.*undecided\\s*pending");
        }
    }

    @Test
    void aResetOfAllPartitionsMovesThoseWithNoCommitAndCountsOnlyWhatMoves() throws Exception {
        writeTwoToEach("orders", 3);
        CLUSTER.admin()
                .alterConsumerGroupOffsets("billing", Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(1)))
                .all()
                .get();

        open("group?name=billing");
        browser.click("#reset");
        browser.evaluate("document.querySelector('dialog [name=kind]').value = 'end'");
        browser.click("dialog button:not([type])");
        browser.click("dialog .primary");
        browser.awaitText("dialog", "Moved 3 offsets");
        browser.click("dialog button:not([type])");
        browser.awaitText("dialog", "would move 0 offsets");

        open("");
        browser.awaitText(
                "#summary", " " + CLUSTER.admin().listTopics().names().get().size() + " topics · \\d{1,3} partitions");
    }

    @Test
    void aLiveGroupWithNoCommitHasTheSameLagInTheListAsOnItsPage() {
        writeTwoToEach("clicks", 4);
        Map<String, Object> settings = new HashMap<>(CLUSTER.clientSettings());
        settings.putAll(Map.of("group.id", "fresh", "enable.auto.commit", false));
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of("clicks"));
            Await.until(
                    "it has joined",
                    PATIENCE,
                    () -> consumer.poll(Duration.ofMillis(100)).isEmpty()
                            && !consumer.assignment().isEmpty());

            open("groups?q=fresh");
            browser.awaitText("tbody", "fresh\\s+stable\\s+clicks\\s+1\\s+0 \\+ up to 8 with no commit");
            open("group?name=fresh");
            browser.awaitText(".figures", "Lag\\s+0 \\+ up to 8 with no commit");
        }
    }

    @Test
    void theBusiestTenantsIncludeOneThatOnlyReads() {
        writeTwoToEach("library.books", 1);
        var books = new TopicPartition("library.books", 0);
        open("");
        try (var consumer =
                new KafkaConsumer<>(CLUSTER.clientSettings(), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(books));
            Await.until("the console shows the reader", PATIENCE, () -> {
                consumer.seek(books, 0);
                consumer.poll(Duration.ofMillis(100));
                return browser.text("#readers").matches("(?s).*library\\s+[\\d.]+ .?B/s.*");
            });
        }
    }

    @Test
    void aWriterAtItsQuotaIsNamedWithItsPartitionInTheConsoleTheStatusAndTheMetrics() throws Exception {
        CLUSTER.createTopic("flood.logs", 2);
        CLUSTER.quire("tenant", "quota", "flood", "bytes-in=100000").checked();
        open("");
        var isWriting = new AtomicBoolean(true);
        try (var producer = producer(Map.of());
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> writer = threads.submit(() -> {
                while (isWriting.get()) {
                    producer.send(new ProducerRecord<>("flood.logs", 1, "", "x".repeat(20_000)))
                            .get();
                }
                return null;
            });
            try {
                browser.awaitText("#throttled", "flood\\s+\\d+%");
                browser.awaitText("#partitions", "flood.logs-1\\s");
                awaitMatch(
                        () -> CLUSTER.quire("status").out(),
                        "writes +p50 .*top writers +flood .*most throttled +flood \\d+%.*partitions +flood.logs-1 ");
                awaitMatch(
                        () -> CLUSTER.leaderOf("flood.logs", 1).get("/metrics").body(),
                        "cost_per_second\\{partition=\"1\",topic=\"flood.logs\".*throttled_ratio\\{tenant=\"flood\"");
            } finally {
                isWriting.set(false);
            }
            writer.get();
        }
    }

    private static void awaitMatch(Callable<String> text, String pattern) {
        Await.until(pattern, PATIENCE, () -> text.call().matches("(?s).*" + pattern + ".*"));
    }

    private static void writeTwoToEach(String topic, int partitions) {
        CLUSTER.createTopic(topic, partitions);
        try (var producer = producer(Map.of())) {
            IntStream.range(0, 2 * partitions).forEach(n -> producer.send(new ProducerRecord<>(topic, n / 2, "", "")));
        }
    }

    private static KafkaProducer<String, String> producer(Map<String, Object> own) {
        Map<String, Object> settings = new HashMap<>(CLUSTER.clientSettings());
        settings.putAll(own);
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    private static void open(String place) {
        browser.open("http://" + CLUSTER.node(1).httpAddress() + "/#/" + place);
    }
}
