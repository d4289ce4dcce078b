package quire.kafka.net.share;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Tells when one client is too slow with reading its replies, whatever its protocol. For its connection's thread. */
public final class ReplyPace {
    private final Channel channel;
    private final LongSupplier seconds;
    private final long stallSeconds;
    private long unsentBytes;
    private long lastProgressSeconds;

    /** For telling a slow reader from a stalled one. */
    private long readingUntilSeconds;

    private long unsentAtLastLook;

    /** @param stallTimeout for a client that is in nobody's way */
    public ReplyPace(Channel channel, LongSupplier seconds, Duration stallTimeout) {
        this.channel = channel;
        this.seconds = seconds;
        stallSeconds = stallTimeout.toSeconds();
    }

    public void onWrite(long bytes) {
        if (unsentBytes == 0) {
            lastProgressSeconds = seconds.getAsLong();
        }
        unsentBytes += bytes;
    }

    /** Once the socket has taken all of a write, or has closed. */
    public void onSent(long bytes) {
        unsentBytes -= bytes;
        lastProgressSeconds = seconds.getAsLong();
    }

    public boolean isWriting() {
        return unsentBytes > 0;
    }

    /** Asked once a second. */
    public boolean isOverdue(boolean isMemoryExhausted) {
        return secondsTooSlow() > stallSeconds
                || (isMemoryExhausted && stalledSeconds() > Math.min(stallSeconds, RequestPace.SCARCE_STALL_SECONDS));
    }

    /** How long the client has failed to read at the least rate, which it can't do in advance. */
    private long secondsTooSlow() {
        long now = seconds.getAsLong();
        readingUntilSeconds = Math.max(readingUntilSeconds, now - stalledSeconds());
        // Netty tells in no other way how far it has got with a write.
        if (isWriting() && channel.unsafe().outboundBuffer() instanceof ChannelOutboundBuffer buffer) {
            long unsent = buffer.totalPendingWriteBytes() - buffer.currentProgress();
            long earned = Math.max(0, unsentAtLastLook - unsent) / RequestPace.LEAST_BYTES_PER_SECOND;
            readingUntilSeconds = Math.min(now, readingUntilSeconds + earned);
            unsentAtLastLook = unsent;
        }
        return now - readingUntilSeconds;
    }

    /** How long the client has left a write unfinished. */
    private long stalledSeconds() {
        return isWriting() ? seconds.getAsLong() - lastProgressSeconds : 0;
    }
}
