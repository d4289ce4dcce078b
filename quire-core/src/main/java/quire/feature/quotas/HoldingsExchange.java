package quire.feature.quotas;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.feature.quotas.QuotaMessage.AnnounceHoldings;
import quire.feature.quotas.QuotaMessage.CountHoldings;
import quire.feature.quotas.QuotaMessage.HoldingsCounted;
import quire.feature.quotas.QuotaMessage.HoldingsHeard;
import quire.feature.quotas.QuotaMessage.TenantHolding;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.spi.Inbox;
import quire.spi.NodeContext;
import quire.spi.NodeService;
import quire.spi.PeerCalls.Patience;

/**
 * Keeps every other node told of what this one's {@link GroupHoldings} have announced, and adds up what they tell. A node that
 * is down counts only while others load its groups: see {@link GroupsInTransit}.
 */
public final class HoldingsExchange implements NodeService, GroupHoldings.Peers {
    private static final Patience PATIENCE = Patience.once(1000);
    private static final int TENANTS_PER_STEP = 2000;

    /** An announcement goes at once, since others admit by the old figure until it comes. Beyond so many it waits for the tick. */
    private static final int ROUNDS_PER_TICK = 10;

    private static final class Peer {
        final Set<String> untold = new LinkedHashSet<>();
        final Map<String, Held> holdings = new HashMap<>();
        long incarnation;
        long incarnationHeard;
        long lastHeard;
        boolean isRunning;
        boolean isBeingTold;

        boolean counts() {
            return isRunning && incarnation == incarnationHeard;
        }

        Held countedOf(String tenant) {
            return counts() ? holdings.getOrDefault(tenant, Held.NOTHING) : Held.NOTHING;
        }
    }

    private final NodeContext node;
    private final Map<Integer, Peer> peers = new LinkedHashMap<>();
    private final ConcurrentNavigableMap<String, CompletableFuture<Held>> toCount = new ConcurrentSkipListMap<>();
    private final AtomicBoolean isRoundDue = new AtomicBoolean();
    private final GroupsInTransit inTransit = new GroupsInTransit();

    /** By journal of groups, its leader. */
    private final Map<Integer, Integer> coordinators = new HashMap<>();

    /** The journals whose leaders are being asked whether they have loaded them. */
    private final Set<Integer> askedAbout = new HashSet<>();

    private IntPredicate isLoaded = _ -> true;
    private GroupHoldings holdings;
    private Predicate<String> isSettled = _ -> true;
    private Topology topology = Topology.EMPTY;
    private Iterator<String> unreviewed = Collections.emptyIterator();
    private long limitsReviewed = -1;
    private long announcements;
    private int rounds;

    public HoldingsExchange(NodeContext node) {
        this.node = node;
        this.holdings = new GroupHoldings(node.cluster().catalog().tenants());
    }

    /** @param settled whether all that a tenant holds here is to stay here, as far as this node's metadata shows */
    public void connect(GroupHoldings frontEnds, Predicate<String> settled) {
        holdings = frontEnds;
        isSettled = settled;
        limitsReviewed = -1;
        frontEnds.connect(this);
        peers.values().forEach(peer -> peer.holdings.keySet().forEach(this::addUp));
    }

    /** @param loaded whether this node's holdings include all the groups of a journal that it leads */
    public void followLoading(IntPredicate loaded) {
        isLoaded = loaded;
    }

    @Override
    public int nodes() {
        return Math.max(1, node.cluster().topology().nodes().size());
    }

    @Override
    public void announceSoon() {
        if (isRoundDue.compareAndSet(false, true)) {
            node.engine().execute(() -> {
                if (rounds++ < ROUNDS_PER_TICK) {
                    announce();
                }
            });
        }
    }

    @Override
    public CompletableFuture<Held> count(String tenant) {
        return toCount.computeIfAbsent(tenant, _ -> new WatchedFuture<>());
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(AnnounceHoldings.class, this::hear);
        inbox.on(CountHoldings.class, this::answer);
    }

