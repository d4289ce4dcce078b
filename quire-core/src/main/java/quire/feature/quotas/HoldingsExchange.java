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
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.quotas.QuotaMessage.AnnounceHoldings;
import quire.feature.quotas.QuotaMessage.CountHoldings;
import quire.feature.quotas.QuotaMessage.HoldingsCounted;
import quire.feature.quotas.QuotaMessage.HoldingsHeard;
import quire.feature.quotas.QuotaMessage.JournalEpoch;
import quire.feature.quotas.QuotaMessage.JournalFigure;
import quire.feature.quotas.QuotaMessage.TenantHolding;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.spi.Inbox;
import quire.spi.NodeContext;
import quire.spi.NodeService;
import quire.spi.PeerCalls.Patience;

/**
 * Keeps every other node told of what this one's {@link GroupHoldings} have announced, and adds up what they tell. Holdings are
 * told by journal, so they count for as long as a journal has no leader: see {@link JournalFigures}.
 *
 * <p>Before cluster version 3 they are told by node. All that a node held then counts until the journals that it gave up are loaded.
 */
public final class HoldingsExchange implements NodeService, GroupHoldings.Peers {
    static final Patience PATIENCE = Patience.once(1000);
    static final int TENANTS_PER_STEP = 2000;

    /** An announcement goes at once, since others admit by the old figure until it comes. Beyond so many it waits for the tick. */
    private static final int ROUNDS_PER_TICK = 10;

    private static final class Peer {
        final Set<String> untold = new LinkedHashSet<>();
        /** As told by node. */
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
    private final ExactCounts counts;
    private final AtomicBoolean isRoundDue = new AtomicBoolean();
    private final JournalFigures figures = new JournalFigures();
    private final GroupLeaders leaders = new GroupLeaders();

    /** By node that has given up a journal which isn't loaded yet, what it had told by node. */
    private final Map<Integer, Map<String, Held>> formerHoldings = new HashMap<>();

    /** By journal, the tenants that were announced while this node was loading it. */
    private final Map<Integer, Set<String>> provisional = new HashMap<>();

    /** The nodes that are being asked whether they have loaded their journals. */
    private final Set<Integer> asked = new HashSet<>();

    private IntPredicate isLoaded = _ -> true;
    private GroupHoldings holdings;
    private Predicate<String> isSettled = _ -> true;
    private Topology topology = Topology.EMPTY;
    private Iterator<String> unreviewed = Collections.emptyIterator();
    private long limitsReviewed = -1;
    private boolean tellsByJournal;
    private long announcements;
    private int rounds;

    public HoldingsExchange(NodeContext node) {
        this.node = node;
        this.counts = new ExactCounts(node);
        this.holdings = new GroupHoldings(node.cluster().catalog().tenants());
    }

    /** @param settled whether all that a tenant holds here is to stay here, as far as this node's metadata shows */
    public void connect(GroupHoldings frontEnds, Predicate<String> settled) {
        holdings = frontEnds;
        isSettled = settled;
        limitsReviewed = -1;
        frontEnds.connect(this);
        frontEnds.silentLeaders = leaders.formerLeaders().size();
        figures.tenants().forEach(this::addUp);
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
        return counts.count(tenant);
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(AnnounceHoldings.class, this::hear);
        inbox.on(CountHoldings.class, this::answer);
    }

    @Override
    public void onMetadata() {
        followLeaders();
        if (topology.nodes().equals(node.cluster().topology().nodes())) {
            return;
        }
        topology = node.cluster().topology();
        limitsReviewed = -1;
        topology.nodes().keySet().forEach(id -> peers.computeIfAbsent(id, _ -> new Peer()));
        peers.remove(self());
        peers.forEach((id, peer) -> follow(topology.node(id), peer));
    }

    private int self() {
        return node.config().self().node();
    }

    private void followLeaders() {
        List<JournalEpoch> led = leaders.ledBy(self());
        if (leaders.follow(node.cluster())) {
            Set<Integer> formerLeaders = leaders.formerLeaders();
            holdings.silentLeaders = formerLeaders.size();
            formerLeaders.forEach(this::keepHoldingsOf);
            if (!leaders.ledBy(JournalRow.NOBODY).isEmpty()) {
                List<String> tenants = tenantsOfEndedEpochs();
                peers.values().forEach(peer -> peer.untold.addAll(tenants));
            }
        }
        boolean toldByJournal = tellsByJournal;
        tellsByJournal = node.cluster().versions().allows(3);
        if (tellsByJournal != toldByJournal || !led.equals(leaders.ledBy(self()))) {
            holdings.due.addAll(holdings.announced.keySet());
        }
    }

