package quire.quorum.gate;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.controller.commit.Quorum;
import quire.quorum.disk.DiskState;

/** Tells the operator why a voter may not vote yet, and what would help. */
public final class WaitingReason {
    private WaitingReason() {}

    static String of(VoterReport own, VoterSurvey everyone) {
        return of(own, everyone, KnownClusterMembers.NONE);
    }

    public static String of(VoterReport own, VoterSurvey everyone, KnownClusterMembers members) {
        return switch (own.stage()) {
            case OPEN -> "";
            case CATCHING_UP -> "catching up with the other controllers' log";
            case WAITING ->
                own.clusterId() == VoterReport.NO_CLUSTER
                        ? forCluster(own, everyone, members)
                        : forWitnesses(own, everyone);
        };
    }

    private static String forCluster(VoterReport own, VoterSurvey survey, KnownClusterMembers members) {
        if (members.areAllMissed(survey)) {
            return "this disk is empty, and " + elsewhere(members, survey)
                    + ". This node joins that cluster once it reaches one of them, and most of the nodes in its --controllers."
                    + " Start those that are down, or list running nodes of that cluster there";
        }
        if (!survey.allAnswered()) {
            return "waiting for " + controllers(survey.silent())
                    + ": this disk is empty, and it takes all controllers to found a cluster, or a majority to show one."
                    + " Start those that are down";
        }
        long clusters = survey.answers().values().stream()
                .mapToLong(VoterReport::clusterId)
                .filter(id -> id != VoterReport.NO_CLUSTER)
                .distinct()
                .count();
        if (clusters == 0 && (own.disk() == DiskState.LOST || survey.isUnderWay())) {
            return forOperator("every controller's disk is empty or damaged" + aboutCallers(members, survey));
        }
        return clusters > 1
                ? "this disk is empty, and " + controllers(survey.others())
                        + " have disks from different clusters; give the stray one its own disk, and keep the one that it has now"
                : "waiting for " + controllers(survey.others()) + " to agree that the cluster is new";
    }

    private static String aboutCallers(KnownClusterMembers members, VoterSurvey survey) {
        String others = elsewhere(members, survey);
        String warning =
                others.isEmpty() ? "" : ". Note that " + others + ". To join it, list its nodes in --controllers";
        if (members.isEmpty()) {
            return warning;
        }
        String choices = members.orphanedClusters(survey).stream()
                .filter(id -> !members.hearsay().contains(id))
                .map(id -> "--cluster-id " + id)
                .collect(Collectors.joining(" or "));
        return ", though nodes " + members.clusterByNode().keySet()
                + " belong to a cluster already. Accepting the loss founds a new cluster without those nodes"
                + (choices.isEmpty()
                        ? ""
                        : ". With " + choices + " it takes over theirs instead, and they set all their messages aside")
                + (members.hearsay().isEmpty()
                        ? ""
                        : ". They have heard no controller since they started, so their cluster may have others by now: start all its nodes")
                + warning;
    }

    private static String elsewhere(KnownClusterMembers members, VoterSurvey survey) {
        return members.controllersElsewhereWith(survey).values().stream()
                .map(seats -> seats.isEmpty()
                        ? "a cluster that calls here may have controllers among its nodes that haven't called"
                        : seats.stream()
                                .map(seat -> seat.node() + "@" + seat.address())
                                .collect(Collectors.joining(
                                        ", ", "a cluster that calls here may still have controllers at ", "")))
                .collect(Collectors.joining(", and "));
    }

    private static String forWitnesses(VoterReport own, VoterSurvey everyone) {
        VoterSurvey survey = everyone.within(own.clusterId());
        if (VoteGate.isOfALostHistory(own, survey)) {
            return "the other controllers have gone back to older metadata than this one's, so it stays out until that loss is"
                    + " accepted; see \"Lost metadata\" in the runbook";
        }
        if (survey.allAnswered()) {
            List<Integer> lost = Stream.concat(Stream.of(survey.self()), survey.others().stream())
                    .filter(id -> survey.answers().getOrDefault(id, own).disk() == DiskState.LOST)
                    .sorted()
                    .toList();
            if (lost.size() < survey.majority()) {
                return "waiting for " + controllers(survey.others()) + " to join the cluster";
            }
            return forOperator(
                    lost.size() > survey.others().size()
                            ? "every controller's disk is empty or damaged, or was restored"
                            : "the disks of " + controllers(lost)
                                    + ", a majority, are empty or damaged, or were restored, and what only they knew is lost");
        }
        List<Integer> strangers =
                survey.silent().stream().filter(everyone.answers()::containsKey).toList();
        return "waiting for " + controllers(survey.silent())
                + (strangers.isEmpty() ? "" : " (another cluster's disk is in " + controllers(strangers) + ")")
                + ": this disk may be out of date, so " + survey.majority()
                + " other controllers must vouch for what was committed. Start those that are down, with an empty disk if theirs is lost";
    }

    private static String forOperator(String what) {
        return what + ". Give the controllers their latest disks, or else " + Quorum.ASK_OPERATOR;
    }

    private static String controllers(List<Integer> ids) {
        return (ids.size() == 1 ? "controller " : "controllers ")
                + ids.stream().map(String::valueOf).collect(Collectors.joining(", "));
    }
}
