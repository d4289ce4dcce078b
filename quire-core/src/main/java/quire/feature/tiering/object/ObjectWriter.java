package quire.feature.tiering.object;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.BucketService;
import quire.model.entry.CommittedBatch;

/**
 * Builds one object of messages from batches that come in the order of their pieces and offsets.
 */
public final class ObjectWriter {
    public static final int BLOCK_BYTES = 1 << 20;

    /** Retention and searches by time cut at blocks, and so need no messages to come within this much. */
    static final long BLOCK_MILLIS = 5 * 60_000;

    public record Written(Envelope.Sealed object, List<Extent> extents) {
        /** Uploads the object, and reads all of it back. */
        public CompletableFuture<Void> store(BucketService service) {
            return object.upload(service.bucket()).thenCompose(_ -> new ReadBack(service).whole(object));
        }
    }

    private record OpenBlock(PieceKey piece, Span span) {}

    private final Envelope envelope;
    private final int blockBytes;
    private final List<Extent> extents = new ArrayList<>();
    private final List<Extent> blocks = new ArrayList<>();
    private final List<CommittedBatch> batches = new ArrayList<>();
    private @Nullable OpenBlock open;

    /** @param blockBytes exceeded only by a block of one batch */
    public ObjectWriter(ObjectName name, int blockBytes) {
        this.envelope = new Envelope(name);
        this.blockBytes = blockBytes;
    }

    public long sizeBytes() {
        return envelope.sizeBytes() + (open == null ? 0 : open.span.sizeBytes());
    }

    /** A batch that doesn't follow the one before, as when a trim has come between their reads, begins another extent. */
    public void add(PieceKey piece, CommittedBatch batch) {
        Span next = Span.of(batch);
        if (open instanceof OpenBlock(PieceKey last, Span span)) {
            if (piece.compareTo(last) < 0 || (piece.equals(last) && next.baseOffset() < span.endOffset())) {
                throw new IllegalArgumentException(next + " of " + piece + " comes after " + open);
            }
            if (!piece.equals(last) || !span.isFollowedBy(next)) {
                endExtent();
            } else if (span.sizeBytes() + next.sizeBytes() > blockBytes
                    || next.lastMillis() - span.firstMillis() > BLOCK_MILLIS) {
                endBlock();
            } else {
                next = span.through(next);
            }
        }
        open = new OpenBlock(piece, next);
        batches.add(batch);
    }

    public Written finish() {
        endExtent();
        return new Written(envelope.seal(Envelope.Kind.MESSAGES, Extent.encode(extents)), List.copyOf(extents));
    }

    private void endBlock() {
        if (open instanceof OpenBlock(PieceKey piece, Span span)) {
            blocks.add(
                    new Extent(piece, span, envelope.add(Block.encode(piece, span, batches, envelope::allocate)), 0));
            batches.clear();
            open = null;
        }
    }

    private void endExtent() {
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
