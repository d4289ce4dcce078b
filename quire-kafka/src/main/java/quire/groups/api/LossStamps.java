package quire.groups.api;

import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.jspecify.annotations.Nullable;

/**
 * Nothing records which epoch a moved partition had when a loss was accepted, so its {@linkplain LossMarks marks} can't show that
 * a commit came later. Such a commit is stored with {@linkplain LossMarks#ofAll the losses} that it came after, at the end of its
 * metadata, where clients never see them.
 */
final class LossStamps {
    private static final String START = "\0losses:";

    private LossStamps() {}

    /** @param losses 0 if it isn't known to have come after any. Metadata that has no room goes without, and stays in doubt. */
    static @Nullable String stamp(@Nullable String metadata, long losses) {
        String own = metadata == null ? "" : metadata;
        String stamped = own + START + losses;
        boolean fits = stamped.length() <= GroupCoordinatorConfig.OFFSET_METADATA_MAX_SIZE_DEFAULT;
        // A client's own text mustn't pass for a stamp.
        return (losses != 0 && fits) || own.contains(START) ? stamped : metadata;
    }

    static boolean isAfter(String stored, long losses) {
        return stored.endsWith(START + losses);
    }

    static String toShow(String stored) {
        int start = stored.lastIndexOf(START);
        return start < 0 ? stored : stored.substring(0, start);
    }
}
