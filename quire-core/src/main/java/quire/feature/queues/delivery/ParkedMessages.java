package quire.feature.queues.delivery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import quire.feature.queues.state.Bundle;
import quire.feature.queues.state.Range;

/**
 * The messages that have had their last delivery in a group without a dead-letter topic. No node can tell whether an application saw
 * them, so they stay in bundles until retention takes them. Those with fewer deliveries than the group's limit are <b>revived</b>: they
 * count as waiting, and leave their bundles as workers need them.
 */
public final class ParkedMessages {
    final BundleLine line;
    final LapsedLocks lapsed = new LapsedLocks();

    private final DyingMessages dying;

    /** No bundle's messages have had fewer. */
    private int fewestDeliveries;

    ParkedMessages(PendingChanges changes, DyingMessages dying) {
        this.dying = dying;
        this.line = new BundleLine(changes, Bundle::parked);
    }

    public long weight() {
        return line.bundles.weight();
    }

    /** Without those that are revived. */
    public long count(QueueSettings settings) {
        return line.bundles.count() - revivedCount(settings);
    }

    public long revivedCount(QueueSettings settings) {
        return revived(settings).mapToLong(Bundle::count).sum();
    }

    /** {@link Long#MAX_VALUE} if there is none. */
    long firstRevivedOffset(QueueSettings settings) {
        return revived(settings).mapToLong(Bundle::from).min().orElse(Long.MAX_VALUE);
    }

    private Stream<Bundle> revived(QueueSettings settings) {
        if (settings.isLast(fewestDeliveries) || line.bundles.isEmpty()) {
            return Stream.empty();
        }
        fewestDeliveries =
                line.bundles.all().stream().mapToInt(Bundle::parkedAfter).min().orElseThrow();
        return line.bundles.all().stream().filter(bundle -> !settings.isLast(bundle.parkedAfter()));
    }

    private List<Bundle> parked(QueueSettings settings) {
        return line.bundles.all().stream()
                .filter(bundle -> settings.isLast(bundle.parkedAfter()))
                .toList();
    }

    /** @param exhausted dying messages */
    public void park(List<Range> exhausted) {
        addAll(removeFromDying(exhausted).toList());
    }

    private Stream<Range> removeFromDying(List<Range> ranges) {
        return ranges.stream().flatMap(range -> dying.removeExhausted(range).stream());
    }

    private void addAll(List<Range> exhausted) {
        line.addAll(exhausted, Range::deliveries);
        fewestDeliveries = 0;
    }

    /** Up to so many of the oldest that are revived. */
    List<Range> takeRevived(QueueSettings settings, long most) {
        List<Range> taken = new ArrayList<>();
        long wanted = most;
        for (Bundle bundle :
                revived(settings).sorted(Comparator.comparingLong(Bundle::from)).toList()) {
            if (wanted > 0) {
                taken.addAll(line.takeFrom(bundle, wanted));
                wanted -= bundle.count();
            }
        }
        return taken;
    }

    /** The messages that a worker gives back by leaving, whether or not they have been parked yet. See {@link LapsedLocks}. */
    List<Range> takeLapsedOf(Object worker, boolean hasClosed, QueueSettings settings) {
        List<Range> wanted = lapsed.removeAllOf(worker);
        if (wanted.isEmpty() || !hasClosed || !settings.deadLetterTopic().isEmpty()) {
            return List.of();
        }
        Stream<Range> fromBundles = List.copyOf(line.bundles.all()).stream()
                .filter(bundle -> bundle.from() < wanted.getLast().to()
                        && wanted.getFirst().from() < bundle.to())
                .flatMap(bundle -> line.takeFrom(bundle, wanted).stream());
        return Stream.concat(removeFromDying(wanted), fromBundles).toList();
    }

    /** Revives those that were parked first, with no deliveries to their name, until so many are left. A repeat then changes nothing. */
    public void redriveAllBut(long kept, QueueSettings settings) {
        long left = count(settings) - kept;
        for (Bundle bundle : parked(settings)) {
            if (left >= bundle.count()) {
                line.put(bundle.parkedAfter(0));
            } else if (left > 0) {
                addAll(line.takeFrom(bundle, left).stream()
                        .map(range -> new Range(range.from(), range.to(), range.fate(), 0, 0))
                        .toList());
            }
            left -= bundle.count();
        }
        fewestDeliveries = 0;
    }

    /** They await their letters once the group has a topic for those. */
    public void unparkIfLettersAreWanted(QueueSettings settings) {
        if (settings.deadLetterTopic().isEmpty()) {
            return;
        }
        for (Bundle bundle : parked(settings)) {
            line.bundles.put(bundle.emptied());
            dying.line.put(bundle.asDying());
        }
    }
}
