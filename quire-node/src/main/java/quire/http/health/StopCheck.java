package quire.http.health;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import quire.broker.BrokerStatus.Damage;
import quire.http.report.Phrases;
import quire.model.metadata.JournalRow;

/**
 * Whether every journal could still commit, and the controllers still decide, without one node: {@code
 * /api/safe-to-stop}. It reserves nothing, so check and stop one node at a time.
 *
 * @param journals those that would be left with fewer than two whole copies in sync, or whose copies couldn't go on
 * @param controllers those that must vote, or be heard, again first
 * @param reasons all that is in the way, for people
 */
public record StopCheck(
        int node, boolean safe, List<Integer> journals, List<Integer> controllers, List<String> reasons) {

    /** @param current whether a controller confirmed that the survey's topology is up to date */
    public static StopCheck of(int node, ClusterSurvey survey, boolean current) {
        var reasons = new ArrayList<String>();
        List<JournalRow> needy = survey.topology().journals().stream()
                .filter(row -> row.replicas().contains(node))
                .filter(row -> without(node, copies(row, survey)).size() < JournalRow.MIN_COPIES)
                .toList();
        var journals = new TreeSet<>(needy.stream().map(JournalRow::id).toList());
        if (!needy.isEmpty()) {
            List<Integer> behind = needy.stream()
                    .flatMap(row -> row.replicas().stream()
                            .filter(id -> id != node && !copies(row, survey).contains(id)))
                    .distinct()
                    .sorted()
                    .toList();
            reasons.add(Phrases.of("journal", List.copyOf(journals))
                    + " would have fewer than two copies in sync; wait for " + Phrases.of("node", behind));
            List<Integer> holed = behind.stream()
                    .filter(id -> needy.stream().anyMatch(row -> survey.damage(id, row) != Damage.NONE))
                    .toList();
            if (!holed.isEmpty()) {
                reasons.add("damaged data on " + Phrases.of("node", holed) + " must be mended first");
            }
        }
        if (current) {
            Map<String, List<Integer>> stalled = new LinkedHashMap<>();
            survey.topology().journals().stream()
                    .filter(row -> !journals.contains(row.id()))
                    .forEach(row -> whyNoWrites(node, row, survey)
                            .ifPresent(why -> stalled.computeIfAbsent(why, _ -> new ArrayList<>())
                                    .add(row.id())));
            stalled.forEach((why, ids) -> {
                reasons.add(Phrases.of("journal", ids) + " might take no writes: " + why);
                journals.addAll(ids);
            });
        }
        List<Integer> controllers = controllersInTheWay(node, survey);
        if (!controllers.isEmpty()) {
            reasons.add("the controllers would have no majority; wait for " + Phrases.of("controller", controllers));
            reasons.addAll(NodeReachability.ofVoters(survey).faultsAmong(survey.voters()));
            survey.hungDisksAmong(controllers).ifPresent(reasons::add);
        }
        if (!current) {
            reasons.add("no controller answers, so the node's journals couldn't be handed over");
        }
        return new StopCheck(node, reasons.isEmpty(), List.copyOf(journals), controllers, reasons);
    }

    /** For a journal that the stop leaves enough copies in sync, or takes none from. An idle one keeps those that could commit nothing, too. */
    private static Optional<String> whyNoWrites(int node, JournalRow row, ClusterSurvey survey) {
        NodeReachability reachability = NodeReachability.ofNodes(survey);
        if (!row.replicas().contains(node)) {
            List<Integer> working = survey.inSync(row).stream()
                    .filter(id -> !survey.diskHangs(id))
                    .toList();
            return reachability.join(JournalRow.MIN_COPIES, working)
                    ? whyFenced(node, working, survey)
                    : Optional.empty();
        }
        List<Integer> kept = without(node, copies(row, survey));
        List<Integer> left = kept.stream().filter(id -> !survey.diskHangs(id)).toList();
        if (left.size() < JournalRow.MIN_COPIES) {
            return survey.hungDisksAmong(kept);
        }
        List<Integer> full = left.stream().filter(survey::isFull).toList();
        long withRoomNow =
                survey.inSync(row).stream().filter(id -> !survey.isFull(id)).count();
        // If it takes none already, the stop may be what gives it room.
        if (withRoomNow >= JournalRow.MIN_COPIES && left.size() - full.size() < JournalRow.MIN_COPIES) {
            return Optional.of("no disk space on " + Phrases.of("node", full));
        }
        if (!reachability.join(JournalRow.MIN_COPIES, left)) {
            return reachability.faultsAmong(left).stream().findFirst();
        }
        return whyFenced(node, left, survey);
    }

    /** Any of the voters may be the next controller, and it fences a node that it can't reach, whatever that holds. */
    private static Optional<String> whyFenced(int node, List<Integer> left, ClusterSurvey survey) {
        NodeReachability reachability = NodeReachability.ofNodes(survey);
        List<Integer> heirs = Objects.equals(survey.controller(), node)
                ? without(node, survey.voters()).stream()
                        .filter(survey::isAtWork)
                        .toList()
                : List.of();
        for (int heir : heirs) {
            List<Integer> reached = left.stream()
                    .filter(id -> id == heir || survey.reachEachOther(heir, id))
                    .toList();
            if (!reachability.join(JournalRow.MIN_COPIES, reached)) {
                return Optional.of("controller " + heir + " may take over, and doesn't reach its copies");
            }
        }
        return Optional.empty();
    }

    private static List<Integer> without(int node, List<Integer> nodes) {
        return nodes.stream().filter(id -> id != node).toList();
    }

    /** A replica with holes is no copy, unless all have holes that none can mend: then waiting would gain nothing. */
    private static List<Integer> copies(JournalRow row, ClusterSurvey survey) {
        boolean beyondMending = row.replicas().stream().allMatch(id -> survey.damage(id, row) == Damage.UNMENDED);
        return survey.inSync(row).stream()
                .filter(id -> beyondMending || survey.damage(id, row) == Damage.NONE)
                .toList();
    }

    /** One that the leader doesn't hear may be far behind, or unable to write, so it doesn't count even if the leader goes. */
    private static List<Integer> controllersInTheWay(int node, ClusterSurvey survey) {
        Integer leader = survey.controller();
        List<Integer> left = survey.voters().stream()
                .filter(id -> id != node && !survey.diskHangs(id))
                .filter(id -> leader == null || leader.equals(id) || survey.hearEachOther(leader, id))
                .toList();
        NodeReachability reachability = NodeReachability.ofVoters(survey);
        if (!survey.controllers().contains(node) || reachability.join(survey.majority(), left)) {
            return List.of();
        }
        return survey.controllers().stream()
                .filter(id -> id != node)
                .filter(id -> !left.contains(id)
                        || left.stream().anyMatch(other -> !other.equals(id) && !survey.hearEachOther(id, other)))
                .toList();
    }
}
