package quire.controller.recovery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The forks that wait for an operator, and the sides that one has kept. Neither is in the metadata: the forks follow from the journals'
 * reports, and the next controller asks again about whatever is left of one.
 */
final class ForkChoices {
    private static final Logger LOG = LoggerFactory.getLogger(ForkChoices.class);

    private final Map<Long, Fork> undecided = new TreeMap<>();
    private final Map<Long, Fork.Side> kept = new HashMap<>();
    private @Nullable List<Fork> published;

    List<Fork> undecided() {
        if (published == null) {
            published = List.copyOf(undecided.values());
        }
        return published;
    }

    /** Any earlier choice no longer counts. */
    void ask(Fork fork) {
        kept.remove(fork.partitionId());
        if (undecided.put(fork.partitionId(), fork) == null) {
            LOG.warn(
                    "{} has more than one history: {}. Nothing is served until you run `quire controller keep-side`.",
                    fork.partition(),
                    fork.describeSides("; "));
        }
        published = null;
    }

    void keep(long partitionId, Fork.Side side) {
        if (undecided.remove(partitionId) instanceof Fork fork) {
            LOG.warn("An operator keeps the side of {} that {}", fork.partition(), side.describe());
            kept.put(partitionId, side);
            published = null;
        }
    }

    /** What the operator was shown of the other sides. Empty unless one has chosen. */
    Fork.@Nullable Side keptOf(long partitionId) {
        return kept.get(partitionId);
    }

    /** Returns whether there was any. */
    boolean withdrawIf(LongPredicate isGone) {
        boolean found = undecided.keySet().removeIf(isGone::test);
        published = found ? null : published;
        return found;
    }

    /** The partition has just one history by now. */
    void withdraw(long partitionId) {
        if (undecided.remove(partitionId) != null) {
            published = null;
        }
    }

    void clear() {
        undecided.clear();
        kept.clear();
        published = null;
    }
}
