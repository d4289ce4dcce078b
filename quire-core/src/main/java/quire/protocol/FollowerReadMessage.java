package quire.protocol;

import quire.model.Message;
import quire.model.PeerReply;

/** Between a follower that serves consumers and its leader. */
public sealed interface FollowerReadMessage extends Message {
    @Override
    default Lane lane() {
        return Lane.DATA;
    }

    /** It also has the leader tell of each commit at once, for a few seconds. */
    record AskReadPoint(long id, int journal, int epoch) implements FollowerReadMessage {}

    /**
     * A replica that has reached both figures has all that was confirmed to any client before the question came.
     *
     * @param isConfirmed false if the sender can't show that it led in that epoch. The figures then mean nothing.
     */
    record ReadPoint(long id, boolean isConfirmed, long committedEnd, long metadataVersion)
            implements FollowerReadMessage, PeerReply {}
}
