package quire.feature.tiering.backup;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    /** A piece, and another journal that holds some of its copies. */
    private record Wait(PieceKey piece, int holder, List<Long> copyIds) {}

    private final NodeContext node;
    private final JournalContext journal;
    private final PeerCalls.Patience patience;
    private final Runnable onSaved;
    private final Set<Wait> cleared = new HashSet<>();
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
        Map<Wait, Partition> unsaved = new LinkedHashMap<>();
        cleaned.stream()
                .filter(piece -> previous.of(piece) == null)
                .forEach(piece -> waitsOf(piece).forEach(wait -> unsaved.put(wait, piece)));
        cleared.retainAll(unsaved.keySet());
        unsaved.keySet().removeAll(cleared);
        unsaved.keySet().stream().collect(Collectors.groupingBy(Wait::holder)).forEach(this::ask);
        return unsaved.values().stream().distinct().toList();
    }

    /** Lost metadata may have taken a holder with it. */
    private List<Wait> waitsOf(Partition piece) {
        long partitionId = PieceIds.partitionOf(piece.id());
        Map<Integer, List<Long>> idsByHolder = piece.piece().copies().stream()
                .filter(copy -> copy.journal() != journal.id()
                        && copy.journal() < journal.topology().journals().size())
                .collect(Collectors.groupingBy(
                        SealedPiece::journal,
                        Collectors.mapping(copy -> PieceIds.of(partitionId, copy.number()), Collectors.toList())));
        return idsByHolder.entrySet().stream()
                .map(held -> new Wait(PieceKey.of(piece), held.getKey(), held.getValue()))
                .toList();
    }

    private void ask(int holder, List<Wait> waits) {
        if (!asked.add(holder)) {
            return;
        }
        List<Long> copyIds =
                waits.stream().flatMap(wait -> wait.copyIds().stream()).toList();
        var _ = node.calls()
                .ask(
                        () -> journal.topology().leaderOf(holder),
                        id -> new RestoreMessage.AwaitSaved(holder, id, copyIds),
                        RestoreMessage.Saved.class,
                        patience)
                .thenAccept(answer -> {
                    asked.remove(holder);
                    answer.ifPresent(_ -> cleared.addAll(waits));
                    onSaved.run();
                });
    }
}
