package quire.feature.tiering.write;

import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.Span;
import quire.spi.JournalView;
import quire.spi.PieceView;

/** How much of one object is still wanted, as a pass over the map finds it. */
final class ObjectUse {
    final ObjectName name;
    long storedBytes;
    long liveBytes;
    int liveExtents;

    /** The journal time of its newest batch. */
    long newestMillis;

    /** The longest retention of any topic that it still has messages of. */
    long keptMillis;

    boolean mustBeErased;
    boolean isStillLocal;

    /** Whether all its messages have {@linkplain RetentionHistory#hasExpired expired}, and none was only deleted. */
    boolean hasExpired;

    ObjectUse(ObjectName name) {
        this.name = name;
        // A restored map lists only the wanted extents of a backup's copy, and the rest may be a deleted topic's.
        this.mustBeErased = name.isCopy();
        this.hasExpired = !name.isCopy();
    }

    void count(Extent extent, JournalView state, RetentionClasses classes) {
        Span span = extent.span();
        storedBytes += span.sizeBytes();
        newestMillis = Math.max(newestMillis, span.lastMillis());
        PieceView piece = extent.piece().in(state);
        if (piece == null || span.endOffset() <= piece.startOffset()) {
            mustBeErased |= classes.erasesDeadBatches(extent.piece().pieceId());
        } else {
            liveBytes +=
                    span.bytesAfter() - Math.clamp(piece.bytesBeforeStart(), span.bytesBefore(), span.bytesAfter());
            liveExtents++;
            keptMillis = Math.max(keptMillis, classes.keptMillis(piece.id()));
            isStillLocal |= span.endOffset() > piece.localStart();
        }
    }

    boolean isDead() {
        return liveExtents == 0;
    }

    long deadBytes() {
        return storedBytes - liveBytes;
    }

    double liveShare() {
        return (double) liveBytes / storedBytes;
    }
}
