package quire.controller.recovery;

import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quire.feature.moves.protocol.HeldPiece;

/**
 * A partition whose pieces are of several histories, or can't be shown to be of one. Only an operator says which goes on.
 *
 * @param partition its topic's name and its index
 * @param sides the first is the nearest to where the controllers' metadata has the partition
 */
public record Fork(long partitionId, String partition, List<Side> sides) {
    /**
     * One history.
     *
     * @param journal holds its last piece
     * @param endOffset the first after its messages
     * @param latestTimestamp the highest that a producer gave any of its messages; negative if none has one
     * @param givesUp the pieces that are set aside if this side is kept
     */
    public record Side(int journal, long endOffset, long latestTimestamp, List<Extent> givesUp) {
        public String describe() {
            List<String> ranges = givesUp.stream()
                    .filter(extent -> extent.startOffset() < extent.endOffset())
                    .map(Extent::describe)
                    .toList();
            return "ends before offset %d in journal %d%s, and keeping it sets aside %s"
                    .formatted(
                            endOffset,
                            journal,
                            latestTimestamp < 0 ? "" : ", with messages up to " + Instant.ofEpochMilli(latestTimestamp),
                            ranges.isEmpty() ? "no message" : String.join(" and ", ranges));
        }
    }

    /** What one piece holds. */
    public record Extent(int journal, int piece, long startOffset, long endOffset) {
        static Extent of(HeldPiece held) {
            return new Extent(
                    held.journal(),
                    held.number(),
                    held.extent().startOffset(),
                    held.extent().endOffset());
        }

        /** Whether it is that piece, which holds no more than it did. */
        boolean covers(HeldPiece held) {
            return held.isAt(journal, piece)
                    && held.extent().startOffset() >= startOffset
                    && held.extent().endOffset() <= endOffset;
        }

        private String describe() {
            return (endOffset == startOffset + 1
                            ? "offset " + startOffset
                            : "offsets " + startOffset + " to " + (endOffset - 1))
                    + " in journal " + journal;
        }
    }

    /** Its sides, numbered from 1. */
    public String describeSides(String separator) {
        return IntStream.range(0, sides.size())
                .mapToObj(at -> "side " + (at + 1) + " " + sides.get(at).describe())
                .collect(Collectors.joining(separator));
    }
}
