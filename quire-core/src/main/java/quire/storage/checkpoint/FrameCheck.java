package quire.storage.checkpoint;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.zip.CRC32C;
import quire.storage.disk.Disk;

/** Verifies a checkpoint file's frames a part at a time, since the first may be far too large for one step. */
final class FrameCheck {
    static final int HEADER_BYTES = 8;
    static final int PART_BYTES = 256 << 10;

    private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    private final CRC32C crc = new CRC32C();
    private long leftOfFrame;
    private long position;
    private long soundBytes;

    /** How many of a file's first bytes are whole frames. */
    static long soundBytes(Disk disk, String name, long length) throws IOException {
        var check = new FrameCheck();
        try {
            while (check.position < length) {
                ByteBuffer part = disk.read(name, check.position, (int) Math.min(length - check.position, PART_BYTES));
                if (!part.hasRemaining() || !check.accept(part)) {
                    break;
                }
            }
        } catch (NoSuchFileException gone) {
            return 0;
        }
        return check.soundBytes;
    }

    /** Where the next part begins. */
    long position() {
        return position;
    }

    boolean isBetweenFrames() {
        return position == soundBytes;
    }

    /** Returns false at a bad frame. */
    boolean accept(ByteBuffer part) {
        while (part.hasRemaining()) {
            if (header.hasRemaining()) {
                position++;
                if (!header.put(part.get()).hasRemaining()) {
                    leftOfFrame = header.getInt(4);
                    crc.reset();
                    crc.update(header.slice(4, 4));
                    if (leftOfFrame <= 0) {
                        return false;
                    }
                }
                continue;
            }
            int count = (int) Math.min(leftOfFrame, part.remaining());
            crc.update(part.slice(part.position(), count));
            part.position(part.position() + count);
            position += count;
            leftOfFrame -= count;
            if (leftOfFrame == 0) {
                if ((int) crc.getValue() != header.getInt(0)) {
                    return false;
                }
                header.clear();
                soundBytes = position;
            }
        }
        return true;
    }
}
