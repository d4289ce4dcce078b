package quire.security.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import quire.buffers.ScratchBuffers;

/**
 * Gives an engine a connection's TLS records where they were read, and passes on a run of them in one buffer. Only a record that
 * spans two reads is copied first. For after the handshake.
 *
 * <pre>
 * byte size field
 *    0    1 type
 *    1    2 version
 *    3    2 length    of what follows
 * </pre>
 */
final class RecordDecrypter {
    private static final int HEADER_BYTES = 5;
    private static final int LENGTH_AT = 3;
    private static final int MOST_RECORD_BYTES = HEADER_BYTES + RecordEncrypter.MOST_DATA_BYTES + 2048;

    /** A shorter record ends a run, so the next handler still sees how many tiny ones it is sent. */
    private static final int SHORT_RECORD_BYTES = 1024;

    private final SSLEngine engine;
    private final RecordBudget budget;
    private ByteBuf partial = Unpooled.EMPTY_BUFFER;

    RecordDecrypter(SSLEngine engine, RecordBudget budget) {
        this.engine = engine;
        this.budget = budget;
    }

    /** Takes all that is readable. What follows the other end's goodbye is ignored. */
    void decrypt(ChannelHandlerContext context, ByteBuf in) throws SSLException {
        while (in.isReadable() && !engine.isInboundDone()) {
            if (partial.isReadable() || wholeRecordBytes(in, in.readerIndex()) == 0) {
                if (!tryCompletePartial(context, in)) {
                    return;
                }
            }
            decryptRun(context, in, runBytes(in));
        }
    }

    private boolean tryCompletePartial(ChannelHandlerContext context, ByteBuf in) throws SSLException {
        if (!partial.isReadable()) {
            partial = context.alloc().directBuffer(in.readableBytes() < HEADER_BYTES ? HEADER_BYTES : claimedBytes(in));
        }
        partial.writeBytes(in, Math.clamp(HEADER_BYTES - partial.readableBytes(), 0, in.readableBytes()));
        if (partial.readableBytes() < HEADER_BYTES) {
            return false;
        }
        int missingBytes = claimedBytes(partial) - partial.readableBytes();
        partial.ensureWritable(missingBytes).writeBytes(in, Math.min(missingBytes, in.readableBytes()));
        return partial.readableBytes() == claimedBytes(partial);
    }

    /** Of the whole records at the front that go with the partial one, if there is one. */
    private int runBytes(ByteBuf in) throws SSLException {
        int bytes = 0;
        int last = partial.isReadable() ? partial.readableBytes() : SHORT_RECORD_BYTES;
        while (last >= SHORT_RECORD_BYTES) {
            last = wholeRecordBytes(in, in.readerIndex() + bytes);
            bytes += last;
        }
        return bytes;
    }

    private void decryptRun(ChannelHandlerContext context, ByteBuf in, int runBytes) throws SSLException {
        int room = partial.readableBytes() + runBytes;
        ByteBuf data = ScratchBuffers.takeIfSmall(context.alloc(), room);
        try {
            ByteBuffer into = data.internalNioBuffer(0, room);
            decryptRecords(partial, partial.readableBytes(), into);
            decryptRecords(in, runBytes, into);
            data.writerIndex(room - into.remaining());
        } catch (SSLException | RuntimeException e) {
            data.release();
            throw e;
        } finally {
            release();
        }
        if (data.isReadable()) {
            context.fireChannelRead(data);
        } else {
            data.release();
        }
    }

    private void decryptRecords(ByteBuf from, int bytes, ByteBuffer into) throws SSLException {
        int end = from.readerIndex() + bytes;
        while (from.readerIndex() < end && !engine.isInboundDone()) {
            int recordBytes = claimedBytes(from);
            SSLEngineResult result = engine.unwrap(from.internalNioBuffer(from.readerIndex(), recordBytes), into);
            // After the handshake, BoringSSL asks to send only an alert. It answers a key update with its next data.
            boolean hasAlert = result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP;
            if ((hasAlert || result.bytesConsumed() != recordBytes) && !engine.isInboundDone()) {
                throw new SSLException("it sent a record that can't be read");
            }
            budget.chargeRecord(result.bytesProduced());
            from.skipBytes(recordBytes);
        }
    }

    /** 0 unless all of it has come. */
    private static int wholeRecordBytes(ByteBuf in, int at) throws SSLException {
        int left = in.writerIndex() - at;
        int claimed = left < HEADER_BYTES ? 0 : claimedBytes(in, at);
        return claimed <= left ? claimed : 0;
    }

    private static int claimedBytes(ByteBuf in) throws SSLException {
        return claimedBytes(in, in.readerIndex());
    }

    private static int claimedBytes(ByteBuf in, int at) throws SSLException {
        int bytes = HEADER_BYTES + in.getUnsignedShort(at + LENGTH_AT);
        if (bytes > MOST_RECORD_BYTES) {
            throw new SSLException("it sent a record of " + bytes + " bytes");
        }
        return bytes;
    }

    void release() {
        partial.release();
        partial = Unpooled.EMPTY_BUFFER;
    }
}
