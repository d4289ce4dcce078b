package quire.partition;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import quire.model.PartitionMap;
import quire.model.Piece;
import quire.model.entry.Entry;
import quire.model.entry.Handoff;
import quire.model.entry.Payload;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;

/** Makes the changes to a {@link JournalState}'s pieces that its entries, other than batches, call for. */
record PieceChanges(
        JournalState state, PartitionMap<Partition> partitions, ByteTotals totals, JournalMachines machines) {
    void changeIfOpen(long pieceId, UnaryOperator<Piece> change) {
        if (partitions.get(pieceId) instanceof Partition partition
                && !partition.piece().sealed()) {
            partition.setPiece(change.apply(partition.piece()));
            state.noteChange(pieceId);
        }
    }

    void recordHole(Payload.Hole hole, long nowMillis) {
        if (!(partitions.get(hole.pieceId()) instanceof Partition partition)) {
            return;
        }
        Piece piece = partition.piece();
        SealedPiece survivor = hole.survivor();
        if (survivor.number() == piece.number()) {
            // Even if it is sealed, since it may have yet to hand over its list, which a trim past no gap would empty.
            partition.setPiece(piece.withGaps(piece.gaps().with(partition.startOffset(), survivor.startOffset())));
            state.noteChange(hole.pieceId());
        } else {
            changeIfOpen(hole.pieceId(), open -> open.withHoleAround(survivor));
        }
        machines.onTrimmed(hole.pieceId(), nowMillis);
    }

    void swapIn(Payload.SwapInCopies swap, long nowMillis) {
        if (partitions.get(swap.pieceId()) instanceof Partition open
                && CopySwap.copiesOf(swap, open, state) instanceof List<Partition> copies) {
            CopySwap.list(swap, open, copies);
            copies.forEach(copy -> state.noteChange(copy.id()));
            state.noteChange(open.id());
            swap.trims().forEach(trim -> trim(trim, false, nowMillis));
            machines.onTrimmed(open.id(), nowMillis);
        }
    }

    void trimHistory(Payload.HistoryTrim trim, long nowMillis) {
        // A swap may have replaced the piece since it was measured, and the new copy is then still to be cut.
        boolean isCurrent = partitions.get(trim.pieceId()) instanceof Partition before
                && before.piece().history().stream()
                        .anyMatch(row -> row.number() == trim.remainder().number() && !row.isEmpty());
        changeIfOpen(trim.pieceId(), piece -> piece.trimmedTo(trim.remainder()));
        if (partitions.get(trim.pieceId()) instanceof Partition partition) {
            if (isCurrent) {
                partition.onSizeJudged(trim.bytesJudged(), trim.limitJudged());
            }
            machines.onTrimmed(trim.pieceId(), nowMillis);
        }
    }

    void restorePieces(Entry entry, List<SavedPiece> pieces) {
        Map<Long, JournalMachines.Newcomer> added = new LinkedHashMap<>();
        for (SavedPiece saved : pieces) {
            if (partitions.get(saved.id()) == null) {
                added.putIfAbsent(
                        saved.id(), new JournalMachines.Newcomer(Partition.restoring(saved), saved.sections()));
            }
        }
        admit(entry, added.values());
    }

    void continuePieces(Entry entry, List<Handoff> handoffs) {
        machines.requireKnownSections(handoffs);
        Map<Long, JournalMachines.Newcomer> added = new LinkedHashMap<>();
        for (Handoff handoff : handoffs) {
            Partition piece = Partition.continuing(handoff, entry.timeMillis(), state.bornMillis(entry));
            if (partitions.get(piece.id()) != null || added.containsKey(piece.id())) {
                throw new IllegalStateException("piece %d is here already".formatted(piece.id()));
            }
            added.put(piece.id(), new JournalMachines.Newcomer(piece, handoff.sections()));
        }
        admit(entry, added.values());
    }

    /** The rows come first. Other threads read a piece as soon as they find it, and without its rows it has no transactions. */
    private void admit(Entry entry, Collection<JournalMachines.Newcomer> newcomers) {
        machines.importPieces(entry, newcomers);
        for (JournalMachines.Newcomer newcomer : newcomers) {
            Partition piece = newcomer.piece();
            partitions.put(piece.id(), piece);
            totals.add(piece);
            state.noteChange(piece.id());
        }
    }

    void trim(Payload.Trim trim, boolean ofSealedPiece, long nowMillis) {
        Partition partition = partitions.get(trim.partitionId());
        if (partition != null && partition.piece().sealed() == ofSealedPiece) {
            totals.subtract(partition);
            partition.trim(trim);
            totals.add(partition);
            state.noteChange(trim.partitionId());
            machines.onTrimmed(trim.partitionId(), nowMillis);
        }
    }

    void evict(Payload.Eviction eviction) {
        if (partitions.get(eviction.pieceId()) instanceof Partition partition) {
            totals.subtract(partition);
            partition.evict(eviction.localStart(), eviction.bytesBefore());
            totals.add(partition);
            state.noteChange(partition.id());
        }
    }

    void remove(long id, long nowMillis) {
        Partition partition = partitions.get(id);
        if (partition != null) {
            totals.subtract(partition);
            partitions.remove(id);
        }
        machines.onDeleted(id, nowMillis);
    }
}
