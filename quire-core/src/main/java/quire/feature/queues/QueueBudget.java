package quire.feature.queues;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.state.Queues;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.spi.JournalContext;

/**
 * Bounds the queues' part of one journal's state, which travels whole to a replica that catches up. It goes by each row's
 * {@linkplain QueueState#weightOf weight}, so no acknowledgement is ever refused for lack of room. Every replica holds that state, so a journal
 * has an even share of the smallest heap among them.
 */
public final class QueueBudget {
    public static final int MAX_GROUPS_PER_PARTITION = 200;

    private static final long MAX_JOURNAL_BYTES = 8 << 20;
    private static final long MIN_JOURNAL_BYTES = 512 << 10;
    private static final long MAX_TENANT_BYTES = MAX_JOURNAL_BYTES / 4;

    /** The rows may take twice their weight in memory, and the leader has them twice. */
    private static final int HEAP_BYTES_PER_BYTE = 16;

    /** What a tenant may have though others have filled the journal's share, until that is exceeded by half. */
    private static final long ASSURED_BYTES = 16 << 10;

    private final Supplier<Queues> committed;

    /** What the leader's queues weigh beyond their committed rows. */
    private final Object2LongOpenHashMap<String> extraByTenant = new Object2LongOpenHashMap<>();

    private final JournalContext journal;
    private long extra;
    private @Nullable Topology measured;
    private long journalBytes;

    QueueBudget(JournalContext journal, Supplier<Queues> committed) {
        this.journal = journal;
        this.committed = committed;
    }

    void add(String tenant, long bytes) {
        extra += bytes;
        if (bytes != 0 && extraByTenant.addTo(tenant, bytes) + bytes == 0) {
            extraByTenant.removeLong(tenant);
        }
    }

    long spareBytes(String tenant) {
        Queues queues = committed.get();
        long own = queues.weightOf(tenant) + extraByTenant.getLong(tenant);
        long share = journalBytes();
        long free = share - queues.weight() - extra;
        return Math.max(
                Math.min(ASSURED_BYTES - own, free + share / 2),
                Math.min(Math.min(MAX_TENANT_BYTES, share / 2) - own, free));
    }

    @SuppressWarnings("ReferenceEquality")
    private long journalBytes() {
        Topology topology = journal.topology();
        if (topology != measured) {
            measured = topology;
            journalBytes = MAX_JOURNAL_BYTES;
            for (Integer id : journal.row().replicas()) {
                if (topology.node(id) instanceof NodeInfo node && node.heapBytes() > 0) {
                    long replicas = topology.journals().stream()
                            .filter(row -> row.replicas().contains(id))
                            .count();
                    journalBytes = Math.clamp(
                            node.heapBytes() / HEAP_BYTES_PER_BYTE / Math.max(1, replicas),
                            MIN_JOURNAL_BYTES,
                            journalBytes);
                }
            }
        }
        return journalBytes;
    }
}
