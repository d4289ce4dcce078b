package quire.feature.tiering.backup;

import java.util.stream.Collectors;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quire.feature.tiering.backup.ManifestDraft.Uncopied;

/**
 * The partitions whose copies a journal's latest backup didn't finish. A cleaning would replace all that has been copied of one, so it
 * waits for as long as the copying gains on the partition's writers. It belongs to the engine thread.
 */
final class LateCopies {
    private record Late(long missingBytes, boolean isGaining) {}

    private Map<Long, Late> byPartition = Map.of();

    /** Returns whether any is newly late. */
    boolean update(List<Uncopied> missing, PieceCopier copier) {
        Set<Long> late = copier.late();
        Map<Long, Late> before = byPartition;
        byPartition = missing.stream().filter(each -> late.contains(each.partitionId())).collect(Collectors.toMap(Uncopied::partitionId, each -> {
            // One that was overtaken begins again.
            long bytes = copier.givenUp.contains(each.partitionId()) ? Long.MAX_VALUE : each.bytes();
            return new Late(bytes, !(before.get(each.partitionId()) instanceof Late last) || bytes < last.missingBytes
                    || (bytes == Long.MAX_VALUE && last.missingBytes < Long.MAX_VALUE));
        }));
        return !before.keySet().containsAll(late);
    }

    boolean isEmpty() {
        return byPartition.isEmpty();
    }

    boolean holdsCleaningOf(long partitionId) {
        return byPartition.get(partitionId) instanceof Late late && late.isGaining;
    }
}
