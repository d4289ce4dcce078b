package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import quire.feature.tiering.backup.Manifest.CopyObject;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ReadBack;
import quire.feature.tiering.read.TierVerifier.Cursor;
import quire.feature.tiering.read.TierVerifier.Fault;
import quire.feature.tiering.read.TierVerifier.Stretch;
import quire.spi.NodeContext;

/** Reads back the copies that a journal's latest backup names, one at a time and in the order in which they were made. */
record CopyVerifier(NodeContext node, JournalBackups backups) {
    /** Empty if there is none from the cursor on. */
    Optional<CompletableFuture<Stretch>> first(Cursor from, boolean isQuick) {
        return backups.savedCopies().stream()
                .filter(copy -> placeOf(copy) >= from.offset())
                .min(Comparator.comparingLong(CopyVerifier::placeOf))
                .map(copy -> verify(copy, isQuick));
    }

    private static long placeOf(CopyObject copy) {
        return (long) copy.name().epoch() << Integer.SIZE
                | Integer.toUnsignedLong((int) copy.name().sequence());
    }

    private CompletableFuture<Stretch> verify(CopyObject copy, boolean isQuick) {
        var readBack = new ReadBack(node.service(BucketService.class));
        List<Extent> extents = copy.extents();
        return (isQuick ? readBack.lastBlockOf(extents.getLast()) : readBack.extents(extents))
                .thenApply(_ -> List.<Fault>of())
                .exceptionallyComposeAsync(
                        failure -> Failures.isLoss(failure)
                                ? completedFuture(onLost(copy, failure))
                                : failedFuture(failure),
                        node.engine())
                .thenApply(faults -> new Stretch(
                        extents.size(),
                        extents.stream()
                                .mapToLong(extent -> extent.span().sizeBytes())
                                .sum(),
                        faults,
                        new Cursor(Cursor.BACKUPS.pieceId(), placeOf(copy) + 1)));
    }

    private List<Fault> onLost(CopyObject copy, Throwable failure) {
        backups.copyAgain(Set.of(copy.name()));
        String why = "their backup is lost, and is being made again from the disks: " + Failures.describe(failure);
        return copy.extents().stream()
                .map(extent -> new Fault(
                        extent.piece().pieceId(),
                        extent.span().baseOffset(),
                        extent.span().endOffset(),
                        why))
                .toList();
    }
}
