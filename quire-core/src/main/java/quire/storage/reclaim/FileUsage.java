package quire.storage.reclaim;

import java.io.IOException;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import quire.storage.index.IndexCursor;
import quire.storage.index.IndexEntry;
import quire.storage.log.DataFile;
import quire.storage.log.StoreSnapshot;

/** How much of a data file was live when it was last surveyed. Until then, all of it is taken to be. */
public final class FileUsage {
    private static final long NEVER = Long.MIN_VALUE;
    private static final int MOST_TURNS_SKIPPED = 15;

    final DataFile file;
    /** When this run of the node first saw the file complete. */
    final long sinceMillis;

    /** Whether the operator has been told that it is among the {@link KeptFiles}. */
    boolean wasKept;

    /** The partitions to erase from it, once it has been condemned. */
    @Nullable
    LongPredicate isDeleted;

    private long liveBytes;
    private long liveBatchBytes;
    private long surveyedAtDeaths = NEVER;
    private long lastTurnMillis = NEVER;
    private long mostlyDeadSinceMillis = Long.MAX_VALUE;
    private int fruitlessSurveys;
    private int turnsToSkip;

    FileUsage(DataFile file, long nowMillis) {
        this.file = file;
        this.sinceMillis = nowMillis;
        this.liveBytes = file.length();
        this.liveBatchBytes = file.length();
    }

    /** What rewriting it would write. */
    long liveBytes() {
        return liveBytes;
    }

    /** Without the records' headers, as partitions count it. */
    long liveBatchBytes() {
        return liveBatchBytes;
    }

    long deadBytes() {
        return file.length() - liveBytes;
    }

    double liveFraction() {
        return (double) liveBytes / Math.max(1, file.length());
    }

    long mostlyDeadSinceMillis() {
        return mostlyDeadSinceMillis;
    }

    boolean isUpToDate(StoreSnapshot snapshot) {
        return surveyedAtDeaths == snapshot.deaths();
    }

    /** Dead bytes may lie where no survey can find them, and then the same few files must not be asked without end. */
    boolean isWorthSurveying(StoreSnapshot snapshot, long restMillis) {
        return !isUpToDate(snapshot) && snapshot.nowMillis() >= lastTurnMillis + restMillis;
    }

    /** Whether its last survey found more of it dead than the one before. */
    boolean isDying() {
        return fruitlessSurveys == 0;
    }

    /**
     * What has outlived a rewrite mostly lives on, in many small batches. So a sorted file in which nothing dies lets ever more
     * of its turns for a survey pass.
     */
    boolean skipsTurn(StoreSnapshot snapshot) {
        if (turnsToSkip == 0) {
            return false;
        }
        turnsToSkip--;
        lastTurnMillis = snapshot.nowMillis();
        return true;
    }

    FileUsage outdated() {
        turnsToSkip = 0;
        surveyedAtDeaths = NEVER;
        return this;
    }

    FileUsage survey(IndexCursor liveEntries, StoreSnapshot snapshot) throws IOException {
        long bytes = 0;
        long batchBytes = 0;
        for (IndexEntry entry = liveEntries.next(); entry != null; entry = liveEntries.next()) {
            bytes += entry.recordBytes();
            batchBytes += entry.sizeBytes();
        }
        fruitlessSurveys = bytes < liveBytes ? 0 : Math.min(fruitlessSurveys + 1, MOST_TURNS_SKIPPED);
        turnsToSkip = file.isSorted() ? Math.min((1 << fruitlessSurveys) - 1, MOST_TURNS_SKIPPED) : 0;
        liveBytes = bytes;
        liveBatchBytes = batchBytes;
        surveyedAtDeaths = snapshot.deaths();
        lastTurnMillis = snapshot.nowMillis();
        if (liveFraction() <= RewritePolicy.MOSTLY_DEAD) {
            mostlyDeadSinceMillis = Math.min(mostlyDeadSinceMillis, snapshot.nowMillis());
        }
        return this;
    }
}
