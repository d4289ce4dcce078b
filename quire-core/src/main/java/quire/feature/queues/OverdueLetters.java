package quire.feature.queues;

import quire.feature.queues.state.QueueState;
import quire.spi.NodeContext;

/** Lets retention wait for dead letters. Those that it waits for may exceed their tenant's quota, since only they can make room again. */
public final class OverdueLetters {
    private OverdueLetters() {}

    /** Only on the leader. Returns how far the partition may be trimmed, given how far it is due. */
    public static long noteDueBefore(NodeContext node, int journal, long pieceId, long dueOffset) {
        long allowed = dueOffset;
        if (node.part(journal, JournalQueues.class) instanceof JournalQueues part
                && part.led() instanceof LedQueues led) {
            for (QueueState queue : led.committed().of(pieceId)) {
                if (!led.node.mayPark()
                        && led.settingsOf(pieceId, queue).deadLetterTopic().isEmpty()) {
                    continue;
                }
                allowed = Math.min(allowed, queue.firstDyingOffset());
                if (led.find(pieceId, queue.group()) instanceof ActiveQueue active && active.refresh() != null) {
                    allowed = Math.min(allowed, active.deliveries.dying().firstOffset());
                    active.overdueBefore = Math.max(active.overdueBefore, dueOffset);
                }
            }
        }
        return allowed;
    }
}
