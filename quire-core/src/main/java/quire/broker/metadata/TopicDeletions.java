package quire.broker.metadata;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.model.AdminCommand;
import quire.model.AdminResult;
import quire.model.ClusterState;
import quire.model.JournalRow;
import quire.model.Network;
import quire.model.Presence;
import quire.model.Routes;
import quire.model.Ticks;
import quire.model.Topic;
import quire.model.Topology;
import quire.protocol.ControlMessage.VersionQuery;

/**
 * Holds the answer to a committed deletion until the journals' leaders have it, since each trusts its own catalog for a
 * topic that it finds there. Every node that leads is asked, so it doesn't matter where the partitions are or are moving to.
 * The call has left its {@link AdminCallQueue} by then, and holds up no other.
 */
public final class TopicDeletions {
    private static final AdminResult UNHEARD = AdminResult.refused(
            AdminResult.Code.TIMED_OUT, "it is deleted, but a leader that may still serve it has not heard so");

    private final int self;
    private final ClusterState cluster;
    private final AdminCalls admin;
    private final Network network;
    private final List<Deletion> waiting = new ArrayList<>();
    private long tick;

    public TopicDeletions(int self, ClusterState cluster, AdminCalls admin, Network network) {
        this.self = self;
        this.cluster = cluster;
        this.admin = admin;
        this.network = network;
    }

    public void delete(
            List<AdminCommand.DeleteTopic> commands,
            long timeoutMillis,
            Presence presence,
            Consumer<List<AdminResult>> done) {
        var deletion = new Deletion(commands, tick + Ticks.ofMillis(Math.min(timeoutMillis, Integer.MAX_VALUE)), done);
        admin.call(List.copyOf(commands), timeoutMillis, presence, results -> {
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

    public void nodeHas(int node, long version) {
        for (Deletion deletion : waiting) {
            if (version >= deletion.version) {
                deletion.unheard.remove(node);
            }
        }
        answerReady();
    }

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
                        .map(result -> result.isOk() && !isHeard ? UNHEARD : result)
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

        private final List<Topic> topics = new ArrayList<>();
        private final Routes routes = cluster.catalog().routes();
        private final boolean knowsAllTopics;
        private @Nullable Topology topology;
        private List<Term> terms = List.of();
        private @Nullable BitSet journals;

        Deletion(List<AdminCommand.DeleteTopic> commands, long deadlineTick, Consumer<List<AdminResult>> done) {
            this.deadlineTick = deadlineTick;
            this.done = done;
            for (AdminCommand.DeleteTopic command : commands) {
                if (cluster.catalog().topic(command.number()) instanceof Topic topic) {
                    topics.add(topic);
                }
            }
            knowsAllTopics = topics.size() == commands.size();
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

        /** Only a journal without a leader makes it look at these topics' partitions, and only once. */
        private boolean mayUse(int journal) {
            if (journals == null) {
                journals = new BitSet();
                for (Topic topic : topics) {
                    for (int index = 0; index < topic.partitionCount(); index++) {
                        journals.set(routes.of(topic, index).journal());
                    }
                }
            }
            return !knowsAllTopics || journals.get(journal);
        }
    }

    private record Term(int leader, int epoch) {}
}
