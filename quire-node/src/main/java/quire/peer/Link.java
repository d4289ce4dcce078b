package quire.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.flow.SendBacklog;
import quire.model.Message;
import quire.model.metadata.Address;
import quire.model.metadata.Member;
import quire.protocol.MessageCodec;

/** The way to one node on one lane. It uses whichever connection came first, and dials when there is none. */
final class Link {
    private static final int REDIAL_MILLIS = 100;
    private static final int MAX_BYTES_WHILE_DIALLING = 4 << 20;
    private static final int MAX_BYTES_WHILE_SHORT = 1 << 20;
    private static final int FLUSH_BYTES = 256 << 10;

    /** A dying process may close its connections a moment before its listening socket. */
    private static final int CHECKS_AFTER_BREAK = 3;

    final int node;
    final Message.Lane lane;
    private final PeerLinks links;
    private final SendBacklog backlog = new SendBacklog();
    private @Nullable Channel channel;
    private Shaper.@Nullable Outlet outlet;
    private @Nullable Member peer;
    private @Nullable ByteBuf pending;

    /** What a hot link has pending instead. Its connection's loop encodes them, so that the engine doesn't copy their batches. */
    private List<Message> unencoded = new ArrayList<>();

    private int unencodedBytes;
    private @Nullable Address dialledAt;
    private boolean dialling;

    /** The connection has yet to reach the {@link HotLoop}. */
    private boolean isMoving;

    private long redialNanos = System.nanoTime();
    private int checksLeft;

    /** About the largest of its recent writes. A buffer with that much room seldom has to grow. */
    private int usualBytes;

    Link(int node, Message.Lane lane, PeerLinks links) {
        this.node = node;
        this.lane = lane;
        this.links = links;
    }

    void dialIfDue() {
        if (channel == null && !dialling && System.nanoTime() - redialNanos >= 0) {
            dial();
        }
    }

    void send(Message message) {
        dialIfDue();
        if (!hasRoom()) {
            return;
        }
        int expectedBytes = Frames.expectedBytes(message);
        if (expectedBytes >= FLUSH_BYTES) {
            flush();
        }
        if (pendingBytes() == 0) {
            links.flushSoon(this);
        }
        if (lane == Message.Lane.HOT) {
            unencoded.add(message);
            unencodedBytes += expectedBytes;
        } else {
            encode(message, expectedBytes);
        }
        if (pendingBytes() >= FLUSH_BYTES) {
            flush();
        }
    }

    /** The pacer writes parts of frames, so nothing may pass it on the connection that this link uses. */
    void sendOn(Channel connection, Message message) {
        if (connection == channel) {
            send(message);
        } else {
            links.writeAtOnce(connection, message);
        }
    }

    private void encode(Message message, int expectedBytes) {
        if (pending == null) {
            pending = links.buffers().take(expectedBytes + (expectedBytes < FLUSH_BYTES ? usualBytes : 0));
        }
        pending.ensureWritable(expectedBytes);
        links.frames().write(out -> MessageCodec.write(message, out), pending);
    }

    private int pendingBytes() {
        return pending == null ? unencodedBytes : pending.readableBytes();
    }

    /** In this process, for the other node to read. */
    long queuedBytes() {
        return pendingBytes()
                + (channel == null ? 0 : Sockets.queuedBytes(channel) + (outlet == null ? 0 : outlet.waitingBytes()));
    }

    /** See {@link quire.model.Network#spareBytes}. Half is left for the senders that don't ask. */
    long spareBytes() {
        long mostBytes = channel != null && !isMoving ? Shaper.MAX_WAITING_BYTES : MAX_BYTES_WHILE_DIALLING;
        return (links.isShortOfMemory() ? Math.min(mostBytes, MAX_BYTES_WHILE_SHORT) : mostBytes) / 2 - queuedBytes();
    }

    private boolean hasRoom() {
        if (links.isShortOfMemory() && queuedBytes() >= MAX_BYTES_WHILE_SHORT) {
            return false;
        }
        if (channel != null && !isMoving) {
            return channel.isWritable() && (outlet == null || outlet.hasRoom());
        }
        return (dialling || channel != null) && pendingBytes() < MAX_BYTES_WHILE_DIALLING;
    }

