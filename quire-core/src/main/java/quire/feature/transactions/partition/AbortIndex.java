package quire.feature.transactions.partition;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.model.OffsetGaps;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.model.entry.Abort;
import quire.spi.PieceView;

/**
 * A partition's aborted transactions, in bounded space. Most partitions list all that they retain. One that has too many lists the
 * newest and the longest, and only knows where the rest lie. A reader finds those by their markers ({@link AbortScan}), which are
 * never far from their batches, since they are the short ones. Immutable.
 *
 * <p>A scan can't follow a transaction across a gap, in which its marker may have been lost. So once a gap is <b>noted</b>, the aborts
 * that span it stay listed. A gap may also open among aborts that are unlisted already. But it always reaches the edge of a piece, so the
 * commits that span such an edge are noted, and are never mistaken for those.
 *
 * @param listed in the order of their markers
 */
record AbortIndex(
        List<Abort> listed,
        Unlisted unlisted,
        @Since(2) List<NotedGap> notedGaps,
        @Since(2) List<NotedCommit> notedCommits) {
    static final AbortIndex EMPTY = new AbortIndex(List.of(), Unlisted.NONE, List.of(), List.of());

    /** Under 256 KiB, since a row must fit into a handoff. It is more than can be open at one move. */
    private static final int MOST_NOTED_COMMITS = 8192;

    /** All that its producer wrote in this range has committed. */
    record NotedCommit(long producerId, long from, long to) {
        boolean covers(long writer, long offset) {
            return writer == producerId && from <= offset && offset < to;
        }

        void write(ByteWriter out) {
            out.int64(producerId).int64(from).int64(to);
        }

        static NotedCommit read(ByteReader in) {
            return new NotedCommit(in.int64(), in.int64(), in.int64());
        }
    }

    /** @param doubtFrom see {@link #doubtAt} */
    record NotedGap(long start, long doubtFrom) {
        boolean isSpannedBy(Abort abort) {
            return abort.firstOffset() < start && start <= abort.markerOffset();
        }

        void write(ByteWriter out) {
            out.int64(start).int64(doubtFrom);
        }

        static NotedGap read(ByteReader in) {
            return new NotedGap(in.int64(), in.int64());
        }
    }

    /**
     * @param from the lowest of their first offsets
     * @param to just after the last of their markers
     * @param longest the greatest of their {@linkplain Abort#length lengths}
     */
    record Unlisted(long from, long to, long longest) {
        static final Unlisted NONE = new Unlisted(Long.MAX_VALUE, 0, 0);

        boolean overlaps(long start, long end) {
            return start < to && end > from;
        }

        Unlisted with(Abort abort) {
            return new Unlisted(
                    Math.min(from, abort.firstOffset()),
                    Math.max(to, abort.markerOffset() + 1),
                    Math.max(longest, abort.length()));
        }

        void write(ByteWriter out) {
            out.int64(from).int64(to).int64(longest);
        }

        static Unlisted read(ByteReader in) {
            return new Unlisted(in.int64(), in.int64(), in.int64());
        }
    }

    List<Abort> listedIn(long from, long to) {
        List<Abort> found = new ArrayList<>(0);
        for (int i = listed.size() - 1; i >= 0 && listed.get(i).markerOffset() >= from; i--) {
            if (listed.get(i).overlaps(from, to)) {
                found.add(listed.get(i));
            }
        }
        return found;
    }

    AbortIndex with(Abort latest) {
        return new AbortIndex(
                Stream.concat(listed.stream(), Stream.of(latest)).toList(), unlisted, notedGaps, notedCommits);
    }

    AbortIndex noting(NotedCommit commit) {
        return isKnownCommitted(commit.producerId(), commit.from())
                ? this
                : new AbortIndex(
                        listed,
                        unlisted,
                        notedGaps,
                        Stream.concat(notedCommits.stream(), Stream.of(commit))
                                .skip(notedCommits.size() < MOST_NOTED_COMMITS ? 0 : 1)
                                .toList());
    }

    boolean isKnownCommitted(long producerId, long offset) {
        return notedCommits.stream().anyMatch(commit -> commit.covers(producerId, offset));
    }

    /** A transaction that is undecided where a gap starts may be an unlisted abort only if it began at the offset given, or later. */
    long doubtAt(long gapStart) {
        for (NotedGap gap : notedGaps) {
            if (gap.start() == gapStart) {
                return gap.doubtFrom();
            }
        }
        return unlisted.to() <= gapStart ? Long.MAX_VALUE : Math.max(unlisted.from(), gapStart - unlisted.longest());
    }

    /** With all the gaps among a partition's uncleaned messages noted. */
    AbortIndex notingGapsOf(PieceView piece) {
        return notingGaps(piece.piece().gaps().all().stream()
                .map(OffsetGaps.Gap::from)
                .filter(start -> start > piece.firstUncleanedOffset())
                .toList());
    }

    AbortIndex notingGaps(List<Long> starts) {
        return new AbortIndex(
                listed,
                unlisted,
                starts.stream()
                        .map(start -> new NotedGap(start, doubtAt(start)))
                        .toList(),
                notedCommits);
    }

    /** Leaves room for another. A full list is halved, so that few aborts pay for sorting it. */
    AbortIndex listingFewerThan(int most) {
        List<Abort> findable = notedGaps.isEmpty()
                ? listed
                : listed.stream()
                        .filter(abort -> notedGaps.stream().noneMatch(gap -> gap.isSpannedBy(abort)))
                        .toList();
        if (findable.size() < most) {
            return this;
        }
        int kept = most / 4;
        Set<Abort> dropped = findable.subList(0, findable.size() - kept).stream()
                .sorted(Comparator.comparingLong(Abort::length)
                        .thenComparingLong(Abort::markerOffset)
                        .reversed())
                .skip(kept)
                .collect(Collectors.toSet());
        Unlisted wider = unlisted;
        for (Abort abort : dropped) {
            wider = wider.with(abort);
        }
        return new AbortIndex(
                listed.stream().filter(abort -> !dropped.contains(abort)).toList(), wider, notedGaps, notedCommits);
    }

    /** Without those that lie wholly before an offset. */
    AbortIndex from(long offset) {
        boolean keepsAll = listed.isEmpty() || listed.getFirst().markerOffset() >= offset;
        return new AbortIndex(
                keepsAll
                        ? listed
                        : listed.stream()
                                .filter(abort -> abort.markerOffset() >= offset)
                                .toList(),
                unlisted.to() > offset ? unlisted : Unlisted.NONE,
                notedGaps.stream().filter(gap -> gap.start() > offset).toList(),
                notedCommits.stream().filter(commit -> commit.to() > offset).toList());
    }

    void write(ByteWriter out) {
        out.structs(listed, Abort::write)
                .struct(unlisted, Unlisted::write)
                .structs(notedGaps, NotedGap::write)
                .structs(notedCommits, NotedCommit::write);
    }

    static AbortIndex read(ByteReader in) {
        return new AbortIndex(
                in.structs(Abort::read),
                in.struct(Unlisted::read),
                in.structs(NotedGap::read),
                in.structs(NotedCommit::read));
    }
}
