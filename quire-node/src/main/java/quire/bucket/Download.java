package quire.bucket;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import quire.spi.Bucket;

/** Where a successful answer's body goes: into one buffer, from its start for each part. The last part stays there. */
final class Download {
    private final ByteBuffer buffer;
    private final ArrayDeque<Bucket.Part> left;
    private final long sizeBytes;

    /** @param buffer is empty, and has room for the largest part */
    Download(ByteBuffer buffer, List<Bucket.Part> parts) {
        this.buffer = buffer;
        this.left = new ArrayDeque<>(parts);
        this.sizeBytes = parts.stream().mapToLong(Bucket.Part::length).sum();
    }

    /** Of as much as fits. */
    static Download into(ByteBuffer buffer) {
        return new Download(buffer, List.of(new Bucket.Part(buffer.remaining(), _ -> true)));
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** Returns whether all of it was wanted. */
    boolean take(ByteBuf bytes) {
        while (bytes.isReadable() && left.peek() instanceof Bucket.Part part) {
            int count = Math.min(bytes.readableBytes(), part.length() - buffer.position());
            bytes.readBytes(buffer.slice(buffer.position(), count));
            if (buffer.position(buffer.position() + count).position() == part.length()) {
                left.remove();
                if (!part.check().test(buffer.slice(0, part.length()))) {
                    left.clear();
                } else if (!left.isEmpty()) {
                    buffer.rewind();
                }
            }
        }
        return !bytes.isReadable();
    }
}