    void flush() {
        int bytes = pendingBytes();
        if (channel == null || isMoving || bytes == 0) {
            return;
        }
        backlog.onSent(bytes);
        if (pending == null) {
            Objects.requireNonNull(outlet).write(bytes, takeUnencoded(channel));
            return;
        }
        ByteBuf frames = pending;
        pending = null;
        usualBytes = Math.clamp(bytes, usualBytes - usualBytes / 16, FLUSH_BYTES);
        if (outlet == null) {
            channel.writeAndFlush(frames, channel.voidPromise());
        } else {
            outlet.write(frames);
        }
    }

    /** A provisional connection has stayed on the engine's loop. */
    private Supplier<ByteBuf> takeUnencoded(Channel to) {
        boolean isHere = to.eventLoop().inEventLoop();
        Frames frames = isHere ? links.frames() : links.hotLoop(node).frames;
        FrameBuffers buffers = isHere ? links.buffers() : links.hotLoop(node).buffers;
        List<Message> messages = unencoded;
        int bytes = unencodedBytes;
        unencoded = new ArrayList<>();
        unencodedBytes = 0;
        return () -> {
            ByteBuf out = buffers.take(bytes);
            messages.forEach(message -> frames.write(body -> MessageCodec.write(message, body), out));
            return out;
        };
    }

    void tick() {
        backlog.tick(() -> channel == null || isMoving
                ? SendBacklog.Reading.NONE
                : Sockets.progressOf(channel, outlet == null ? 0 : outlet.waitingBytes()));
    }

    boolean isFull() {
        return backlog.isFull();
    }

    boolean isGreeted() {
        return channel != null && peer != null;
    }

    private void dial() {
        dialling = true;
        Address address = links.addressOf(node);
        dialledAt = address;
        links.greeter().dial(this, address).whenComplete((connected, failure) -> {
            dialling = false;
            if (failure == null) {
                if (channel == null) {
                    use(connected);
                }
                return;
            }
            redialNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(REDIAL_MILLIS);
            if (channel == null) {
                discardPending();
                if (isRefusal(failure)) {
                    links.refusedAt(node, address);
                }
            }
        });
    }

    private static boolean isRefusal(Throwable failure) {
        return failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException);
    }

    /** A connection to an earlier incarnation is dead, whatever TCP believes: a frozen process's machine still answers. */
    void closeUnlessTo(Member current) {
        if (peer != null && !peer.equals(current)) {
            abandon();
        }
    }

    /** A process that was frozen when it was dialled has never said who it is. */
    void closeIfUngreetedUnlessAt(Address current) {
        if (peer == null && !current.equals(dialledAt)) {
            abandon();
        }
    }

    private void abandon() {
        if (channel != null) {
            Channel stale = channel;
            channel = null;
            discardPending();
            stale.close();
        }
    }

    /** The node has greeted us on a connection. */
    void offer(Channel greeted, Member from) {
        if (channel == null) {
            use(greeted);
        }
        if (channel == greeted) {
            peer = from;
            checksLeft = CHECKS_AFTER_BREAK;
        }
    }

    private void use(Channel connected) {
        channel = connected;
        peer = null;
        if (lane == Message.Lane.HOT) {
            Sockets.preferCubic(connected);
            isMoving = true;
        }
        if (lane.isPaced()) {
            outlet = links.shaper().open(node, connected);
        } else if (lane == Message.Lane.DATA) {
            links.shaper().forgetDelays(node);
        }
        links.whenClosed(connected, () -> onClosed(connected));
        PeerReader.whenSettled(connected, () -> onSettled(connected));
        flush();
    }

    private void onSettled(Channel settled) {
        if (channel == settled) {
            isMoving = false;
            flush();
        }
    }

    private void onClosed(Channel closed) {
        if (channel != closed) {
            return;
        }
        channel = null;
        discardPending();
        if (peer == null) {
            redialNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(REDIAL_MILLIS);
        }
        // A broken connection is only a suspicion. Dialling again at once shows whether the process is gone.
        if (lane == Message.Lane.CONTROL && checksLeft-- > 0 && !dialling) {
            dial();
        }
        if (peer != null) {
            links.receiver().broken(peer);
        }
    }

    private void discardPending() {
        unencoded.clear();
        unencodedBytes = 0;
        if (pending != null) {
            pending.release();
            pending = null;
        }
    }
}
