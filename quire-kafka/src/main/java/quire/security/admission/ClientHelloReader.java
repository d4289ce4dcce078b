package quire.security.admission;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import javax.net.ssl.SSLException;

/** Waits for the whole of a caller's first TLS message, so that one who never sends it costs no TLS state and no work. */
final class ClientHelloReader extends ByteToMessageDecoder {
    private static final int HANDSHAKE_RECORD = 22;
    private static final int RECORD_HEADER_BYTES = 5;
    private static final int MESSAGE_HEADER_BYTES = 4;

    /** One with a post-quantum key and a session ticket takes 2 to 6 KiB. */
    private static final int MAX_HELLO_BYTES = 16 << 10;

    /** Most clients' are smaller. */
    private static final int SMALL_HELLO_BYTES = 4 << 10;
    /** Both reads and records. */
    private static final int MAX_PIECES = 64;

    interface Listener {
        /**
         * @param isSmall if so, the connection holds little memory however long it waits
         * @param records only to be looked at, and only during the call
         */
        void heard(boolean isSmall, ByteBuf records);
    }

    private final Listener onHello;
    private int reads;
    private boolean hasHello;
    private boolean isSmall;

    /** @param onHello sees to it that this is removed, which passes on all the bytes, the hello's included */
    ClientHelloReader(Listener onHello) {
        this.onHello = onHello;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) throws SSLException {
        if (!context.channel().isActive()) {
            in.clear();
        } else if (!hasHello && isWhole(in.slice())) {
            hasHello = true;
            isSmall = in.readableBytes() <= SMALL_HELLO_BYTES;
            onHello.heard(isSmall, in);
        } else if (++reads > MAX_PIECES || in.readableBytes() > 2 * (isSmall ? SMALL_HELLO_BYTES : MAX_HELLO_BYTES)) {
            throw new SSLException("a hello in too many pieces, or too much after it");
        }
    }

    private static boolean isWhole(ByteBuf records) throws SSLException {
        long awaited = -1;
        for (int count = 0; records.readableBytes() > RECORD_HEADER_BYTES + (awaited < 0 ? 3 : 0); count++) {
            int type = records.readByte();
            int length = records.skipBytes(2).readUnsignedShort();
            if (awaited < 0) {
                awaited = MESSAGE_HEADER_BYTES + records.getUnsignedMedium(records.readerIndex() + 1);
            }
            if (type != HANDSHAKE_RECORD
                    || count > MAX_PIECES
                    || records.readerIndex() + Math.max(awaited, length) > MAX_HELLO_BYTES) {
                throw new SSLException("not a TLS hello of a usual size");
            }
            if (records.readableBytes() < length) {
                return false;
            }
            records.skipBytes(length);
            awaited -= length;
            if (awaited <= 0) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
