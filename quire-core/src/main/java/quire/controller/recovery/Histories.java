package quire.controller.recovery;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quire.feature.moves.protocol.HeldPiece;
import quire.model.PieceIds;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Route;

/**
 * Sorts one partition's pieces into histories. A history is a last piece, and those of the others that it lists. Nothing in a piece says
 * which metadata it was written under, so one that can't be shown to belong counts as another history's.
 */
record Histories(List<HeldPiece> pieces) {
    /** Whether the audit would set no message aside by going on from the highest piece, whichever it takes of several. */
    boolean agree() {
        int highest = highestNumber();
        return lastPieces().filter(last -> last.number() == highest).allMatch(this::keepsAllMessages);
    }

    /** The highest piece whose history has all the messages. */
    Optional<HeldPiece> lastOfAll() {
        return lastPieces().filter(this::keepsAllMessages).max(Comparator.comparingInt(HeldPiece::number));
    }

    List<Fork.Side> sidesFrom(Route route) {
        return lastPieces()
                .filter(last -> lastPieces().noneMatch(later -> !later.equals(last) && belongs(last, later)))
                .sorted(Comparator.comparing((HeldPiece last) -> !last.isAt(route.journal(), route.piece()))
                        .thenComparing(last -> last.journal() != route.journal())
                        .thenComparingInt(HeldPiece::number)
                        .thenComparingInt(HeldPiece::journal))
                .map(this::sideOf)
                .toList();
    }

    private Fork.Side sideOf(HeldPiece last) {
        long latestTimestamp = Stream.concat(last.history().stream(), Stream.of(last.extent()))
                .mapToLong(SealedPiece::maxTimestamp)
                .reduce(-1, Math::max);
        return new Fork.Side(
                last.journal(),
                last.extent().endOffset(),
                latestTimestamp,
                leftOutBy(last).stream().map(Fork.Extent::of).toList());
    }

    List<HeldPiece> leftOutBy(HeldPiece last) {
        return pieces.stream().filter(piece -> !belongs(piece, last)).toList();
    }

    int highestNumber() {
        return pieces.stream().mapToInt(HeldPiece::number).reduce(0, Math::max);
    }

    /** A number that follows no piece, so that no journal continues one under it by itself. It shares its id with no piece, if any can. */
    int numberBeyondAll() {
        int lowest = highestNumber() + 2;
        return IntStream.range(lowest, lowest + PieceIds.LATER_SLOTS)
                .filter(number ->
                        pieces.stream().noneMatch(piece -> piece.pieceId() == PieceIds.of(piece.partitionId(), number)))
                .findFirst()
                .orElse(lowest);
    }

    /** A cleaned copy has no list, and is never written. */
    private Stream<HeldPiece> lastPieces() {
        return pieces.stream().filter(piece -> !piece.extent().isCopy());
    }

    private boolean keepsAllMessages(HeldPiece last) {
        return leftOutBy(last).stream().allMatch(piece -> piece.extent().isEmpty());
    }

    private static boolean belongs(HeldPiece piece, HeldPiece last) {
        return piece.equals(last)
                || last.history().stream()
                        .anyMatch(listed -> piece.isAt(listed.journal(), listed.number()) && isAsListed(piece, listed));
    }

    /**
     * Two histories can use the same epochs, so a piece that is no longer than its row may still hold other messages. That loses nothing
     * while the row retains them. If it doesn't, they would be freed, and so the piece must have been sealed just as the row says.
     */
    private static boolean isAsListed(HeldPiece piece, SealedPiece listed) {
        SealedPiece held = piece.extent();
        return isPartOf(held, listed)
                && held.maxTimestamp() <= listed.maxTimestamp()
                && (listed.startOffset() <= held.startOffset()
                        || (piece.sealed() && held.endOffset() == listed.endOffset()));
    }

    /** A piece that has gone further than the list says, or on in another epoch, holds other messages than were acknowledged. */
    static boolean isPartOf(SealedPiece held, SealedPiece listed) {
        return held.endOffset() == listed.endOffset()
                ? held.lastEpoch() == listed.lastEpoch()
                : held.endOffset() < listed.endOffset() && held.lastEpoch() <= listed.lastEpoch();
    }
}
