package quire.replication;

import quire.flow.BackgroundBudget;
import quire.flow.RejoinPace;
import quire.model.Headroom;
import quire.model.Network;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.Member;

/** What a journal's leader or follower may know of its node, and do through it. */
public interface ReplicationContext extends Network {
    Member self();

    /** See {@link Headroom}. */
    long headroom();

    /** What a full disk can still take for the sake of freeing space. It is 0 until every node can pass it on. */
    long lastBytes();

    default boolean isDiskFull() {
        return headroom() <= Headroom.FULL;
    }

    boolean hearsController();

    RejoinPace rejoinPaceOf(int follower);

    BackgroundBudget background();

    /** May be lost; the caller repeats it until the journal's row shows the result. */
    void ask(JournalRequest request);
}
