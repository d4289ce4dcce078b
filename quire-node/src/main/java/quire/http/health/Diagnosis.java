package quire.http.health;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.broker.BrokerStatus.Damage;
import quire.broker.BrokerStatus.Moves;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.broker.BrokerStatus.StuckMove;
import quire.http.report.ClusterReport;
import quire.http.report.ClusterReport.Health;
import quire.http.report.ClusterReport.Journal;
import quire.http.report.ClusterReport.Node;
import quire.http.report.ClusterReport.NodeState;
import quire.http.report.NodeStatusReport;
import quire.http.report.Phrases;
import quire.model.metadata.Address;
import quire.model.metadata.Catalog;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Strain;
import quire.model.metadata.Topic;
import quire.quorum.QuorumStatus;
import quire.storage.Store;

/** Works out from a {@link ClusterSurvey} what is wrong, and who waits for whom. */
public final class Diagnosis {
    private static final int STUCK_MOVES_NAMED = 3;

    private final ClusterSurvey survey;
    private final Catalog catalog;
    private final List<String> grave = new ArrayList<>();
    private final List<String> lesser = new ArrayList<>();

    private Diagnosis(ClusterSurvey survey, Catalog catalog) {
        this.survey = survey;
        this.catalog = catalog;
    }

    public static ClusterReport of(ClusterSurvey survey, Catalog catalog, int askedNode) {
        return new Diagnosis(survey, catalog).report(askedNode);
    }

    private ClusterReport report(int askedNode) {
        List<Journal> journals = survey.topology().journals().stream()
                .map(row -> journal(row, catalog.partitionsIn(row.id()) - catalog.groupShardsIn(row.id())))
                .toList();
        var ids = new TreeSet<>(survey.addresses().keySet());
        ids.add(askedNode);
        List<Node> nodes = ids.stream().map(id -> node(id, journals)).toList();
        Integer controller = survey.controller();
        if (controller == null) {
            grave.add(whyNoController());
        } else if (!survey.current()) {
            lesser.add("no controller answers node " + askedNode + ", so what it says here may be out of date");
        }
        boolean hasMetadata = !survey.topology().nodes().isEmpty();
        survey.reports().values().forEach(report -> grave.addAll(report.forks()));
        checkWrites(journals);
        checkMoves(journals);
        nodes.forEach(this::checkNode);
        lesser.addAll(Overloads.among(nodes));
        checkLinks();
        survey.hungDisksAmong(List.copyOf(ids)).ifPresent(lesser::add);
        checkCopies(journals);
        checkSpread(journals, "host", this::hostOf);
        checkSpread(journals, "rack or zone", this::rackOf);
        // No list of topics shows it.
        Topic hidden = catalog.topic(Topic.GROUPS);
        return new ClusterReport(
                !grave.isEmpty() ? Health.UNAVAILABLE : lesser.isEmpty() ? Health.HEALTHY : Health.DEGRADED,
                Stream.concat(grave.stream(), lesser.stream()).toList(),
                survey.clusterId(),
                askedNode,
                survey.current(),
                controller,
                hasMetadata ? catalog.topics().size() - (hidden == null ? 0 : 1) : null,
                hasMetadata ? catalog.partitionCount() - (hidden == null ? 0 : hidden.partitionCount()) : null,
                nodes,
                journals);
    }

    private Journal journal(JournalRow row, int partitions) {
        List<Integer> inSync = survey.inSync(row);
        String waitingFor = whyNoWrites(row, inSync);
        Optional<ReplicaStatus> leader = statusOf(row, row.leader());
        Optional<ReplicaStatus> sized = leader.or(() -> row.replicas().stream()
                .flatMap(id -> statusOf(row, id).stream())
                .max(Comparator.comparingLong(ReplicaStatus::retainedBytes)));
        return new Journal(
                row.id(),
                row.kind(),
                !waitingFor.isEmpty()
                        ? Health.UNAVAILABLE
                        : inSync.size() < JournalRow.COPIES ? Health.DEGRADED : Health.HEALTHY,
                row.epoch(),
                row.hasLeader() ? row.leader() : null,
                row.replicas(),
                inSync,
                row.leaving() == JournalRow.NOBODY ? null : row.leaving(),
                partitions,
                leader.map(ReplicaStatus::bytesPerSecond).orElse(null),
                sized.map(ReplicaStatus::retainedBytes).orElse(null),
                waitingFor);
    }

    private Optional<ReplicaStatus> statusOf(JournalRow row, int node) {
        return Optional.ofNullable(survey.reports().get(node)).flatMap(report -> report.replica(row.id()));
    }

