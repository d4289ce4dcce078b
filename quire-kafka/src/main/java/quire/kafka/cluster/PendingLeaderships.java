package quire.kafka.cluster;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import quire.broker.Broker;
import quire.kafka.FrontEndClock;
import quire.model.WatchedFuture;

/**
 * Lets a look-up wait for partitions that are about to be served here. A consumer's first question to a new leader often
 * beats the handoff by a few milliseconds, and after a refusal it would back off for a hundred or more. Also knows which have just come.
 */
final class PendingLeaderships implements Broker.Listener {
    private final Set<CompletableFuture<Void>> waiting = Collections.synchronizedSet(new LinkedHashSet<>());
    private final FrontEndClock clock;

    private record News(long partitionId, long atNanos) {}

    private final Map<Long, News> recent = new ConcurrentHashMap<>();
    /** The same, oldest first. Only for the engine's thread. */
    private final ArrayDeque<News> inOrder = new ArrayDeque<>();

    private PendingLeaderships(FrontEndClock clock) {
        this.clock = clock;
    }

    static PendingLeaderships watch(Broker broker, FrontEndClock clock) {
        var pending = new PendingLeaderships(clock);
        broker.listen(pending);
        return pending;
    }

    boolean hasJustMoved(long partitionId) {
        return recent.get(partitionId) instanceof News news && isRecent(news);
    }

    private boolean isRecent(News news) {
        return clock.nanos() - news.atNanos() < TimeUnit.MILLISECONDS.toNanos(PartitionLocator.RECENT_MILLIS);
    }

    /**
     * Completes once each has ceased to be early, or has been waited for long enough.
     *
     * @param patienceMillis counted from this call, and 0 for a partition that isn't early
     */
    <T> CompletableFuture<Void> await(List<T> partitions, ToIntFunction<T> patienceMillis, Executor executor) {
        long startNanos = clock.nanos();
        Iterator<T> rest = partitions.iterator();
        ToLongFunction<T> leftNanos = partition ->
                TimeUnit.MILLISECONDS.toNanos(patienceMillis.applyAsInt(partition)) - (clock.nanos() - startNanos);
        return awaitFrom(rest.next(), rest, leftNanos, executor);
    }

    /** It waits for one at a time, so that news of other partitions costs little however many it was asked about. */
    private <T> CompletableFuture<Void> awaitFrom(
            T first, Iterator<T> rest, ToLongFunction<T> leftNanos, Executor executor) {
        // It listens before it looks, or news between the two would be missed.
        var news = new WatchedFuture<Void>();
        waiting.add(news);
        T awaited = first;
        long nanos = leftNanos.applyAsLong(awaited);
        while (nanos <= 0 && rest.hasNext()) {
            awaited = rest.next();
            nanos = leftNanos.applyAsLong(awaited);
        }
        if (nanos <= 0) {
            waiting.remove(news);
            return WatchedFuture.completedFuture(null);
        }
        T next = awaited;
        return clock.completeOnTimeout(news, null, nanos, TimeUnit.NANOSECONDS)
                .whenComplete((_, _) -> waiting.remove(news))
                .thenComposeAsync(_ -> awaitFrom(next, rest, leftNanos, executor), executor);
    }

    @Override
    public void moved(long partitionId) {
        while (!inOrder.isEmpty() && !isRecent(inOrder.getFirst())) {
            News old = inOrder.remove();
            recent.remove(old.partitionId(), old);
        }
        inOrder.add(new News(partitionId, clock.nanos()));
        recent.put(partitionId, inOrder.getLast());
        wakeAll();
    }

    @Override
    public void leadershipChanged(int journal) {
        wakeAll();
    }

    private void wakeAll() {
        List.copyOf(waiting).forEach(news -> news.complete(null));
    }
}
