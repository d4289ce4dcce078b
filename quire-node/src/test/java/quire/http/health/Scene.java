package quire.http.health;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import quire.broker.BrokerStatus;
import quire.broker.BrokerStatus.Damage;
import quire.broker.ServingState;
import quire.http.report.ClusterReport;
import quire.http.report.NodeStatusReport;
import quire.model.Histogram;
import quire.model.metadata.Address;
import quire.model.metadata.Catalog;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.quorum.QuorumStatus;
import quire.storage.Store;
import quire.storage.StoreStats;

/** A cluster as a survey might find it. At first all is well; nodes 1 to 3 are controllers, and 1 leads them. */
public final class Scene {
    private static final List<Integer> CONTROLLERS = List.of(1, 2, 3);
    private static final Set<Integer> ALL = Set.of(1, 2, 3, 4, 5, 6);
    private static final BrokerStatus.Moves NO_MOVES = new BrokerStatus.Moves(0, 0, 0, List.of());
    private static final QuorumStatus VOTING = voting(Set.of(1, 2, 3));

    private final SortedMap<Integer, NodeInfo> nodes = new TreeMap<>();
    private final SortedMap<Integer, Address> addresses = new TreeMap<>();
    private final List<JournalRow> journals = new ArrayList<>();
    private final Map<Integer, NodeStatusReport> reports = new HashMap<>();

    public Scene(int size) {
        for (int id = 1; id <= size; id++) {
            var address = new Address("host" + id, 9092);
            addresses.put(id, address);
            nodes.put(id, new NodeInfo(member(id), address, "", NodeInfo.Liveness.LIVE, NodeInfo.Duty.NORMAL));
            reports.put(id, report(id, ServingState.SERVING, VOTING));
        }
    }

    Scene racks(String... byNode) {
        nodes.replaceAll((id, node) ->
                new NodeInfo(node.member(), node.address(), byNode[id - 1], node.liveness(), node.duty()));
        return this;
    }

    /** The first replica leads. */
    public Scene journal(Integer... replicas) {
        List<Member> members = Arrays.stream(replicas).map(Scene::member).toList();
        journals.add(new JournalRow(
                journals.size(),
                1,
                1,
                replicas[0],
                List.of(replicas),
                members,
                JournalRow.NOBODY,
                0,
                JournalKind.QUIET));
        return this;
    }

    /** The controller hasn't noticed. */
    Scene silence(int id) {
        reports.remove(id);
        return this;
    }

    Scene fence(int id) {
        nodes.computeIfPresent(id, (_, node) -> node.with(NodeInfo.Liveness.FENCED));
        return silence(id);
    }

    /** The controller hasn't noticed that either. */
    Scene restart(int id) {
        reports.put(
                id,
                report(
                        id,
                        ServingState.STARTING,
                        new QuorumStatus(false, "waiting for others", -1, 0, -1, Map.of(), Set.of())));
        return this;
    }

    /** They stay in sync, as idle journals' members do. */
    Scene cut(int one, int other) {
        return miss(one, other).miss(other, one);
    }

    private Scene miss(int id, int other) {
        reports.computeIfPresent(id, (_, was) -> {
            Set<Integer> reaches = new HashSet<>(was.reaches());
            reaches.remove(other);
            return new NodeStatusReport(
                    id, 0, List.of(), List.of(), was.engine(), was.quorum(), was.storage(), reaches);
        });
        return this;
    }

    /** It has caught up once, so it still may vote. */
    Scene hearOnly(int voter, Integer... others) {
        reports.put(voter, report(voter, ServingState.SERVING, voting(Set.of(others))));
        return this;
    }

    private static QuorumStatus voting(Set<Integer> hears) {
        return new QuorumStatus(true, "", 1, 1, 0, Map.of(), hears);
    }

    /** It is in sync all the same. */
    Scene damage(int id, int journal, Damage damage) {
        var replica =
                new BrokerStatus.ReplicaStatus(journal, BrokerStatus.Role.FOLLOWER, 1, 9, 9, 0, 1, 0, 0, 0, damage, "");
        reports.put(id, report(id, ServingState.SERVING, VOTING, replica));
        return this;
    }

    Scene traffic(int id, int journal, long bytesPerSecond, long retainedBytes) {
        var role = journals.get(journal).leader() == id ? BrokerStatus.Role.LEADER : BrokerStatus.Role.FOLLOWER;
        var replica = new BrokerStatus.ReplicaStatus(
                journal, role, 1, 9, 9, 0, 1, 0, bytesPerSecond, retainedBytes, Damage.NONE, "");
        reports.put(id, report(id, ServingState.SERVING, VOTING, replica));
        return this;
    }

    /** Nothing has been written to it since, so it stays in sync. */
    Scene hangDisk(int id) {
        reports.computeIfPresent(
                id,
                (_, was) -> new NodeStatusReport(
                        id,
                        0,
                        List.of(),
                        List.of(),
                        was.engine(),
                        was.quorum(),
                        was.storage(),
                        0,
                        false,
                        0,
                        was.reaches(),
                        true,
                        null,
                        List.of(),
                        null));
        return this;
    }

    Scene fill(int id) {
        return amend(id, Store.Space.FULL, NO_MOVES);
    }

    Scene stuck(int id, int count, BrokerStatus.StuckMove example) {
        return amend(id, Store.Space.ENOUGH, new BrokerStatus.Moves(count, count, count, List.of(example)));
    }

    private Scene amend(int id, Store.Space space, BrokerStatus.Moves moves) {
        reports.computeIfPresent(id, (_, was) -> {
            var engine = new BrokerStatus(
                    ServingState.SERVING,
                    List.of(),
                    List.of(),
                    space,
                    List.of(),
                    was.engine().counters(),
                    moves,
                    List.of(),
                    List.of(),
                    true,
                    null,
                    null);
            return new NodeStatusReport(
                    id, 0, List.of(), List.of(), engine, was.quorum(), was.storage(), was.reaches());
        });
        return this;
    }

    public ClusterSurvey survey() {
        return new ClusterSurvey(new Topology(nodes, journals), CONTROLLERS, addresses, reports);
    }

    ClusterReport diagnose() {
        return Diagnosis.of(survey(), new Catalog(), Collections.max(reports.keySet()));
    }

    private static Member member(int id) {
        return new Member(id, id, id);
    }

    private static NodeStatusReport report(
            int id, ServingState standing, QuorumStatus quorum, BrokerStatus.ReplicaStatus... replicas) {
        Histogram none = new Histogram.Recorder().snapshot();
        var counters = new BrokerStatus.Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, none, none);
        var engine = new BrokerStatus(
                standing,
                List.of(),
                List.of(),
                Store.Space.ENOUGH,
                List.of(replicas),
                counters,
                NO_MOVES,
                List.of(),
                List.of(),
                true,
                null,
                null);
        return new NodeStatusReport(
                id,
                0,
                standing == ServingState.SERVING ? List.of() : List.of("starting"),
                List.of(),
                engine,
                CONTROLLERS.contains(id) ? quorum : null,
                new StoreStats(none, 0, 0, 0, 0, 0, 0, 0, 0, 0),
                ALL);
    }
}
