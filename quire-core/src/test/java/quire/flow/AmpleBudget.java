package quire.flow;

import java.util.concurrent.atomic.AtomicLong;

/** For tests that aren't about pacing. */
public final class AmpleBudget {
    private AmpleBudget() {}

    /** Its clock jumps whenever it is read, so every debt has been paid. */
    public static BackgroundBudget create() {
        var nanos = new AtomicLong();
        return new BackgroundBudget(() -> nanos.addAndGet(2_000_000_000));
    }
}
