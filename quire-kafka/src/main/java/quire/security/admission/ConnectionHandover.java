package quire.security.admission;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/** Moves a connection whose handshake is over to the loop that will serve it, with whatever it has said meanwhile. */
final class ConnectionHandover extends ChannelInboundHandlerAdapter {
    private final Queue<Object> early = new ArrayDeque<>(2);

    /** Nobody could recognise the caller on the way, so nothing is read. TLS would ask for more even with reading turned off. */
    private final ChannelOutboundHandlerAdapter pause = new ChannelOutboundHandlerAdapter() {
        @Override
        public void read(ChannelHandlerContext context) {}
    };

    /** Call it on the connection's loop. */
    void begin(SocketChannel channel, EventLoopGroup serving, GuardedPort.Service service) {
        channel.pipeline().addFirst(pause);
        channel.config().setAutoRead(false);
        // Later, since the TLS handler is in the middle of its work.
        channel.eventLoop().execute(() -> {
            if (channel.isActive()) {
                channel.deregister()
                        .addListener(_ -> serving.register(channel).addListener(registration -> {
                            if (registration.isSuccess()) {
                                end(channel, service);
                            } else {
                                dismantle(channel.pipeline());
                            }
                        }));
            }
        });
    }

    /** Netty does this only for a connection that a loop has taken, and the TLS handler holds native memory until then. */
    private static void dismantle(ChannelPipeline pipeline) {
        while (pipeline.first() != null) {
            pipeline.removeFirst();
        }
    }

    private void end(SocketChannel channel, GuardedPort.Service service) {
        ChannelHandlerContext context = channel.pipeline().context(this);
        if (context == null || !channel.isActive()) {
            discard();
            return;
        }
        channel.pipeline().remove(pause);
        channel.config().setAutoRead(true);
        service.serve(channel);
        for (Object message; (message = early.poll()) != null; ) {
            context.fireChannelRead(message);
        }
        context.fireChannelReadComplete().flush();
        channel.pipeline().remove(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        early.add(message);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        discard();
    }

    private void discard() {
        for (Object message; (message = early.poll()) != null; ) {
            ReferenceCountUtil.release(message);
        }
    }
}
