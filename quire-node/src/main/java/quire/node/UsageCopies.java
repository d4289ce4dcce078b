package quire.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.Broker;
import quire.http.TenantReport;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.Totals;
import quire.model.ByteReader;
import quire.model.ByteWriter;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;
import quire.node.UsageShare.Id;

/**
 * Keeps each node's share of the tenants' totals on three nodes, its keepers. Whoever has a share sends the keepers the rows
 * that they haven't confirmed, so the share of a node that is gone is looked after like any other, and an idle cluster sends
 * nothing. It works on a thread of its own, which never waits for another node.
 */
final class UsageCopies {
    private static final Logger LOG = LoggerFactory.getLogger(UsageCopies.class);
    private static final int ROUND_SECONDS = 5;
    private static final int PATIENCE_SECONDS = 2;
    private static final int MOST_WAITING = 32;

    /** Copies are never deleted, so only a few nodes may stand in, or restarts would bring every share to every node. */
    private static final int STAND_INS = 2;

    private final Path data;
    private final Broker broker;
    private final Accounts accounts;
    private final LongSupplier sinceMillis;
    private final BooleanSupplier beginShare;
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("usage-copies").daemon().factory(), new DiscardPolicy());
    private final AtomicInteger waiting = new AtomicInteger();
    private final Map<Id, UsageShare> shares = new HashMap<>();
    private final Map<Id, Map<Integer, UsageFeed>> feeds = new HashMap<>();
    private final Set<Integer> recalledFrom = new HashSet<>();
    private CompletableFuture<Void> recalling = completedFuture(null);
    private boolean isListed;

    /** Whether no other node has counts in this one's share that it lacks. Until then, it gives them none. */
    private volatile boolean hasRecalled;

    private long seconds;
    private volatile boolean hasHandedOver;

    /**
     * @param sinceMillis of this node's own totals, or 0 while they can't be read
     * @param beginShare as {@link UsageKeeper#beginShare}
     */
    UsageCopies(Path data, Broker broker, Accounts accounts, LongSupplier sinceMillis, BooleanSupplier beginShare) {
        this.beginShare = beginShare;
        this.data = data;
        this.broker = broker;
        this.accounts = accounts;
        this.sinceMillis = sinceMillis;
    }

    void start() {
        broker.keepUsageWith(this::receive);
        var _ = thread.scheduleWithFixedDelay(this::roundIfDue, 1, 1, TimeUnit.SECONDS);
    }

    /** Blocks, but not for long. Returns whether another node has saved all that was counted before the call. */
    boolean copy() {
        boolean copied = beginRound()
                .completeOnTimeout(false, PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
        if (!hasRecalled) {
            // Counts that are reported in one share must not turn up in another.
            CompletableFuture.runAsync(this::beginShareIfInDoubt, thread)
                    .completeOnTimeout(null, PATIENCE_SECONDS, TimeUnit.SECONDS)
                    .join();
        }
        return copied;
    }

    CompletableFuture<Boolean> beginRound() {
        return CompletableFuture.supplyAsync(this::round, thread).thenCompose(copied -> copied);
    }

    /** Whether it is being decommissioned, and two nodes that stay had all that it holds at the last round. */
    boolean hasHandedOver() {
        return hasHandedOver;
    }

    /** Blocks, and fails if the disk keeps it waiting. The tenant is null for all. */
    List<TenantReport.Share> held(@Nullable String tenant) {
        return CompletableFuture.supplyAsync(
                        () -> readAll()
                                ? shares.values().stream()
                                        .map(share -> report(share, tenant))
                                        .toList()
                                : List.<TenantReport.Share>of(),
                        thread)
                .orTimeout(5L * PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    void close() {
        copy();
        thread.shutdown();
    }

    private TenantReport.Share report(UsageShare share, @Nullable String tenant) {
        Stream<Totals> rows = tenant == null ? share.all().stream() : Stream.ofNullable(share.get(tenant));
        return new TenantReport.Share(
                share.id.node(),
                share.id.sinceMillis(),
                rows.filter(totals -> !accounts.isSuperseded(totals)).toList());
    }

    /** Returns false until the node knows its cluster, and the tenants whose rows it would judge. */
    private boolean readAll() {
        if (!isListed && broker.servingState().admitsClients()) {
            try (Stream<Path> files = Files.list(data)) {
                files.forEach(file -> Id.ofFile(file.getFileName().toString()).ifPresent(this::share));
                isListed = true;
            } catch (IOException | UncheckedIOException e) {
                LOG.warn("Could not look for copies of the tenants' usage: {}", e.toString());
            }
        }
        shares.values().forEach(UsageShare::read);
        return isListed;
    }

    private UsageShare share(Id id) {
        return shares.computeIfAbsent(
                id, _ -> new UsageShare(id, data, accounts, broker.cluster().clusterId()));
    }

    private CompletableFuture<byte[]> receive(byte[] message) {
        if (waiting.get() >= MOST_WAITING) {
            return CompletableFuture.failedFuture(new IOException("busy"));
        }
        waiting.incrementAndGet();
        return CompletableFuture.supplyAsync(() -> keep(new ByteReader(message)), thread);
    }

    /** A message without rows asks for those that are kept here. */
    private byte[] keep(ByteReader in) {
        waiting.decrementAndGet();
        var id = new Id(in.int32(), in.int64());
        List<Totals> received = in.structs(Totals::read);
        if (received.isEmpty() && readAll() && !shares.containsKey(id)) {
            return new ByteWriter().structs(received, Totals::write).toArray();
        }
        if (!readAll() || !share(id).keep(received)) {
            throw new IllegalStateException("not saved");
        }
        if (id.node() == broker.nodeId() && id.sinceMillis() == sinceMillis.getAsLong()) {
            accounts.catchUp(share(id).all(), hasRecalled);
        }
        return new ByteWriter()
                .structs(received.isEmpty() ? share(id).all() : List.of(), Totals::write)
                .toArray();
    }

    private void roundIfDue() {
        if (++seconds % ROUND_SECONDS == 0 || isLeaving() != hasHandedOver) {
            var _ = round();
        } else if (mustRecall()) {
            var _ = recall();
        }
    }

    private boolean isLeaving() {
        return broker.cluster().topology().node(broker.nodeId()) instanceof NodeInfo self
                && self.duty() == NodeInfo.Duty.DECOMMISSION;
    }

    /** Gives whether another node has this one's own share. */
    private CompletableFuture<Boolean> round() {
        if (!readAll()) {
            return completedFuture(false);
        }
        if (!mustRecall()) {
            return spreadAll();
        }
        return recall().thenComposeAsync(
                        _ -> {
                            beginShareIfInDoubt();
                            return spreadAll();
                        },
                        thread);
    }

    private Id ownId() {
        return new Id(broker.nodeId(), sinceMillis.getAsLong());
    }

    private boolean mustRecall() {
        return !hasRecalled && ownId().sinceMillis() != 0 && readAll();
    }

    /**
     * This disk may be an old copy. Once another node had this run's counts, nobody could tell those from what it lacks, so all
     * are asked first. Any of them may once have been a keeper.
     */
    private CompletableFuture<Void> recall() {
        if (recalling.isDone()) {
            UsageShare own = share(ownId());
            recalling = CompletableFuture.allOf(unheard()
                            .filter(NodeInfo::isRunning)
                            .map(node -> recallFrom(node.id(), own))
                            .toArray(CompletableFuture<?>[]::new))
                    .thenRunAsync(
                            () -> {
                                if (mustRecall() && own.id.equals(ownId())) {
                                    accounts.catchUp(own.all(), false);
                                    hasRecalled = unheard().findAny().isEmpty();
                                }
                            },
                            thread);
        }
        return recalling;
    }

    private CompletableFuture<Void> recallFrom(int node, UsageShare own) {
        return broker.copyUsage(node, UsageFeed.message(own.id, List.of()))
                .thenAcceptAsync(
                        answer -> answer.ifPresent(rows -> {
                            new ByteReader(rows).structs(Totals::read).forEach(own::raise);
                            recalledFrom.add(node);
                        }),
                        thread);
    }

    private Stream<NodeInfo> unheard() {
        return broker.cluster().topology().nodes().values().stream()
                .filter(node -> node.id() != broker.nodeId() && !recalledFrom.contains(node.id()));
    }

    /** New counts can't wait for a node that doesn't answer. In a share of their own, they overwrite nothing that it has. */
    private void beginShareIfInDoubt() {
        if (mustRecall() && accounts.hasCounted() && share(ownId()).keepForGood(accounts.inherited())) {
            hasRecalled = beginShare.getAsBoolean();
        }
    }

    private CompletableFuture<Boolean> spreadAll() {
        Id ownId = ownId();
        boolean hasOwn = hasRecalled && ownId.sinceMillis() != 0;
        // What earlier runs counted overwrites nothing, and may have no other copy yet.
        boolean isUnchanged = mustRecall() && !accounts.hasCounted();
        if (hasOwn) {
            accounts.catchUp(share(ownId).all(), true);
            share(ownId).takeCounts();
        } else if (isUnchanged) {
            accounts.inherited().stream()
                    .filter(totals -> !accounts.isGone(totals.tenant()))
                    .forEach(share(ownId)::raise);
        }
        boolean isLeaving = isLeaving();
        Topology topology = broker.cluster().topology();
        CompletableFuture<Boolean> copied = completedFuture(false);
        CompletableFuture<Boolean> handedOver = completedFuture(isLeaving && (hasOwn || isUnchanged));
        for (UsageShare share : shares.values()) {
            CompletableFuture<Integer> copies = spread(share, topology);
            handedOver = handedOver.thenCombine(copies, (others, count) -> others && count >= JournalRow.MIN_COPIES);
            if ((hasOwn || isUnchanged) && share.id.equals(ownId)) {
                copied = copies.thenApply(count -> count > 0);
            }
        }
        return handedOver.thenCombine(copied, (all, own) -> {
            hasHandedOver = all;
            return own;
        });
    }

    /** Gives the number of other nodes that have confirmed the share as it is now. */
    private CompletableFuture<Integer> spread(UsageShare share, Topology topology) {
        Map<Integer, UsageFeed> ofShare = feeds.computeIfAbsent(share.id, _ -> new HashMap<>());
        CompletableFuture<Integer> copies = completedFuture(0);
        int wanted = JournalRow.COPIES;
        for (NodeInfo keeper : candidatesFor(share.id.node(), topology)) {
            if (wanted-- <= 0) {
                break;
            }
            if (keeper.id() != broker.nodeId() && share.read()) {
                UsageFeed feed = ofShare.merge(
                        keeper.id(),
                        new UsageFeed(share, keeper.member(), broker, thread),
                        (old, now) -> old.keeper.equals(now.keeper) ? old : now);
                // One that is full or out of reach is still tried, and another stands in.
                wanted += feed.isFailing() ? 1 : 0;
                copies = copies.thenCombine(feed.send(), (count, hasAll) -> count + (hasAll ? 1 : 0));
            }
        }
        return copies;
    }

    /**
     * The node itself and those after it by id, on other hosts and in other racks as far as there are any. The first three are its
     * keepers, and the rest may stand in.
     */
    static List<NodeInfo> candidatesFor(int node, Topology topology) {
        List<NodeInfo> ring = new ArrayList<>(topology.nodes().tailMap(node).values());
        ring.addAll(topology.nodes().headMap(node).values());
        ring.removeIf(each -> each.duty() == NodeInfo.Duty.DECOMMISSION);
        Set<String> hosts = new HashSet<>();
        Set<String> racks = new HashSet<>();
        Map<NodeInfo, Integer> crowding = new HashMap<>();
        for (NodeInfo each : ring) {
            crowding.put(each, (hosts.add(each.address().host()) ? 0 : 2) + (racks.add(each.rack()) ? 0 : 1));
        }
        return ring.stream()
                .sorted(Comparator.comparing(crowding::get))
                .limit(JournalRow.COPIES + STAND_INS)
                .filter(NodeInfo::isRunning)
                .toList();
    }
}
