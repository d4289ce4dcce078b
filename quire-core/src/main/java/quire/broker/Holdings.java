package quire.broker;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quire.model.OffsetGaps;
import quire.model.OffsetRange;

/**
 * The offsets that a node's replicas hold, for an operator who is about to accept a loss. Uncommitted batches count, since
 * whichever log is chosen commits them.
 *
 * @param logs the journals of which it has any entries. An older node leaves this and the next out.
 * @param journalCount the most journals that any of those logs says the cluster to have had
 */
public record Holdings(List<Holding> pieces, List<Integer> logs, int journalCount) {
    public Holdings {
        pieces = List.copyOf(pieces);
        logs = logs != null
                ? logs
                : pieces.stream().map(Holding::journal).distinct().toList();
    }

    /**
     * One piece of a partition, in one replica.
     *
     * @param partitionStart where the partition's messages begin, if this piece is open and so knows; otherwise -1
     * @param gaps those that earlier losses have left in the partition, as far as this piece knows
     * @param endOffset the first after it
     * @param localStart the offsets before it are only in the bucket. An older node leaves it out.
     * @param damaged what the node has failed to read or mend so far
     * @param mayHideCommits those of the damaged ranges at which a committed transaction can come to pass for an abort. An older node leaves it out.
     */
    public record Holding(
            int journal,
            long partitionId,
            long partitionStart,
            long startOffset,
            long endOffset,
            int lastEpoch,
            List<OffsetRange> damaged,
            List<OffsetGaps.Gap> gaps,
            List<OffsetRange> mayHideCommits,
            @Nullable Long localStart) {
        public Holding {
            mayHideCommits = Objects.requireNonNullElse(mayHideCommits, List.of());
        }

        public Holding(
                int journal,
                long partitionId,
                long partitionStart,
                long startOffset,
                long endOffset,
                int lastEpoch,
                List<OffsetRange> damaged) {
            this(
                    journal,
                    partitionId,
                    partitionStart,
                    startOffset,
                    endOffset,
                    lastEpoch,
                    damaged,
                    List.of(),
                    List.of(),
                    startOffset);
        }

        public Holding mended() {
            return new Holding(
                    journal,
                    partitionId,
                    partitionStart,
                    startOffset,
                    endOffset,
                    lastEpoch,
                    List.of(),
                    gaps,
                    List.of(),
                    localStart);
        }

        /** A node sets aside nothing before it. */
        public long firstOnDisk() {
            return localStart == null
                    ? startOffset
                    : Math.clamp(localStart, startOffset, Math.max(startOffset, endOffset));
        }
    }
}
