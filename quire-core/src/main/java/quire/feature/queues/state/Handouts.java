package quire.feature.queues.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One queue's {@link Handout}s that may still be withdrawn. A node has only a window of receives open, so they are few. */
public final class Handouts {
    /** Each run of a node counts its calls from a random number, so an id that is further ahead is of another run. */
    private static final long IDS_OF_ONE_RUN = 1L << 40;

    private final ArrayList<Handout> all = new ArrayList<>(0);

    private int weight;

    /** It replaces the one with its id, and those that its node has finished with. */
    public void put(Handout latest) {
        removeIf(each -> each.node() == latest.node()
                && (each.id() == latest.id()
                        || Long.compareUnsigned(each.id() - latest.oldestOpenId(), IDS_OF_ONE_RUN) > 0));
        if (!latest.messages().isEmpty()) {
            all.add(latest);
            weight += latest.weight();
        }
    }

    /** Those that have any message at such an offset. */
    void keepOnlyWith(LongPredicate isUnfinished) {
        removeIf(each -> !each.hasMessageAt(isUnfinished));
    }

    private void removeIf(Predicate<Handout> isOver) {
        int kept = 0;
        for (int at = 0; at < all.size(); at++) {
            Handout each = all.get(at);
            if (isOver.test(each)) {
                weight -= each.weight();
            } else {
                all.set(kept++, each);
            }
        }
        all.subList(kept, all.size()).clear();
        if (all.isEmpty()) {
            all.trimToSize();
        }
    }

    public @Nullable Handout find(int node, long id) {
        return all.stream()
                .filter(each -> each.node() == node && each.id() == id)
                .findFirst()
                .orElse(null);
    }

    List<Handout> all() {
        return List.copyOf(all);
    }

    int weight() {
        return weight;
    }
}
