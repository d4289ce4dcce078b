package quire.feature.tiering.backup;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.backup.ManifestDraft.Uncopied;

/**
 * The partitions whose copies a journal's latest backup didn't finish. A cleaning would replace all that has been copied of one, so it
 * waits for as long as the copying gains on the partition's writers. It belongs to the engine thread.
 */
final class LateCopies {
    private record Late(long generation, long missingBytes, boolean isGaining) {}

    private Map<Long, Late> byPartition = Map.of();

    /** Since when the next backup may need extents that a cleaning has left dead. */
    private OptionalLong mapNeededSinceMillis = OptionalLong.empty();

    private long cleanedAtPosition = -1;

    /** A cleaning has replaced messages that the latest backup has from the map. */
    void onMappedCleaned(long position, long nowMillis) {
        cleanedAtPosition = position;
        mapNeededSinceMillis = OptionalLong.of(mapNeededSinceMillis.orElse(nowMillis));
    }

    void onSaved(BackupName name, boolean hasALateOneFromTheMap) {
        mapNeededSinceMillis = hasALateOneFromTheMap || name.position() <= cleanedAtPosition
                ? OptionalLong.of(mapNeededSinceMillis.orElse(name.steadyMillis()))
                : OptionalLong.empty();
    }

    boolean needsMapSinceAfter(long millis) {
        return mapNeededSinceMillis.orElse(Long.MIN_VALUE) > millis;
    }

    /** Returns whether any is newly late. */
    boolean update(List<Uncopied> missing, Set<Long> late) {
        Map<Long, Late> before = byPartition;
        byPartition = missing.stream()
                .filter(each -> late.contains(each.partitionId()))
                .collect(Collectors.toMap(
                        Uncopied::partitionId,
                        each -> new Late(
                                each.generation(), each.bytes(), isGaining(each, before.get(each.partitionId())))));
        return !before.keySet().containsAll(late);
    }

    /** A cleaning that was already under way makes the copying begin again, which says nothing of its pace. */
    private static boolean isGaining(Uncopied now, @Nullable Late before) {
        return before == null || before.generation != now.generation() || now.bytes() < before.missingBytes;
    }

    boolean isEmpty() {
        return byPartition.isEmpty();
    }

    boolean include(long partitionId) {
        return byPartition.containsKey(partitionId);
    }

    boolean holdsCleaningOf(long partitionId) {
        return byPartition.get(partitionId) instanceof Late late && late.isGaining;
    }
}
