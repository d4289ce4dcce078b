package quire.feature.tiering.object;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;
import quire.model.codec.Coded;
import quire.model.codec.NewerFormatException;
import quire.spi.Bucket;
import quire.spi.Buffers;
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
    static final int FOOTER_BYTES = 6 + Place.CHECKSUM_BYTES;

    /** Each part is as large as all before it, within these bounds, so a small object takes little memory. */
    private static final int LEAST_PART_BYTES = 1 << 10;

    private static final int MAX_PART_BYTES = 1 << 20;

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

    /**
     * An object that is ready for its upload. Its parts last until the envelope is {@linkplain #release released}.
     *
     * @param checksum the CRC32C of all of it
     */
    public record Sealed(Place root, List<ByteBuffer> parts, int checksum) {
        public ObjectName name() {
            return root.object();
        }

        public int sizeBytes() {
            return root.end() + FOOTER_BYTES;
        }

        public CompletableFuture<Void> upload(Bucket bucket) {
            return bucket.put(
                    name().key(), parts.stream().map(ByteBuffer::duplicate).toList(), checksum);
        }
    }

    private final ObjectName name;
    private final Buffers buffers;
    private final List<ByteBuffer> parts = new ArrayList<>();
    private int sizeBytes;
    private int frameStart;
    private CRC32C frameChecksum;

    /** The frame's checksum before it had any contents. */
    private int frameSeed;

    /** Of all before the frame. It is derived from the frames', since their bytes have left the processor's cache by the end. */
    private int checksum;

    /** On the heap. */
    public Envelope(ObjectName name) {
        this(name, Buffers.HEAP);
    }

    Envelope(ObjectName name, Buffers buffers) {
        this.name = name;
        this.buffers = buffers;
        this.frameChecksum = Place.startChecksum(name, 0);
        this.frameSeed = (int) frameChecksum.getValue();
        add(header(name));
    }

    private static ByteBuffer header(ObjectName name) {
        return US_ASCII.encode("Quire " + name + "\n");
    }

    static int headerBytes(ObjectName name) {
        return header(name).remaining() + Place.CHECKSUM_BYTES;
    }

    public int sizeBytes() {
        return sizeBytes;
    }

    /** Copies all that remains of the buffer into the frame that is open, without moving its position. */
    void write(ByteBuffer bytes) {
        frameChecksum.update(bytes.duplicate());
        for (int from = bytes.position(); from < bytes.limit(); ) {
            if (parts.isEmpty() || !parts.getLast().hasRemaining()) {
                parts.add(buffers.take(Math.clamp(sizeBytes, LEAST_PART_BYTES, MAX_PART_BYTES)));
            }
            ByteBuffer part = parts.getLast();
            int count = Math.min(bytes.limit() - from, part.remaining());
            part.put(part.position(), bytes, from, count).position(part.position() + count);
            from += count;
            sizeBytes += count;
        }
    }

    Place endFrame() {
        write(ByteBuffer.allocate(Place.CHECKSUM_BYTES).putInt(0, (int) frameChecksum.getValue()));
        var frame = new Place(name, frameStart, sizeBytes - frameStart);
        checksum = Checksums.join(checksum ^ frameSeed, (int) frameChecksum.getValue(), frame.length());
        frameStart = sizeBytes;
        frameChecksum = Place.startChecksum(name, frameStart);
        frameSeed = (int) frameChecksum.getValue();
        return frame;
    }

    /** A whole frame. */
    public Place add(ByteBuffer contents) {
        write(contents);
        return endFrame();
    }

    /** Gives its buffers back, whether it was sealed or not. No call to the bucket may be using them. */
    void release() {
        parts.forEach(buffers::giveBack);
        parts.clear();
    }

    public Sealed seal(Kind kind, ByteBuffer rootContents) {
        Place root = add(rootContents);
        add(ByteBuffer.allocate(6)
                .put((byte) VERSION)
                .put((byte) kind.code())
                .putInt(root.length())
                .flip());
        return new Sealed(
                root, parts.stream().map(part -> part.duplicate().flip()).toList(), checksum);
    }

    /** What an object's footer says. */
    public record Footer(Kind kind, Place root) {}

    /** For an object of which only a listing tells. */
    public static CompletableFuture<Footer> readFooter(ByteRanges bucket, ObjectName name, long sizeBytes) {
        return WatchedFuture.completedFuture(Math.clamp(sizeBytes - FOOTER_BYTES, -1, Integer.MAX_VALUE))
                .thenApply(position -> new Place(name, position, FOOTER_BYTES))
                .thenCompose(footer -> footer.download(bucket).thenApply(bytes -> footerWithin(footer, bytes)));
    }

    /** @param range has been downloaded, and ends where its object does */
    static Footer footerWithin(Place range, ByteBuffer bytes) {
        var footer = new Place(range.object(), range.end() - FOOTER_BYTES, FOOTER_BYTES);
        var in = new ByteReader(footer.frameWithin(range, bytes));
        if (in.int8() != VERSION) {
            throw new NewerFormatException("object " + range.object());
        }
        Kind kind = in.constant(Kind.values());
        int length = in.int32();
        return new Footer(kind, new Place(range.object(), footer.position() - length, length));
    }
}
