package quire.kafka.api.produce.unsequenced;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.kafka.FrontEndClock;
import quire.kafka.cluster.PartitionLocator;
import quire.model.WatchedFuture;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/**
 * Keeps a client that has just found a partition here from overtaking what its old leader is still forwarding. One connection has
 * one, for its loop's thread only.
 */
final class ForwarderWaits {
    private static final int MAX_AWAITED_PARTITIONS = 1024;

    /** A client's own kernel can keep its last bytes until the old leader's has acknowledged the earlier ones, which takes up to 200 ms. */
    private static final long NAGLES_DELAY_NANOS = MILLISECONDS.toNanos(250);

    /** For all the waits of one spell, since writes must resume within 10 s of a fault, however many partitions have moved. */
    private static final long OLD_LEADERS_PATIENCE_NANOS = MILLISECONDS.toNanos(2000);

    private static final long FORWARDERS_PATIENCE_NANOS = MILLISECONDS.toNanos(6500);
    private static final long SPELL_NANOS = MILLISECONDS.toNanos(PartitionLocator.RECENT_MILLIS);

    /** A client that wrote to the partition here so lately hasn't been to another node and back. */
    private static final long STAYED_NANOS = MILLISECONDS.toNanos(300);

    private record Source(int node, long topic) {}

    private record LastWrite(int leaderEpoch, long nanos) {}

    private final PartitionLocator locator;
    private final FrontEndClock clock;
    private final RecentArrivals arrivals;
    private final ForwardedWrites forwarded;

    /** By partition, of those that other nodes may be forwarding. */
    private final SequencedMap<Long, LastWrite> lastWrites = new LinkedHashMap<>(0);

    private long spellStartNanos;
    private long waitedNanos;
    private long lastEndNanos;

    ForwarderWaits(PartitionLocator locator, RecentArrivals arrivals, ForwardedWrites forwarded) {
        this.arrivals = arrivals;
        this.locator = locator;
        this.forwarded = forwarded;
        clock = locator.clock();
        spellStartNanos = clock.nanos() - SPELL_NANOS;
        lastEndNanos = spellStartNanos;
    }

    /** Null if these writes needn't wait. It completes on the loop. */
    @Nullable
    CompletableFuture<Void> beforeAppending(List<UnsequencedWrite> writes, Executor loop) {
        List<Source> sources = new ArrayList<>(0);
        for (UnsequencedWrite write : writes) {
            if (write.mayBeForwarded() && locator.topicWith(write.partition()) instanceof Topic topic) {
                takeNodesToAwait(topic, write.partition().index())
                        .forEach(node -> sources.add(new Source(node, topic.number())));
            }
        }
        return sources.isEmpty() ? null : await(new LinkedHashSet<>(sources), writes.getFirst(), loop);
    }

    /**
     * Each partition gives them once in an epoch, and only at its leader. A write that waited elsewhere would be left out of this
     * node's backlog, and so be overtaken at the leader.
     */
    private List<Integer> takeNodesToAwait(Topic topic, int partition) {
        Route route = locator.catalog().routeOf(topic, partition);
        if (locator.topology().journal(route.journal()).leader()
                != locator.broker().nodeId()) {
            return List.of();
        }
        List<Integer> forwarders = forwarded.forwardersOf(topic.number());
        if (forwarders.isEmpty() && !arrivals.hasJustArrived(route)) {
            return List.of();
        }
        var now = new LastWrite(
                route.clientEpoch(locator.topology().journal(route.journal()).epoch()), clock.nanos());
        LastWrite last = lastWrites.putLast(route.partitionId(), now);
        if (lastWrites.size() > MAX_AWAITED_PARTITIONS) {
            lastWrites.pollFirstEntry();
        }
        return last != null && (last.leaderEpoch() == now.leaderEpoch() || now.nanos() - last.nanos() < STAYED_NANOS)
                ? List.of()
                : Stream.concat(forwarders.stream(), arrivals.oldLeadersOf(route).stream())
                        .toList();
    }

    private CompletableFuture<Void> await(Set<Source> sources, UnsequencedWrite first, Executor loop) {
        long startNanos = clock.nanos();
        if (startNanos - spellStartNanos >= SPELL_NANOS) {
            spellStartNanos = startNanos;
            waitedNanos = 0;
        }
        boolean isAnyForwarding = sources.stream()
                .anyMatch(source -> !forwarded.forwardersOf(source.topic()).isEmpty());
        // A request that has waited behind the last wait was sent before that one's delay ended.
        boolean mayHoldBytes = first.client().mayHoldBackSmallWrites()
                && startNanos - lastEndNanos > NAGLES_DELAY_NANOS
                && isAnyForwarding;
        long patienceNanos = isAnyForwarding ? FORWARDERS_PATIENCE_NANOS : OLD_LEADERS_PATIENCE_NANOS;
        var answered = WatchedFuture.completedFuture(sources)
                .thenComposeAsync(
                        this::whenAnswered, clock.delayed(mayHoldBytes ? NAGLES_DELAY_NANOS : 0, NANOSECONDS, loop));
        return clock.completeOnTimeout(answered, null, patienceNanos - waitedNanos, NANOSECONDS)
                .thenRunAsync(
                        () -> {
                            lastEndNanos = clock.nanos();
                            waitedNanos += lastEndNanos - startNanos;
                        },
                        loop);
    }

    private CompletableFuture<Void> whenAnswered(Set<Source> sources) {
        return WatchedFuture.allOf(sources.stream()
                .map(source -> arrivals.whenNodesHaveAnswered(List.of(source.node()), source.topic()))
                .toArray(CompletableFuture<?>[]::new));
    }
}
