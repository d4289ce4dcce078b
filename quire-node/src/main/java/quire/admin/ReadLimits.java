package quire.admin;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * How long reading messages may take.
 *
 * @param isOverdueNow whether to stop with what has been done so far
 */
public record ReadLimits(BooleanSupplier isOverdueNow) {
    public static final ReadLimits NONE = new ReadLimits(() -> false);

    public static ReadLimits inANode(Duration patience) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        return new ReadLimits(() -> System.nanoTime() - deadlineNanos > 0);
    }

    boolean isOverdue() {
        return isOverdueNow.getAsBoolean();
    }
}
