package quire.feature.queues;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import quire.model.metadata.Member;

/** Tells other nodes' requests from their repeats. */
final class RecentCalls {
    private static final int IDS_PER_CALLER = 1024;
    private static final int CALLERS = 256;

    enum Verdict {
        NEW,
        REPEAT,
        /** Its reply went by the bulk lane. */
        REPEAT_AFTER_LARGE_REPLY,
        /** So many have overtaken it that it could be either. */
        TOO_OLD
    }

    private static final class Ids {
        /** With the verdict on each one's repeat. */
        final Long2ObjectLinkedOpenHashMap<Verdict> latest = new Long2ObjectLinkedOpenHashMap<>();

        long highestForgotten = Long.MIN_VALUE;
    }

    private final SequencedMap<Member, Ids> byCaller = new LinkedHashMap<>(16, 0.75f, true);

    /** @param id rises from each of a caller's requests to its next */
    Verdict note(Member caller, long id) {
        Ids ids = byCaller.computeIfAbsent(caller, _ -> new Ids());
        if (byCaller.size() > CALLERS) {
            byCaller.pollFirstEntry();
        }
        if (ids.latest.get(id) instanceof Verdict known) {
            return known;
        }
        boolean isTooOld = id <= ids.highestForgotten;
        ids.latest.put(id, Verdict.REPEAT);
        if (ids.latest.size() > IDS_PER_CALLER) {
            ids.highestForgotten = Math.max(ids.highestForgotten, ids.latest.firstLongKey());
            ids.latest.removeFirst();
        }
        return isTooOld ? Verdict.TOO_OLD : Verdict.NEW;
    }

    void noteLargeReply(Member caller, long id) {
        if (byCaller.get(caller) instanceof Ids ids) {
            ids.latest.replace(id, Verdict.REPEAT_AFTER_LARGE_REPLY);
        }
    }
}
