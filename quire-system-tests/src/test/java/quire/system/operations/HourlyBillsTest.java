package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.feature.usage.LedgerExtract;
import quire.feature.usage.LedgerHour;
import quire.http.client.ApiClient;
import quire.http.client.BillQuery;
import quire.http.client.HttpAccess;
import quire.http.client.TenantClient;
import quire.model.metadata.Address;
import quire.system.Await;
import quire.system.NodeProcess;
import quire.system.Processes;
import quire.system.ShiftedClocks;
import quire.system.TestCluster;

@Tag("cores:2")
@EnabledIf(
        value = "quire.system.ShiftedClocks#areAvailable",
        disabledReason = "bin/install-checkers installs libfaketime")
class HourlyBillsTest {
    private static final int HOURS = 27;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).set("journals", 1);

    private final ShiftedClocks clocks = new ShiftedClocks(cluster);
    private final Instant first = Instant.now().truncatedTo(ChronoUnit.HOURS).plus(2, ChronoUnit.HOURS);

    @Test
    void moreThanADaysHoursAreArchivedOutlastTheirTenantAndAddUpToTheTotals() throws Exception {
        cluster.quire("tenant", "create", "shop").checked();
        cluster.createTopic("shop.orders", 1);
        List<Long> written = new ArrayList<>();
        try (var producer =
                new KafkaProducer<>(cluster.clientSettings(), new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.send(new ProducerRecord<>("shop.orders", new byte[1000])).get();
            for (int hour = 0; hour < HOURS; hour++) {
                goTo(hour);
                producer.send(new ProducerRecord<>("shop.orders", new byte[1000 + hour]))
                        .get();
                written.add(1070L + hour);
            }
        }
        Await.until("only the archive has the first day", PATIENCE, () -> ledger().firstSerial() > 0);
        goTo(HOURS);
        cluster.quire("tenant", "delete", "shop", "--with-topics").checked();

        List<String> expected = new ArrayList<>(List.of("tenant,hour,bytesIn,bytesOut,requests,storedBytes"));
        long stored = 1070;
        for (int hour = 0; hour < HOURS; hour++) {
            stored += written.get(hour);
            expected.add("shop,%s,%d,0,0,%d".formatted(at(hour), written.get(hour), stored));
        }
        assertThat(usage("--from=" + first, "--to=" + at(HOURS), "--csv")
                        .checked()
                        .lines())
                .isEqualTo(expected);
        assertThat(usage("shop", "--from=" + at(20), "--to=" + at(22), "--csv")
                        .checked()
                        .lines()
                        .skip(1))
                .isEqualTo(expected.subList(21, 23));
        assertThat(usage("--from=" + at(-1000), "--to=" + at(1000), "shop", "--sum", "--json")
                        .checked())
                .contains("\"bytesIn\":" + stored + ",");
        assertThat(usage("--csv").checked()).contains("shop," + stored + ",");
    }

    private Instant at(int hour) {
        return first.plus(hour, ChronoUnit.HOURS);
    }

    private void goTo(int hour) {
        Duration shift = Duration.between(Instant.now(), at(hour).plusSeconds(60));
        cluster.nodes().forEach(node -> clocks.writeShift(node.id(), shift));
        Await.until(
                "the journal has begun hour " + hour,
                PATIENCE,
                () -> ledger().hours().getLast().hour() == LedgerHour.hourOf(at(hour).toEpochMilli()));
    }

    /** Of the journal that has the tenant's partition. */
    private LedgerExtract ledger() throws IOException {
        NodeProcess leader = cluster.leaderOf("shop.orders", 0);
        var node = new ApiClient(new Address(leader.host(), leader.port()), PATIENCE, HttpAccess.OPEN);
        return new TenantClient(node)
                .ledgers(BillQuery.ofTenant("shop", first, at(1))).ledgers().stream()
                        .filter(ledger -> !ledger.balances().isEmpty())
                        .findFirst()
                        .orElseThrow();
    }

    private Processes.Result usage(String... arguments) {
        return cluster.quire(Stream.concat(Stream.of("tenant", "usage"), Stream.of(arguments))
                .toArray(String[]::new));
    }
}
