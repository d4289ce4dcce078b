package quire.feature.tiering.write;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quire.feature.tiering.state.PassMarks;

/** Chooses the objects whose retained batches one pass copies into new ones. What doesn't fit is left to the next. */
final class RewritePlan {
    /** They are read side by side, so with more of them each GET would be smaller. */
    static final int MAX_OBJECTS = 128;

    /** Minutes of work, so that a change of leader wastes little and the node's other journals get their turns. */
    private static final int MAX_FULL_OBJECTS = 64;

    /** The new extents are held in memory. Merged ones join up, so they aren't counted. */
    private static final int MAX_EXTENTS = 131_072;

    private static final int FEWEST_WORTH_MERGING = 4;

    private final List<ObjectUse> live;
    private final Set<ObjectUse> chosen = new LinkedHashSet<>();
    private long bytesLeft;
    private long extentsLeft = MAX_EXTENTS;
    private boolean isCutShort;

    /** @param live those that retain something and can be read */
    RewritePlan(List<ObjectUse> live, int objectBytes) {
        this.live = live.stream()
                .sorted(Comparator.comparingLong(use -> use.newestMillis))
                .toList();
        this.bytesLeft = (long) MAX_FULL_OBJECTS * objectBytes;
    }

    Set<ObjectUse> chosen() {
        return chosen;
    }

    boolean isCutShort() {
        return isCutShort;
    }

    /** The newest first, since the oldest may expire before their turn. */
    void erase() {
        live.reversed().stream().filter(use -> use.mustBeErased).forEach(use -> choose(use, use.liveExtents));
    }

    /** Once dead bytes are a sixteenth of the live ones, takes the emptiest objects until they would be half that. */
    void reclaim() {
        long liveBytes = live.stream().mapToLong(use -> use.liveBytes).sum();
        List<ObjectUse> rest = live.stream()
                .filter(use -> !chosen.contains(use))
                .sorted(Comparator.comparingDouble(ObjectUse::liveShare))
                .toList();
        long deadBytes = rest.stream().mapToLong(ObjectUse::deadBytes).sum();
        if (deadBytes > liveBytes / 16) {
            for (int i = 0; deadBytes > liveBytes / 32 && choose(rest.get(i), rest.get(i).liveExtents); i++) {
                deadBytes -= rest.get(i).deadBytes();
            }
        }
    }

    /**
     * Joins up small extents, so that a sparse backlog takes few GETs. Each object is merged once, after its eviction. What is kept for
     * weeks is merged a second time at the end of its week.
     *
     * @return the marks as they will be once these are merged
     */
    PassMarks merge(PassMarks marks, Timetable times, int blockBytes) {
        List<ObjectUse> evicted =
                live.stream().takeWhile(use -> !use.isStillLocal).toList();
        long newestMillis = evicted.isEmpty() ? 0 : evicted.getLast().newestMillis;
        long week = times.remergeMillis();
        boolean endsWeek = newestMillis / week > marks.remergedMillis() / week;
        List<ObjectUse> small = evicted.stream()
                .filter(use -> use.liveBytes / use.liveExtents < blockBytes
                        && use.keptMillis >= times.leastKeptToMergeMillis())
                .filter(use -> use.newestMillis
                        > (endsWeek && use.keptMillis > 2 * week ? marks.remergedMillis() : marks.mergedMillis()))
                .toList();
        if (small.size() < FEWEST_WORTH_MERGING) {
            return marks;
        }
        long reachedMillis = newestMillis;
        for (ObjectUse use : small) {
            if (!choose(use, 0)) {
                // An object that is as new as the last one taken stays as it is. Otherwise the new ones would be merged
                // again.
                reachedMillis = small.stream()
                        .takeWhile(chosen::contains)
                        .mapToLong(taken -> taken.newestMillis)
                        .max()
                        .orElse(0);
                break;
            }
        }
        return new PassMarks(
                marks.passMillis(),
                marks.deadBytes(),
                Math.max(marks.mergedMillis(), reachedMillis),
                Math.max(marks.remergedMillis(), endsWeek ? reachedMillis : 0));
    }

    private boolean choose(ObjectUse use, int newExtents) {
        if (chosen.contains(use)) {
            return true;
        }
        isCutShort = chosen.size() == MAX_OBJECTS || bytesLeft <= 0 || extentsLeft <= 0;
        if (!isCutShort) {
            chosen.add(use);
            bytesLeft -= use.liveBytes;
            extentsLeft -= newExtents;
        }
        return !isCutShort;
    }
}
