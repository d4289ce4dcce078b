package quire.feature.tiering.backup;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import quire.feature.tiering.object.PieceKey;
import quire.model.PieceIds;
import quire.model.entry.SealedPiece;
import quire.partition.Partition;
import quire.spi.JournalContext;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/**
 * Keeps a moved piece out of its journal's backups until the cleaned copies that it lists are in their own journal's.
 *
 * <p>A restore goes by the list of a partition's latest piece. If that named a copy which an older backup lacked, all the keys in the
 * copy would be lost, however old. Without the piece, the restore goes by its predecessor.
 */
final class ForeignCopies {
    private final NodeContext node;
    private final JournalContext journal;
    private final PeerCalls.Patience patience;
    private final Runnable onSaved;
    private final Set<PieceKey> cleared = new HashSet<>();
    private final Set<Integer> asked = new HashSet<>();

    /** @param onSaved is run when a question has ended, so that the next backup has more pieces or asks again */
    ForeignCopies(NodeContext node, JournalContext journal, BackupTimes times, Runnable onSaved) {
        this.node = node;
        this.journal = journal;
        this.patience = PeerCalls.Patience.repeating(times.keptMillis(), times.retryMillis());
        this.onSaved = onSaved;
    }

    /** Returns those of the pieces that must wait, and asks about them. */
    List<Partition> waiting(Collection<Partition> cleaned, Manifest.Legacy previous) {
        List<Partition> unsaved = cleaned.stream()
                .filter(piece -> holderOfCopies(piece) != journal.id() && previous.of(piece) == null)
                .toList();
        cleared.retainAll(unsaved.stream().map(PieceKey::of).collect(Collectors.toSet()));
        List<Partition> waiting = unsaved.stream()
                .filter(piece -> !cleared.contains(PieceKey.of(piece)))
                .toList();
        waiting.stream().collect(Collectors.groupingBy(this::holderOfCopies)).forEach(this::ask);
        return waiting;
    }

    /** One entry has listed them all, so they are in one journal. Lost metadata may have taken that with it. */
    private int holderOfCopies(Partition piece) {
        return piece.piece().lastCopy() instanceof SealedPiece copy
                        && copy.journal() < journal.topology().journals().size()
                ? copy.journal()
                : journal.id();
    }

    private void ask(int holder, List<Partition> pieces) {
        if (!asked.add(holder)) {
            return;
        }
        List<Long> copyIds = pieces.stream()
                .map(piece -> PieceIds.of(
                        PieceIds.partitionOf(piece.id()),
                        Objects.requireNonNull(piece.piece().lastCopy()).number()))
                .toList();
        var _ = node.calls()
                .ask(
                        () -> journal.topology().leaderOf(holder),
                        id -> new RestoreMessage.AwaitSaved(holder, id, copyIds),
                        RestoreMessage.Saved.class,
                        patience)
                .thenAccept(answer -> {
                    asked.remove(holder);
                    answer.ifPresent(_ -> pieces.forEach(piece -> cleared.add(PieceKey.of(piece))));
                    onSaved.run();
                });
    }
}
