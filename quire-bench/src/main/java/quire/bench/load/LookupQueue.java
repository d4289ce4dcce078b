package quire.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The topics whose leaders must be looked up, and when each may be asked about. Each is treated as a stock client of
 * its own would treat it: asked about at once, and then after a backoff that doubles while the answers bring no news.
 */
final class LookupQueue<T> {
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int TOPICS_PER_LOOKUP = 200;

    /** Apart, because a real producer doesn't queue behind other tenants' consumers. */
    enum Lane {
        WRITERS,
        READERS
    }

    private static final class Backoff {
        long untilNanos;
        long nextNanos;
        boolean asking;
    }

    private final long firstBackoffNanos;
    private final Set<T> forWriters = new LinkedHashSet<>();
    private final Set<T> forReaders = new LinkedHashSet<>();
    private final Map<T, Backoff> backoffs = new HashMap<>();

    LookupQueue(Duration firstBackoff) {
        firstBackoffNanos = firstBackoff.toNanos();
    }

    void add(T topic, Lane lane) {
        waitingIn(lane).add(topic);
    }

    /** The topics to ask about now. Each must then be reported as {@link #answered} or {@link #unanswered}. */
    List<T> take(Lane lane, long now) {
        if (waitingIn(lane).isEmpty()) {
            return List.of();
        }
        List<T> due = new ArrayList<>();
        for (T topic : waitingIn(lane)) {
            Backoff backoff = backoffs.computeIfAbsent(topic, _ -> firstBackoff(now));
            if (!backoff.asking && now - backoff.untilNanos >= 0) {
                backoff.asking = true;
                due.add(topic);
                if (due.size() == TOPICS_PER_LOOKUP) {
                    break;
                }
            }
        }
        return due;
    }

    /** @param news whether the answer had a later leader epoch than was known */
    void answered(T topic, boolean news, long now) {
        forWriters.remove(topic);
        forReaders.remove(topic);
        Backoff backoff = backoffs.computeIfAbsent(topic, _ -> firstBackoff(now));
        if (news || now - backoff.untilNanos > 2 * MAX_BACKOFF_NANOS) {
            backoff.nextNanos = firstBackoffNanos;
        }
        backoff.asking = false;
        backoff.untilNanos = now + backoff.nextNanos;
        if (!news) {
            backoff.nextNanos = Math.max(firstBackoffNanos, Math.min(2 * backoff.nextNanos, MAX_BACKOFF_NANOS));
        }
    }

    /** A refusal has named a later leader. */
    void hinted(T topic) {
        if (backoffs.get(topic) instanceof Backoff backoff) {
            backoff.nextNanos = firstBackoffNanos;
        }
    }

    /** The connection failed, so another node may be asked. */
    void unanswered(T topic) {
        if (backoffs.get(topic) instanceof Backoff backoff) {
            backoff.asking = false;
        }
    }

    private Backoff firstBackoff(long now) {
        var backoff = new Backoff();
        backoff.untilNanos = now;
        backoff.nextNanos = firstBackoffNanos;
        return backoff;
    }

    private Set<T> waitingIn(Lane lane) {
        return lane == Lane.WRITERS ? forWriters : forReaders;
    }
}
