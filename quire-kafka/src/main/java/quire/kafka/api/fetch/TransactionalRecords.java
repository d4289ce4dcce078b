package quire.kafka.api.fetch;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.jspecify.annotations.Nullable;
import quire.kafka.cluster.Location;
import quire.model.entry.Abort;
import quire.model.entry.Aborts;

/** The transactions among one partition's records in a reply to a {@code read_committed} consumer, which itself drops the aborted ones. */
final class TransactionalRecords {
    private final long from;

    /** By producer, where its first batch or marker is. */
    private final Map<Long, Long> firstSeen = new HashMap<>();

    private @Nullable CompletableFuture<Aborts> search;

    /** @param from the first offset that the consumer wants, and that a transaction wrote */
    TransactionalRecords(long from) {
        this.from = from;
    }

    void note(long producerId, long baseOffset) {
        firstSeen.putIfAbsent(producerId, baseOffset);
    }

    /** Once the records are all in hand. */
    CompletableFuture<Aborts> findAborts(Location.Here source, long to) {
        search = source.journal().findAborts(source.topic(), source.route(), from, to, Aborts.Patience.BRIEF);
        return search;
    }

    /** Unless they are, the records must not be sent. */
    boolean areAbortsKnown() {
        return search != null && search.state() == Future.State.SUCCESS;
    }

    /** kafkajs takes up only one for each record that it reads, so they are in the order in which the records show them. */
    List<AbortedTransaction> aborted() {
        return Objects.requireNonNull(search).resultNow().all().stream()
                .sorted(Comparator.comparingLong(this::firstShownAt))
                .map(abort -> new AbortedTransaction()
                        .setProducerId(abort.producerId())
                        .setFirstOffset(abort.firstOffset()))
                .toList();
    }

    private long firstShownAt(Abort abort) {
        return Math.max(abort.firstOffset(), firstSeen.getOrDefault(abort.producerId(), Long.MAX_VALUE));
    }
}
