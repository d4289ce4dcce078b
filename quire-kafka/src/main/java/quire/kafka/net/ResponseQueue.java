package quire.kafka.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.kafka.net.share.ReplyMemory;
import quire.kafka.net.share.ReplyPace;
import quire.pacing.TcpInfo;

/** A connection's requests in the order that they came, and their replies on the way to the socket. */
final class ResponseQueue {
    /** No more requests start while the client has this much to read, or anything at all once memory has run out. */
    private static final int BACKLOG_BYTES = 256 << 10;

    private final Channel channel;
    private final Supplier<Optional<TcpInfo>> tcpInfo;
    private final Loop loop;
    private final ReplyPace pace;
    private final Runnable onDrained;
    private final Deque<InFlightRequest> requests = new ArrayDeque<>(2);
    private ReplyMemory memory;
    private long expectedCount;
    private int finishedCount;
    private long encodedBytes;
    private boolean flushing;
    private boolean hasSentFirstByte;

    /** @param onDrained called when the socket takes a write that it couldn't take at once */
    ResponseQueue(Channel channel, Loop loop, ReplyMemory memory, Runnable onDrained) {
        this.memory = memory;
        this.channel = channel;
        this.tcpInfo = () -> TcpInfo.of(channel);
        this.loop = loop;
        this.onDrained = onDrained;
        pace = new ReplyPace(channel, loop::seconds, loop.config.limits().stallTimeout());
    }

    void moveTo(ReplyMemory other) {
        memory.add(-encodedBytes);
        other.add(encodedBytes);
        memory = other;
    }

    void clientLeft() {
        requests.forEach(InFlightRequest::clientLeft);
    }

    void expect(InFlightRequest request) {
        requests.add(request);
        expectedCount++;
    }

    long expectedCount() {
        return expectedCount;
    }

    long answeredCount() {
        return expectedCount - requests.size();
    }

    void finished(InFlightRequest request) {
        finishedCount++;
        Reply reply = request.encodedReply();
        if (reply != null) {
            charge(reply.sizeBytes);
        }
    }

    /** Sends, in one write, every reply that no unfinished request precedes. */
    void flush() {
        ChannelFuture last = null;
        long bytes = 0;
        while (!requests.isEmpty() && requests.element().isFinished()) {
            InFlightRequest request = requests.remove();
            request.channel.answered();
            finishedCount--;
            Reply reply = request.encodedReply();
            if (reply != null) {
                bytes += reply.sizeBytes;
                if (hasSentFirstByte && reply.pieces.getFirst().readByte() != 0) {
                    channel.close();
                }
                hasSentFirstByte = false;
                for (ByteBuf piece : reply.pieces) {
                    last = channel.write(piece);
                }
            }
        }
        if (bytes > 0) {
            send(Objects.requireNonNull(last), bytes);
        }
    }

    /** Of the next reply's length, which must be under 16 MiB. A socket that its client has closed answers with a reset. */
    void sendFirstByteAhead() {
        if (!hasSentFirstByte) {
            hasSentFirstByte = true;
            channel.writeAndFlush(loop.allocator().directBuffer(1).writeByte(0));
        }
    }

    private void send(ChannelFuture last, long bytes) {
        pace.onWrite(bytes);
        loop.replySamples.onSending(tcpInfo, bytes);
        flushing = true;
        channel.flush();
        if (last.isDone()) {
            sent(bytes);
        } else {
            last.addListener(_ -> sent(bytes));
        }
        flushing = false;
    }

    private void sent(long bytes) {
        pace.onSent(bytes);
        charge(-bytes);
        loop.counters.bytesOut.add(bytes);
        if (!flushing) {
            onDrained.run();
        }
    }

    private void charge(long bytes) {
        encodedBytes += bytes;
        memory.add(bytes);
    }

    /** The API of the unfinished requests, if there are any. They are never of two. */
    @Nullable
    ApiChannel busyLane() {
        return finishedCount < requests.size() ? requests.getLast().channel : null;
    }

    boolean isBacklogged() {
        return encodedBytes > BACKLOG_BYTES || (pace.isWriting() && memory.isExhausted());
    }

    boolean isEmpty() {
        return requests.isEmpty() && !pace.isWriting();
    }

    /** Asked once a second. */
    boolean isOverdue(boolean isMemoryExhausted) {
        return pace.isOverdue(isMemoryExhausted);
    }
}
