package quire.feature.queues.state;

import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.SequencedCollection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Some of a queue's bundles, in the order of their numbers. */
public final class Bundles {
    private NavigableMap<Long, Bundle> byNumber = Collections.emptyNavigableMap();
    private long count;
    private long weight;
    private long parkedWeight;
    private int dyingBundles;
    private @Nullable Bundle firstDue;

    /** No bundle has a message before it. */
    private long floor = Long.MAX_VALUE;

    public SequencedCollection<Bundle> all() {
        return byNumber.sequencedValues();
    }

    public boolean isEmpty() {
        return count == 0;
    }

    /** Of messages. */
    public long count() {
        return count;
    }

    public long weight() {
        return weight;
    }

    long parkedWeight() {
        return parkedWeight;
    }

    boolean hasDying() {
        return dyingBundles > 0;
    }

    /** {@link Long#MAX_VALUE} if it is empty. */
    public long firstOffset() {
        return all().stream().mapToLong(Bundle::from).min().orElse(Long.MAX_VALUE);
    }

    /** Only if it has any. */
    public Bundle firstDue() {
        if (firstDue == null) {
            firstDue = Collections.min(all(), Comparator.comparingLong(Bundle::dueMillis));
        }
        return firstDue;
    }

    /** It replaces the one with its number. An empty one only removes that. */
    public void put(Bundle bundle) {
        firstDue = null;
        if (byNumber.isEmpty()) {
            byNumber = new TreeMap<>();
        }
        if (byNumber.remove(bundle.number()) instanceof Bundle old) {
            tally(old, -1);
        }
        if (bundle.count() > 0) {
            byNumber.put(bundle.number(), bundle);
            floor = Math.min(floor, bundle.from());
            tally(bundle, 1);
        }
    }

    private void tally(Bundle bundle, int sign) {
        count += (long) sign * bundle.count();
        weight += (long) sign * bundle.weight();
        parkedWeight += bundle.isParked() ? (long) sign * bundle.weight() : 0;
        dyingBundles += bundle.isDying() ? sign : 0;
    }

    /** Returns how many messages have gone. */
    public long removeBefore(long offset) {
        long before = count;
        if (floor < offset) {
            all().stream()
                    .filter(bundle -> bundle.from() < offset)
                    .toList()
                    .forEach(bundle -> put(bundle.within(offset, Long.MAX_VALUE)));
            floor = firstOffset();
        }
        return before - count;
    }
}
