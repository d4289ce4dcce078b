package quire.kafka.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.List;
import java.util.function.Consumer;

/**
 * Looks at a connection's first bytes, and takes it from its {@link Connection} if they are HTTP's. As the length of a Kafka request,
 * they would be over a gigabyte.
 */
final class HttpSwitch extends ChannelInboundHandlerAdapter {
    private static final List<String> BEGINNINGS = List.of("POST", "GET ");

    private final Consumer<HttpSocket> http;

    HttpSwitch(Consumer<HttpSocket> http) {
        this.http = http;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (!bytes.isReadable()) {
            bytes.release();
            return;
        }
        if (isHttp(bytes) && context.pipeline().get(Connection.class) instanceof Connection connection) {
            connection.retire();
            http.accept(new HttpSocket(context.channel(), connection.client.getAddress(), connection.loop));
        }
        context.fireChannelRead(bytes);
        if (!context.isRemoved()) {
            context.pipeline().remove(this);
        }
    }

    private static boolean isHttp(ByteBuf bytes) {
        String first = bytes.toString(bytes.readerIndex(), Math.min(Integer.BYTES, bytes.readableBytes()), US_ASCII);
        return BEGINNINGS.stream().anyMatch(beginning -> beginning.startsWith(first));
    }
}
