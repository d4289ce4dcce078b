package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.backup.Manifest.CopyObject;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ReadBack;
import quire.feature.tiering.read.TierVerifier.Cursor;
import quire.feature.tiering.read.TierVerifier.Fault;
import quire.feature.tiering.read.TierVerifier.Stretch;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.spi.JournalContext;
import quire.spi.NodeContext;
import quire.spi.PieceView;

/**
 * A leader's part of {@code quire tier verify} in its journal's latest backup. It reads the copies back, one at a time and in the order
 * in which they were made, and then makes the {@linkplain ManifestProof proof} that a restore would. It belongs to the engine thread.
 */
final class BackupVerifier {
    /** The proof lists the journal's whole folder, which may outlast a request. The caller is then told to ask again. */
    private static final int LONGEST_WAIT_TICKS = 5 * Ticks.PER_SECOND;

    private static final Cursor PROOF_UNDER_WAY = new Cursor(Cursor.BACKUPS.pieceId(), Long.MAX_VALUE);

    private final NodeContext node;
    private final JournalContext journal;
    private final JournalBackups backups;
    private final List<CompletableFuture<Stretch>> waiting = new ArrayList<>();
    private @Nullable CompletableFuture<List<Fault>> proof;
    private int ticks;

    BackupVerifier(NodeContext node, JournalContext journal, JournalBackups backups) {
        this.node = node;
        this.journal = journal;
        this.backups = backups;
    }

    /** @param catalog is checked too, if this replica saves it */
    CompletableFuture<Stretch> next(Cursor from, boolean isQuick, @Nullable CatalogBackups catalog) {
        return backups.savedCopies().stream()
                .filter(copy -> placeOf(copy) >= from.offset())
                .min(Comparator.comparingLong(BackupVerifier::placeOf))
                .map(copy -> verify(copy, isQuick))
                .orElseGet(() -> awaitProof(from.equals(PROOF_UNDER_WAY), catalog));
    }

    private CompletableFuture<Stretch> awaitProof(boolean hasAskedBefore, @Nullable CatalogBackups catalog) {
        if (proof == null || (proof.isDone() && !hasAskedBefore)) {
            proof = prove().thenCombine(
                            catalog == null ? completedFuture(false) : catalog.findLoss(),
                            (faults, isLost) -> Stream.concat(
                                            faults.stream(),
                                            isLost ? Stream.of(lostBackup("the catalog")) : Stream.empty())
                                    .toList());
        }
        var answer = new WatchedFuture<Stretch>();
        waiting.add(answer);
        var _ = proof.whenComplete((faults, failure) -> {
            if (failure == null) {
                answer.complete(new Stretch(0, 0, faults, null));
            } else {
                answer.completeExceptionally(failure);
            }
        });
        return answer;
    }

    void tick() {
        if (++ticks % LONGEST_WAIT_TICKS == 0) {
            answerWaiting();
        }
    }

    void answerWaiting() {
        waiting.forEach(answer -> answer.complete(new Stretch(0, 0, List.of(), PROOF_UNDER_WAY)));
        waiting.clear();
    }

    private CompletableFuture<List<Fault>> prove() {
        if (!(backups.latest() instanceof BackupName name)) {
            return completedFuture(List.of());
        }
        return backups.readOrSaveAgain(name)
                .thenComposeAsync(
                        read -> read.map(manifest -> ManifestProof.of(
                                                manifest, journal.id(), SavedObjects.of(node), _ -> false, _ -> false)
                                        .thenApplyAsync(result -> stillWanted(result.gaps()), node.engine()))
                                .orElseGet(() -> completedFuture(List.of(lostBackup("journal " + journal.id())))),
                        node.service(BucketService.class).worker());
    }

    private static Fault lostBackup(String subject) {
        return Fault.ofBackup(
                "The latest backup of %s is lost or damaged, and is being made again.".formatted(subject));
    }

    /** What has expired or been deleted since the backup is no loss, and its objects may have gone. */
    private List<Fault> stillWanted(List<Fault> gaps) {
        List<Fault> wanted = gaps.stream()
                .filter(gap -> journal.replica().state().partition(gap.pieceId()) instanceof PieceView piece
                        && piece.startOffset() < gap.to())
                .map(gap ->
                        new Fault(gap.pieceId(), gap.from(), gap.to(), "the latest backup lacks them: " + gap.why()))
                .toList();
        if (!wanted.isEmpty()) {
            backups.rhythm().hurry();
        }
        return wanted;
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
