package quire.http;

import io.netty.channel.Channel;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import quire.kafka.FrontEndClock;
import quire.kafka.KafkaConfig;
import quire.kafka.net.share.HugeRequests;
import quire.kafka.net.share.ReplyMemory;
import quire.kafka.net.share.ReplyPace;
import quire.kafka.net.share.Shares;

/** Holds tenants' answers against their shares of the port's memory until their sockets take them, as the client port does. For the port's thread. */
final class UnsentAnswers {
    private final Shares shares;

    UnsentAnswers(Executor loop) {
        shares = new Shares(ReplyMemory.LARGEST_BYTES, new HugeRequests(), loop, loop, loop, FrontEndClock.SYSTEM);
    }

    /**
     * Counts an answer until its connection closes, which it does early if the answer lies unread while the share is full.
     *
     * @param mayRefuse false if the request has changed something, so that its caller must hear of it
     * @return false if there is no room for it
     */
    boolean tryHold(String tenant, Channel connection, int bytes, boolean mayRefuse) {
        shares.forgetIdleTenants();
        ReplyMemory memory = shares.join(tenant).replies();
        shares.leave(tenant);
        if (mayRefuse && !memory.affords(bytes)) {
            return false;
        }
        memory.add(bytes);
        var pace = new ReplyPace(
                connection,
                () -> TimeUnit.NANOSECONDS.toSeconds(System.nanoTime()),
                KafkaConfig.Limits.USUAL.stallTimeout());
        pace.onWrite(bytes);
        Runnable closeIfOverdue = () -> {
            if (pace.isOverdue(memory.isExhausted())) {
                // From the head of the pipeline, so that it doesn't wait to say goodbye in TLS.
                connection.pipeline().firstContext().close();
            }
        };
        var watch = connection.eventLoop().scheduleWithFixedDelay(closeIfOverdue, 1, 1, TimeUnit.SECONDS);
        connection.closeFuture().addListener(_ -> {
            watch.cancel(false);
            memory.add(-bytes);
        });
        return true;
    }

    /** Any thread may ask. */
    long heldBytes() {
        return shares.replyBytes();
    }
}
