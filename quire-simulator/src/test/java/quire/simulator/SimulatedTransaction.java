package quire.simulator;

import java.util.Optional;
import quire.broker.RetryContext;

/** One transaction as its producer sees it. All that anybody learns of its outcome, in any partition, must agree. */
public final class SimulatedTransaction {
    final RetryContext.Transaction claim;
    final long beganAt;
    boolean wasAskedToCommit;

    private final SimulatedCluster cluster;
    private final String name;
    private Optional<Boolean> toldToProducer = Optional.empty();
    private Optional<Boolean> firstMarker = Optional.empty();

    SimulatedTransaction(SimulatedCluster cluster, RetryContext.Transaction claim, String name) {
        this.cluster = cluster;
        this.claim = claim;
        this.name = name;
        this.beganAt = cluster.world.now();
    }

    /** If not, no record of it may ever be shown, whatever has been lost. */
    boolean mayHaveCommitted() {
        return wasAskedToCommit && toldToProducer.orElse(true);
    }

    /** Whether its producer was told that it has committed. */
    boolean wasConfirmed() {
        return toldToProducer.orElse(false);
    }

    void onEndConfirmed(boolean commits) {
        toldToProducer = Optional.of(commits);
        checkAgreement(commits);
    }

    void onMarker(boolean commits, SimulatedPartition partition) {
        if (commits && !mayHaveCommitted()) {
            throw cluster.world.violation("%s is committed in %s, against its producer's will", this, partition);
        }
        cluster.world.reachIf(
                commits && firstMarker.isPresent(), Situation.TRANSACTION_COMMITTED_IN_SEVERAL_PARTITIONS);
        cluster.world.reachIf(!commits && wasAskedToCommit, Situation.TRANSACTION_ABORTED_DESPITE_ITS_PRODUCER);
        firstMarker = firstMarker.or(() -> Optional.of(commits));
        checkAgreement(commits);
    }

    private void checkAgreement(boolean commits) {
        if ((toldToProducer.orElse(commits) != commits || firstMarker.orElse(commits) != commits)
                && cluster.coordinators.keepsPromisesFor(claim.id())) {
            throw cluster.world.violation(
                    "%s is torn: whether it commits is %s, but its producer heard %s, and its first marker says %s",
                    this, commits, toldToProducer, firstMarker);
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
