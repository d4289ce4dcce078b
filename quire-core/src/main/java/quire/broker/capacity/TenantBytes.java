package quire.broker.capacity;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quire.model.Catalog;
import quire.model.Ticks;
import quire.model.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;

/** Counts what one tenant stores in this node's replicas. It visits that tenant's partitions, and no others. */
public final class TenantBytes {
    private static final int PARTITIONS_PER_TICK_OF_REST = 200;
    private static final int LONGEST_REST_TICKS = 10 * Ticks.PER_SECOND;

    /**
     * @param uncounted the journals that hold the rest of the tenant's partitions
     * @param restTicks how long to wait before counting again, so that a large tenant can't keep the engine busy
     */
    record Count(long bytes, IntSet uncounted, int restTicks) {}

    private final Catalog catalog;
    private final IntFunction<@Nullable JournalState> inSync;

    /** @param inSync gives a journal's committed state, or null unless this node is in its in-sync set */
    public TenantBytes(Catalog catalog, IntFunction<@Nullable JournalState> inSync) {
        this.catalog = catalog;
        this.inSync = inSync;
    }

    /** @param journals those to count, or null for all that are in sync here */
    Count count(String tenant, @Nullable IntSet journals) {
        long bytes = 0;
        int partitions = 0;
        IntSet uncounted = new IntLinkedOpenHashSet();
        for (Topic topic : catalog.topicsOf(tenant)) {
            partitions += topic.partitionCount();
            for (int index = 0; index < topic.partitionCount(); index++) {
                int journal = topic.birthJournal(index);
                if (journals != null && !journals.contains(journal)) {
                    continue;
                }
                JournalState state = inSync.apply(journal);
                if (state == null) {
                    uncounted.add(journal);
                } else if (state.partition(topic.partitionId(index)) instanceof Partition partition) {
                    bytes += partition.retainedBytes();
                }
            }
        }
        return new Count(bytes, uncounted, Math.min(1 + partitions / PARTITIONS_PER_TICK_OF_REST, LONGEST_REST_TICKS));
    }
}
