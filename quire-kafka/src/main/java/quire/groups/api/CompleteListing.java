package quire.groups.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.groups.api.ListingShares.Share;
import quire.groups.coordinator.Futures;
import quire.kafka.FrontEndClock;
import quire.kafka.RequestContext;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.StaleMetadataException;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/**
 * Gives this node's answer to a listing of groups. A client asks all the nodes that it knows, each at its own time, and
 * adds up their answers, while shards move between them.
 *
 * <p>The Java client and Sarama merge the answers by name, so they get every shard from every node, fetched from whoever
 * coordinates it. Each answer is then complete or refused by itself. Other clients would show every group once for each
 * node, so they get this node's {@linkplain ListingShares share}, and are refused if they have groups where that is in doubt.
 */
public final class CompleteListing {
    /** Some clients don't ask again, so an election is waited out here. */
    private static final Duration PATIENCE = Duration.ofMillis(2500);

    private static final long RETRY_MILLIS = 100;

    private final Broker broker;
    private final PartitionLocator locator;
    private final ShardListings listings;
    private final ListingShares shares;
    private final LongSupplier nanoClock;

    private record Part(int coordinator, Share share, int lister) {}

    public CompleteListing(Broker broker, ShardListings listings, ListingShares shares, LongSupplier nanoClock) {
        this.broker = broker;
        this.locator = new PartitionLocator(broker, FrontEndClock.SYSTEM);
        this.listings = listings;
        this.shares = shares;
        this.nanoClock = nanoClock;
    }

    CompletableFuture<List<ListedGroup>> list(RequestContext context, ListGroupsRequestData request) {
        // Such a client overlooks a hang-up too, so a front door's stand-in keeps it waiting.
        if (!overlooksRefusals(context)) {
            context.requireIntendedNode();
        }
        var listed = listPatiently(nanoClock.getAsLong(), RETRY_MILLIS, context, request);
        return isKnownToReportErrors(context)
                ? listed
                : listed.exceptionally(failure -> {
                    throw new StaleMetadataException(
                            "some groups can't be listed now: " + Errors.forException(failure));
                });
    }

    private static boolean mergesAnswers(RequestContext context) {
        return context.clientSoftware().mergesListings(context.header().clientId());
    }

    /** Any other is hung up on instead. */
    private static boolean isKnownToReportErrors(RequestContext context) {
        return context.clientSoftware().reportsRefusedListings(context.version());
    }

    private CompletableFuture<List<ListedGroup>> listPatiently(
            long askedNanos, long pauseMillis, RequestContext context, ListGroupsRequestData request) {
        boolean overlooks = overlooksRefusals(context);
        long patienceNanos = (overlooks ? ListingShares.CLIENT_TIMEOUT : PATIENCE).toNanos();
        long nextPauseMillis = overlooks ? Math.min(2 * pauseMillis, PATIENCE.toMillis()) : pauseMillis;
        return locator.sync()
                .thenComposeAsync(
                        synced -> synced
                                ? gather(askedNanos, context, request)
                                : Futures.refuse(Errors.COORDINATOR_NOT_AVAILABLE),
                        context.executor())
                .exceptionallyComposeAsync(
                        failure -> nanoClock.getAsLong() - askedNanos > patienceNanos
                                        || !context.isConnected().getAsBoolean()
                                ? WatchedFuture.failedFuture(failure)
                                : listPatiently(askedNanos, nextPauseMillis, context, request),
                        CompletableFuture.delayedExecutor(pauseMillis, MILLISECONDS, context.executor()));
    }

    private CompletableFuture<List<ListedGroup>> gather(
            long askedNanos, RequestContext context, ListGroupsRequestData request) {
        Map<Part, List<Integer>> plan = plan(askedNanos, context);
        if (plan == null || context.standsIn()) {
            return Futures.refuse(Errors.COORDINATOR_NOT_AVAILABLE);
        }
        return Futures.all(plan.entrySet().stream()
                        .map(each -> list(each.getKey(), each.getValue(), askedNanos, context, request))
                        .toList())
                // A confirmation waits for a follower that has just died, whose own answer the client may never get.
                .thenComposeAsync(
                        parts -> plan.equals(plan(askedNanos, context))
                                ? WatchedFuture.completedFuture(
                                        parts.stream().flatMap(List::stream).toList())
                                : Futures.refuse(Errors.COORDINATOR_NOT_AVAILABLE),
                        context.executor());
    }

    /** The journals to list. Null while any at all has no coordinator. */
    private @Nullable Map<Part, List<Integer>> plan(long askedNanos, RequestContext context) {
        Set<Integer> journals = shares.groupJournals();
        Topology topology = locator.topology();
        // This thread may have seen a change before the listeners were told.
        shares.topologyChanged();
        boolean wantsAll = mergesAnswers(context);
        Map<Part, List<Integer>> journalsByPart = new LinkedHashMap<>();
        for (int journal : journals) {
            JournalRow row = topology.journal(journal);
            // Whoever's share it is, since any node may get it, and a client asks again only those that refuse.
            if (!hasCoordinator(row, topology)) {
                return null;
            }
            Share share = wantsAll ? Share.OURS : shares.of(row, topology, askedNanos);
            if (share != Share.ANOTHERS) {
                int lister = share == Share.OURS ? broker.nodeId() : ListingShares.listerOf(row, topology);
                journalsByPart
                        .computeIfAbsent(new Part(row.leader(), share, lister), _ -> new ArrayList<>())
                        .add(journal);
            }
        }
        return journalsByPart;
    }

    private CompletableFuture<List<ListedGroup>> list(
            Part part, List<Integer> journals, long askedNanos, RequestContext context, ListGroupsRequestData request) {
        if (part.share() != Share.ANOTHERS_UNLESS_DOUBTED) {
            return list(part, journals, context, request);
        }
        return shares.undoubtedBy(part.lister(), journals, askedNanos)
                .thenComposeAsync(
                        undoubted -> {
                            List<Integer> doubted = journals.stream()
                                    .filter(journal -> !undoubted.contains(journal))
                                    .toList();
                            return doubted.isEmpty()
                                    ? WatchedFuture.completedFuture(List.of())
                                    : list(part, doubted, context, request);
                        },
                        context.executor());
    }

    private CompletableFuture<List<ListedGroup>> list(
            Part part, List<Integer> journals, RequestContext context, ListGroupsRequestData request) {
        return listings.list(part.coordinator(), journals, context.caller(), request, context.executor())
                .thenCompose(groups -> part.share() != Share.OURS && !groups.isEmpty()
                        ? Futures.refuse(Errors.COORDINATOR_NOT_AVAILABLE)
                        : WatchedFuture.completedFuture(groups));
    }

    /** Such a client is kept waiting until it gives up. */
    private static boolean overlooksRefusals(RequestContext context) {
        return context.clientSoftware().overlooksRefusedListings(context.version());
    }

    /** The shards of a node that has died, or is stopping, are about to move. Only it knows that it still has them. */
    private boolean hasCoordinator(JournalRow row, Topology topology) {
        return topology.node(row.leader()) instanceof NodeInfo leader
                && (leader.id() == broker.nodeId() ? leader.isRunning() : leader.liveness() == NodeInfo.Liveness.LIVE)
                && !broker.suspects().containsKey(leader.id());
    }
}
