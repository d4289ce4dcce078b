package quire.feature.tiering.write;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.ObjectName;

/** What a leader has found missing or damaged in its journal's part of the bucket. It belongs to the engine thread. */
final class BucketDamage {
    private static final Logger LOG = LoggerFactory.getLogger(BucketDamage.class);

    /** Wrong bytes can come a few times running without the run being damaged. */
    private static final int FAILURES_OF_A_LOST_MAP = 3;

    private static final int SEARCHES_FOR_A_LOST_OBJECT = 5;

    /** An object that the bucket refuses so many times running, while it serves others, is as good as lost. */
    static final int REFUSALS_OF_A_LOST_OBJECT = 3;

    private final int journal;

    /** Those that failed their proofs or the check before an eviction, so that some of their batches are still on the disks. */
    private final Set<ObjectName> toUploadAgain = new LinkedHashSet<>();

    private Set<ObjectName> unreadable = Set.of();

    /** Unreadable ones that the latest samples have met again. A thorough pass forgets the others. */
    private final Set<ObjectName> stillDamaged = new LinkedHashSet<>();

    private int mapFailures;
    private long unfoundOffsets;
    private Set<ObjectName> lastListed = Set.of();
    private int agreeingSearches;
    private String mapTrouble = "";

    BucketDamage(int journal) {
        this.journal = journal;
    }

    void onCheckFailed(ObjectName object) {
        if (toUploadAgain.add(object) && !unreadable.contains(object)) {
            LOG.warn("The bucket has lost or damaged {}. What is still on the disks of it is uploaded again.", object);
        }
    }

    /** @param damaged all that a round of samples has found. What a pass couldn't mend stays reported, without another pass. */
    void onSampled(Set<ObjectName> damaged) {
        stillDamaged.retainAll(damaged);
        for (ObjectName object : damaged) {
            if (unreadable.contains(object)) {
                stillDamaged.add(object);
            } else {
                onCheckFailed(object);
            }
        }
    }

    boolean hasSampledDamage() {
        return !stillDamaged.isEmpty();
    }

    /** Returns whether it is given up as lost. */
    boolean onRefused(ObjectName object, int timesRunning) {
        if (timesRunning >= REFUSALS_OF_A_LOST_OBJECT) {
            onCheckFailed(object);
        }
        return timesRunning >= REFUSALS_OF_A_LOST_OBJECT;
    }

    Set<ObjectName> toUploadAgain() {
        return toUploadAgain;
    }

    /** Those of which neither the bucket nor this disk gave some retained batches. */
    Set<ObjectName> unreadable() {
        return unreadable;
    }

    void setUnreadable(Set<ObjectName> objects) {
        objects.stream()
                .filter(object -> !unreadable.contains(object))
                .forEach(object -> LOG.error(
                        "The bucket has lost or damaged {}, which has messages that are no longer on the disks.",
                        object));
        unreadable = objects;
    }

    void onJobFailed(Throwable failure) {
        if (Failures.cause(failure) instanceof MapDamagedException) {
            mapTrouble = Failures.describe(failure);
            if (++mapFailures == FAILURES_OF_A_LOST_MAP) {
                LOG.error(
                        "Journal {} makes its map of the bucket anew from the objects, since {}", journal, mapTrouble);
            }
        }
    }

    /** Whether several searches of the objects in a row have missed just so many evicted offsets, and none has left out an object that the one before listed. */
    boolean confirmsUnfound(long offsets, Set<ObjectName> listed) {
        agreeingSearches = offsets == unfoundOffsets && listed.containsAll(lastListed) ? agreeingSearches + 1 : 1;
        unfoundOffsets = offsets;
        lastListed = listed;
        return agreeingSearches >= SEARCHES_FOR_A_LOST_OBJECT;
    }

    boolean isMapLost() {
        return mapFailures >= FAILURES_OF_A_LOST_MAP;
    }

    void onMapReadWhole() {
        mapFailures = 0;
        agreeingSearches = 0;
        lastListed = Set.of();
    }

    List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        if (isMapLost()) {
            warnings.add("can't use journal %d's map of the bucket: %s".formatted(journal, mapTrouble));
        }
        Set<ObjectName> damaged = new LinkedHashSet<>(unreadable);
        damaged.addAll(stillDamaged);
        if (!damaged.isEmpty()) {
            warnings.add("finds %d of journal %d's objects lost or damaged in the bucket, such as %s"
                    .formatted(damaged.size(), journal, damaged.iterator().next()));
        }
        return warnings;
    }
}