    /** Every node passes these on, since their leaders may have died before they told a node that has just started. */
    private List<String> tenantsOfEndedEpochs() {
        return figures.tenants().stream()
                .filter(tenant -> figures.of(tenant).keySet().stream().anyMatch(leaders::hasEnded))
                .toList();
    }

    private void keepHoldingsOf(int former) {
        Map<String, Held> kept = formerHoldings.computeIfAbsent(former, _ -> new HashMap<>());
        if (peers.get(former) instanceof Peer peer) {
            peer.holdings.forEach((tenant, held) -> kept.merge(tenant, held, Held::max));
        } else if (former == self() && !tellsByJournal) {
            holdings.announced.forEach((tenant, held) -> kept.merge(tenant, held.total(), Held::max));
        }
    }

    private void follow(@Nullable NodeInfo row, Peer peer) {
        boolean counted = peer.counts();
        peer.isRunning = row != null && row.isRunning();
        if (row != null && row.member().incarnation() != peer.incarnation) {
            peer.incarnation = row.member().incarnation();
            peer.untold.addAll(holdings.announced.keySet());
            peer.untold.addAll(tenantsOfEndedEpochs());
        }
        if (counted != peer.counts()) {
            peer.holdings.keySet().forEach(this::addUp);
        }
    }

    @Override
    public void tick() {
        rounds = 0;
        for (int journal : List.copyOf(provisional.keySet())) {
            if (isLoaded.test(journal) || leaders.ledBy(self()).stream().noneMatch(led -> led.journal() == journal)) {
                holdings.due.addAll(Objects.requireNonNull(provisional.remove(journal)));
            }
        }
        reviewLimits();
        announce();
        leaders.awaited().stream()
                .collect(Collectors.groupingBy(leaders::leaderOf, TreeMap::new, Collectors.toList()))
                .forEach(this::askWhetherLoaded);
        counts.ask(peers.keySet(), this::hasAnnounced);
    }

    private void askWhetherLoaded(int leader, List<JournalEpoch> journals) {
        if (leader == self()) {
            journals.stream().filter(this::hasAnnouncedAllOf).forEach(this::noteLoaded);
        } else if (leader != JournalRow.NOBODY && asked.add(leader)) {
            long version = node.cluster().version();
            List<JournalEpoch> named = tellsByJournal ? journals : List.of();
            node.calls()
                    .ask(
                            () -> leader,
                            id -> new CountHoldings(id, version, List.of(), named),
                            HoldingsCounted.class,
                            PATIENCE)
                    .thenAccept(reply -> {
                        asked.remove(leader);
                        if (reply.isPresent()) {
                            journals.stream()
                                    .filter(journal -> leaders.leaderOf(journal) == leader)
                                    .forEach(this::noteLoaded);
                        }
                    });
        }
    }

    /** A node that has just restarted can't speak for what it led before. */
    private boolean hasAnnouncedAllOf(JournalEpoch epoch) {
        return leaders.leaderOf(epoch) == self()
                && node.cluster()
                        .topology()
                        .journal(epoch.journal())
                        .isLedBy(node.config().self())
                && isLoaded.test(epoch.journal())
                && !provisional.containsKey(epoch.journal())
                && holdings.due.isEmpty();
    }

    private void noteLoaded(JournalEpoch epoch) {
        Set<String> changed = new TreeSet<>(figures.noteLoaded(epoch));
        leaders.noteLoaded(epoch.journal());
        Set<Integer> formerLeaders = leaders.formerLeaders();
        for (int former : List.copyOf(formerHoldings.keySet())) {
            if (!formerLeaders.contains(former) && formerHoldings.remove(former) instanceof Map<String, Held> kept) {
                changed.addAll(kept.keySet());
            }
        }
        changed.forEach(this::addUp);
        holdings.silentLeaders = formerLeaders.size();
    }

