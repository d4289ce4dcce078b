package quire.system.queues;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.system.Await;

/** What {@code quire queue} shows of a queue, and does to it. */
class QueueCommandsTest extends TenantWithQueues {
    @Test
    void jobsThatReachTheLimitAreParkedUntilTheyAreRedriven() throws Exception {
        createQueue("limited", "share.delivery.count.limit", "1");
        List<String> jobs = numbered(3);
        jobs.forEach(job -> producer.send(new ProducerRecord<>("limited", job)));

        try (var workers = workers("limited", AcknowledgeType.RELEASE)) {
            workers.awaitAll(jobs);
            Await.until(
                    "they are parked",
                    PATIENCE,
                    () -> listed("limited", "PARKED").equals("3"));
        }
        assertThat(listed("limited", "DROPPED")).isEqualTo("0");

        try (var workers = workers("limited", AcknowledgeType.ACCEPT)) {
            assertThat(quire("redrive limited --dry-run")).contains("Would have redriven 3 parked messages");
            assertThat(quire("redrive limited -n 1")).contains("Redrove 1 parked messages");
            workers.awaitAll(jobs.subList(0, 1));
            assertThat(listed("limited", "PARKED")).isEqualTo("2");

            assertThat(quire("redrive limited")).contains("Redrove 2 parked messages");
            workers.awaitAll(jobs);
            assertThat(workers.values()).isEqualTo(jobs);
        }
    }

    @Test
    void delayedJobsDoNotCountAsWaitingThoughNoWorkerRuns() throws Exception {
        createQueue("later", "share.delayed.delivery.enable", "true");
        producer.send(new ProducerRecord<>("later", "first"));
        try (var workers = workers("later", AcknowledgeType.ACCEPT)) {
            workers.awaitAll(List.of("first"));
        }

        long due = System.currentTimeMillis() + 1_800_000;
        numbered(1000).forEach(job -> producer.send(new ProducerRecord<>("later", null, due, null, job)));
        producer.flush();

        Await.until(
                "all are counted", PATIENCE, () -> listed("later", "DELAYED").equals("1000"));
        assertThat(listed("later", "WAITING")).isEqualTo("0");
    }

    @Test
    void lettersThatWereRedrivenAwaitNoRedrive() throws Exception {
        createQueue("refused-dead");
        createQueue("refused", "errors.deadletterqueue.topic.name", "refused-dead");
        numbered(3).forEach(job -> producer.send(new ProducerRecord<>("refused", job)));
        try (var _ = workers("refused", AcknowledgeType.REJECT)) {
            Await.until(
                    "they are dead", PATIENCE, () -> listed("refused", "DEAD").equals("3"));
        }
        assertThat(quire("describe refused")).contains("Dead letters: 3 so far, and at most 3 to redrive.");

        quire("redrive refused");

        assertThat(quire("describe refused")).contains("Dead letters: 3 so far, and none to redrive.");
    }

    @Test
    void aCreatedQueueKeepsEarlierJobsAndRunsACommandUntilEachSucceedsOrDies(@TempDir Path dir) throws Exception {
        admin.createTopics(List.of(new NewTopic("scripted", 1, (short) 3)))
                .all()
                .get();
        for (String job : List.of("good", "$(touch evaluated)", "flaky")) {
            producer.send(new ProducerRecord<>("scripted", job)).get();
        }
        assertThat(quire("create scripted --lock 10m")).contains("dead letters go to scripted-dead");
        assertThat(listed("scripted", "WAITING")).isEqualTo("3");
        quire("alter scripted --max-deliveries 2 --set share.redelivery.backoff.ms=0s");

        consume(
                "scripted",
                5,
                "cd " + dir
                        + "; job=$(cat); echo \"$job $QUIRE_DELIVERIES\" >>ran; [ \"$job\" = good -o \"$job$QUIRE_DELIVERIES\" = flaky2 ]");

        assertThat(Files.readAllLines(dir.resolve("ran")))
                .containsExactlyInAnyOrder(
                        "good 1", "flaky 1", "flaky 2", "$(touch evaluated) 1", "$(touch evaluated) 2");
        Await.until("one is dead", PATIENCE, () -> listed("scripted", "DEAD").equals("1"));
        assertThat(refusalOf("create scripted")).contains("already exists");
        assertThat(quire("describe scripted")).contains("2 messages accepted");
    }

    @Test
    void aCommandThatOutlastsItsLockKeepsItsJob() throws Exception {
        quire("create slow --lock 15s --max-deliveries 1");
        producer.send(new ProducerRecord<>("slow", "job")).get();

        consume("slow", 1, "sleep 17");

        assertThat(quire("describe slow")).contains("1 messages accepted", "Dead letters: 0 so far");
    }

    @Test
    void aQueueWithAWrongSettingLeavesNothingBehind() throws Exception {
        assertThat(refusalOf("create wrong --lock 2d")).contains("share.record.lock.duration.ms");
        assertThat(refusalOf("create wrong --dead-letter-topic wrong")).contains("would come to it again");
        assertThat(refusalOf("create wrong --dead-letter-topic a/b")).contains("a/b");
        assertThat(refusalOf("alter wrong --lock 1m")).contains("there is no share group wrong");

        assertThat(admin.listTopics().names().get()).noneMatch(name -> name.startsWith("wrong"));
    }

    @Test
    void aGroupWhoseTopicWasMadeAgainGivesNoCountUntilItIsCreatedAgain() throws Exception {
        quire("create remade");
        admin.deleteTopics(List.of("remade")).all().get();
        admin.createTopics(List.of(new NewTopic("remade", 1, (short) 3))).all().get();
        producer.send(new ProducerRecord<>("remade", "job")).get();

        assertThat(listed("remade", "WAITING")).isEqualTo("-");
        assertThat(quire("describe remade")).contains("`quire queue create` again");
        assertThat(quire("describe remade --json")).containsPattern("\"counted\" ?: ?false");

        quire("create remade");

        assertThat(listed("remade", "WAITING")).isEqualTo("1");
    }

    private void consume(String queue, int deliveries, String command) throws IOException {
        cluster.quire(
                        "queue",
                        "consume",
                        queue,
                        "-n",
                        "" + deliveries,
                        "--exec",
                        command,
                        "--client-config",
                        clientConfig().toString())
                .checked();
    }

    private String refusalOf(String arguments) throws IOException {
        var result = cluster.quire(("queue " + arguments + " --client-config " + clientConfig()).split(" "));
        assertThat(result.exitCode()).isNotZero();
        return result.err();
    }

    private StockWorkers workers(String name, AcknowledgeType verdict) {
        Map<String, Object> settings = security.settings(login);
        settings.put("group.id", name);
        return new StockWorkers(1, settings, name, _ -> verdict);
    }

    /** One cell of the group's row in {@code quire queue list}. */
    private String listed(String group, String column) throws IOException {
        List<List<String>> rows = quire("list " + group)
                .lines()
                .map(line -> List.of(line.split(" +")))
                .toList();
        return rows.getLast().get(rows.getFirst().indexOf(column));
    }
}
