package quire.peer;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import quire.model.Message;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Lender;
import quire.model.codec.MalformedException;
import quire.model.entry.BatchGoneException;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Entry;
import quire.protocol.CopyMessage;
import quire.protocol.ReplicationMessage;

/**
 * Frames on a connection. Big-endian. TCP's own checksum is too weak for data that will be kept.
 *
 * <pre>
 * byte size field
 *    0    4 length    of the body
 *    4    4 checksum  CRC32C of the body
 *    8      body      a greeting, or a message
 * </pre>
 */
final class Frames {
    private static final int HEADER_BYTES = 8;
    /** More than most messages take, and than an entry adds to its payload. */
    private static final int USUAL_BYTES = 128;

    private final CRC32C checksum = new CRC32C();

    private final LongAdder writtenBytes = new LongAdder();

    /** Any thread may call it. */
    long writtenBytes() {
        return writtenBytes.sum();
    }

    /** If a buffer has this much room, the message's batches are copied only once. */
    static int expectedBytes(Message message) {
        int bytes = USUAL_BYTES;
        if (message instanceof ReplicationMessage.Append append) {
            for (Entry entry : append.entries()) {
                bytes += USUAL_BYTES + entry.payload().sizeBytes();
            }
        } else if (message instanceof CopyMessage.SomeBatches reply) {
            bytes += USUAL_BYTES * reply.remaining().size();
            for (CommittedBatch batch : reply.batches()) {
                bytes += USUAL_BYTES + batch.bytes().length();
            }
        }
        return bytes;
    }

    /** It writes nothing if a batch has been committed and has left the log's cache since the message was made. That is as if it were lost. */
    void write(Consumer<ByteWriter> body, ByteBuf out) {
        out.ensureWritable(HEADER_BYTES);
        var writer = new ByteWriter(out.nioBuffer(out.writerIndex() + HEADER_BYTES, out.writableBytes() - HEADER_BYTES)
                .slice());
        try {
            body.accept(writer);
        } catch (BatchGoneException _) {
            return;
        }
        boolean isInPlace = HEADER_BYTES + writer.size() <= out.writableBytes();
        // First, so that running out of memory leaves no header without its body.
        out.ensureWritable(HEADER_BYTES + writer.size());
        out.writeInt(writer.size()).writeInt(writer.checksum());
        if (isInPlace) {
            out.writerIndex(out.writerIndex() + writer.size());
        } else {
            out.writeBytes(writer.view());
        }
        writtenBytes.add(HEADER_BYTES + writer.size());
    }

    /** How much has yet to arrive of the next frame's header or, if that is whole, of its body. */
    static int missingBytes(ByteBuf in, int maxBytes) {
        if (in.readableBytes() < HEADER_BYTES) {
            return HEADER_BYTES - in.readableBytes();
        }
        int length = in.getInt(in.readerIndex());
        if (length < 0 || length > maxBytes) {
            throw new MalformedException("it sent a frame of " + length + " bytes");
        }
        return Math.max(0, HEADER_BYTES + length - in.readableBytes());
    }

    /** The next body, valid until the buffer changes; or null if it hasn't all arrived. */
    @Nullable
    ByteReader read(ByteBuf in, int maxBytes, Lender owner) {
        if (missingBytes(in, maxBytes) > 0) {
            return null;
        }
        int length = in.getInt(in.readerIndex());
        ByteBuffer body = in.nioBuffer(in.readerIndex() + HEADER_BYTES, length);
        if (checksumOf(body.duplicate()) != in.getInt(in.readerIndex() + 4)) {
            throw new MalformedException("a frame from it has a bad checksum");
        }
        in.skipBytes(HEADER_BYTES + length);
        return new ByteReader(body, owner);
    }

    private int checksumOf(ByteBuffer body) {
        checksum.reset();
        checksum.update(body);
        return (int) checksum.getValue();
    }
}
