package quire.broker.metadata;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.model.Network;
import quire.model.RequestCancellation;
import quire.model.Ticks;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Catalog;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage.VersionHeld;
import quire.protocol.ControlMessage.VersionQuery;
import quire.spi.Inbox;
import quire.spi.NodeService;

/**
 * Holds the answer to a committed deletion until the journals' leaders have it, since each trusts its own catalog for a
 * topic that it finds there. Every node that leads is asked, so it doesn't matter where the partitions are or are moving to.
 * The call has left its {@link AdminCallQueue} by then, and holds up no other.
 */
public final class TopicDeletions implements NodeService {
    private final int self;
    private final ClusterState cluster;
    private final AdminCalls admin;
    private final Network network;
    private final Set<Deletion> unanswered = new HashSet<>();
    private final List<Deletion> waiting = new ArrayList<>();
    private long tick;

    public TopicDeletions(int self, ClusterState cluster, AdminCalls admin, Network network) {
        this.self = self;
        this.cluster = cluster;
        this.admin = admin;
        this.network = network;
    }

    public static boolean takesTopicsWithATenant(AdminCommand command) {
        return command instanceof TenantCommand.Delete delete && delete.withTopics();
    }

    public void delete(
            List<? extends AdminCommand> commands,
            long timeoutMillis,
            RequestCancellation cancellation,
            Consumer<List<AdminResult>> done) {
        var deletion = new Deletion(commands, tick + Ticks.ofMillis(Math.min(timeoutMillis, Integer.MAX_VALUE)), done);
        unanswered.add(deletion);
        admin.call(List.copyOf(commands), timeoutMillis, cancellation, results -> {
            unanswered.remove(deletion);
            if (results.stream().noneMatch(AdminResult::isOk)) {
                done.accept(results);
                return;
            }
            deletion.results = results;
            waiting.add(deletion);
            answerReady();
            ask(deletion.unheard);
        });
    }

    /** Until it is gone a topic can move and grow, and a tenant can get more. Its routes are dropped just after this. */
    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        if (before != null && after == null) {
            unanswered.forEach(deletion -> deletion.noteJournalsOf(before));
        }
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(VersionQuery.class, (from, _) -> network.send(from.node(), new VersionHeld(cluster.version())));
        inbox.on(VersionHeld.class, (from, held) -> nodeHas(from.node(), held.version()));
    }

    private void nodeHas(int node, long version) {
        for (Deletion deletion : waiting) {
            if (version >= deletion.version) {
                deletion.unheard.remove(node);
            }
        }
        answerReady();
    }

    @Override
    public void tick() {
        tick++;
        answerReady();
        Set<Integer> unheard = new HashSet<>();
        waiting.forEach(deletion -> unheard.addAll(deletion.unheard));
        ask(unheard);
    }

    private void ask(Set<Integer> nodes) {
        nodes.forEach(node -> network.send(node, new VersionQuery()));
    }

    private void answerReady() {
        for (Deletion deletion : List.copyOf(waiting)) {
            deletion.followLeaders();
            boolean isHeard = deletion.unheard.isEmpty() && !deletion.lacksALeader;
            if (isHeard || tick > deletion.deadlineTick) {
                waiting.remove(deletion);
                deletion.done.accept(deletion.results.stream()
                        .map(result -> result.isOk() && !isHeard ? AdminResult.UNHEARD : result)
                        .toList());
            }
        }
    }

    private final class Deletion {
        final long deadlineTick;
        final Consumer<List<AdminResult>> done;
        final Set<Integer> unheard = new HashSet<>();
        List<AdminResult> results = List.of();
        long version;
        boolean lacksALeader;

        private final long firstVersion = cluster.version();
        private final Set<Long> topics = new HashSet<>();
        private final Set<String> tenants = new HashSet<>();
        private final BitSet journals = new BitSet();
        private boolean knowsAllSubjects = true;
        private @Nullable Topology topology;
        private List<Term> terms = List.of();

        Deletion(List<? extends AdminCommand> commands, long deadlineTick, Consumer<List<AdminResult>> done) {
            this.deadlineTick = deadlineTick;
            this.done = done;
            Catalog catalog = cluster.catalog();
            for (AdminCommand command : commands) {
                switch (command) {
                    case AdminCommand.DeleteTopic(long number)
                    when catalog.topic(number) instanceof Topic topic -> topics.add(topic.number());
                    case TenantCommand.Delete(String name, boolean _)
                    when catalog.tenants().named(name) != null
                            || catalog.newestTopicsOf(name).findAny().isPresent() -> tenants.add(name);
                    default -> knowsAllSubjects = false;
                }
            }
        }

        void noteJournalsOf(Topic gone) {
            if (!topics.contains(gone.number()) && !tenants.contains(gone.tenant())) {
                return;
            }
            for (int index = 0; index < gone.partitionCount(); index++) {
                Route route = cluster.catalog().routeOf(gone, index);
                journals.set(route.journal());
                if (route.hasMoved()) {
                    // That one may never have heard of the move.
                    journals.set(route.from());
                }
            }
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
            unheard.clear();
            now.journals().stream().filter(JournalRow::hasLeader).forEach(row -> unheard.add(row.leader()));
            unheard.remove(self);
            // Its replicas may be cut off together, and go on serving.
            lacksALeader = now.journals().stream().anyMatch(row -> !row.hasLeader() && mayUse(row.id()));
        }

        /** A snapshot doesn't say where a deleted topic was last. */
        private boolean mayUse(int journal) {
            return journals.get(journal) || !knowsAllSubjects || cluster.snapshotVersion() > firstVersion;
        }
    }

    private record Term(int leader, int epoch) {}
}
