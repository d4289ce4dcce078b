package quire.feature.tiering.backup;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import quire.feature.tiering.backup.ManifestDraft.Uncopied;

/**
 * The partitions whose copies a journal's backups haven't finished. A cleaning would replace all that has been copied of one, and a
 * backup is whole only if it has them all at once. So the cleanings of all that have been late wait for a whole backup, for as long as
 * the copying gains on their writers together. It belongs to the engine thread.
 */
final class LateCopies {
    /** The ids of those that the latest backup may lack. */
    private final Set<Long> late = new HashSet<>();

    /** Each that has been late since the last whole backup, with the generation in which it last lacked anything. */
    private final Map<Long, Long> held = new HashMap<>();

    /** Of those that are held, as the last try began. */
    private long missingBytes;

    private boolean isGaining;

    /** Since when the next backup may need extents that a cleaning has left dead. */
    private OptionalLong mapNeededSinceMillis = OptionalLong.empty();

    private long cleanedAtPosition = -1;

    /** A cleaning has replaced messages that the latest backup has from the map. */
    void onMappedCleaned(long position, long nowMillis) {
        cleanedAtPosition = position;
        mapNeededSinceMillis = OptionalLong.of(mapNeededSinceMillis.orElse(nowMillis));
    }

    /** @param unsavedSinceMillis the late ones have waited since then, under this leader or an earlier */
    void onSaved(BackupName name, boolean hasALateOneFromTheMap, long unsavedSinceMillis) {
        mapNeededSinceMillis = hasALateOneFromTheMap || name.position() <= cleanedAtPosition
                ? OptionalLong.of(mapNeededSinceMillis.orElse(Math.min(name.steadyMillis(), unsavedSinceMillis)))
                : OptionalLong.empty();
    }

    boolean needsMapSinceAfter(long millis) {
        return mapNeededSinceMillis.orElse(Long.MIN_VALUE) > millis;
    }

    /**
     * Returns whether any is newly late.
     *
     * @param missing what a try at a backup had to copy
     * @param unfinished the ids of those that it didn't finish
     */
    boolean update(List<Uncopied> missing, Set<Long> unfinished, boolean isSaved) {
        boolean isAnyNew = !late.containsAll(unfinished);
        if (isSaved) {
            late.clear();
        }
        late.addAll(unfinished);
        if (late.isEmpty()) {
            held.clear();
            return false;
        }
        // A new one, or a cleaning that was already under way, adds to what is missing and says nothing of the pace.
        boolean hasBegunAgain = false;
        long bytes = 0;
        for (Uncopied each : missing) {
            if (held.containsKey(each.partitionId()) || unfinished.contains(each.partitionId())) {
                hasBegunAgain |= !Objects.equals(held.put(each.partitionId(), each.generation()), each.generation());
                bytes += each.bytes();
            }
        }
        isGaining = hasBegunAgain || bytes < missingBytes;
        missingBytes = bytes;
        return isAnyNew;
    }

    boolean isEmpty() {
        return late.isEmpty();
    }

    boolean include(long partitionId) {
        return late.contains(partitionId);
    }

    boolean holdsCleaningOf(long partitionId) {
        return isGaining && held.containsKey(partitionId);
    }
}
