package quire.peer;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.function.Consumer;

/**
 * A loop for hot journals' connections, once they have been greeted. Their system calls, TLS, encoding and decoding would be half
 * of a busy engine's work.
 */
final class HotLoop {
    /** A connection is read no further until the engine has had this much. */
    static final int MOST_UNDELIVERED_BYTES = 16 << 20;

    /** These two are for this loop only. */
    final Frames frames = new Frames();

    final FrameBuffers buffers;

    private final EventLoop loop;
    private final EventLoop engine;

    HotLoop(EventLoop loop, EventLoop engine) {
        this.loop = loop;
        this.engine = engine;
        this.buffers = new FrameBuffers(loop);
    }

    /** Hands one connection's messages to the engine's loop, in order. */
    final class Relay {
        private final Channel channel;
        private long undeliveredBytes;

        private Relay(Channel channel) {
            this.channel = channel;
        }

        HotLoop owner() {
            return HotLoop.this;
        }

        void pass(int bytes, Runnable delivery) {
            engine.execute(delivery);
            undeliveredBytes += bytes;
            if (undeliveredBytes >= MOST_UNDELIVERED_BYTES && channel.config().isAutoRead()) {
                undeliveredBytes = 0;
                channel.config().setAutoRead(false);
                engine.execute(() -> loop.execute(() -> channel.config().setAutoRead(true)));
            }
        }
    }

    /**
     * Takes a connection from the engine's loop, which must write nothing to it meanwhile.
     *
     * @param onLeft is called between the last read there and the first here, unless the connection closes first
     * @param onSettled is called afterwards in either case, on the engine's loop
     */
    void takeOver(Channel channel, Consumer<Relay> onLeft, Runnable onSettled) {
        channel.deregister().addListener(_ -> {
            if (channel.isOpen()) {
                PeerReadSizes.adaptToHotLoop(channel);
                onLeft.accept(new Relay(channel));
                loop.register(channel).addListener(_ -> engine.execute(onSettled));
            } else {
                onSettled.run();
            }
        });
    }
}
