package quire.kafka.cluster;

import static quire.kafka.cluster.PartitionLocator.NOT_LEADER;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import quire.broker.ReadableJournal;
import quire.kafka.cluster.PartitionLocator.Question;
import quire.model.WatchedFuture;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** Locates partitions for answers that mustn't be stale: it waits for those that are arriving, and has leaders confirmed. */
public final class ConfirmingLocator {
    private final PartitionLocator locator;
    private final PendingLeaderships pendingLeaderships;

    ConfirmingLocator(PartitionLocator locator, PendingLeaderships pendingLeaderships) {
        this.locator = locator;
        this.pendingLeaderships = pendingLeaderships;
    }

    /**
     * Locates partitions for an answer that says where they start or end. Those that are {@link Location.Here} were led
     * here at some time after the call, and those that are {@link Location.Unknown} truly are.
     */
    public CompletableFuture<List<Location>> locateForCertain(List<Question> questions, Executor executor) {
        List<Location> found = locateAll(questions, false);
        if (!found.contains(NOT_LEADER)) {
            return makeCertain(questions, found, executor);
        }
        return pendingLeaderships
                .await(questions, this::patienceMillis, executor)
                .thenCompose(_ -> makeCertain(questions, locateAll(questions, false), executor));
    }

    /** The same, but an in-sync follower will do, once it has all that its leader had committed at the call. */
    public CompletableFuture<List<Location>> locateReplicasForCertain(List<Question> questions, Executor executor) {
        return locateForCertain(questions, executor).thenCompose(found -> {
            if (!found.contains(NOT_LEADER)) {
                return WatchedFuture.completedFuture(found);
            }
            for (int i = 0; i < found.size(); i++) {
                PartitionRef partition = questions.get(i).partition();
                if (found.get(i).equals(NOT_LEADER) && locator.topicWith(partition) instanceof Topic topic) {
                    Route route = locator.catalog().routeOf(topic, partition.index());
                    if (locator.broker().followedInSync(route.journal()) instanceof ReadableJournal followed) {
                        found.set(i, new Location.Here(topic, partition.index(), route, followed));
                    }
                }
            }
            return confirm(found, executor);
        });
    }

    /** Completes once those that are about to be served here are, or after {@link PartitionLocator#patienceMillis}. */
    public CompletableFuture<Void> awaitArrivals(List<Question> questions, Executor executor) {
        return questions.isEmpty()
                ? WatchedFuture.completedFuture(null)
                : pendingLeaderships.await(questions, this::patienceMillis, executor);
    }

    private int patienceMillis(Question question) {
        return locator.locate(question.partition(), question.leaderEpoch()).equals(NOT_LEADER)
                        && locator.routeIfExpectedHere(question.partition(), question.leaderEpoch())
                                instanceof Route route
                ? locator.patienceMillis(route)
                : 0;
    }

    /**
     * Makes a look-up again if one of its partitions has passed between this node's journals meanwhile, since the first answer
     * may then say "not leader". So the look-up must change nothing.
     */
    public <T> CompletableFuture<T> acrossMoves(
            List<Question> questions, Supplier<CompletableFuture<T>> lookUp, Executor executor) {
        long deadlineNanos = locator.clock().nanos() + TimeUnit.MILLISECONDS.toNanos(PartitionLocator.STAYING_MILLIS);
        return acrossMoves(questions, lookUp, deadlineNanos, executor);
    }

    private <T> CompletableFuture<T> acrossMoves(
            List<Question> questions, Supplier<CompletableFuture<T>> lookUp, long deadlineNanos, Executor executor) {
        Set<Route> before = routesThatStay(questions);
        return lookUp.get()
                .thenComposeAsync(
                        answer -> before.containsAll(routesThatStay(questions))
                                        || locator.clock().nanos() - deadlineNanos > 0
                                ? WatchedFuture.completedFuture(answer)
                                : acrossMoves(questions, lookUp, deadlineNanos, executor),
                        executor);
    }

    private Set<Route> routesThatStay(List<Question> questions) {
        Set<Route> routes = new HashSet<>();
        for (Question question : questions) {
            if (locator.routeIfExpectedHere(question.partition(), PartitionLocator.NO_EPOCH) instanceof Route route
                    && locator.staysHere(route)) {
                routes.add(route);
            }
        }
        return routes;
    }

    private CompletableFuture<List<Location>> makeCertain(
            List<Question> questions, List<Location> found, Executor executor) {
        if (found.stream().noneMatch(Location.Unknown.class::isInstance)) {
            return confirm(found, executor);
        }
        return locator.sync().thenComposeAsync(synced -> confirm(locateAll(questions, !synced), executor), executor);
    }

    private List<Location> locateAll(Collection<Question> questions, boolean syncFailed) {
        List<Location> found = new ArrayList<>(questions.size());
        for (Question question : questions) {
            Location location = locator.locate(question.partition(), question.leaderEpoch());
            found.add(syncFailed && location instanceof Location.Unknown ? NOT_LEADER : location);
        }
        return found;
    }

    private CompletableFuture<List<Location>> confirm(List<Location> found, Executor executor) {
        Map<ReadableJournal, CompletableFuture<Boolean>> confirmations = new HashMap<>();
        for (Location location : found) {
            if (location instanceof Location.Here here) {
                confirmations.computeIfAbsent(
                        here.journal(),
                        journal -> here.isLed()
                                ? locator.broker()
                                        .barrier()
                                        .confirm(here.route().journal(), journal)
                                : journal.confirm());
            }
        }
        return WatchedFuture.allOf(confirmations.values().toArray(CompletableFuture[]::new))
                .thenApplyAsync(
                        _ -> {
                            found.replaceAll(location ->
                                    location instanceof Location.Here here && !isConfirmed(here, confirmations)
                                            ? NOT_LEADER
                                            : location);
                            return found;
                        },
                        executor);
    }

    private boolean isConfirmed(Location.Here here, Map<ReadableJournal, CompletableFuture<Boolean>> confirmations) {
        return Objects.requireNonNull(confirmations.get(here.journal())).join() && locator.isStillHere(here);
    }
}
