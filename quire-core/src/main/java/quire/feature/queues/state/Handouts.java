package quire.feature.queues.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One queue's {@link Handout}s that may still be withdrawn. A node has only a window of receives open, so they are few. */
public final class Handouts {
    /** Each run of a node counts its calls from a random number, so an id that is further ahead is of another run. */
    private static final long IDS_OF_ONE_RUN = 1L << 40;

    private List<Handout> all = List.of();
    private int weight;

    /** It replaces the one with its id, and those that its node has finished with. */
    public void put(Handout latest) {
        if (all.isEmpty()) {
            all = new ArrayList<>(1);
        }
        all.removeIf(each -> {
            boolean isOver = each.node() == latest.node()
                    && (each.id() == latest.id()
                            || Long.compareUnsigned(each.id() - latest.oldestOpenId(), IDS_OF_ONE_RUN) > 0);
            weight -= isOver ? each.weight() : 0;
            return isOver;
        });
        if (!latest.messages().isEmpty()) {
            all.add(latest);
            weight += latest.weight();
        }
    }

    public @Nullable Handout find(int node, long id) {
        return all.stream()
                .filter(each -> each.node() == node && each.id() == id)
                .findFirst()
                .orElse(null);
    }

    void clear() {
        all = List.of();
        weight = 0;
    }

    List<Handout> all() {
        return List.copyOf(all);
    }

    int weight() {
        return weight;
    }
}
