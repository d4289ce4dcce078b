package quire.cli.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import quire.broker.Holdings.Holding;
import quire.model.OffsetGaps;
import quire.model.OffsetRange;

/**
 * What an accepted loss leaves of one partition.
 *
 * @param end the offset after the last message that survives
 * @param givenUp the rest, as far as the survivors show it
 */
record PartitionFate(List<OffsetRange> kept, long end, List<String> givenUp) {
    /** @param survivors its pieces in the logs that go on */
    static PartitionFate of(List<Holding> survivors) {
        long first = survivors.stream().mapToLong(Holding::partitionStart).max().orElse(-1);
        List<Holding> written = survivors.stream()
                .filter(piece -> piece.endOffset() > Math.max(first, piece.startOffset()))
                .sorted(Comparator.comparingLong(Holding::startOffset))
                .toList();
        OffsetGaps earlier = gapsKnownTo(survivors);
        // Only an open piece knows whether anything came before the oldest survivor.
        long end = first >= 0 || written.isEmpty()
                ? Math.max(first, 0)
                : written.getFirst().startOffset();
        List<OffsetRange> kept = new ArrayList<>();
        List<String> givenUp = new ArrayList<>();
        for (Holding piece : written) {
            lose(end, piece.startOffset(), earlier, givenUp);
            long start = Math.max(end, piece.startOffset());
            for (OffsetRange hole : sorted(piece.damaged())) {
                if (hole.to() > start) {
                    keep(piece, start, hole.from(), kept);
                    givenUp.add("LOSES " + offsets(Math.max(start, hole.from()), hole.to()) + ", which can't be read");
                    if (piece.mayHideCommits().contains(hole) && piece.startOffset() < hole.from()) {
                        givenUp.add(hiddenBy(hole, piece));
                    }
                    start = hole.to();
                }
            }
            keep(piece, start, piece.endOffset(), kept);
            end = Math.max(end, piece.endOffset());
        }
        // A later piece that holds nothing still shows how far the partition had got.
        lose(end, survivors.stream().mapToLong(Holding::endOffset).max().orElse(0), earlier, givenUp);
        return new PartitionFate(kept, end, givenUp);
    }

    private static String hiddenBy(OffsetRange hole, Holding piece) {
        String clause =
                "MAY HIDE from read_committed consumers those of %s whose transactions were under way at offset %d, and sets them aside"
                        .formatted(offsets(piece.startOffset(), hole.from()), hole.from());
        return piece.firstOnDisk() == piece.startOffset()
                ? clause
                : clause
                        + " from offset %d on, since the earlier ones are in the bucket (journal %d, --partition-id %d)"
                                .formatted(piece.firstOnDisk(), piece.journal(), piece.partitionId());
    }

    private static OffsetGaps gapsKnownTo(List<Holding> pieces) {
        OffsetGaps known = OffsetGaps.NONE;
        for (Holding piece : pieces) {
            for (OffsetGaps.Gap gap : piece.gaps()) {
                known = known.with(gap.from(), gap.to());
            }
        }
        return known;
    }

    /** Leaves out what earlier losses have taken, or jumped over. */
    private static void lose(long from, long to, OffsetGaps earlier, List<String> givenUp) {
        long next = from;
        for (OffsetGaps.Gap gap : earlier.from(from).with(to, Long.MAX_VALUE).all()) {
            if (next < gap.from()) {
                givenUp.add("LOSES " + offsets(next, gap.from()));
            }
            next = gap.to();
        }
    }

    private static List<OffsetRange> sorted(List<OffsetRange> ranges) {
        return ranges.stream()
                .sorted(Comparator.comparingLong(OffsetRange::from))
                .toList();
    }

    private static void keep(Holding piece, long from, long to, List<OffsetRange> kept) {
        if (from < to) {
            boolean adjoins = !kept.isEmpty() && kept.getLast().to() == from;
            kept.add(new OffsetRange(
                    piece.partitionId(), adjoins ? kept.removeLast().from() : from, to));
        }
    }

    static String offsets(long from, long to) {
        return to == from + 1 ? "offset " + from : "offsets " + from + " to " + (to - 1);
    }

    /** For a partition that may have got further than any survivor shows. */
    String lossOfTheRest() {
        return "LOSES whatever it had from offset " + end + " on";
    }

    List<String> clauses() {
        List<String> clauses = new ArrayList<>(givenUp);
        clauses.add(
                kept.isEmpty()
                        ? "keeps no message"
                        : kept.stream()
                                .map(run -> offsets(run.from(), run.to()))
                                .collect(Collectors.joining(" and ", "keeps ", "")));
        return clauses;
    }
}
