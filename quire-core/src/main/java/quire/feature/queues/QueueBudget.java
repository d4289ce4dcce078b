package quire.feature.queues;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.delivery.Deliveries;
import quire.feature.queues.state.Queues;
import quire.feature.queues.state.Range;
import quire.model.metadata.HeapLimits;
import quire.model.metadata.JournalKind;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.spi.HeapRoom;
import quire.spi.JournalContext;

/**
 * Bounds the queues' part of one journal's state, which travels whole to a replica that catches up. It goes by each row's
 * {@linkplain QueueState#weightOf weight}, so no acknowledgement is ever refused for lack of room. Every replica holds that state, so a journal
 * has an even share of the smallest heap among them. Groups' journals hold no queues, and get none.
 * A journal may borrow from the others while its nodes hold little in all.
 */
public final class QueueBudget {
    public static final int MAX_GROUPS_PER_PARTITION = 200;

    /** A tenant may have half, which holds the 120,000 messages that SQS allows in flight. */
    private static final long MAX_JOURNAL_BYTES = 8 << 20;

    private static final long MIN_JOURNAL_BYTES = 512 << 10;

    /** A journal may have so many shares, while the node uses less than this part of all its own. */
    private static final int BORROWED_SHARES = 4;

    /** What a tenant may have though others have filled the journal, unless both that and the node hold twice their shares. */
    private static final long ASSURED_BYTES = 16 << 10;

    /** Parked bundles beyond this count as an unfinished message, or they could outgrow the tenant's room one message at a time. */
    private static final int FREE_PARKING_BYTES = 1024;

    private final Supplier<Queues> committed;

    /** What the leader's queues weigh beyond their committed rows. */
    private final Object2LongOpenHashMap<String> extraByTenant = new Object2LongOpenHashMap<>();

    private final JournalContext journal;
    private final QueueNode node;
    private long extra;
    private @Nullable Topology measured;
    private long journalBytes;
    private long nodeBytes;

    QueueBudget(JournalContext journal, Supplier<Queues> committed, QueueNode node) {
        this.node = node;
        this.journal = journal;
        this.committed = committed;
    }

    long uncommittedBytes() {
        return extra;
    }

    void add(String tenant, long bytes) {
        extra += bytes;
        if (bytes != 0 && extraByTenant.addTo(tenant, bytes) + bytes == 0) {
            extraByTenant.removeLong(tenant);
        }
    }

    /** It is exact only up to what one queue can use. */
    long spareBytes(String tenant) {
        measure();
        Queues queues = committed.get();
        long own = queues.weightOf(tenant) + extraByTenant.getLong(tenant);
        long all = queues.weight() + extra;
        long spare = spareOf(journalBytes, own, all);
        // A long queue leaves that much to its tenant's others, and must be able to borrow before it comes to it.
        if (spare >= 2L * Deliveries.MAX_UNFINISHED * Range.BYTES) {
            return spare;
        }
        double fullness =
                Math.max((double) node.weight() / nodeBytes, node.heapFullness(HeapRoom.Use.QUEUES, journal.id()));
        if (fullness * BORROWED_SHARES < 1) {
            spare = spareOf(Math.min(MAX_JOURNAL_BYTES, BORROWED_SHARES * journalBytes), own, all);
        }
        return all < 2 * journalBytes || fullness < 2 ? Math.max(spare, ASSURED_BYTES - own) : spare;
    }

    boolean isShortOfRoom(String tenant) {
        return spareBytes(tenant) < (long) Deliveries.MAX_UNFINISHED * Range.BYTES;
    }

    /** A queue that is full of failing messages leaves room for its tenant's others. */
    long spareMessages(String tenant, Deliveries queue) {
        return spareBytes(tenant) / Range.BYTES
                - Math.clamp(queue.unfinishedCount() - Deliveries.MAX_UNFINISHED, 0, Deliveries.MAX_UNFINISHED);
    }

    /** How many more messages may be unfinished. A queue may always have one, so none stops for want of room that others hold. */
    static long roomFor(Deliveries queue, long spareMessages) {
        boolean isEmpty = queue.unfinishedCount() == 0 && queue.parked().weight() <= FREE_PARKING_BYTES;
        return Math.max(isEmpty ? 1 : 0, Math.min(queue.room(), spareMessages));
    }

    private static long spareOf(long share, long own, long all) {
        return Math.min(share / 2 - own, share - all);
    }

    @SuppressWarnings("ReferenceEquality")
    private void measure() {
        Topology topology = journal.topology();
        if (topology != measured) {
            measured = topology;
            journalBytes = MAX_JOURNAL_BYTES;
            nodeBytes = Long.MAX_VALUE;
            for (Integer id : journal.row().replicas()) {
                if (topology.node(id) instanceof NodeInfo replica && replica.heapBytes() > 0) {
                    nodeBytes = Math.min(nodeBytes, replica.heapBytes() / HeapLimits.BYTES_PER_QUEUE_BYTE);
                    long replicas = topology.journals().stream()
                            .filter(row -> row.kind() != JournalKind.GROUPS
                                    && row.replicas().contains(id))
                            .count();
                    journalBytes = Math.clamp(
                            replica.heapBytes() / HeapLimits.BYTES_PER_QUEUE_BYTE / Math.max(1, replicas),
                            MIN_JOURNAL_BYTES,
                            journalBytes);
                }
            }
        }
    }
}
