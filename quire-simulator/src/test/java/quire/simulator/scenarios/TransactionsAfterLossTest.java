package quire.simulator.scenarios;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.simulator.TransactionalProducer;
import quire.simulator.TransactionalProducer.Protocol;

class TransactionsAfterLossTest extends LossStory {
    TransactionsAfterLossTest() {
        super(1);
        orders.moveTo(b);
    }

    @Test
    void aTransactionWhoseMarkerWasLostTakesNoBatchOfTheNext() {
        TransactionalProducer till = start("till");
        succeed(till.write(orders, "ordered"));
        Backup withoutTheMarker = backUp(b);
        succeed(till.end(true));
        succeed(till.add(orders));
        spoil(withoutTheMarker);
        accept(b);

        succeed(till.write(orders, "cancelled"));
        cluster.runFor(ofSeconds(15));
        succeed(till.end(false));
        cluster.runFor(ofSeconds(1));

        assertThat(orders.consumeCommitted()).containsExactly("ordered");
    }

    @Test
    void transactionsThatOutlastALossKeepTheirOutcomesHoweverManyAbortsFollow() {
        TransactionalProducer till = start("till");
        TransactionalProducer kiosk = start("kiosk");
        abortOne(till);
        succeed(kiosk.write(orders, "cancelled"));
        succeed(till.write(orders, "ordered"));
        Backup backup = backUp(b);
        write("lost");
        goBackTo(backup);

        succeed(till.write(orders, "paid"));
        succeed(till.end(true));
        succeed(kiosk.end(false));
        IntStream.range(0, 1100).forEach(_ -> abortOne(till));
        cluster.runFor(ofSeconds(1));

        assertThat(orders.consumeCommitted()).containsExactly("ordered", "paid");
    }

    @Test
    void aCommitThatSpansAHoleAmongUnlistedAbortsStaysVisible() {
        TransactionalProducer till = start("till");
        TransactionalProducer kiosk = start("kiosk");
        abortOne(kiosk);
        succeed(kiosk.write(orders, "cancelled"));
        succeed(till.write(orders, "ordered"));
        Backup backup = backUp(b);
        succeed(kiosk.end(false));
        for (int i = 0; i < 1100; i++) {
            succeed(kiosk.write(orders, "cancelled too"));
            abortOne(kiosk);
        }
        orders.moveTo(c);
        succeed(till.write(orders, "paid"));
        succeed(till.end(true));
        cluster.runFor(ofSeconds(1));
        assertThat(orders.consumeCommitted()).containsExactly("ordered", "paid");

        goBackTo(backup);

        assertThat(orders.consumeCommitted()).containsExactly("ordered", "paid");
    }

    @Test
    void aTransactionIsAbortedSoonAfterItsCoordinatorsLoss() {
        TransactionalProducer till = start("till");
        succeed(till.write(orders, "abandoned"));
        write("after");

        spoil(backUp(till.coordinatingJournal().id()));
        cluster.topology().journals().stream().filter(row -> !row.hasLeader()).forEach(row -> accept(row.id()));
        cluster.runFor(ofSeconds(15));

        assertThat(orders.consumeCommitted()).containsExactly("after");
    }

    /** Its coordinator shares no node with the partition. */
    private TransactionalProducer start(String name) {
        TransactionalProducer producer = IntStream.range(0, 100)
                .mapToObj(i -> new TransactionalProducer(cluster, "acme." + name + i, Protocol.OLDER, ofMinutes(15)))
                .filter(each -> each.coordinatingJournal().replicas().stream()
                        .noneMatch(orders.row().replicas()::contains))
                .findFirst()
                .orElseThrow();
        succeed(producer.init());
        return producer;
    }

    private void abortOne(TransactionalProducer producer) {
        succeed(producer.write(orders, "cancelled"));
        succeed(producer.end(false));
    }

    private void succeed(CompletableFuture<Boolean> call) {
        assertThat(cluster.await(call)).isTrue();
    }
}
