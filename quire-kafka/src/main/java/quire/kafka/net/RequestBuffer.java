package quire.kafka.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.buffers.BufferLoans;
import quire.model.codec.Lender;

/**
 * What a connection has sent and we have not yet started. Usually nothing: whole requests are served straight from the
 * buffer that they were read into, so an idle connection holds no buffer.
 *
 * <pre>
 * byte size field
 *    0    4 length      of what follows
 *    4    2 apiKey
 *    6    2 apiVersion
 *    8    . the rest of the header, then the body
 * </pre>
 */
final class RequestBuffer {
    static final int PREFIX_BYTES = 8;
    private static final int LENGTH_BYTES = 4;
    /** About what a socket holds. A look-up of thousands of partitions is smaller. */
    static final int BULK_BYTES = 64 << 10;

    private final ByteBufAllocator allocator;
    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    /** Whether {@link #bytes} was sized for a read rather than for what it holds. */
    private boolean oversized;

    RequestBuffer(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    void add(ByteBuf more) {
        if (bytes.isReadable()) {
            if (bytes.refCnt() > 1) {
                // Part of it is lent, and growing would free that.
                moveTo(size() + more.readableBytes());
            }
            bytes.writeBytes(more);
            more.release();
        } else {
            bytes.release();
            bytes = more;
            oversized = true;
        }
    }

    int size() {
        return bytes.readableBytes();
    }

    int frameBytes() {
        return bytes.getInt(bytes.readerIndex());
    }

    short apiKey() {
        return bytes.getShort(bytes.readerIndex() + 4);
    }

    short apiVersion() {
        return bytes.getShort(bytes.readerIndex() + 6);
    }

    /** Whether a write has begun to arrive, or perhaps a socketful of requests that aren't of the given kind. */
    boolean hasBulk(ApiKeys ownKind, boolean onlyWrites) {
        long at = bytes.readerIndex();
        long others = 0;
        while (at + PREFIX_BYTES <= bytes.writerIndex()) {
            long length = bytes.getUnsignedInt((int) at);
            short key = bytes.getShort((int) at + LENGTH_BYTES);
            others += key == ownKind.id ? 0 : LENGTH_BYTES + length;
            if (key == ApiKeys.PRODUCE.id || (!onlyWrites && others >= BULK_BYTES)) {
                return true;
            }
            at += LENGTH_BYTES + length;
        }
        return false;
    }

    /** Whether such a request has begun to arrive. */
    boolean hasAnyOf(Set<ApiKeys> kinds) {
        for (long at = bytes.readerIndex();
                at + PREFIX_BYTES <= bytes.writerIndex();
                at += LENGTH_BYTES + bytes.getUnsignedInt((int) at)) {
            short key = bytes.getShort((int) at + LENGTH_BYTES);
            if (ApiKeys.hasId(key) && kinds.contains(ApiKeys.forId(key))) {
                return true;
            }
        }
        return false;
    }

    boolean hasLength() {
        return size() >= LENGTH_BYTES;
    }

    /** How much of the next frame has yet to arrive. Its length must have been checked. */
    int missingBytes() {
        return Math.max(0, LENGTH_BYTES + frameBytes() - size());
    }

    /** As much of the next frame as has come. Valid until bytes are next added or dropped. */
    ByteBuffer frame() {
        return bytes.nioBuffer(bytes.readerIndex() + LENGTH_BYTES, frameBytes() - missingBytes());
    }

    /** Of the latest {@link #frame}, and valid for as long. */
    Lender owner(BufferLoans loans) {
        return loans.ownerOf(bytes);
    }

    void skipFrame() {
        bytes.skipBytes(LENGTH_BYTES + frameBytes());
    }

    /** Keeps only what is unread, with room for so many bytes more. */
    void shrink(int roomBytes) {
        if (!bytes.isReadable()) {
            clear();
        } else if (oversized || bytes.readerIndex() > size() || bytes.writableBytes() < roomBytes) {
            moveTo(size() + roomBytes);
        }
    }

    private void moveTo(int capacity) {
        ByteBuf fitted = allocator.directBuffer(capacity).writeBytes(bytes);
        bytes.release();
        bytes = fitted;
        oversized = false;
    }

    void clear() {
        bytes.release();
        bytes = Unpooled.EMPTY_BUFFER;
    }
}
