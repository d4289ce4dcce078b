package quire.controller;

import quire.controller.commit.PendingCommit;
import quire.controller.election.LeaderElector;
import quire.controller.move.PartitionMover;
import quire.controller.policy.MovePolicy;
import quire.controller.recovery.HistoryGuard;
import quire.controller.recovery.PieceAuditor;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;

/** Carries out the operators' commands that need more than one part of the controller. */
record OperatorOrders(
        PartitionMover mover, MovePolicy policy, LeaderElector elector, HistoryGuard history, PieceAuditor auditor) {
    AdminResult move(AdminCommand.MovePartitions command) {
        AdminResult verdict = mover.checkTarget(command.journal());
        if (verdict.isOk()) {
            verdict = mover.checkSources(command.moves());
        }
        if (verdict.isOk()) {
            mover.request(command.moves());
            policy.keepFromHome(command.moves());
        }
        return verdict;
    }

    AdminResult acceptLoss(int journal, PendingCommit pending) {
        AdminResult result =
                journal == AdminCommand.AcceptLoss.OF_PIECES ? AdminResult.OK : elector.acceptLoss(journal, pending);
        if (result.isOk()) {
            history.recordLoss(journal, pending);
            auditor.restart(pending);
        }
        return result;
    }
}