    private String whyNoWrites(JournalRow row, List<Integer> inSync) {
        boolean leaderAtWork = inSync.contains(row.leader());
        if (row.hasLeader() && !leaderAtWork) {
            // Its certificate may have expired, say, which ends no link that is open.
            boolean runs = survey.current()
                    && stateOf(
                                    survey.topology().node(row.leader()),
                                    survey.reports().get(row.leader()))
                            == NodeState.SILENT;
            return "leader " + row.leader()
                    + (runs
                            ? " doesn't answer, though the controller has it running"
                            : " is gone, and no other has been elected");
        }
        List<Integer> full = inSync.stream().filter(survey::isFull).toList();
        if (leaderAtWork && !full.isEmpty() && inSync.size() - full.size() < JournalRow.MIN_COPIES) {
            return "no disk space on " + Phrases.of("node", full);
        }
        Optional<String> ownAccount = (leaderAtWork ? Stream.of(row.leader()) : row.replicas().stream())
                .flatMap(id -> statusOf(row, id).stream())
                .map(ReplicaStatus::waitingFor)
                .filter(awaited -> !awaited.isEmpty())
                .map(awaited -> "waiting for " + awaited)
                // A replica adds to the common reason what only it knows.
                .max(Comparator.comparingInt(String::length));
        if (ownAccount.isPresent() || (leaderAtWork && inSync.size() >= JournalRow.MIN_COPIES)) {
            return ownAccount.orElse("");
        }
        List<Integer> missing = row.replicas().stream()
                .filter(id -> !inSync.contains(id))
                .sorted()
                .toList();
        return (leaderAtWork ? "no second copy" : "no leader")
                + (missing.isEmpty() ? "" : "; waiting for " + Phrases.of("node", missing));
    }

    private Node node(int id, List<Journal> journals) {
        NodeInfo known = survey.topology().node(id);
        NodeStatusReport report = survey.reports().get(id);
        return new Node(
                id,
                Objects.toString(survey.addresses().get(id), ""),
                known == null ? "" : known.rack(),
                stateOf(known, report),
                known == null ? NodeHealth.SILENT : known.health(),
                survey.topology().conditionOf(id),
                (known == null ? Strain.NONE : known.strain()).capacityPercent(),
                survey.duty(id),
                survey.controllers().contains(id),
                (int) journals.stream()
                        .filter(j -> Objects.equals(j.leader(), id))
                        .count(),
                (int) journals.stream().filter(j -> j.replicas().contains(id)).count(),
                (int) journals.stream().filter(j -> j.inSync().contains(id)).count(),
                report);
    }

    private static NodeState stateOf(@Nullable NodeInfo known, @Nullable NodeStatusReport report) {
        if (report == null) {
            return known != null && known.isRunning() ? NodeState.SILENT : NodeState.DOWN;
        }
        if (known != null && known.liveness() == NodeInfo.Liveness.STOPPING) {
            return NodeState.STOPPING;
        }
        return report.notReady().isEmpty() ? NodeState.READY : NodeState.NOT_READY;
    }

    private String whyNoController() {
        Optional<String> loss = survey.reports().values().stream()
                .map(NodeStatusReport::quorum)
                .filter(Objects::nonNull)
                .filter(QuorumStatus::needsOperator)
                .map(QuorumStatus::waitingFor)
                .findFirst();
        if (loss.isPresent()) {
            return "there is no controller, since " + loss.get();
        }
        List<Integer> voters = survey.voters();
        List<Integer> others =
                survey.controllers().stream().filter(id -> !voters.contains(id)).toList();
        return "there is no controller, so nothing can fail over and no topic can be created: "
                + (voters.size() >= survey.majority()
                        ? Phrases.of("node", voters) + " may vote, but have elected nobody yet"
                        : "%d of %d may vote and %d must; waiting for %s"
                                .formatted(
                                        voters.size(),
                                        survey.controllers().size(),
                                        survey.majority(),
                                        Phrases.of("node", others)));
    }

    private void checkWrites(List<Journal> journals) {
        journals.stream()
                .filter(journal -> journal.health() == Health.UNAVAILABLE)
                .collect(Collectors.groupingBy(Journal::waitingFor, LinkedHashMap::new, Collectors.toList()))
                .forEach((reason, stalled) -> grave.add("no writes to " + named(stalled) + ": " + reason));
    }

    /** Such a partition has left one journal and not reached the other, though the other may be healthy. */
    private void checkMoves(List<Journal> journals) {
        List<Moves> reported = new TreeMap<>(survey.reports())
                .values().stream()
                        .map(report -> report.engine().moves())
                        .filter(Objects::nonNull)
                        .toList();
        int stuck = reported.stream().mapToInt(Moves::stuck).sum();
        List<StuckMove> named = reported.stream()
                .flatMap(moves -> moves.someStuck().stream())
                .limit(STUCK_MOVES_NAMED)
                .toList();
        for (StuckMove move : named) {
            String cause = journals.stream()
                    .filter(journal -> journal.id() == move.fromJournal() || journal.id() == move.toJournal())
                    .filter(journal -> !journal.waitingFor().isEmpty())
                    .map(journal -> "it goes on once journal " + journal.id() + " takes writes")
                    .findFirst()
                    .orElse("see \"A partition is stuck between journals\" in the runbook");
            grave.add("no reads or writes of %s, which is stuck on its way from journal %d to %d; %s"
                    .formatted(move.partition(), move.fromJournal(), move.toJournal(), cause));
        }
        if (stuck > named.size()) {
            grave.add("more partitions are stuck between journals, " + stuck + " in all");
        }
    }

