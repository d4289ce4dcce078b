package quire.broker;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores one connection's batches in the order in which they first came, for a client that sends refused ones again unchanged but in any
 * order, with newer ones among them. A batch that would be stored ahead of a refused one is <i>early</i>, and is held until that has come
 * again. So nothing waits while batches are being refused anyway. Any thread may call it.
 *
 * <p>One wait in vain ends all of the connection's. The missing batch may have been given up, or the held ones may be taking all the
 * requests that their client may have in flight. Waiting on would then fail writes for which there is room.
 */
public final class RetryOrder {
    /** Several times what Java has in flight by default. The oldest of more has been given up. */
    private static final int MAX_PER_PARTITION = 32;

    private static final class Unstored {
        /** Hands it in again, if it is held. It mustn't block. */
        @Nullable
        Runnable held;

        /** From its turn until it is back with the engine. */
        boolean isCalled;
    }

    /** By fingerprint, the oldest first. */
    private static final class Line {
        final SequencedMap<Long, Unstored> batches = new LinkedHashMap<>();

        /** From its refusal by the engine until its result has been told. */
        @Nullable
        Unstored early;
    }

    private final Map<Long, Line> lines = new HashMap<>(0);
    private volatile boolean isAnyUnstored;

    synchronized void onRefused(long partitionId, long fingerprint) {
        if (lines.size() < ProducerConnection.MAX_REFUSED || lines.containsKey(partitionId)) {
            var _ = find(lines.computeIfAbsent(partitionId, _ -> new Line()), fingerprint);
            isAnyUnstored = true;
        }
    }

    private static Unstored find(Line line, long fingerprint) {
        Unstored batch = line.batches.computeIfAbsent(fingerprint, _ -> new Unstored());
        batch.isCalled = false;
        if (line.batches.size() > MAX_PER_PARTITION) {
            call(line.batches.pollFirstEntry().getValue());
        }
        return batch;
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
        callNext(partitionId, line);
        return true;
    }

    private void callNext(long partitionId, Line line) {
        if (line.batches.isEmpty()) {
            lines.remove(partitionId);
            isAnyUnstored = !lines.isEmpty();
        } else {
            call(line.batches.firstEntry().getValue());
        }
    }

    private static void call(Unstored batch) {
        if (batch.held instanceof Runnable again) {
            batch.held = null;
            batch.isCalled = true;
            again.run();
        }
    }

    /** For the engine's thread, as it tells of a refusal. Returns whether that was only for being early, and the batch is now held. */
    public synchronized boolean holdIfEarly(long partitionId, Runnable again) {
        if (!(lines.get(partitionId) instanceof Line line) || !(line.early instanceof Unstored batch)) {
            return false;
        }
        line.early = null;
        if (batch.held != null) {
            // Its twin, with the very same messages and timestamps.
            return false;
        }
        batch.held = again;
        if (line.batches.firstEntry().getValue() == batch) {
            call(batch);
        }
        return true;
    }

    /** That long after a batch was held, its client has had time for its retries. Returns whether it is still held, and this is to be called again. */
    public synchronized boolean onOverdue(long partitionId, Runnable again) {
        if (!isHeld(partitionId, again)) {
            return false;
        }
        new TreeMap<>(lines).forEach((id, line) -> {
            line.batches.values().removeIf(batch -> batch.held == null && !batch.isCalled && batch != line.early);
            // One that was called may never come back, as when its partition has moved. So it is spared just once.
            line.batches.values().forEach(batch -> batch.isCalled &= id != partitionId || !isFirstHeld(line, again));
            callNext(id, line);
        });
        return isHeld(partitionId, again);
    }

    private static boolean isFirstHeld(Line line, Runnable again) {
        return line.batches.values().stream()
                .filter(batch -> batch.held != null)
                .limit(1)
                .anyMatch(batch -> batch.held == again);
    }

    private boolean isHeld(long partitionId, Runnable again) {
        return lines.get(partitionId) instanceof Line line
                && line.batches.values().stream().anyMatch(batch -> batch.held == again);
    }
}
