package quire.spi;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Topic;

/**
 * A part of a node that hears its ticks, messages and metadata. The engine calls every service in turn, on the engine
 * thread, so no method may block. The observer's methods tell of single changes while a commit is being applied.
 */
public interface NodeService extends ClusterState.Observer {
    /** Called once, at the start. Replies to {@link PeerCalls}, and what is for a {@link JournalPart}, need no subscription. */
    default void subscribe(Inbox inbox) {}

    /**
     * Called every {@link quire.model.Ticks#MILLIS} milliseconds, without making up for missed calls. Any other event may
     * come between two services' ticks.
     */
    default void tick() {}

    /** For a service whose tick would hold up the engine for long: it hands over pieces instead, which run in order later. */
    default void splitTick(Consumer<Runnable> pieces) {
        pieces.accept(this::tick);
    }

    /** The node's copy of the metadata has advanced, and its replicas have been brought in line with that. */
    default void onMetadata() {}

    @Override
    default void topicChanged(@Nullable Topic before, @Nullable Topic after) {}

    /** This service's part in a journal of which the node has just been given a replica, if it has one. */
    default @Nullable JournalPart createPart(JournalContext journal) {
        return null;
    }

    /**
     * A clean stop has begun. This is the time to append whatever successors need, since the process ends within seconds, whether or not
     * its journals have been handed over. It may be called again.
     */
    default void onStopping() {}

    /** Whether what {@link #onStopping} appended is safe. */
    default boolean isReadyToExit() {
        return true;
    }

    /** Why the node shouldn't count as ready yet, for its status. */
    default List<String> reasonsNotReady() {
        return List.of();
    }

    /** What an operator should know though the node works. Each follows the node's name in its status. */
    default List<String> warnings() {
        return List.of();
    }
}
