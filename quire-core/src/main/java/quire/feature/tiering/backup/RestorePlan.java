package quire.feature.tiering.backup;

import java.util.List;
import java.util.SortedMap;
import quire.model.metadata.JournalKind;
import quire.model.metadata.Restoration;

/**
 * What a restore from one cluster's backups would give. {@link RestorePlanner} makes it.
 *
 * @param sources that cluster, and then those from which it was restored
 * @param manifests by journal. One without a backup has none.
 * @param asOfMillis no backup in it has a later wall time
 * @param completeMillis every message that was acknowledged before this wall time would be there, but for what is {@code missing}
 * @param missing a line for the operator about each topic or journal that may lack such messages
 */
public record RestorePlan(
        List<Restoration.Source> sources,
        SavedCatalog catalog,
        List<JournalKind> journals,
        SortedMap<Integer, BackupName> manifests,
        long asOfMillis,
        long completeMillis,
        List<String> missing) {}
