package quire.http.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a restore has got.
 *
 * @param failure empty unless it has stopped short
 * @param completeBefore every message that was acknowledged before this time, and is kept for longer than two periods of uploads, is there,
 *     but for what is {@code missing}. Null until the backups have been checked, and for those of cluster version 1.
 * @param missing a line about each topic or journal that may lack such messages. Unless that is accepted, the restore fails and changes nothing.
 */
public record RestoreReport(
        boolean isDone,
        String failure,
        int journals,
        int loadedJournals,
        int tenants,
        int topics,
        long partitions,
        long bytes,
        @Nullable String completeBefore,
        List<String> missing) {}
