package quire.flow;

import java.util.function.Supplier;
import quire.model.Ticks;

/** Tells a connection that is full, whose bytes wait but flow, from one that is idle, keeps up, or gets next to nothing through. */
public final class SendBacklog {
    private static final int LEAST_STANDING_BYTES = 64 << 10;

    /** A connection that carries less in a second is failing, however much it is given. */
    private static final int LEAST_FLOW_BYTES = 128 << 10;

    /** Outlasts a repeated packet, and lets the last bytes be answered. */
    private static final int HOLD_TICKS = Ticks.ofMillis(600);

    /** @param deliveredBytes that the other machine has ever acknowledged */
    public record Reading(long deliveredBytes, long undeliveredBytes) {
        public static final Reading NONE = new Reading(0, 0);
    }

    private Reading last = Reading.NONE;

    /** Sent since the last reading. */
    private long unreadBytes;

    private double recentBytes;
    private int fullTicksLeft;

    public void onSent(int bytes) {
        unreadBytes += bytes;
    }

    /** @param kernel asked only if enough has been sent for a backlog, since asking costs a system call */
    public void tick(Supplier<Reading> kernel) {
        if (last.undeliveredBytes() + unreadBytes < LEAST_STANDING_BYTES) {
            tick(last);
        } else {
            unreadBytes = 0;
            tick(kernel.get());
        }
    }

    void tick(Reading now) {
        long delivered = Math.max(0, now.deliveredBytes() - last.deliveredBytes());
        recentBytes += delivered - recentBytes / Ticks.PER_SECOND;
        boolean isStanding = last.undeliveredBytes() - delivered >= LEAST_STANDING_BYTES;
        boolean isFlowing = delivered > 0 && recentBytes >= LEAST_FLOW_BYTES;
        fullTicksLeft = isStanding && isFlowing ? HOLD_TICKS : Math.max(0, fullTicksLeft - 1);
        last = now;
    }

    public boolean isFull() {
        return fullTicksLeft > 0;
    }
}
