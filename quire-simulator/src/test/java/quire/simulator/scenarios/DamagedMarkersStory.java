package quire.simulator.scenarios;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import quire.broker.LedJournal;
import quire.model.entry.Abort;
import quire.model.entry.BatchBytes;
import quire.model.entry.Marker;
import quire.model.metadata.AdminCommand;
import quire.simulator.Attempt;
import quire.simulator.Blueprint;
import quire.simulator.SimulatedNode;
import quire.simulator.TransactionalProducer;

/** The only copy of a journal loses files within or at the ends of transactions, and an operator accepts that. */
abstract class DamagedMarkersStory extends OneJournalStory {
    private static final int MORE_THAN_ARE_LISTED = 1100;

    final TransactionalProducer till = start("acme.till");
    final List<String> struck = new ArrayList<>();
    private int paddings;

    DamagedMarkersStory(Blueprint sixNodes) {
        super(sixNodes);
    }

    /** It lies between the commits of "ordered" and "paid". */
    void strikeTheMarkerOfAnUnlistedAbort() {
        transact("ordered", true);
        transactAndStrikeTheMarker("cancelled", false);
        transact("paid", true);
        unlistEarlierAborts();
    }

    void unlistEarlierAborts() {
        // These are longer, so they stay listed in its place.
        for (int i = 0; i < 260; i++) {
            succeed(till.write(orders, "cancelled too"));
            orders.produce(new Attempt.Content(" ", 200, -1, -1)).awaitAcknowledged();
            succeed(till.end(false));
        }
        abortMany();
    }

    TransactionalProducer start(String id) {
        var producer = new TransactionalProducer(cluster, id, TransactionalProducer.Protocol.OLDER, ofMinutes(15));
        succeed(producer.init());
        return producer;
    }

    void succeed(CompletableFuture<Boolean> call) {
        assertThat(cluster.await(call)).isTrue();
    }

    void transact(String text, boolean commits) {
        succeed(till.write(orders, text));
        succeed(till.end(commits));
    }

    private void abortMany() {
        IntStream.range(0, MORE_THAN_ARE_LISTED).forEach(_ -> transact("cancelled too", false));
        cluster.runFor(ofSeconds(1));
    }

    void transactAndStrikeTheMarker(String text, boolean commits) {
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

    void acceptTheLossOfWhatIsStruck() {
        loseWhatIsStruck();
        acceptTheLoss();
    }

    void loseWhatIsStruck() {
        cluster.runFor(ofSeconds(10));
        List.of(b, c).forEach(SimulatedNode::wipeDisk);
        a.kill();
        struck.forEach(text -> a.filesHolding(text).forEach(file -> DiskTroubleTest.remove(a, file)));
        cluster.heal();
        cluster.runFor(ofSeconds(20));
    }

    void acceptTheLoss() {
        cluster.topology().journals().forEach(row -> cluster.administer(new AdminCommand.AcceptLoss(row.id())));
        cluster.healAndSettle();
    }

    /** Without the padding. */
    List<String> committed() {
        return orders.consumeCommitted().stream()
                .filter(text -> !text.startsWith(" "))
                .toList();
    }

    List<Abort> abortMarkers() {
        return markers().stream()
                .filter(marker -> !Marker.in(marker).commits())
                .map(marker -> new Abort(marker.producerId(), 0, marker.baseOffset()))
                .toList();
    }

    List<BatchBytes> markers() {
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
