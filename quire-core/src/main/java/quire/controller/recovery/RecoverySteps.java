package quire.controller.recovery;

import quire.controller.commit.PendingCommit;
import quire.controller.commit.Quorum;
import quire.model.metadata.ClusterState;

/** The order in which a controller deals with lost metadata, before it may decide anything else. */
public record RecoverySteps(ClusterState state, Quorum quorum, HistoryGuard history, CatalogRescue rescue) {
    public enum Step {
        /** Nothing stands in the way of other decisions. */
        NONE,
        WAIT,
        /** The pending changes, and no others. */
        COMMIT,
        /** Nodes know more than the state, so halt, unless this controller has been deposed. */
        HALT
    }

    /** Only between commits. */
    public Step next(PendingCommit pending) {
        rescue.takeAnswers(history.isEraDue());
        if (history.isEraDue()) {
            if (!rescue.hasHeard(history.objections())) {
                return Step.WAIT;
            }
            // Once the era has begun, no node objects any more, so a successor would never ask for the rest.
            if (rescue.fitsOneCommit()) {
                history.beginEra(pending, rescue.recalled());
            } else if (!history.hasBegunTenure()) {
                pending.add(history.beginTenure());
            }
            rescue.amend(pending);
            return Step.COMMIT;
        }
        if (history.awaitsLaterTerm()) {
            quorum.skipTo(state.lineage().era().term());
            return Step.WAIT;
        }
        if (rescue.amendLate(pending)) {
            if (!history.hasBegunTenure()) {
                pending.add(history.beginTenure());
            }
            return Step.COMMIT;
        }
        if (history.objections().isEmpty()) {
            return Step.NONE;
        }
        return history.haltedFor().isEmpty() ? Step.HALT : Step.WAIT;
    }
}