    private boolean hasNewsFor(int other) {
        return peers.get(other) instanceof Peer peer && (peer.isBeingTold || !peer.untold.isEmpty());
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
            takeFiguresOf(tenant);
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

    /** A figure falls only while its journal is loaded, since groups that this node has let go of still exist. */
    private void takeFiguresOf(String tenant) {
        List<JournalEpoch> led = tellsByJournal ? leaders.ledBy(self()) : List.of();
        // Another thread loads them, so a journal must be loaded both before and after they are read.
        List<JournalEpoch> loaded =
                led.stream().filter(epoch -> isLoaded.test(epoch.journal())).toList();
        HeldByJournal here = holdings.hereByJournal(tenant);
        GroupHoldings.put(holdings.announced, tenant, here);
        for (JournalEpoch epoch : led) {
            var figure = new JournalFigure(epoch, here.in(epoch.journal()));
            if (loaded.contains(epoch) && isLoaded.test(epoch.journal())) {
                figures.put(tenant, figure);
            } else {
                figures.raise(tenant, figure);
                provisional
                        .computeIfAbsent(epoch.journal(), _ -> new HashSet<>())
                        .add(tenant);
            }
        }
    }

    private TenantHolding rowOf(String tenant, List<JournalEpoch> led) {
        if (!tellsByJournal) {
            return new TenantHolding(tenant, holdings.announced(tenant).total(), List.of());
        }
        Map<JournalEpoch, Held> known = figures.of(tenant);
        return new TenantHolding(
                tenant,
                Held.NOTHING,
                Stream.concat(led.stream(), known.keySet().stream().filter(leaders::hasEnded))
                        .map(source -> new JournalFigure(source, known.getOrDefault(source, Held.NOTHING)))
                        .toList());
    }

    private void tell(int other, Peer peer) {
        List<JournalEpoch> led = leaders.ledBy(self());
        List<TenantHolding> rows = peer.untold.stream()
                .limit(TENANTS_PER_STEP)
                .map(tenant -> rowOf(tenant, led))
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
                for (JournalFigure figure : row.figures()) {
                    if (leaders.hasEnded(figure.source())) {
                        figures.raise(row.tenant(), figure);
                    } else {
                        figures.put(row.tenant(), figure);
                    }
                }
                addUp(row.tenant());
            }
            node.network().send(from.node(), new HoldingsHeard(message.id()));
        }
    }

    private void addUp(String tenant) {
        HeldByJournal own = holdings.announced(tenant);
        Held sum = figures.beyond(tenant, own).plus(formerOf(self(), tenant).beyond(own.total()));
        for (var peer : peers.entrySet()) {
            sum = sum.plus(peer.getValue().countedOf(tenant).max(formerOf(peer.getKey(), tenant)));
        }
        holdings.setElsewhere(tenant, sum);
    }

    private Held formerOf(int former, String tenant) {
        return formerHoldings.getOrDefault(former, Map.of()).getOrDefault(tenant, Held.NOTHING);
    }

    private boolean hasAnnounced(int other, String tenant) {
        return peers.get(other) instanceof Peer peer
                && peer.counts()
                && (peer.holdings.containsKey(tenant)
                        || figures.of(tenant).keySet().stream().anyMatch(source -> leaders.leaderOf(source) == other));
    }

    /** With older metadata than the asker's, this node may still hold groups that have moved or been deleted. */
    private void answer(Member from, CountHoldings question) {
        List<JournalEpoch> journals = question.journals().isEmpty() ? leaders.ledBy(self()) : question.journals();
        if (question.tenants().isEmpty()
                && (node.cluster().version() < question.version()
                        || !journals.stream().allMatch(this::hasAnnouncedAllOf)
                        || hasNewsFor(from.node()))) {
            return;
        }
        List<TenantHolding> rows = new ArrayList<>();
        for (String tenant : question.tenants()) {
            if (node.cluster().version() >= question.version() && isSettled.test(tenant)) {
                rows.add(new TenantHolding(tenant, holdings.here(tenant), List.of()));
            }
            // The asker may be refusing for a difference that was too small to announce.
            if (!holdings.hereByJournal(tenant).equals(holdings.announced(tenant))) {
                holdings.due.add(tenant);
                announceSoon();
            }
        }
        node.network().send(from.node(), new HoldingsCounted(question.id(), rows));
    }
}
