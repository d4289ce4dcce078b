package quire.feature.tiering.backup;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Allows for the clocks by which backups were named, for one restore. Release 0.2.0 went by its node's alone, so each name is
 * checked against the present, and against the time at which the bucket stored it.
 */
final class BackupClocks {
    /** S3 gives whole seconds. */
    private static final long RESOLUTION_MILLIS = 1000;

    private final long nowMillis;
    private final Map<BackupName, Long> storedMillis = new ConcurrentHashMap<>();

    /** How far even the least advanced of the backups' clocks was ahead. */
    private long commonAheadMillis = Long.MAX_VALUE;

    BackupClocks(long nowMillis) {
        this.nowMillis = nowMillis;
    }

    /** Any thread may call it. A time that is far later than the name's is that of a copy, as after a move to another bucket. */
    void onListed(BackupName name, long storedAtMillis) {
        if (storedAtMillis > 0 && storedAtMillis - name.wallMillis() <= WallTimes.MAX_DOUBT_MILLIS) {
            storedMillis.put(name, storedAtMillis);
        }
    }

    /** Lowers one of a backup's times by as much as its clock is known to have been ahead. */
    long corrected(long millis, BackupName name, long doubtMillis) {
        long namedMillis = name.wallMillis() - doubtMillis;
        long beforeStoredMillis = namedMillis - storedMillis.getOrDefault(name, namedMillis);
        long aheadMillis =
                Math.max(namedMillis - nowMillis, beforeStoredMillis > RESOLUTION_MILLIS ? beforeStoredMillis : 0);
        commonAheadMillis = Math.min(commonAheadMillis, aheadMillis);
        return millis - aheadMillis;
    }

    /** Turns a corrected time into one that can be compared with the backups' own. */
    long byTheirClocks(long correctedMillis) {
        return correctedMillis + commonAheadMillis;
    }

    /** Whether it may show what happened after that time, though its clock may have been behind. */
    boolean mayBeAfter(BackupName name, long millis) {
        return Math.max(name.wallMillis(), storedMillis.getOrDefault(name, 0L) - RESOLUTION_MILLIS) > millis;
    }
}
