package quire.kafka.api.produce.unsequenced;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
        order.onHeard(partitionId, loop.clock().nanos(), MILLISECONDS.toNanos(2 * PATIENCE_MILLIS));
        handOn();
    }

    private void handOn() {
        append.accept(result -> {
            if (result.outcome() != Outcome.UNAVAILABLE || !tryHold(result)) {
                answer(result);
            }
        });
    }

    private void answer(AppendResult result) {
        order.onHeard(partitionId, loop.clock().nanos(), Long.MAX_VALUE);
        done.accept(result);
    }

    private boolean tryHold(AppendResult refusal) {
        var held = new RetryOrder.Held() {
            @Override
            public void tryAgain() {
                loop.execute(EarlyWrite.this::handOn);
            }

            @Override
            public void refuse() {
                loop.execute(() -> answer(refusal));
            }
        };
        boolean isHeld = order.holdIfEarly(partitionId, held);
        if (isHeld) {
            loop.execute(() -> watch(held));
        }
        return isHeld;
    }

    private void watch(RetryOrder.Held held) {
        var _ = loop.after(PATIENCE_MILLIS, () -> {
            if (order.onOverdue(partitionId, held)) {
                watch(held);
            }
        });
    }
}
