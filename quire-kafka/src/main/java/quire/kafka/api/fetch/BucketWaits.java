package quire.kafka.api.fetch;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.broker.ReadableJournal;
import quire.kafka.cluster.Location;

/** One fetch's partitions whose records are on their way from the bucket. Each is looked at again when they have come. */
final class BucketWaits {
    /** The others wait for a later fetch, so that what is read ahead stays within a few replies' worth. */
    private static final int MAX_PARTITIONS = 64;

    private final Executor loop;
    private final Set<FetchCursor> prepared = new HashSet<>();

    /** What ends each wait. */
    private final Map<FetchCursor, Runnable> waits = new LinkedHashMap<>();

    private @Nullable ReadableJournal anyJournal;

    BucketWaits(Executor loop) {
        this.loop = loop;
    }

    /** Returns whether the partition can be read now. */
    boolean prepare(FetchPartitionResult result, Location.Here at, int maxBytes) {
        FetchCursor cursor = result.cursor;
        if (waits.containsKey(cursor) || (prepared.size() == MAX_PARTITIONS && !prepared.contains(cursor))) {
            return false;
        }
        prepared.add(cursor);
        anyJournal = at.journal();
        Runnable endWait = at.journal()
                .prepareRead(
                        at.topic(), at.route(), result.readOffset, maxBytes, () -> loop.execute(() -> wake(cursor)));
        if (endWait != null) {
            waits.put(cursor, endWait);
        }
        return endWait == null;
    }

    private void wake(FetchCursor cursor) {
        if (waits.remove(cursor) != null) {
            cursor.session.wake(cursor);
        }
    }

    /** A reply with neither records nor an error would say that they have nothing to read. Clients retry, and keep their place. */
    void refuseWaiting() {
        for (FetchCursor cursor : waits.keySet()) {
            if (cursor.result instanceof FetchPartitionResult result && !result.isRefused()) {
                result.error = Errors.KAFKA_STORAGE_ERROR;
            }
        }
    }

    boolean isLineMoving() {
        return anyJournal != null && anyJournal.arePreparedReadsMoving();
    }

    boolean isWaiting() {
        return !waits.isEmpty();
    }

    void close() {
        waits.values().forEach(Runnable::run);
        waits.clear();
    }
}
