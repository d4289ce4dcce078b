package quire.broker.metadata;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quire.model.Network;
import quire.model.RequestCancellation;
import quire.model.Ticks;
import quire.model.metadata.Acl;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Catalog;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Login;
import quire.model.metadata.Route;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage.VersionHeld;
import quire.protocol.ControlMessage.VersionQuery;
import quire.spi.Inbox;
import quire.spi.NodeService;

/**
 * Holds the answer to a committed change that takes access away until the journals' leaders have it, since each trusts its own
 * catalog. That is a topic's deletion, or a revocation: of a tenant, a login, a password or a right. Followers serve nothing on
 * older metadata than their leader's.
 *
 * <p>Every node that leads is asked, so it doesn't matter where the partitions are or are moving to. The call has left its
 * {@link AdminCallQueue} by then, and holds up no other.
 */
public final class AccessWithdrawals implements NodeService {
    private final int self;
    private final ClusterState cluster;
    private final AdminCalls admin;
    private final Network network;
    private final UnheardDeletions deletions;
    private final Set<Withdrawal> unanswered = new HashSet<>();
    private final List<Withdrawal> waiting = new ArrayList<>();

    /** By node, the latest version of the metadata that it has said it has, while any withdrawal has been waiting. */
    private final Map<Integer, Long> versionsHeld = new HashMap<>();

    private long tick;

    public AccessWithdrawals(int self, ClusterState cluster, AdminCalls admin, Network network) {
        this.self = self;
        this.cluster = cluster;
        this.admin = admin;
        this.network = network;
        this.deletions = new UnheardDeletions(cluster);
    }

    public static boolean isRevocation(AdminCommand command) {
        return tenantLosingAccess(command) != null;
    }

    /** An operator's new login counts too, since this node may not know that it replaces one. */
    private static @Nullable String tenantLosingAccess(AdminCommand command) {
        return switch (command) {
            case TenantCommand.Delete delete -> delete.tenant();
            case TenantCommand.PutLogin put -> put.login().tenant();
            case TenantCommand.Revoke revoke -> Login.tenantOf(revoke.login());
            case TenantCommand.SetSuspended suspension when suspension.suspended() -> suspension.tenant();
            case TenantCommand.SetVerifier set
            when !set.before().isEmpty() -> set.asker().tenant();
            case TenantCommand.ChangeAcls change
            when !change.removed().isEmpty() || !change.added().stream().allMatch(Acl::allows) ->
                change.asker().tenant();
            default -> null;
        };
    }

    public void withdraw(
            List<? extends AdminCommand> commands,
            long timeoutMillis,
            RequestCancellation cancellation,
            Consumer<List<AdminResult>> done) {
        var withdrawal = new Withdrawal(timeoutMillis, done);
        commands.forEach(withdrawal::noteSubjectOf);
        unanswered.add(withdrawal);
        admin.call(List.copyOf(commands), timeoutMillis, cancellation, results -> {
            unanswered.remove(withdrawal);
            if (results.stream().noneMatch(AdminResult::isOk)) {
                done.accept(results);
            } else {
                awaitLeaders(withdrawal, results);
            }
        });
    }

    /** Waits in the same way for whatever this node's metadata shows that the tenant has lost. */
    public void confirm(String tenant, long timeoutMillis, Consumer<AdminResult> done) {
        var withdrawal = new Withdrawal(timeoutMillis, results -> done.accept(results.getFirst()));
        withdrawal.noteTenant(tenant);
        awaitLeaders(withdrawal, List.of(AdminResult.OK));
    }

    private void awaitLeaders(Withdrawal withdrawal, List<AdminResult> results) {
        withdrawal.results = results;
        waiting.add(withdrawal);
        answerReady();
        ask(withdrawal.unheard());
    }

