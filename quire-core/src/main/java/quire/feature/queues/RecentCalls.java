package quire.feature.queues;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import quire.model.metadata.Member;

/** Tells other nodes' requests from the repeats that a network may make of them. */
final class RecentCalls {
    private static final int IDS_PER_CALLER = 1024;
    private static final int CALLERS = 256;

    enum Verdict {
        NEW,
        REPEAT,
        /** So many have overtaken it that it could be either. */
        TOO_OLD
    }

    private static final class Ids {
        final LongLinkedOpenHashSet latest = new LongLinkedOpenHashSet();
        long highestForgotten = Long.MIN_VALUE;
    }

    private final SequencedMap<Member, Ids> byCaller = new LinkedHashMap<>(16, 0.75f, true);

    /** @param id rises from each of a caller's requests to its next */
    Verdict note(Member caller, long id) {
        Ids ids = byCaller.computeIfAbsent(caller, _ -> new Ids());
        if (byCaller.size() > CALLERS) {
            byCaller.pollFirstEntry();
        }
        if (!ids.latest.add(id)) {
            return Verdict.REPEAT;
        }
        boolean isTooOld = id <= ids.highestForgotten;
        if (ids.latest.size() > IDS_PER_CALLER) {
            ids.highestForgotten = Math.max(ids.highestForgotten, ids.latest.removeFirstLong());
        }
        return isTooOld ? Verdict.TOO_OLD : Verdict.NEW;
    }
}
