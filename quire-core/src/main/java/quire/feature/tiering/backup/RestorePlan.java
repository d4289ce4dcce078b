package quire.feature.tiering.backup;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import quire.model.metadata.JournalKind;

/**
 * What a restore from one cluster's backups would give. {@link RestorePlanner} makes it.
 *
 * @param manifests by journal. One without a backup has none.
 * @param leftOut by journal, what its tables and groups' shards must do without, and what has expired since
 * @param asOfMillis no backup in it has a later wall time
 * @param completeMillis every message that was acknowledged before this wall time would be there, but for what is {@link #missing}
 * @param isTimeInDoubt whether that time rests on clocks that nothing has checked, so that it may not be stated
 * @param unsaved a line for the operator about each journal without a backup, and each topic with offsets that no object is shown to have
 * @param removed the same about each topic that may have had such messages removed since
 */
public record RestorePlan(
        SavedCatalog catalog,
        List<JournalKind> journals,
        SortedMap<Integer, BackupName> manifests,
        Map<Integer, List<RestoreMessage.LostSpan>> leftOut,
        long asOfMillis,
        long completeMillis,
        boolean isTimeInDoubt,
        List<String> unsaved,
        List<String> removed) {
    private static final String DOUBT =
            "any topic: the backups are from 0.2.0, or from before its upgrade was finalised, and nothing shows up to what time they are whole";

    public Optional<Instant> statedTime() {
        return isTimeInDoubt
                ? Optional.empty()
                : Optional.of(Instant.ofEpochMilli(completeMillis).truncatedTo(ChronoUnit.SECONDS));
    }

    public List<String> missing() {
        return Stream.of(isTimeInDoubt ? List.of(DOUBT) : List.<String>of(), unsaved, removed)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }
}
