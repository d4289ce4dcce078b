package quire.spi;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.model.JournalMessage;
import quire.model.WatchedFuture;
import quire.model.entry.Entry;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/**
 * What a feature does for one replica of one journal. It lives as long as the node hosts that replica, in any role, and
 * is called on the engine thread.
 *
 * <p>A part keeps only what can be worked out again from the committed state, such as a queue of deadlines. Every replica
 * keeps that, so a new leader scans nothing. What must survive belongs in the journal: the leader's part appends an entry,
 * and every replica's part hears of it in {@link #onApplied}.
 */
public interface JournalPart {
    /** A committed entry has been applied to the state. It is called for every batch too, so it must be quick. */
    default void onApplied(Entry entry) {}

    /** The replica has jumped to a state copied from another, without applying the entries in between. */
    default void onStateReplaced() {}

    /** This node has been elected. The log opens once all that earlier leaders committed has been applied. */
    default void onLeadershipStarted(ControlLog log) {}

    /** The log that {@link #onLeadershipStarted} gave must not be used again. What was appended to it may still commit. */
    default void onLeadershipEnded() {}

    /** Called in each of a leader's turns, for steps that can't wait for a tick. It must cost next to nothing if none is due. */
    default void onLeaderTurn(ControlLog log) {}

    /** A client's batch has been accepted, and is appended right after any entry that this appends. It must be quick. */
    default void beforeBatch(Topic topic, long pieceId, ControlLog log) {}

    /** A client's batch has been refused for full disks, which its tenant has not filled. */
    default void onCrowdedOut(Route route) {}

    /**
     * Every part gets each of the features' messages for this journal, and picks out its own.
     *
     * @param log null unless this node leads
     */
    default void receive(Member from, JournalMessage message, @Nullable ControlLog log) {}

    /** @param log null unless this node leads */
    default void tick(@Nullable ControlLog log) {}

    /**
     * Whether somebody waits for a journal time that lies after the last committed entry's. The leader then keeps that time from
     * falling behind, since it is where the journal's clock starts again if all its replicas stop.
     */
    default boolean hasRunningWaits() {
        return false;
    }

    /** The metadata now routes a partition to this journal. */
    default void onRoutedHere(Route route) {}

    /** The metadata now routes a partition away from this journal. */
    default void onRoutedAway(Route route, boolean isLeading) {}

    /** How a piece, or a whole journal, is to leave its leader. */
    enum Leaving {
        /** For another journal that this node leads. */
        WITHIN_NODE,
        /** For another node, and a part may decline. */
        FOR_BALANCE,
        /** For another node, whatever the parts say. */
        FORCED
    }

    /**
     * The leader is about to let an open piece move, and does so once the result is true, which it must tell within two seconds. The
     * move may still not happen, and it may be asked for any number of times.
     */
    default CompletableFuture<Boolean> beforeMove(long pieceId, Leaving how) {
        return WatchedFuture.completedFuture(true);
    }

    /**
     * The same, before a planned handover of the whole journal. False puts off even a forced one, which is then asked for again, so
     * that a part can first append what the successor needs.
     */
    default CompletableFuture<Boolean> beforeHandover(Leaving how) {
        return WatchedFuture.completedFuture(true);
    }

    /** Whether it has clients whom a stopping leader doesn't serve, so that the journal should be handed over at once. */
    default boolean isHeldUpByStop() {
        return false;
    }

    /** The leader's log is open, and the piece's seal is appended right after any entry that this appends. It must be quick. */
    default void beforeSeal(long pieceId) {}
}
