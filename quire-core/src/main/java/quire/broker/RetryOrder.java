package quire.broker;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores one connection's batches in the order in which they first came, for a client that sends refused ones again unchanged but in any order, with
 * newer ones among them. A batch that would be stored ahead of a refused one is <i>early</i>, and is held until that has come again. So
 * nothing waits while batches are being refused anyway. Any thread may call it.
 */
public final class RetryOrder {
    /** Several times what Java has in flight by default. The oldest of more has been given up. */
    private static final int MAX_PER_PARTITION = 32;

    /** The held batches may be taking up all the requests that their client may have in flight, so at first they are refused to make room. */
    private static final int WAITS_BEFORE_GIVING_UP = 3;

    /** Just one of its methods is called, and mustn't block. */
    public interface Held {
        void tryAgain();

        void refuse();
    }

    private static final class Unstored {
        int refusals;

        /** Whether it has come since its line's first wait in vain, and so is only pausing if it isn't held. */
        boolean hasComeAgain;

        /** Its line's count when it was held, or last found overdue. */
        int callsSeen;

        @Nullable
        Held held;
    }

    /** By fingerprint, the oldest first. */
    private static final class Line {
        final SequencedMap<Long, Unstored> batches = new LinkedHashMap<>();
        int waitsInVain;

        /** When its client last sent a batch or was answered, if the front end has told. */
        OptionalLong heardNanos = OptionalLong.empty();

        /** How many held batches have had their turn. */
        int calls;

        /** From its refusal by the engine until its result has been told. */
        @Nullable
        Unstored early;
    }

    private final Map<Long, Line> lines = new HashMap<>(0);
    private volatile boolean isAnyUnstored;

    /** The most that its client has made of any batch. A held one is refused no more often, or it might fail for that. */
    private int retriesSeen;

    synchronized void onRefused(long partitionId, long fingerprint) {
        if (lines.size() < ProducerConnection.MAX_REFUSED || lines.containsKey(partitionId)) {
            Line line = lines.computeIfAbsent(partitionId, _ -> new Line());
            if (line.early == null) {
                find(line, fingerprint).refusals++;
            }
            isAnyUnstored = true;
        }
    }

    private Unstored find(Line line, long fingerprint) {
        Unstored batch = line.batches.computeIfAbsent(fingerprint, _ -> new Unstored());
        batch.hasComeAgain = true;
        retriesSeen = Math.max(retriesSeen, batch.refusals);
        if (line.batches.size() > MAX_PER_PARTITION
                && line.batches.pollFirstEntry().getValue().held instanceof Held oldest) {
            oldest.tryAgain();
        }
        return batch;
    }

    /** A batch of the partition has come from the client, or is being answered. After a longer silence, the client has given the earlier ones up. */
    public void onHeard(long partitionId, long nowNanos, long silenceNanos) {
        if (isAnyUnstored) {
            noteHeard(partitionId, nowNanos, silenceNanos);
        }
    }

    private synchronized void noteHeard(long partitionId, long nowNanos, long silenceNanos) {
        if (lines.get(partitionId) instanceof Line line) {
            boolean isGivenUp = nowNanos - line.heardNanos.orElse(nowNanos) > silenceNanos
                    && line.early == null
                    && line.batches.values().stream().allMatch(batch -> batch.held == null);
            line.heardNanos = OptionalLong.of(nowNanos);
            if (isGivenUp) {
                line.batches.clear();
                callNext(partitionId, line);
            }
        }
    }

    /** @param mayHold false to forget the refused ones instead */
    boolean admits(long partitionId, long fingerprint, boolean mayHold) {
        return !isAnyUnstored || judge(partitionId, fingerprint, mayHold);
    }

    private synchronized boolean judge(long partitionId, long fingerprint, boolean mayHold) {
        if (!(lines.get(partitionId) instanceof Line line)) {
            return true;
        }
        Unstored batch = find(line, fingerprint);
        if (!mayHold) {
            line.batches.clear();
        } else if (line.batches.firstEntry().getValue() == batch && batch.held == null) {
            line.batches.pollFirstEntry();
        } else {
            line.early = batch;
            return false;
        }
        line.waitsInVain = 0;
        callNext(partitionId, line);
        return true;
    }

    private void callNext(long partitionId, Line line) {
        if (line.batches.isEmpty()) {
            lines.remove(partitionId);
            isAnyUnstored = !lines.isEmpty();
        } else if (take(line.batches.firstEntry().getValue()) instanceof Held next) {
            line.calls++;
            next.tryAgain();
        }
    }

    private static @Nullable Held take(Unstored batch) {
        Held held = batch.held;
        batch.held = null;
        return held;
    }

    /** For the engine's thread, as it tells of a refusal. Returns whether that was only for being early, and the batch is now held. */
    public synchronized boolean holdIfEarly(long partitionId, Held held) {
        if (!(lines.get(partitionId) instanceof Line line) || !(line.early instanceof Unstored batch)) {
            return false;
        }
        line.early = null;
        if (batch.held != null) {
            // Its twin, with the very same messages and timestamps.
            return false;
        }
        batch.held = held;
        batch.callsSeen = line.calls;
        return true;
    }

    /** For longer than its client pauses before a retry. Returns whether it is still held, and this is to be called again as much later. */
    public synchronized boolean onOverdue(long partitionId, Held held) {
        if (!(lines.get(partitionId) instanceof Line line)
                || !(line.batches.values().stream()
                                .filter(batch -> batch.held == held)
                                .findFirst()
                                .orElse(null)
                        instanceof Unstored overdue)) {
            return false;
        }
        if (overdue.callsSeen == line.calls) {
            endWait(partitionId, line);
        }
        overdue.callsSeen = line.calls;
        return overdue.held != null;
    }

    private void endWait(long partitionId, Line line) {
        if (line.waitsInVain == 0) {
            line.batches.values().forEach(batch -> batch.hasComeAgain = batch.held != null);
        }
        if (++line.waitsInVain <= Math.min(retriesSeen, WAITS_BEFORE_GIVING_UP)) {
            for (Unstored batch : List.copyOf(line.batches.values())) {
                if (take(batch) instanceof Held waiting) {
                    batch.refusals++;
                    waiting.refuse();
                }
            }
        } else {
            line.batches.values().removeIf(batch -> batch.held == null && !batch.hasComeAgain);
            line.batches.values().forEach(batch -> batch.hasComeAgain = false);
            callNext(partitionId, line);
        }
    }
}
