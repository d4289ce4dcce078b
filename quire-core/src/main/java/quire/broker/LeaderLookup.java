package quire.broker;

import org.jspecify.annotations.Nullable;

/** Finds the journals that this node leads, through which partitions are read. One role of the {@link Broker}. */
public interface LeaderLookup extends ClusterView {
    /**
     * Null unless this node leads the journal and has committed the start of its epoch. Null too while neither a
     * controller nor the journal's followers confirm that it still does.
     */
    @Nullable
    LedJournal led(int journal);

    /** Null unless the journal is hot, and this node has a rack and follows it in sync. */
    default @Nullable ReadableJournal followed(int journal) {
        return null;
    }

    /** The same for any journal that it follows in sync, whether or not consumers may read that here. */
    default @Nullable ReadableJournal followedInSync(int journal) {
        return followed(journal);
    }

    /** Whether {@link #cluster} names this node as the journal's leader, but is probably wrong and won't be put right. */
    default boolean hasStoodDown(int journal) {
        return servingState() == ServingState.CONTROLLER_UNREACHABLE
                && cluster().topology().journal(journal).leader() == nodeId()
                && led(journal) == null;
    }
}
