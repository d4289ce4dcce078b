package quire.kafka.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import quire.buffers.ScratchBuffers;

/**
 * A response, encoded into buffers for one gathering write. Large runs of records are passed on without a copy.
 *
 * <pre>
 * byte size field
 *    0    4 length         of what follows
 *    4    4 correlationId  the request's
 *    8    1 taggedFields   none; only in flexible versions
 *    .    . body
 * </pre>
 */
final class Reply implements Writable {
    /** Below this, a copy costs less than another piece in the write. */
    private static final int COPY_BELOW_BYTES = 4096;

    private static final int MAX_PIECE_BYTES = 64 << 10;

    final List<ByteBuf> pieces = new ArrayList<>(1);
    final int sizeBytes;
    private final ByteBufAllocator allocator;
    private int unplacedBytes;
    private @Nullable ByteBuf open;

    private Reply(int sizeBytes, ByteBufAllocator allocator) {
        this.sizeBytes = sizeBytes;
        this.unplacedBytes = sizeBytes;
        this.allocator = allocator;
    }

    /** @param bodyBytes the response's size, which was worked out with this cache */
    static Reply encode(
            RequestHeader request,
            ApiMessage response,
            short version,
            ObjectSerializationCache cache,
            int bodyBytes,
            ByteBufAllocator allocator) {
        return withHeader(request, version, bodyBytes, allocator, reply -> response.write(reply, cache, version));
    }

    /** For a response that is already encoded. */
    static Reply copy(RequestHeader request, ByteBuffer body, ByteBufAllocator allocator) {
        return withHeader(request, request.apiVersion(), body.remaining(), allocator, reply -> {
            for (int from = body.position(); from < body.limit(); from += MAX_PIECE_BYTES) {
                reply.writeByteBuffer(body.slice(from, Math.min(MAX_PIECE_BYTES, body.limit() - from)));
            }
        });
    }

    private static Reply withHeader(
            RequestHeader request, short version, int bodyBytes, ByteBufAllocator allocator, Consumer<Reply> body) {
        boolean flexible = request.apiKey().responseHeaderVersion(version) > 0;
        Reply reply = new Reply(8 + (flexible ? 1 : 0) + bodyBytes, allocator);
        try {
            reply.writeInt(reply.sizeBytes - 4);
            reply.writeInt(request.correlationId());
            if (flexible) {
                reply.writeByte((byte) 0);
            }
            body.accept(reply);
            return reply;
        } catch (RuntimeException e) {
            reply.release();
            throw e;
        }
    }

    /** Only a length precedes the bytes. */
    static Reply bare(byte[] bytes, ByteBufAllocator allocator) {
        Reply reply = new Reply(4 + bytes.length, allocator);
        reply.writeInt(bytes.length);
        reply.writeByteArray(bytes);
        return reply;
    }

    void release() {
        pieces.forEach(ByteBuf::release);
    }

    private ByteBuf room(int bytes) {
        if (open == null || open.writableBytes() < bytes) {
            // The size of what follows large records is unknown, and usually tiny, so pieces start small and double.
            int guess = open != null ? 2 * open.capacity() : pieces.isEmpty() ? 2 * COPY_BELOW_BYTES : 256;
            open = ScratchBuffers.takeIfSmall(
                    allocator, Math.max(bytes, Math.min(unplacedBytes, Math.min(guess, MAX_PIECE_BYTES))));
            pieces.add(open);
        }
        unplacedBytes -= bytes;
        return open;
    }

    @Override
    public void writeRecords(BaseRecords records) {
        if (!(records instanceof PooledRecords pooled)) {
            Writable.super.writeRecords(records);
            return;
        }
        for (ByteBuf batches : pooled.buffers) {
            if (batches.readableBytes() < COPY_BELOW_BYTES) {
                room(batches.readableBytes()).writeBytes(batches);
                batches.release();
            } else {
                pieces.add(batches);
                unplacedBytes -= batches.readableBytes();
                open = null;
            }
        }
    }

    @Override
    public void writeByte(byte value) {
        room(1).writeByte(value);
    }

    @Override
    public void writeShort(short value) {
        room(2).writeShort(value);
    }

    @Override
    public void writeInt(int value) {
        room(4).writeInt(value);
    }

    @Override
    public void writeLong(long value) {
        room(8).writeLong(value);
    }

    @Override
    public void writeDouble(double value) {
        room(8).writeDouble(value);
    }

    @Override
    public void writeByteArray(byte[] bytes) {
        room(bytes.length).writeBytes(bytes);
    }

    @Override
    public void writeByteBuffer(ByteBuffer bytes) {
        if (bytes.hasRemaining()) {
            room(bytes.remaining()).writeBytes(bytes.duplicate());
        }
    }

    @Override
    public void writeUnsignedVarint(int value) {
        writeUnsignedVarlong(Integer.toUnsignedLong(value));
    }

    @Override
    public void writeVarint(int value) {
        writeUnsignedVarint((value << 1) ^ (value >> 31));
    }

    @Override
    public void writeVarlong(long value) {
        writeUnsignedVarlong((value << 1) ^ (value >> 63));
    }

    private void writeUnsignedVarlong(long value) {
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            writeByte((byte) (rest | 0x80));
        }
        writeByte((byte) rest);
    }
}
