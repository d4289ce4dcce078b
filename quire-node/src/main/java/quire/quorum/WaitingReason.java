package quire.quorum;

import java.util.List;
import java.util.stream.Collectors;

/** Tells the operator why a voter may not vote yet, and what would help. */
final class WaitingReason {
    private WaitingReason() {}

    static String of(Report own, Survey everyone) {
        return switch (own.stage()) {
            case OPEN -> "";
            case CATCHING_UP -> "catching up with the other controllers' log";
            case WAITING -> own.clusterId() == Report.NO_CLUSTER ? forCluster(everyone) : forWitnesses(own, everyone);
        };
    }

    private static String forCluster(Survey survey) {
        if (!survey.allAnswered()) {
            return "waiting for " + controllers(survey.silent())
                    + ": this disk is empty, and it takes all controllers to found a cluster, or a majority to show one";
        }
        long clusters = survey.answers().values().stream()
                .mapToLong(Report::clusterId)
                .filter(id -> id != Report.NO_CLUSTER)
                .distinct()
                .count();
        return clusters > 1
                ? "this disk is empty, and " + controllers(survey.others())
                        + " have disks from different clusters; remove the stray one"
                : "waiting for " + controllers(survey.others()) + " to agree that the cluster is new";
    }

    private static String forWitnesses(Report own, Survey everyone) {
        Survey survey = everyone.within(own.clusterId());
        if (survey.allAnswered()) {
            return "every controller's disk is empty or damaged; restore one, or accept the loss";
        }
        List<Integer> strangers =
                survey.silent().stream().filter(everyone.answers()::containsKey).toList();
        return "waiting for " + controllers(survey.silent())
                + (strangers.isEmpty() ? "" : " (another cluster's disk is in " + controllers(strangers) + ")")
                + ": this disk may be out of date, so " + survey.majority()
                + " other controllers must vouch for what was committed. If they are gone for good, accept the loss";
    }

    private static String controllers(List<Integer> ids) {
        return (ids.size() == 1 ? "controller " : "controllers ")
                + ids.stream().map(String::valueOf).collect(Collectors.joining(", "));
    }
}
