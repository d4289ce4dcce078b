package quire.simulator.scenarios;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.broker.LedJournal;
import quire.model.entry.Abort;
import quire.model.entry.BatchBytes;
import quire.model.entry.Marker;
import quire.model.entry.Placeholder;
import quire.model.metadata.AdminCommand;
import quire.simulator.Attempt;
import quire.simulator.SimulatedNode;
import quire.simulator.TransactionalProducer;

/** The only copy of a journal has lost files within or at the ends of transactions, and an operator accepts that. */
class DamagedMarkersTest extends OneJournalStory {
    private static final int MORE_THAN_ARE_LISTED = 1100;

    private final TransactionalProducer till = start("acme.till");
    private final List<String> struck = new ArrayList<>();
    private int paddings;

    @Test
    void holesWithinAnAbortedTransactionTakeNoIntactMessages() {
        succeed(till.write(orders, "cancelled"));
        List<String> written = orders.fill(100);
        succeed(till.end(false));
        struck.addAll(List.of(written.get(30), written.get(50)));

        acceptTheLossOfWhatIsStruck();

        assertThat(orders.consumeCommitted())
                .contains(written.getFirst(), written.getLast())
                .doesNotContain("cancelled");
    }

    @Test
    void anAbortGetsItsMarkerBack() {
        transact("ordered", true);
        transactAndStrikeTheMarker("cancelled", false);
        transact("paid", true);
        List<Abort> before = abortMarkers();

        acceptTheLossOfWhatIsStruck();

        assertThat(abortMarkers()).hasSize(1).isEqualTo(before);
        assertThat(committed()).containsExactly("ordered", "paid");
    }

    @Test
    void anUnlistedAbortWithoutItsMarkerStaysHidden() {
        transact("ordered", true);
        transactAndStrikeTheMarker("cancelled", false);
        transact("paid", true);
        // These are longer, so they stay listed in its place.
        for (int i = 0; i < 260; i++) {
            succeed(till.write(orders, "cancelled too"));
            orders.produce(new Attempt.Content(" ", 200, -1, -1)).awaitAcknowledged();
            succeed(till.end(false));
        }
        abortMany();

        acceptTheLossOfWhatIsStruck();

        assertThat(markers()).anyMatch(Placeholder.MAY_HIDE_AN_ABORT::matches);
        assertThat(committed()).containsExactly("ordered", "paid");
    }

    private TransactionalProducer start(String id) {
        var producer = new TransactionalProducer(cluster, id, TransactionalProducer.Protocol.OLDER, ofMinutes(15));
        succeed(producer.init());
        return producer;
    }

    private void succeed(CompletableFuture<Boolean> call) {
        assertThat(cluster.await(call)).isTrue();
    }

    private void transact(String text, boolean commits) {
        succeed(till.write(orders, text));
        succeed(till.end(commits));
    }

    private void abortMany() {
        IntStream.range(0, MORE_THAN_ARE_LISTED).forEach(_ -> transact("cancelled too", false));
        cluster.runFor(ofSeconds(1));
    }

    private void transactAndStrikeTheMarker(String text, boolean commits) {
        succeed(till.write(orders, text));
        struck.add(pad().getLast());
        succeed(till.end(commits));
        cluster.runFor(ofSeconds(1));
        struck.add(pad().getFirst());
    }

    /** More than a file's worth of plain messages. */
    private List<String> pad() {
        List<String> texts = IntStream.range(0, 40)
                .mapToObj(_ -> "%500d.".formatted(paddings++))
                .toList();
        texts.forEach(text -> orders.produce(text).awaitAcknowledged());
        return texts;
    }

    private void acceptTheLossOfWhatIsStruck() {
        cluster.runFor(ofSeconds(10));
        List.of(b, c).forEach(SimulatedNode::wipeDisk);
        a.kill();
        struck.forEach(text -> a.filesHolding(text).forEach(file -> DiskTroubleTest.remove(a, file)));
        cluster.heal();
        cluster.runFor(ofSeconds(20));
        cluster.topology().journals().forEach(row -> cluster.administer(new AdminCommand.AcceptLoss(row.id())));
        cluster.healAndSettle();
    }

    /** Without the padding. */
    private List<String> committed() {
        return orders.consumeCommitted().stream()
                .filter(text -> !text.startsWith(" "))
                .toList();
    }

    private List<Abort> abortMarkers() {
        return markers().stream()
                .filter(marker -> !Marker.in(marker).commits())
                .map(marker -> new Abort(marker.producerId(), 0, marker.baseOffset()))
                .toList();
    }

    private List<BatchBytes> markers() {
        LedJournal led = requireNonNull(orders.ledBy(orders.leader()));
        List<BatchBytes> batches = new ArrayList<>();
        long pieceId = orders.route().pieceId();
        for (long offset = led.startOffset(pieceId);
                offset < led.nextOffset(pieceId);
                offset = batches.getLast().endOffset()) {
            cluster.await(led.read(orders.topic(), orders.route(), offset, 1 << 20))
                    .forEach(read -> batches.add(read.bytes()));
        }
        return batches.stream().filter(BatchBytes::isMarker).toList();
    }
}