    @Override
    public void onMetadata() {
        followCoordinators();
        if (topology.nodes().equals(node.cluster().topology().nodes())) {
            return;
        }
        topology = node.cluster().topology();
        limitsReviewed = -1;
        topology.nodes().keySet().forEach(id -> peers.computeIfAbsent(id, _ -> new Peer()));
        peers.remove(node.config().self().node());
        peers.forEach((id, peer) -> follow(id, topology.node(id), peer));
    }

    private void followCoordinators() {
        for (JournalRow row : node.cluster().topology().journals()) {
            if (row.kind() == JournalKind.GROUPS
                    && coordinators.put(row.id(), row.leader()) instanceof Integer former
                    && former != row.leader()) {
                if (former == node.config().self().node()) {
                    inTransit.noteDeparture(former, holdings.announced);
                } else if (peers.get(former) instanceof Peer peer && peer.counts()) {
                    inTransit.noteDeparture(former, peer.holdings);
                }
                inTransit.noteUnloaded(row.id(), former);
            }
        }
    }

    private void follow(int id, @Nullable NodeInfo row, Peer peer) {
        boolean counted = peer.counts();
        peer.isRunning = row != null && row.isRunning();
        if (row != null && row.member().incarnation() != peer.incarnation) {
            peer.incarnation = row.member().incarnation();
            peer.untold.addAll(holdings.announced.keySet());
        }
        if (counted && !peer.counts()) {
            inTransit.noteDeparture(id, peer.holdings);
        }
        if (counted != peer.counts()) {
            peer.holdings.keySet().forEach(this::addUp);
        }
    }

    @Override
    public void tick() {
        rounds = 0;
        inTransit.tick().forEach(this::addUp);
        inTransit.awaitedJournals().forEach(this::askWhetherLoaded);
        reviewLimits();
        announce();
        if (!toCount.isEmpty()) {
            countWaiting();
        }
    }

    private void askWhetherLoaded(int journal) {
        int leader = node.cluster().topology().leaderOf(journal);
        if (leader == node.config().self().node()) {
            if (isLoaded.test(journal)) {
                inTransit.noteLoaded(journal);
            }
        } else if (leader != JournalRow.NOBODY && askedAbout.add(journal)) {
            long version = node.cluster().version();
            node.calls()
                    .ask(() -> leader, id -> new CountHoldings(id, version, List.of()), HoldingsCounted.class, PATIENCE)
                    .thenAccept(reply -> {
                        askedAbout.remove(journal);
                        if (reply.isPresent() && node.cluster().topology().leaderOf(journal) == leader) {
                            inTransit.noteLoaded(journal);
                        }
                    });
        }
    }

    private boolean isLoading() {
        return node.cluster().topology().journals().stream()
                .anyMatch(row -> row.kind() == JournalKind.GROUPS
                        && row.leader() == node.config().self().node()
                        && !isLoaded.test(row.id()));
    }

    private boolean hasNewsFor(int other) {
        return !holdings.due.isEmpty() || (peers.get(other) instanceof Peer peer && !peer.untold.isEmpty());
    }

    /** A lower quota can make a holding worth announcing. */
    private void reviewLimits() {
        long version = node.cluster().catalog().tenants().version();
        if (version != limitsReviewed && !unreviewed.hasNext()) {
            limitsReviewed = version;
            unreviewed = holdings.tenantsHere().iterator();
        }
        for (int left = TENANTS_PER_STEP; left > 0 && unreviewed.hasNext(); left--) {
            holdings.review(unreviewed.next());
        }
    }

    private void announce() {
        isRoundDue.set(false);
        List<String> changed = new ArrayList<>();
        while (changed.size() < TENANTS_PER_STEP && holdings.due.pollFirst() instanceof String tenant) {
            GroupHoldings.put(holdings.announced, tenant, holdings.here(tenant));
            changed.add(tenant);
        }
        // One that changed again meanwhile may have been compared with its last announcement.
        changed.forEach(this::addUp);
        peers.forEach((id, peer) -> {
            peer.untold.addAll(changed);
            if (peer.isRunning && !peer.isBeingTold && !peer.untold.isEmpty()) {
                tell(id, peer);
            }
        });
    }

