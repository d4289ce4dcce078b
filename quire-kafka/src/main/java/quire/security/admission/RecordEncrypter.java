package quire.security.admission;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.PromiseNotifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import quire.buffers.ScratchBuffers;

/**
 * Gives an engine what a connection writes, a full record at a time, and sends a run of records in one buffer. Only the data of a
 * record that spans two writes is copied first. For after the handshake.
 */
final class RecordEncrypter {
    static final int MOST_DATA_BYTES = 16 << 10;

    /** More than any cipher suite adds to a record. */
    private static final int OVERHEAD_BYTES = 64;

    /** A run is sent while it is still in the processor's cache. */
    private static final int MOST_RUN_BYTES = 128 << 10;

    private final SSLEngine engine;
    private final Queue<ByteBuf> writes = new ArrayDeque<>(2);
    private final Queue<ChannelPromise> promises = new ArrayDeque<>(2);
    private long waitingBytes;
    private boolean isFlushing;

    RecordEncrypter(SSLEngine engine) {
        this.engine = engine;
    }

    void add(ByteBuf data, ChannelPromise promise) {
        writes.add(data);
        waitingBytes += data.readableBytes();
        if (!promise.isVoid()) {
            promises.add(promise);
        }
    }

    boolean isEmpty() {
        return writes.isEmpty();
    }

    /** If it throws, all that was waiting has failed. */
    void flush(ChannelHandlerContext context) throws SSLException {
        if (isFlushing) {
            return; // A listener of an earlier write has called. Its data is taken by the loop below.
        }
        isFlushing = true;
        try {
            while (!isEmpty()) {
                ByteBuf run = encryptRun(context);
                context.writeAndFlush(run, isEmpty() ? takePromises(context) : context.voidPromise());
            }
        } catch (SSLException | RuntimeException e) {
            fail(e);
            throw e;
        } finally {
            isFlushing = false;
        }
    }

    private ByteBuf encryptRun(ChannelHandlerContext context) throws SSLException {
        int dataBytes = (int) Math.min(waitingBytes, MOST_RUN_BYTES);
        int room = dataBytes + OVERHEAD_BYTES * (1 + dataBytes / MOST_DATA_BYTES);
        ByteBuf run = ScratchBuffers.take(context.alloc(), room);
        try {
            ByteBuffer into = run.internalNioBuffer(0, room);
            boolean hasRoom = true;
            while (hasRoom && waitingBytes > 0) {
                hasRoom = tryEncryptRecord(context, into);
            }
            if (!hasRoom && into.remaining() == room) {
                throw new SSLException("the engine takes no data");
            }
            dropFinishedWrites();
            return run.writerIndex(room - into.remaining());
        } catch (SSLException | RuntimeException e) {
            run.release();
            throw e;
        }
    }

    /** The engine may send records of its own first, such as a key update. It is then offered the same data again. */
    private boolean tryEncryptRecord(ChannelHandlerContext context, ByteBuffer into) throws SSLException {
        int bytes = (int) Math.min(waitingBytes, MOST_DATA_BYTES);
        if (into.remaining() < bytes + OVERHEAD_BYTES) {
            return false;
        }
        dropFinishedWrites();
        ByteBuf first = writes.element();
        boolean isInOnePiece = first.readableBytes() >= bytes && first.nioBufferCount() == 1;
        ByteBuf data = isInOnePiece ? first.retain() : gather(context, bytes);
        try {
            SSLEngineResult result = engine.wrap(data.internalNioBuffer(data.readerIndex(), bytes), into);
            if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
                throw new SSLException("TLS has been closed");
            }
            skip(result.bytesConsumed());
            return result.bytesConsumed() > 0;
        } finally {
            data.release();
        }
    }

    private ByteBuf gather(ChannelHandlerContext context, int bytes) {
        ByteBuf data = ScratchBuffers.take(context.alloc(), bytes);
        for (ByteBuf write : writes) {
            data.writeBytes(write, write.readerIndex(), Math.min(write.readableBytes(), bytes - data.readableBytes()));
            if (data.readableBytes() == bytes) {
                break;
            }
        }
        return data;
    }

    private void skip(int bytes) {
        waitingBytes -= bytes;
        for (int left = bytes; left > 0; dropFinishedWrites()) {
            int part = Math.min(left, writes.element().readableBytes());
            writes.element().skipBytes(part);
            left -= part;
        }
    }

    private void dropFinishedWrites() {
        while (!writes.isEmpty() && !writes.element().isReadable()) {
            writes.remove().release();
        }
    }

    /** All of them are kept once the last run has been sent. */
    private ChannelPromise takePromises(ChannelHandlerContext context) {
        if (promises.size() <= 1) {
            return promises.isEmpty() ? context.voidPromise() : promises.remove();
        }
        var all = new PromiseNotifier<Void, ChannelFuture>(false, promises.toArray(ChannelPromise[]::new));
        promises.clear();
        return context.newPromise().addListener(all);
    }

    void fail(Throwable cause) {
        waitingBytes = 0;
        while (!writes.isEmpty()) {
            writes.remove().release();
        }
        while (!promises.isEmpty()) {
            promises.remove().tryFailure(cause);
        }
    }
}