    /** Until it is gone a topic can move and grow, and a tenant can get more. Its routes are dropped just after this. */
    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        if (before != null && after == null) {
            forEachJournalOf(before, journal -> deletions.onDeleted(journal, before.tenant()));
            unanswered.forEach(withdrawal -> withdrawal.noteDeleted(before));
            waiting.forEach(withdrawal -> withdrawal.noteDeleted(before));
        }
    }

    private void forEachJournalOf(Topic topic, IntConsumer action) {
        for (int index = 0; index < topic.partitionCount(); index++) {
            Route route = cluster.catalog().routeOf(topic, index);
            action.accept(route.journal());
            if (route.hasMoved()) {
                // That one may never have heard of the move.
                action.accept(route.from());
            }
        }
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(VersionQuery.class, (from, _) -> network.send(from.node(), new VersionHeld(cluster.version())));
        inbox.on(VersionHeld.class, (from, held) -> {
            deletions.onVersionHeld(from.node(), held.version());
            versionsHeld.merge(from.node(), held.version(), Math::max);
            answerReady();
        });
    }

    @Override
    public void tick() {
        tick++;
        answerReady();
        Set<Integer> unheard = new TreeSet<>(deletions.review());
        waiting.forEach(withdrawal -> unheard.addAll(withdrawal.unheard()));
        ask(unheard);
    }

    private void ask(Collection<Integer> nodes) {
        nodes.forEach(node -> network.send(node, new VersionQuery()));
    }

    private void answerReady() {
        for (Withdrawal withdrawal : List.copyOf(waiting)) {
            withdrawal.followLeaders();
            List<Integer> unheard = withdrawal.unheard();
            if (unheard.isEmpty() || tick > withdrawal.deadlineTick) {
                waiting.remove(withdrawal);
                withdrawal.answer(unheard);
            }
        }
        if (waiting.isEmpty()) {
            versionsHeld.clear();
        }
    }

    private final class Withdrawal {
        final long deadlineTick;
        List<AdminResult> results = List.of();

        private final Consumer<List<AdminResult>> done;
        private final long firstVersion = cluster.version();
        private final Set<Long> topics = new HashSet<>();
        private final Set<String> tenants = new HashSet<>();
        private final BitSet journals = new BitSet();
        private boolean knowsAllSubjects = true;
        private boolean deletesTopics;
        private @Nullable Topology topology;
        private List<Term> terms = List.of();
        private long version;

        /** One node of each must have that version. */
        private Set<List<Integer>> witnesses = Set.of();

        Withdrawal(long timeoutMillis, Consumer<List<AdminResult>> done) {
            this.deadlineTick = tick + Ticks.ofMillis(Math.min(timeoutMillis, Integer.MAX_VALUE));
            this.done = done;
        }

        void noteSubjectOf(AdminCommand command) {
            if (command instanceof AdminCommand.DeleteTopic(long number)) {
                topics.add(number);
                knowsAllSubjects &= cluster.catalog().topic(number) != null;
                deletesTopics = true;
            } else if (tenantLosingAccess(command) instanceof String tenant) {
                noteTenant(tenant);
                deletesTopics |= command instanceof TenantCommand.Delete delete && delete.withTopics();
            }
        }

        void noteTenant(String tenant) {
            Catalog catalog = cluster.catalog();
            tenants.add(tenant);
            knowsAllSubjects &= catalog.tenants().named(tenant) != null
                    || catalog.newestTopicsOf(tenant).findAny().isPresent();
        }

        void noteDeleted(Topic gone) {
            if (topics.contains(gone.number()) || tenants.contains(gone.tenant())) {
                noteJournalsOf(gone);
            }
        }

        private void noteJournalsOf(Topic topic) {
            forEachJournalOf(topic, journals::set);
        }

        /** A new leader must have heard of its own election too, since until then its predecessor can still commit. */
        void followLeaders() {
            Topology now = cluster.topology();
            if (now.equals(topology)) {
                return;
            }
            topology = now;
            List<Term> before = terms;
            terms = now.journals().stream()
                    .map(row -> new Term(row.leader(), row.epoch()))
                    .toList();
            if (terms.equals(before)) {
                return;
            }
            version = cluster.version();
            if (!now.journals().stream().allMatch(JournalRow::hasLeader)) {
                noteJournalsOfTenants();
            }
            witnesses = now.journals().stream()
                    .filter(row -> row.hasLeader() || mayUse(row.id()))
                    .map(UnheardDeletions::witnessesOf)
                    .collect(Collectors.toSet());
        }

        /** Their groups and transactions are in the internal topic. */
        private void noteJournalsOfTenants() {
            Catalog catalog = cluster.catalog();
            tenants.stream().flatMap(catalog::newestTopicsOf).forEach(this::noteJournalsOf);
            if (!tenants.isEmpty() && catalog.topic(Topic.GROUPS) instanceof Topic shards) {
                noteJournalsOf(shards);
            }
        }

        /** A snapshot doesn't say where a deleted topic was last. */
        private boolean mayUse(int journal) {
            return journals.get(journal)
                    || !knowsAllSubjects
                    || cluster.snapshotVersion() > firstVersion
                    || (!tenants.isEmpty() && deletions.mayServeAnyOf(journal, tenants));
        }

        /** The nodes that may still serve what was taken away. */
        List<Integer> unheard() {
            return witnesses.stream()
                    .filter(nodes -> nodes.stream().noneMatch(this::hasHeard))
                    .flatMap(List::stream)
                    .distinct()
                    .sorted()
                    .toList();
        }

        private boolean hasHeard(int node) {
            return node == self || versionsHeld.getOrDefault(node, -1L) >= version;
        }

        void answer(List<Integer> unheard) {
            AdminResult doubt = deletesTopics ? AdminResult.UNHEARD : AdminResult.unheardBy(unheard);
            done.accept(results.stream()
                    .map(result -> result.isOk() && !unheard.isEmpty() ? doubt : result)
                    .toList());
        }
    }

    private record Term(int leader, int epoch) {}
}
