package quire.quorum;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The other voters' latest answers to questions asked since this voter started. Immutable.
 *
 * @param answers by voter; one that has since gone silent has none
 * @param tried the voters that have answered or failed to, at least once
 */
record Survey(int self, List<Integer> others, Map<Integer, Report> answers, Set<Integer> tried) {
    static Survey begin(int self, List<Integer> others) {
        return new Survey(self, others, Map.of(), Set.of());
    }

    /** @param answer null if the voter gave none */
    Survey with(int voter, @Nullable Report answer) {
        Map<Integer, Report> nextAnswers = new TreeMap<>(answers);
        nextAnswers.compute(voter, (id, earlier) -> answer);
        Set<Integer> nextTried = new HashSet<>(tried);
        nextTried.add(voter);
        return new Survey(self, others, nextAnswers, nextTried);
    }

    /** Leaves out the voters whose disks belong to some other cluster. */
    Survey within(long clusterId) {
        Map<Integer, Report> ours = new TreeMap<>(answers);
        ours.values().removeIf(answer -> answer.clusterId() != clusterId && answer.clusterId() != Report.NO_CLUSTER);
        return new Survey(self, others, ours, tried);
    }

    /**
     * Leaves out those that may be another cluster's voters, at addresses that were once ours. Where either side has no
     * cluster, ids can't tell. It then takes a voter that calls this one too, or a majority that are of one cluster.
     *
     * @param strangers the voters that don't find this one where they look for it
     */
    Survey without(Set<Integer> strangers, long ownClusterId) {
        List<Long> clusters = answers.values().stream().map(Report::clusterId).toList();
        Map<Integer, Report> ours = new TreeMap<>(answers);
        ours.entrySet().removeIf(answer -> {
            long theirs = answer.getValue().clusterId();
            boolean isVouchedFor = theirs != Report.NO_CLUSTER
                    && (ownClusterId != Report.NO_CLUSTER || Collections.frequency(clusters, theirs) >= majority());
            return strangers.contains(answer.getKey()) && !isVouchedFor;
        });
        return new Survey(self, others, ours, tried);
    }

    int majority() {
        return (others.size() + 1) / 2 + 1;
    }

    boolean allTried() {
        return tried.size() == others.size();
    }

    boolean allAnswered() {
        return answers.size() == others.size();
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

    /** Whether the operator has accepted loss for this start of this voter, here or on another. */
    boolean excuses(Report own) {
        return own.excusedBoots().contains(own.boot())
                || answers.values().stream()
                        .anyMatch(answer -> answer.excusedBoots().contains(own.boot()));
    }
}
