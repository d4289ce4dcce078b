package quire.feature.tiering.object;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.BucketService;
import quire.model.entry.BatchView;
import quire.model.entry.CommittedBatch;
import quire.spi.Buffers;

/**
 * Builds one object of messages from batches that come in the order of their pieces and offsets.
 */
public final class ObjectWriter {
    public static final int BLOCK_BYTES = 1 << 20;

    /** Retention and searches by time cut at blocks, and so need no messages to come within this much. */
    static final long BLOCK_MILLIS = 5 * 60_000;

    public record Written(Envelope.Sealed object, List<Extent> extents) {
        /** Uploads the object, and compares all of it with what the bucket gives back. Once that has ended, the writer may be released. */
        public CompletableFuture<Void> store(BucketService service) {
            return object.upload(service.bucket()).thenCompose(_ -> new ReadBack(service).whole(object));
        }
    }

    private record OpenBlock(PieceKey piece, Span span) {}

    private final Envelope envelope;
    private final int blockBytes;
    private final List<Extent> extents = new ArrayList<>();
    private final List<Extent> blocks = new ArrayList<>();
    private @Nullable OpenBlock open;

    /** On the heap, so it needn't be released. */
    public ObjectWriter(ObjectName name, int blockBytes) {
        this(name, blockBytes, Buffers.HEAP);
    }

    /** In the node's pooled buffers, until it is {@linkplain #release released}. */
    public ObjectWriter(ObjectName name, BucketService service) {
        this(name, service.settings().blockBytes(), service.buffers());
    }

    /** @param blockBytes exceeded only by a block of one batch */
    private ObjectWriter(ObjectName name, int blockBytes, Buffers buffers) {
        this.envelope = new Envelope(name, buffers);
        this.blockBytes = blockBytes;
    }

    /** Before the first batch. */
    public ObjectWriter descendingFrom(Ancestry ancestry) {
        envelope.add(ancestry.encode());
        return this;
    }

    public long sizeBytes() {
        return envelope.sizeBytes();
    }

    public void add(PieceKey piece, CommittedBatch batch) {
        add(piece, BatchView.of(batch));
    }

    /** Copies it. A batch that doesn't follow the one before, as when a trim has come between their reads, begins another extent. */
    public void add(PieceKey piece, BatchView batch) {
        Span next = Span.of(batch.info());
        if (open instanceof OpenBlock(PieceKey last, Span span)) {
            if (piece.compareTo(last) < 0 || (piece.equals(last) && next.baseOffset() < span.endOffset())) {
                throw new IllegalArgumentException(next + " of " + piece + " comes after " + open);
            }
            if (!piece.equals(last) || !span.isFollowedBy(next)) {
                endExtent();
            } else if (span.sizeBytes() + next.sizeBytes() > blockBytes
                    || next.lastMillis() - span.firstMillis() > BLOCK_MILLIS) {
                endBlock();
            }
        }
        if (open instanceof OpenBlock(var _, Span span)) {
            Block.writeBatch(batch, span.lastMillis(), envelope);
            open = new OpenBlock(piece, span.through(next));
        } else {
            Block.writeHeading(piece, next, envelope);
            Block.writeBatch(batch, next.firstMillis(), envelope);
            open = new OpenBlock(piece, next);
        }
    }

    /** Ends the life of the object's bytes, finished or not. Its extents and its name stay good. */
    public void release() {
        envelope.release();
    }

    public Written finish() {
        endExtent();
        return new Written(envelope.seal(Envelope.Kind.MESSAGES, Extent.encode(extents)), List.copyOf(extents));
    }

    private void endBlock() {
        if (open instanceof OpenBlock(PieceKey piece, Span span)) {
            blocks.add(new Extent(piece, span, envelope.endFrame(), 0));
            open = null;
        }
    }

    /** The next batch begins another extent, even if it follows the last. */
    public void endExtent() {
        endBlock();
        if (blocks.size() > 1) {
            Extent first = blocks.getFirst();
            Span span = blocks.stream().map(Extent::span).reduce(Span::through).orElseThrow();
            Place table = envelope.add(Extent.encode(blocks));
            extents.add(new Extent(first.piece(), span, first.place().through(table), table.length()));
        } else {
            extents.addAll(blocks);
        }
        blocks.clear();
    }
}
