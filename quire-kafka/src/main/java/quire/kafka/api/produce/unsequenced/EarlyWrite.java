package quire.kafka.api.produce.unsequenced;

import java.util.function.Consumer;
import quire.broker.AppendResult;
import quire.broker.RetryOrder;
import quire.kafka.net.Loop;
import quire.model.Outcome;

/**
 * Hands a batch on, and again when its turn has come if its connection's {@link RetryOrder} finds it early.
 *
 * @param append is called on the loop, with what is to be told of the result on any thread
 */
record EarlyWrite(
        RetryOrder order,
        long partitionId,
        Loop loop,
        Consumer<Consumer<AppendResult>> append,
        Consumer<AppendResult> done) {
    /** Java pauses for up to a second before a retry. */
    private static final int PATIENCE_MILLIS = 1500;

    void start() {
        append.accept(result -> {
            if (result.outcome() != Outcome.UNAVAILABLE || !tryHold()) {
                done.accept(result);
            }
        });
    }

    private boolean tryHold() {
        Runnable again = () -> loop.execute(this::start);
        boolean isHeld = order.holdIfEarly(partitionId, again);
        if (isHeld) {
            loop.execute(() -> watch(again));
        }
        return isHeld;
    }

    private void watch(Runnable again) {
        var _ = loop.after(PATIENCE_MILLIS, () -> {
            if (order.onOverdue(partitionId, again)) {
                watch(again);
            }
        });
    }
}
