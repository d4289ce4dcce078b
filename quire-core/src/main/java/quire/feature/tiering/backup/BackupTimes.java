package quire.feature.tiering.backup;

import quire.model.Ticks;
import quire.spi.BucketSettings;

/** Every period of the backups. The comments give the defaults. */
record BackupTimes(long everyMillis, long keptMillis) {
    private static final long LEAST_OVERDUE_MILLIS = 30_000;

    static BackupTimes of(BucketSettings settings) {
        return new BackupTimes(settings.uploadMillis(), settings.backupMillis());
    }

    /** Three seconds after a backup has failed. */
    long retryMillis() {
        return Math.max(2L * Ticks.MILLIS, everyMillis / 100);
    }

    /** After half a minute of copying, a backup goes ahead without the partitions that aren't done. */
    long copyingMillis() {
        return Math.max(5L * Ticks.MILLIS, everyMillis / 10);
    }

    /** Ten minutes, which a restore may lose, and half a minute for the backup that is under way. */
    long overdueMillis() {
        return Math.max(LEAST_OVERDUE_MILLIS, 2 * everyMillis + Math.min(everyMillis, LEAST_OVERDUE_MILLIS));
    }

    /** Twenty minutes, which is twice as far as a restore goes back unless backups have failed. */
    long removalsKeptMillis() {
        return 4 * everyMillis;
    }

    /** Six hours until a copy that is small or partly dead is replaced. */
    long recopyMillis() {
        return keptMillis / 2;
    }

    /** Three hours for which passes wait for a table's first copy. Deleted topics still leave the bucket within a day. */
    long passesHeldMillis() {
        return keptMillis / 4;
    }

    /** Six hours between an idle journal's searches for what earlier deletions have left. */
    long sweepMillis() {
        return keptMillis / 2;
    }

    /** An hour between deletions of old backups. */
    long pruneMillis() {
        return Math.max(keptMillis / 12, 2 * (everyMillis + retryMillis()));
    }
}