    private void checkLinks() {
        lesser.addAll(NodeReachability.ofVoters(survey).faultsAmong(survey.voters()));
        if (survey.current()) {
            List<Integer> atWork = survey.addresses().keySet().stream()
                    .filter(survey::isAtWork)
                    .toList();
            lesser.addAll(NodeReachability.ofNodes(survey).faultsAmong(atWork));
        }
    }

    private void checkCopies(List<Journal> journals) {
        List<Journal> thin = journals.stream()
                .filter(journal -> journal.health() == Health.DEGRADED)
                .toList();
        if (!thin.isEmpty()) {
            lesser.add("only two copies of " + named(thin) + " are in sync");
        }
    }

    /** @param placeOf gives a node's, or nothing if that isn't known */
    private void checkSpread(List<Journal> journals, String place, IntFunction<String> placeOf) {
        long possible = survey.topology().nodes().keySet().stream()
                .filter(survey.topology()::takesWork)
                .map(placeOf::apply)
                .filter(name -> !name.isEmpty())
                .distinct()
                .limit(JournalRow.COPIES)
                .count();
        List<Journal> bunched = journals.stream()
                .filter(journal -> journal.health() == Health.HEALTHY)
                .filter(journal -> journal.inSync().stream()
                                .map(id -> placeOf.apply(id).isEmpty() ? id : placeOf.apply(id))
                                .distinct()
                                .count()
                        < possible)
                .toList();
        if (!bunched.isEmpty()) {
            lesser.add(
                    "copies of %s share a %s, until another with room has taken one".formatted(named(bunched), place));
        }
    }

    private String hostOf(int node) {
        return survey.addresses().get(node) instanceof Address address
                ? address.host().toLowerCase(Locale.ROOT)
                : "";
    }

    private String rackOf(int node) {
        return survey.topology().node(node) instanceof NodeInfo known ? known.rack() : "";
    }

    private String named(List<Journal> journals) {
        boolean hasGroups = journals.stream().anyMatch(journal -> catalog.groupShardsIn(journal.id()) > 0);
        int partitions = journals.stream().mapToInt(Journal::partitions).sum();
        return Phrases.of("journal", journals.stream().map(Journal::id).toList())
                + String.format(
                        Locale.ROOT,
                        " (%,d partition%s%s)",
                        partitions,
                        partitions == 1 ? "" : "s",
                        hasGroups ? ", and some groups" : "");
    }

    private void checkNode(Node node) {
        String name = "node " + node.id();
        NodeStatusReport report = node.report();
        boolean isDemoted = node.condition() != NodeCondition.HEALTHY && node.state() != NodeState.DOWN;
        if (isDemoted) {
            lesser.add(name + " is demoted, since it " + node.condition().phrase());
        }
        if (report == null) {
            boolean retired = node.duty() == NodeInfo.Duty.DECOMMISSION && node.holds() == 0 && !node.controller();
            if (!retired && survey.topology().isLost(node.id())) {
                lesser.add("%s was declared lost; start it, or run `quire node decommission %d`"
                        .formatted(name, node.id()));
            } else if (!retired) {
                lesser.add(name + (node.state() == NodeState.DOWN ? " is down" : " doesn't answer"));
            }
            return;
        }
        if (node.state() == NodeState.STOPPING) {
            lesser.add(name + " is stopping");
        } else if (node.duty() == NodeInfo.Duty.MAINTENANCE) {
            lesser.add(name + " is in maintenance");
        } else if (node.state() == NodeState.NOT_READY && !node.condition().holdsUpCommits()) {
            lesser.add(name + " isn't ready: " + Phrases.first(2, report.notReady(), "; "));
        }
        report.engine().warnings().forEach(warning -> lesser.add(name + " " + warning));
        List<Integer> unmended = report.engine().replicas().stream()
                .filter(replica -> replica.damage() == Damage.UNMENDED)
                .map(ReplicaStatus::journal)
                .toList();
        if (!unmended.isEmpty()) {
            lesser.add(
                    name + " has damage in " + Phrases.of("journal", unmended) + " that no other replica has mended");
        }
        if (report.engine().space() != Store.Space.ENOUGH) {
            lesser.add("%s %s: %d MiB free"
                    .formatted(
                            name,
                            survey.isFull(node.id())
                                    ? "has a full disk, and takes no messages"
                                    : "is short of disk space",
                            report.storage().freeBytes() >> 20));
        }
    }
}
