package quire.feature.queues;

import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueState;
import quire.spi.NodeContext;

/** Lets compaction start the clock of the queues that have no worker. A worker's arrival stops it again. */
public final class QueueAttendance {
    private QueueAttendance() {}

    /** Only on the leader, and from cluster version 2 on. */
    public static void noteUnattended(NodeContext node, int journal, long pieceId, long patienceMillis) {
        if (node.part(journal, JournalQueues.class) instanceof JournalQueues part
                && part.led() instanceof LedQueues led) {
            for (QueueState queue : led.committed().of(pieceId)) {
                if (!queue.isUnattended()
                        && !(led.find(pieceId, queue.group()) instanceof ActiveQueue active && active.hasWorkers())) {
                    led.log()
                            .appendControl(new QueueEntry.NoteUnattended(
                                    pieceId, queue.group(), led.nowMillis() + patienceMillis));
                }
            }
        }
    }
}
