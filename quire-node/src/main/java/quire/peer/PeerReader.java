package quire.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.Message;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;
import quire.model.codec.MalformedException;
import quire.model.codec.NewerFormatException;
import quire.model.metadata.Member;
import quire.protocol.ControlMessage;
import quire.protocol.MessageCodec;
import quire.protocol.UnknownMessageException;

/** Reads one connection: a greeting, then messages. */
final class PeerReader extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(PeerReader.class);
    private static final int MAX_GREETING_BYTES = 1024;
    private static final int GREETING_SECONDS = 10;

    /** A frame's length isn't checksummed, so a longer one gets its memory only as it arrives. */
    private static final int MOST_RESERVED_BYTES = 16 << 20;

    /** What is passed on of all that follows the greeting. */
    enum Hearing {
        NOTHING,
        /** They name their cluster, and a controller that has lost its disk must know them before it decides anything. */
        HELLOS,
        EVERYTHING
    }

    private final PeerLinks links;
    private final boolean isDialled;
    private final BiFunction<Channel, Greeting, Hearing> onGreeting;
    private final BitSet ignoredKinds = new BitSet();
    private @Nullable Member peer;
    private Hearing hearing = Hearing.NOTHING;

    /** The start of a frame that came in several reads. Others are decoded where they were read. */
    private ByteBuf partial = Unpooled.EMPTY_BUFFER;

    /** Set once the connection has left the engine's loop for the {@link HotLoop}. */
    private HotLoop.@Nullable Relay relay;

    /** These two are written on the connection's loop, and read on the engine's. */
    private volatile boolean hasPulse;

    private volatile boolean hasRead;

    private final CompletableFuture<@Nullable Void> settled = new WatchedFuture<>();

    PeerReader(PeerLinks links, boolean isDialled, BiFunction<Channel, Greeting, Hearing> onGreeting) {
        this.links = links;
        this.isDialled = isDialled;
        this.onGreeting = onGreeting;
    }

    /** For the engine's loop. Runs the task there once the connection has been greeted, and is on the loop that keeps it. */
    static void whenSettled(Channel channel, Runnable task) {
        if (channel.pipeline().get(PeerReader.class) instanceof PeerReader reader) {
            reader.settled.thenRun(task);
        }
    }

    /** Whether one of the {@link Pulses} has come on this connection. */
    boolean hasPulse() {
        return hasPulse;
    }

    /** Whether nothing has been read since the last call. */
    boolean takeSilence() {
        boolean isSilent = !hasRead;
        hasRead = false;
        return isSilent;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (!isDialled) {
            return; // Its port has given it a deadline.
        }
        context.executor()
                .schedule(
                        () -> {
                            if (peer == null) {
                                context.close();
                            }
                        },
                        GREETING_SECONDS,
                        TimeUnit.SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
        Frames frames = relay == null ? links.frames() : relay.owner().frames;
        FrameBuffers buffers = relay == null ? links.buffers() : relay.owner().buffers;
        hasRead = true;
        try {
            while (context.channel().isOpen() && in.isReadable()) {
                int maxBytes = peer == null ? MAX_GREETING_BYTES : MessageCodec.MAX_BYTES;
                if (!partial.isReadable()
                        && frames.read(in, maxBytes, buffers.loans.ownerOf(in)) instanceof ByteReader body) {
                    onFrame(context, body);
                    continue;
                }
                gather(in, maxBytes, buffers);
                if (frames.read(partial, maxBytes, buffers.loans.ownerOf(partial)) instanceof ByteReader body) {
                    onFrame(context, body);
                    dropPartial();
                }
            }
        } catch (MalformedException e) {
            LOG.warn(
                    "Closing the peer connection with {}: {}", context.channel().remoteAddress(), e.getMessage());
            context.close();
        }
    }

    /** Adds no more to the partial frame than it lacks. */
    private void gather(ByteBuf in, int maxBytes, FrameBuffers buffers) {
        int missing = Frames.missingBytes(partial, maxBytes);
        if (partial.writableBytes() < missing && partial.capacity() < MOST_RESERVED_BYTES) {
            ByteBuf larger = buffers.take(Math.min(partial.readableBytes() + missing, MOST_RESERVED_BYTES));
            larger.writeBytes(partial);
            dropPartial();
            partial = larger;
        }
        partial.writeBytes(in, Math.min(missing, in.readableBytes()));
    }

    private void dropPartial() {
        partial.release();
        partial = Unpooled.EMPTY_BUFFER;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        dropPartial();
    }

    private void onFrame(ChannelHandlerContext context, ByteReader body) {
        if (peer == null) {
            Greeting greeting = Greeting.read(body);
            peer = greeting.from();
            hearing = onGreeting.apply(context.channel(), greeting);
            settle(context.channel(), greeting);
        } else if (hearing != Hearing.NOTHING) {
            deliver(peer, body);
        }
    }

    /** A provisional connection stays, since closing it must take effect at once. */
    private void settle(Channel channel, Greeting greeting) {
        if (greeting.lane() == Message.Lane.HOT
                && hearing == Hearing.EVERYTHING
                && !links.greeter().isProvisional(channel)) {
            links.hotLoop(greeting.from().node())
                    .takeOver(channel, opened -> relay = opened, () -> settled.complete(null));
        } else {
            settled.complete(null);
        }
    }

    private void onEngine(int bytes, Runnable delivery) {
        if (relay == null) {
            delivery.run();
        } else {
            relay.pass(bytes, delivery);
        }
    }

    private void deliver(Member from, ByteReader body) {
        int bytes = body.remainingBytes();
        Message message;
        try {
            message = MessageCodec.read(body);
        } catch (UnknownMessageException e) {
            if (!ignoredKinds.get(e.kind())) {
                ignoredKinds.set(e.kind());
                LOG.warn("Ignoring messages from node {} that this node can't read: {}", from.node(), e.getMessage());
            }
            return;
        } catch (NewerFormatException e) {
            if (hearing == Hearing.EVERYTHING) {
                onEngine(
                        bytes, () -> links.receiver().fail("can't follow node " + from.node() + ": " + e.getMessage()));
            }
            return;
        }
        if (Pulses.PULSE.equals(message)) {
            hasPulse = true;
        } else if (hearing == Hearing.EVERYTHING || message instanceof ControlMessage.Hello) {
            onEngine(bytes, () -> links.deliver(from, message));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing the peer connection with {}", context.channel().remoteAddress(), cause);
        }
        context.close();
    }
}
