package quire.feature.tiering.object;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import quire.model.codec.MalformedException;
import quire.spi.ByteRanges;

/**
 * A range of an object. It is made of frames, each of which ends in a CRC32C of its object's name, its position and its
 * contents. So bytes from another object, or from elsewhere in this one, fail the check as damaged ones do.
 */
public record Place(ObjectName object, int position, int length) {
    public static final int CHECKSUM_BYTES = 4;

    /** Four times the usual object. It bounds what a wrong length can make a reader allocate. */
    public static final int MAX_OBJECT_BYTES = 256 << 20;

    public Place {
        if (position < 0 || length < 0 || length > MAX_OBJECT_BYTES - position) {
            throw new MalformedException("no object has " + length + " bytes at " + position);
        }
    }

    public int end() {
        return position + length;
    }

    /** From the start of this one to the end of a later one. */
    public Place through(Place last) {
        return new Place(object, position, last.end() - position);
    }

    /** Unchecked but for their number. */
    public CompletableFuture<ByteBuffer> download(ByteRanges bucket) {
        return bucket.get(object.key(), position, length).thenApply(bytes -> {
            if (bytes.remaining() != length) {
                throw damaged("came with " + bytes.remaining() + " bytes");
            }
            return bytes.slice();
        });
    }

    /** The contents of the one frame that is here. */
    public CompletableFuture<ByteBuffer> readFrame(ByteRanges bucket) {
        return download(bucket).thenApply(bytes -> frameWithin(this, bytes));
    }

    /** The same, out of a larger range that has been downloaded. */
    ByteBuffer frameWithin(Place range, ByteBuffer bytes) {
        if (length < CHECKSUM_BYTES || position < range.position || end() > range.end()) {
            throw damaged("can't be a frame");
        }
        int start = position - range.position;
        ByteBuffer contents = bytes.slice(start, length - CHECKSUM_BYTES);
        if (bytes.getInt(start + contents.remaining()) != checksum(contents)) {
            throw damaged("fails its checksum");
        }
        return contents;
    }

    /** A part of this range, out of its bytes. */
    ByteBuffer slice(Place part, ByteBuffer bytes) {
        if (part.position < position || part.end() > end()) {
            throw part.damaged("lies outside " + this);
        }
        return bytes.slice(part.position - position, part.length);
    }

    private int checksum(ByteBuffer contents) {
        CRC32C crc = startChecksum(object, position);
        crc.update(contents.duplicate());
        return (int) crc.getValue();
    }

    /** For the frame that begins there. Its contents are still to be added. */
    static CRC32C startChecksum(ObjectName object, int position) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(36)
                .putLong(object.clusterId())
                .putInt(object.journal())
                .putInt(object.epoch())
                .putLong(object.epochId())
                .putLong(object.sequence())
                .putInt(position)
                .flip());
        return crc;
    }

    public MalformedException damaged(String how) {
        return new MalformedException("the range of " + length + " bytes at " + position + " in " + object + " " + how);
    }
}