    private void tell(int other, Peer peer) {
        List<TenantHolding> rows = peer.untold.stream()
                .limit(TENANTS_PER_STEP)
                .map(tenant -> new TenantHolding(tenant, holdings.announced.getOrDefault(tenant, Held.NOTHING)))
                .toList();
        rows.forEach(row -> peer.untold.remove(row.tenant()));
        peer.isBeingTold = true;
        long sequence = ++announcements;
        node.calls()
                .ask(() -> other, id -> new AnnounceHoldings(id, sequence, rows), HoldingsHeard.class, PATIENCE)
                .thenAccept(reply -> {
                    peer.isBeingTold = false;
                    if (reply.isEmpty()) {
                        rows.forEach(row -> peer.untold.add(row.tenant()));
                    } else if (!peer.untold.isEmpty()) {
                        announceSoon();
                    }
                });
    }

    /** A node that isn't known yet gets no reply, and so tells it again. */
    private void hear(Member from, AnnounceHoldings message) {
        Peer peer = peers.get(from.node());
        if (peer == null || peer.incarnation != from.incarnation()) {
            return;
        }
        if (peer.incarnationHeard != peer.incarnation) {
            peer.incarnationHeard = peer.incarnation;
            peer.lastHeard = 0;
            peer.holdings.clear();
        }
        if (message.sequence() > peer.lastHeard) {
            peer.lastHeard = message.sequence();
            for (TenantHolding row : message.rows()) {
                GroupHoldings.put(peer.holdings, row.tenant(), row.held());
                addUp(row.tenant());
            }
            node.network().send(from.node(), new HoldingsHeard(message.id()));
        }
    }

    private void addUp(String tenant) {
        Held moving = inTransit.of(
                tenant,
                id -> peers.get(id) instanceof Peer peer
                        ? peer.countedOf(tenant)
                        : holdings.announced.getOrDefault(tenant, Held.NOTHING));
        holdings.setElsewhere(
                tenant,
                peers.values().stream().map(peer -> peer.countedOf(tenant)).reduce(moving, Held::plus));
    }

    /** All the refusals of one tick share a question to each node that has announced something of their tenants. */
    private void countWaiting() {
        Map<String, CompletableFuture<Held>> waiting = new LinkedHashMap<>();
        for (String tenant : toCount.keySet().stream().limit(TENANTS_PER_STEP).toList()) {
            waiting.put(tenant, toCount.remove(tenant));
        }
        Map<String, Held> sums = new HashMap<>();
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        long version = node.cluster().version();
        peers.forEach((other, peer) -> {
            List<String> tenants =
                    waiting.keySet().stream().filter(peer.holdings::containsKey).toList();
            if (peer.counts() && !tenants.isEmpty()) {
                answers.add(node.calls()
                        .ask(
                                () -> other,
                                id -> new CountHoldings(id, version, tenants),
                                HoldingsCounted.class,
                                PATIENCE)
                        .thenAccept(reply -> reply.map(HoldingsCounted::rows)
                                .orElse(List.of())
                                .forEach(row -> sums.merge(row.tenant(), row.held(), Held::plus))));
            }
        });
        WatchedFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenRun(() -> waiting.forEach((tenant, sum) -> sum.complete(sums.getOrDefault(tenant, Held.NOTHING))));
    }

    /** With older metadata than the asker's, this node may still hold groups that have moved or been deleted. */
    private void answer(Member from, CountHoldings question) {
        if (question.tenants().isEmpty()
                && (node.cluster().version() < question.version() || isLoading() || hasNewsFor(from.node()))) {
            return;
        }
        List<TenantHolding> rows = new ArrayList<>();
        for (String tenant : question.tenants()) {
            if (node.cluster().version() >= question.version() && isSettled.test(tenant)) {
                rows.add(new TenantHolding(tenant, holdings.here(tenant)));
            }
            // The asker may be refusing for a difference that was too small to announce.
            if (!holdings.here(tenant).equals(holdings.announced.getOrDefault(tenant, Held.NOTHING))) {
                holdings.due.add(tenant);
                announceSoon();
            }
        }
        node.network().send(from.node(), new HoldingsCounted(question.id(), rows));
    }
}
