package quire.broker;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Topic;
import quire.spi.ReadBarrier;

/** What this node knows of the cluster, and how far that can be relied on. One role of the {@link Broker}. */
public interface ClusterView {
    int nodeId();

    ServingState servingState();

    /** This node's copy. It can lag, so call {@link #sync} before telling anyone that a topic doesn't exist. */
    ClusterState cluster();

    /** The node that last acted as the controller, or {@link JournalRow#NOBODY}. */
    int controllerId();

    ReadBarrier barrier();

    /**
     * The nodes that {@link #cluster} shows as running, but whose connections have just broken. Each future completes,
     * within a second, when the node has answered or {@link #cluster} shows its journals' new leaders.
     */
    Map<Integer, CompletableFuture<Void>> suspects();

    /** See {@link ReadBarrier#sync}. */
    default CompletableFuture<Boolean> sync() {
        return barrier().sync();
    }

    /** Whether this node has lately stood still, so that {@link #cluster} may be far behind though nothing else shows it. */
    default boolean hasJustWoken() {
        return false;
    }

    /** The listener hears only of what happens from now on. */
    void listen(Listener listener);

    /** Called on the engine thread, so each method must be quick and must not block. */
    interface Listener {
        /** A partition of a journal that is read here has new committed messages. */
        default void committed(long partitionId) {}

        /** A partition has left a journal led here, and its next leader has had time to hear; or it has arrived in one. */
        default void moved(long partitionId) {}

        /** {@link LeaderLookup#led} now gives something else for this journal. */
        default void leadershipChanged(int journal) {}

        /** Whoever reads what {@link LeaderLookup#followed} gave for this journal should look again. */
        default void followingChanged(int journal) {}

        /** A node's or a journal's row has changed. */
        default void topologyChanged() {}

        /** {@code before} is null for a new topic, and {@code after} for a deleted one. */
        default void topicChanged(@Nullable Topic before, @Nullable Topic after) {}

        default void servingStateChanged(ServingState state) {}
    }
}
