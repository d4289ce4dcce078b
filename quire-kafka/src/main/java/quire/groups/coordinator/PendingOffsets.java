package quire.groups.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.ProducerSession;

/**
 * The offsets of a shard's open transactions. Kafka's library knows nothing of them until they commit, and then writes them as it
 * does any others. Of two commits for a partition, the one that reached the shard later wins, whichever's transaction ends first.
 *
 * <p>For the scheduler's thread.
 */
final class PendingOffsets {
    private static final int ENDS_REMEMBERED = 256;

    /** One transaction's offsets here. */
    static final class Transaction {
        final ProducerSession producer;
        final long serial;
        private final Map<OffsetCommitKey, PendingOffset> offsets = new TreeMap<>(BY_PARTITION);
        private long heardOfNanos = System.nanoTime();

        private Transaction(PendingOffset first) {
            producer = first.producer();
            serial = first.serial();
        }
    }

    private record Ended(long serial, long nanos) {}

    private static final Comparator<OffsetCommitKey> BY_PARTITION = Comparator.comparing(OffsetCommitKey::group)
            .thenComparing(OffsetCommitKey::topic)
            .thenComparingInt(OffsetCommitKey::partition);

    private final Map<Long, Transaction> byProducer = new HashMap<>();
    private final NavigableMap<OffsetCommitKey, List<PendingOffset>> byPartition = new TreeMap<>(BY_PARTITION);

    /** By producer id, oldest first. It has every end that has arrived since {@link #remembersSinceNanos}. */
    private final LinkedHashMap<Long, Ended> ends = new LinkedHashMap<>();

    private long remembersSinceNanos = System.nanoTime();

    /** False if the transaction's end may have overtaken the permit, or the producer's last one hasn't ended here yet. */
    boolean honours(CommitPermit permit) {
        long producerId = permit.producer().producerId();
        return permit.askedNanos() - remembersSinceNanos > 0
                && !(ends.get(producerId) instanceof Ended last && last.serial >= permit.serial())
                && !(byProducer.get(producerId) instanceof Transaction open && open.serial != permit.serial());
    }

    /** From now on, nothing is added to the transaction. */
    void close(Decision decision) {
        long serial = ends.get(decision.producerId()) instanceof Ended last
                ? Math.max(last.serial, decision.serial())
                : decision.serial();
        ends.putLast(decision.producerId(), new Ended(serial, System.nanoTime()));
        if (ends.size() > ENDS_REMEMBERED) {
            remembersSinceNanos = ends.pollFirstEntry().getValue().nanos;
        }
    }

    void add(PendingOffset offset) {
        Transaction open = byProducer.computeIfAbsent(offset.producer().producerId(), _ -> new Transaction(offset));
        List<PendingOffset> rivals = byPartition.computeIfAbsent(offset.key(), _ -> new ArrayList<>(1));
        rivals.remove(open.offsets.put(offset.key(), offset));
        rivals.add(offset);
    }

    Stream<PendingOffset> of(Decision decision) {
        return byProducer.get(decision.producerId()) instanceof Transaction open && open.serial == decision.serial()
                ? open.offsets.values().stream()
                : Stream.empty();
    }

    Stream<PendingOffset> of(OffsetCommitKey partition) {
        return byPartition.getOrDefault(partition, List.of()).stream();
    }

    Stream<PendingOffset> ofGroup(String groupId) {
        var first = new OffsetCommitKey().setGroup(groupId);
        var nextGroups = new OffsetCommitKey().setGroup(groupId + "\0");
        return byPartition.subMap(first, nextGroups).values().stream().flatMap(List::stream);
    }

    Stream<PendingOffset> all() {
        return byPartition.values().stream().flatMap(List::stream);
    }

    /** Returns their tombstones, in the same order. */
    List<SimpleRecord> remove(List<PendingOffset> offsets) {
        for (PendingOffset offset : offsets) {
            byPartition.computeIfPresent(
                    offset.key(), (_, rivals) -> rivals.remove(offset) && rivals.isEmpty() ? null : rivals);
            byProducer.computeIfPresent(
                    offset.producer().producerId(),
                    (_, open) -> open.offsets.remove(offset.key()) != null && open.offsets.isEmpty() ? null : open);
        }
        return offsets.stream().map(PendingOffset::tombstone).toList();
    }

    /** Those that began, or were last returned by this, so long ago. */
    List<Transaction> takeSilentFor(Duration silence) {
        long now = System.nanoTime();
        List<Transaction> silent = byProducer.values().stream()
                .filter(open -> now - open.heardOfNanos > silence.toNanos())
                .toList();
        silent.forEach(open -> open.heardOfNanos = now);
        return silent;
    }
}
