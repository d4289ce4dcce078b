package quire.http.report;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a check of a stretch of one journal's part of the bucket has found.
 *
 * @param next where to go on from, or null at the journal's end
 * @param lostBackups a line about each of the latest backups that can't be read. Nodes before 0.5.0 send none.
 */
public record VerifyReport(
        long extents,
        long bytes,
        List<Unreadable> unreadable,
        @Nullable String next,
        List<String> lostBackups) {
    public VerifyReport {
        lostBackups = Objects.requireNonNullElse(lostBackups, List.of());
    }

    public record Unreadable(String topic, int partition, long firstOffset, long lastOffset, String why) {}
}
