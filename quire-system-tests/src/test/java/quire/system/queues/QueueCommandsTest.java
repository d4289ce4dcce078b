package quire.system.queues;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import java.io.IOException;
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
            Await.until("they are parked", PATIENCE, () -> listed("limited", "PARKED").equals("3"));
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
