package quire.quorum.gate;

import java.util.Map;
import java.util.stream.Collectors;
import quire.quorum.disk.DiskState;

/**
 * Decides which cluster a voter belongs to.
 *
 * <p>Only the voter with the lowest id ever invents a cluster id, only when every disk is new and no node of an existing cluster has called
 * or else on an operator's word, and it saves the id before telling anyone. The others copy it. So a crash at any step leaves either no id or one.
 */
final class Founding {
    sealed interface Verdict {}

    record Stay() implements Verdict {}

    record Found() implements Verdict {}

    record Join(long clusterId) implements Verdict {}

    /** This voter's disk is from another cluster than the majority's. */
    record Leave(long theirClusterId) implements Verdict {}

    /** No voter knows of a cluster, but some node belongs to one. So this disk isn't new: it has lost that. */
    record Bereft() implements Verdict {}

    private Founding() {}

    /** As {@link #decide(Report, Survey)}, unless the callers show that founding would make a second cluster. */
    static Verdict decide(VoterReport own, VoterSurvey survey, KnownClusterMembers members) {
        Verdict verdict = decide(own, survey);
        if (own.clusterId() != VoterReport.NO_CLUSTER || verdict instanceof Join) {
            return verdict;
        }
        if (members.isEmpty()) {
            return members.hadTime() ? verdict : new Stay();
        }
        // Two quorums with one id would take each other's nodes, so the callers' id is taken only if an operator gives
        // it.
        return verdict instanceof Found && survey.excuses(own) ? verdict : new Bereft();
    }

    static Verdict decide(VoterReport own, VoterSurvey survey) {
        if (own.stage() != VoteGate.Stage.WAITING) {
            return new Stay(); // It has already met a majority of its own cluster.
        }
        Map<Long, Long> votersByCluster = survey.answers().values().stream()
                .filter(answer -> answer.clusterId() != VoterReport.NO_CLUSTER)
                .collect(Collectors.groupingBy(VoterReport::clusterId, Collectors.counting()));
        boolean homeless = own.clusterId() == VoterReport.NO_CLUSTER;
        for (var cluster : votersByCluster.entrySet()) {
            if (cluster.getValue() >= survey.majority() && cluster.getKey() != own.clusterId()) {
                return homeless ? new Join(cluster.getKey()) : new Leave(cluster.getKey());
            }
        }
        // A minority's id may be a stray disk's, so it is taken only when nobody could contradict it.
        if (homeless && votersByCluster.size() == 1 && (survey.allAnswered() || survey.excuses(own))) {
            return new Join(votersByCluster.keySet().iterator().next());
        }
        boolean allNew = own.disk() == DiskState.NEW
                && survey.countWith(DiskState.NEW) == survey.others().size();
        boolean mayFound = allNew || (survey.allAnswered() && survey.excuses(own));
        boolean lowest = survey.others().stream().allMatch(other -> survey.self() < other);
        return homeless && votersByCluster.isEmpty() && mayFound && lowest ? new Found() : new Stay();
    }
}
