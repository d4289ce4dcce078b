package quire.kafka.net;

import io.netty.util.concurrent.EventExecutor;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import quire.kafka.FrontEndClock;

/**
 * Timers for long polls, nearly all of which are cancelled. Those due in the same tick share a ring and one real timer,
 * so setting or cancelling one moves a few pointers. For the loop's thread only.
 */
public final class LongPollTimers {
    private static final int TICK_MILLIS = 8;
    private static final int EXACT_BELOW_MILLIS = 100;

    private final EventExecutor eventLoop;
    private final FrontEndClock clock;
    private final Executor mailbox;
    private final Long2ObjectMap<Alarm> ringsByDueMillis = new Long2ObjectOpenHashMap<>();

    public static final class Alarm {
        private final Runnable action;
        private Alarm previous = this;
        private Alarm next = this;

        public Alarm(Runnable action) {
            this.action = action;
        }

        /** An alarm that has just rung may still run its action. */
        public void cancel() {
            previous.next = next;
            next.previous = previous;
            previous = this;
            next = this;
        }
    }

    LongPollTimers(EventExecutor eventLoop, Executor mailbox, FrontEndClock clock) {
        this.clock = clock;
        this.mailbox = mailbox;
        this.eventLoop = eventLoop;
    }

    /** Never rings early. Replaces the alarm's earlier time, if it had one. */
    public void set(Alarm alarm, long delayMillis) {
        long now = Math.floorDiv(clock.nanos(), 1_000_000);
        int tick = delayMillis < EXACT_BELOW_MILLIS ? 1 : TICK_MILLIS;
        long due = Math.ceilDiv(now + 1 + delayMillis, tick) * tick;
        Alarm head = ringsByDueMillis.get(due);
        if (head == null) {
            head = new Alarm(() -> {});
            ringsByDueMillis.put(due, head);
            eventLoop.schedule(() -> ring(due), due - now, TimeUnit.MILLISECONDS);
        }
        alarm.cancel();
        alarm.previous = head.previous;
        alarm.next = head;
        head.previous.next = alarm;
        head.previous = alarm;
    }

    private void ring(long due) {
        Alarm head = ringsByDueMillis.remove(due);
        while (head.next != head) {
            Alarm alarm = head.next;
            alarm.cancel();
            mailbox.execute(alarm.action);
        }
    }
}
