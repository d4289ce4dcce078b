package quire.feature.tiering.backup;

/** Allows, in one restore, for backups that were named while both their node's clock and the bucket's were ahead of the present. */
final class BackupClocks {
    private final long nowMillis;

    /** How far even the least advanced of the backups' clocks was ahead. */
    private long commonAheadMillis = Long.MAX_VALUE;

    BackupClocks(long nowMillis) {
        this.nowMillis = nowMillis;
    }

    /** Lowers one of a backup's times by as much as its clock is known to have been ahead. */
    long corrected(long millis, BackupName name, long doubtMillis) {
        long aheadMillis = Math.max(0, name.wallMillis() - doubtMillis - nowMillis);
        commonAheadMillis = Math.min(commonAheadMillis, aheadMillis);
        return millis - aheadMillis;
    }

    /** Turns a corrected time into one that can be compared with the backups' own. */
    long byTheirClocks(long correctedMillis) {
        return correctedMillis + commonAheadMillis;
    }
}
