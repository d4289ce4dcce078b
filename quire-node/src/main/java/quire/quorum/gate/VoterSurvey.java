package quire.quorum.gate;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quire.quorum.disk.DiskState;

/**
 * The other voters' latest answers to questions asked since this voter started. Immutable.
 *
 * @param answers by voter; one that has since gone silent has none
 * @param tried the voters that have answered or failed to, at least once
 * @param displaced the voters whose ids were found at other addresses, on disks that have lost their seats
 */
public record VoterSurvey(
        int self, List<Integer> others, Map<Integer, VoterReport> answers, Set<Integer> tried, Set<Integer> displaced) {
    static VoterSurvey begin(int self, List<Integer> others) {
        return new VoterSurvey(self, others, Map.of(), Set.of(), Set.of());
    }

    /** @param answer null if the voter gave none */
    VoterSurvey with(int voter, @Nullable VoterReport answer) {
        Map<Integer, VoterReport> nextAnswers = new TreeMap<>(answers);
        nextAnswers.compute(voter, (id, earlier) -> answer);
        Set<Integer> nextTried = new HashSet<>(tried);
        nextTried.add(voter);
        return new VoterSurvey(self, others, nextAnswers, nextTried, displaced);
    }

    VoterSurvey withDisplaced(int voter) {
        Set<Integer> next = new HashSet<>(displaced);
        next.add(voter);
        return new VoterSurvey(self, others, answers, tried, next);
    }

    /** Leaves out the voters whose disks belong to some other cluster. */
    public VoterSurvey within(long clusterId) {
        Map<Integer, VoterReport> ours = new TreeMap<>(answers);
        ours.values()
                .removeIf(answer -> answer.clusterId() != clusterId && answer.clusterId() != VoterReport.NO_CLUSTER);
        return new VoterSurvey(self, others, ours, tried, displaced);
    }

    /**
     * Leaves out those that may be another cluster's voters, at addresses that were once ours. Where either side has no
     * cluster, ids can't tell. It then takes a voter that calls this one too, or a majority that are of one cluster.
     *
     * @param strangers the voters that don't find this one where they look for it
     */
    VoterSurvey without(Set<Integer> strangers, long ownClusterId) {
        List<Long> clusters =
                answers.values().stream().map(VoterReport::clusterId).toList();
        Map<Integer, VoterReport> ours = new TreeMap<>(answers);
        ours.entrySet().removeIf(answer -> {
            long theirs = answer.getValue().clusterId();
            boolean isVouchedFor = theirs != VoterReport.NO_CLUSTER
                    && (ownClusterId != VoterReport.NO_CLUSTER
                            || Collections.frequency(clusters, theirs) >= majority());
            return strangers.contains(answer.getKey()) && !isVouchedFor;
        });
        return new VoterSurvey(self, others, ours, tried, displaced);
    }

    public int majority() {
        return (others.size() + 1) / 2 + 1;
    }

    boolean allTried() {
        return tried.size() == others.size();
    }

    boolean allAnswered() {
        return answers.size() == others.size();
    }

    /** One that is displaced says as much as an empty disk would at its own address: that its disk is the bad one. */
    long countAccountedFor() {
        return others.stream()
                .filter(voter -> answers.containsKey(voter) || displaced.contains(voter))
                .count();
    }

    List<Integer> silent() {
        return others.stream().filter(voter -> !answers.containsKey(voter)).toList();
    }

    long countWith(DiskState disk) {
        return answers.values().stream().filter(answer -> answer.disk() == disk).count();
    }

    /** Whether the cluster is past its founding, so that an empty disk may be one that has lost its commits. */
    boolean isUnderWay() {
        return answers.values().stream()
                .anyMatch(answer ->
                        answer.disk() != DiskState.NEW || !answer.logEnd().isEmpty());
    }

    /** Whether another voter knows that this one's disk is as it left it. See {@link HeldVouchers}. */
    boolean vouchesFor(VoterReport own) {
        var found = new Voucher(own.term(), own.logEnd());
        return others.size() == 2
                && own.disk() == DiskState.KEPT
                && answers.values().stream().anyMatch(answer -> answer.voucher().equals(found));
    }

    /** Whether the operator has accepted loss for this start of this voter, here or on another. */
    boolean excuses(VoterReport own) {
        return own.excusedBoots().contains(own.boot())
                || answers.values().stream()
                        .anyMatch(answer -> answer.excusedBoots().contains(own.boot()));
    }
}
