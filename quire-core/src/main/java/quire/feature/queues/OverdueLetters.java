package quire.feature.queues;

import quire.feature.queues.state.QueueState;
import quire.spi.NodeContext;

/**
 * Lets retention wait for one queue's dead letters. Those that it waits for may exceed their tenant's quota, since only they can make
 * room again. But the operator's cap on retention doesn't wait for a letter that is <b>stuck</b>, or any tenant could lift it.
 */
public final class OverdueLetters {
    /** Longer than a failover or an outage of the dead-letter topic's journal, or a rest for a quota, should take. */
    private static final long PATIENCE_MILLIS = 60_000;

    private final ActiveQueue queue;
    private long dueBefore;
    private long awaitedOffset = -1;
    private long awaitedSinceMillis;

    OverdueLetters(ActiveQueue queue) {
        this.queue = queue;
    }

    /**
     * Only on the leader. Returns how far the partition may be trimmed, given how far it is due.
     *
     * @param isPastCap whether all that is due is older than the tenant's cap
     */
    public static long noteDueBefore(NodeContext node, int journal, long pieceId, long dueOffset, boolean isPastCap) {
        long allowed = dueOffset;
        if (node.part(journal, JournalQueues.class) instanceof JournalQueues part
                && part.led() instanceof LedQueues led) {
            for (QueueState queue : led.committed().of(pieceId)) {
                if (!led.node.mayPark()
                        && led.settingsOf(pieceId, queue).deadLetterTopic().isEmpty()) {
                    continue;
                }
                long first = queue.firstDyingOffset();
                if (led.find(pieceId, queue.group()) instanceof ActiveQueue active && active.refresh() != null) {
                    first = Math.min(first, active.deliveries.dying().firstOffset());
                    active.overdue.note(first, dueOffset);
                    if (isPastCap && active.overdue.isStuck()) {
                        continue;
                    }
                }
                allowed = Math.min(allowed, first);
            }
        }
        return allowed;
    }

    private void note(long firstDying, long dueOffset) {
        dueBefore = Math.max(dueBefore, dueOffset);
        if (firstDying != awaitedOffset) {
            awaitedOffset = includes(firstDying) ? firstDying : -1;
            awaitedSinceMillis = queue.led.nowMillis();
        }
    }

    private boolean isStuck() {
        return awaitedOffset >= 0
                && (queue.deadLetters().lacksTopic() || queue.led.nowMillis() - awaitedSinceMillis >= PATIENCE_MILLIS);
    }

    /** Whether retention has wanted to remove the message. */
    boolean includes(long offset) {
        return offset < dueBefore;
    }
}
