package quire.feature.tiering.object;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;
import quire.model.codec.Coded;
import quire.model.codec.NewerFormatException;
import quire.spi.Bucket;
import quire.spi.ByteRanges;

/**
 * Gathers an object's frames, between the header and footer that every kind of object has. Big-endian.
 *
 * <pre>
 * header   "Quire ", the object's key and a line feed, for whoever finds it under another name
 * ...      the kind's own frames, of which the last is its root
 * footer   1 version, 1 kind, 4 the root's length
 * </pre>
 */
public final class Envelope {
    private static final int VERSION = 1;
    private static final int FOOTER_BYTES = 6 + Place.CHECKSUM_BYTES;

    /** Large enough for the collector to leave where it is, and just short of a whole number of its regions. */
    private static final int SLAB_BYTES = (8 << 20) - 64;

    public enum Kind implements Coded {
        /** Its root is the directory of its extents. */
        MESSAGES(1),
        /** Its root is that of a tree of extents. */
        MAP_RUN(2);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** An object that is ready for its upload. */
    public record Sealed(Place root, List<ByteBuffer> parts) {
        public ObjectName name() {
            return root.object();
        }

        public int sizeBytes() {
            return root.end() + FOOTER_BYTES;
        }

        public CompletableFuture<Void> upload(Bucket bucket) {
            return bucket.put(
                    name().key(), parts.stream().map(ByteBuffer::duplicate).toList());
        }
    }

    private final List<ByteBuffer> parts = new ArrayList<>();
    private ByteBuffer slab = ByteBuffer.allocate(0);
    private Place last;

    public Envelope(ObjectName name) {
        last = new Place(name, 0, 0);
        add(US_ASCII.encode("Quire " + name + "\n"));
    }

    public int sizeBytes() {
        return last.end();
    }

    /** Room for a frame. An object lives until it is uploaded, and in small buffers every collection meanwhile would copy it. */
    ByteBuffer allocate(int bytes) {
        if (sizeBytes() < SLAB_BYTES / 8 || bytes > SLAB_BYTES / 2) {
            return ByteBuffer.allocate(bytes);
        }
        if (slab.remaining() < bytes) {
            slab = ByteBuffer.allocate(SLAB_BYTES);
        }
        slab.position(slab.position() + bytes);
        return slab.slice(slab.position() - bytes, bytes);
    }

    /** Takes the buffer over, as the next frame. */
    public Place add(ByteBuffer contents) {
        last = new Place(last.object(), last.end(), contents.remaining() + Place.CHECKSUM_BYTES);
        parts.add(contents);
        parts.add(ByteBuffer.allocate(Place.CHECKSUM_BYTES).putInt(0, last.checksum(contents)));
        return last;
    }

    public Sealed seal(Kind kind, ByteBuffer rootContents) {
        Place root = add(rootContents);
        add(ByteBuffer.allocate(6)
                .put((byte) VERSION)
                .put((byte) kind.code())
                .putInt(root.length())
                .flip());
        return new Sealed(root, List.copyOf(parts));
    }

    /** What an object's footer says. */
    public record Footer(Kind kind, Place root) {}

    /** For an object of which only a listing tells. */
    public static CompletableFuture<Footer> readFooter(ByteRanges bucket, ObjectName name, long sizeBytes) {
        return WatchedFuture.completedFuture(Math.clamp(sizeBytes - FOOTER_BYTES, -1, Integer.MAX_VALUE))
                .thenApply(position -> new Place(name, position, FOOTER_BYTES))
                .thenCompose(footer -> footer.readFrame(bucket).thenApply(bytes -> {
                    var in = new ByteReader(bytes);
                    if (in.int8() != VERSION) {
                        throw new NewerFormatException("object " + name);
                    }
                    Kind kind = in.constant(Kind.values());
                    int length = in.int32();
                    return new Footer(kind, new Place(name, footer.position() - length, length));
                }));
    }
}
