package quire.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Checks that no message of one queue has two dead letters in one topic, once the cluster's version has them numbered. */
final class LetterHistory {
    private record Letters(List<Long> offsets, SimulatedPartition target) {}

    private final SimulatedPartition source;
    private final List<Letters> stored = new ArrayList<>();

    LetterHistory(SimulatedPartition source) {
        this.source = source;
    }

    void onMade(List<Long> offsets, Attempt batch) {
        batch.isNumberedByItsNode = true;
        batch.onNumberedCommit = () -> {
            for (Letters earlier : stored) {
                if (earlier.target == batch.partition
                        && canBeMadeAgain(earlier)
                        && !Collections.disjoint(earlier.offsets, offsets)) {
                    throw source.cluster.world.violation(
                            "offsets %s and %s of %s both have dead letters", earlier.offsets, offsets, source);
                }
            }
            stored.add(new Letters(offsets, batch.partition));
        };
    }

    /** Only the same messages can be sent under the same number. */
    private boolean canBeMadeAgain(Letters letters) {
        return source.keepsPromises()
                && letters.target.keepsPromises()
                && !letters.offsets.isEmpty()
                && letters.offsets.getFirst() >= source.history.uncleanedOffset();
    }
}
