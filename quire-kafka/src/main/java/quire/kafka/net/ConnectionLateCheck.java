package quire.kafka.net;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import quire.kafka.LateRequestCheck;
import quire.model.RequestCancellation;
import quire.model.WatchedFuture;
import quire.pacing.LateBytes;

/** Settles a {@link LateRequestCheck} on its connection's loop. It sets a timer only if a handler asks. */
final class ConnectionLateCheck implements LateRequestCheck {
    private final Loop loop;
    private final LateBytes lateBytes;
    private final long silentFromNanos;
    private final RequestCancellation socket;
    private final BooleanSupplier mayHideHangUp;
    private final CompletableFuture<Void> settled = new WatchedFuture<>();
    private volatile boolean cleared;

    /** @param mayHideHangUp asked on the loop, about the requests behind this one */
    ConnectionLateCheck(
            Loop loop,
            LateBytes lateBytes,
            long silentFromNanos,
            RequestCancellation socket,
            BooleanSupplier mayHideHangUp) {
        this.loop = loop;
        this.lateBytes = lateBytes;
        this.silentFromNanos = silentFromNanos;
        this.socket = socket;
        this.mayHideHangUp = mayHideHangUp;
    }

    /** On the loop. Returns whether it is settled. */
    boolean settleIfDue() {
        if (!isSettled() && lateBytes.millisInDoubt(loop.clock().nanos()) == 0) {
            cleared = !mayHideHangUp.getAsBoolean();
            settled.complete(null);
        }
        return isSettled();
    }

    @Override
    public CompletableFuture<Void> settle() {
        loop.execute(this::settleWhenDue);
        return settled;
    }

    private void settleWhenDue() {
        if (!settleIfDue()) {
            loop.timers()
                    .set(
                            new LongPollTimers.Alarm(this::settleWhenDue),
                            lateBytes.millisInDoubt(loop.clock().nanos()));
        }
    }

    @Override
    public long silentFromNanos() {
        return silentFromNanos;
    }

    @Override
    public RequestCancellation socket() {
        return socket;
    }

    @Override
    public boolean isSettled() {
        return settled.isDone();
    }

    @Override
    public boolean isCleared() {
        return cleared;
    }
}
