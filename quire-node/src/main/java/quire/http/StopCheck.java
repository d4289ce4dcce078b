package quire.http;

import java.util.ArrayList;
import java.util.List;
import quire.broker.BrokerStatus.Damage;
import quire.model.JournalRow;

/**
 * Whether every journal could still commit, and the controllers still decide, without one node: {@code
 * /api/safe-to-stop}. It reserves nothing, so check and stop one node at a time.
 *
 * @param journals those that would be left with fewer than two whole copies in sync
 * @param controllers those that must vote, or be heard, again first
 * @param reasons all that is in the way, for people
 */
public record StopCheck(
        int node, boolean safe, List<Integer> journals, List<Integer> controllers, List<String> reasons) {

    /** @param current whether a controller confirmed that the survey's topology is up to date */
    static StopCheck of(int node, Survey survey, boolean current) {
        var reasons = new ArrayList<String>();
        List<JournalRow> needy = survey.topology().journals().stream()
                .filter(row -> row.replicas().contains(node))
                .filter(row ->
                        copies(row, survey).stream().filter(id -> id != node).count() < JournalRow.MIN_COPIES)
                .toList();
        List<Integer> journals = needy.stream().map(JournalRow::id).toList();
        if (!needy.isEmpty()) {
            List<Integer> behind = needy.stream()
                    .flatMap(row -> row.replicas().stream()
                            .filter(id -> id != node && !copies(row, survey).contains(id)))
                    .distinct()
                    .sorted()
                    .toList();
            reasons.add(Phrases.of("journal", journals) + " would have fewer than two copies in sync; wait for "
                    + Phrases.of("node", behind));
            List<Integer> holed = behind.stream()
                    .filter(id -> needy.stream().anyMatch(row -> survey.damage(id, row) != Damage.NONE))
                    .toList();
            if (!holed.isEmpty()) {
                reasons.add("damaged data on " + Phrases.of("node", holed) + " must be mended first");
            }
        }
        List<Integer> controllers = controllersInTheWay(node, survey);
        if (!controllers.isEmpty()) {
            reasons.add("the controllers would have no majority; wait for " + Phrases.of("controller", controllers));
            reasons.addAll(Links.ofVoters(survey).faultsAmong(survey.voters()));
        }
        if (!current) {
            reasons.add("no controller answers, so the node's journals couldn't be handed over");
        }
        return new StopCheck(node, reasons.isEmpty(), journals, controllers, reasons);
    }

    /** A replica with holes is no copy, unless all have holes that none can mend: then waiting would gain nothing. */
    private static List<Integer> copies(JournalRow row, Survey survey) {
        boolean beyondMending = row.replicas().stream().allMatch(id -> survey.damage(id, row) == Damage.UNMENDED);
        return survey.inSync(row).stream()
                .filter(id -> beyondMending || survey.damage(id, row) == Damage.NONE)
                .toList();
    }

    /** One that the leader doesn't hear may be far behind, or unable to write, so it doesn't count even if the leader goes. */
    private static List<Integer> controllersInTheWay(int node, Survey survey) {
        Integer leader = survey.controller();
        List<Integer> left = survey.voters().stream()
                .filter(id -> id != node)
                .filter(id -> leader == null || leader.equals(id) || survey.hearEachOther(leader, id))
                .toList();
        Links links = Links.ofVoters(survey);
        if (!survey.controllers().contains(node) || links.join(survey.majority(), left)) {
            return List.of();
        }
        return survey.controllers().stream()
                .filter(id -> id != node)
                .filter(id -> !left.contains(id)
                        || left.stream().anyMatch(other -> !other.equals(id) && !survey.hearEachOther(id, other)))
                .toList();
    }
}
