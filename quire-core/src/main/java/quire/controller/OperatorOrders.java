package quire.controller;

import java.util.List;
import java.util.function.Consumer;
import quire.controller.commit.PendingCommit;
import quire.controller.election.LeaderElector;
import quire.controller.health.HealthTable;
import quire.controller.move.PartitionMover;
import quire.controller.recovery.HistoryGuard;
import quire.controller.recovery.PieceAuditor;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Move;
import quire.model.metadata.NodeInfo;

/** Carries out the operators' commands that need more than one part of the controller. */
record OperatorOrders(
        PartitionMover mover,
        Consumer<List<Move>> onMoves,
        LeaderElector elector,
        HealthTable health,
        HistoryGuard history,
        PieceAuditor auditor) {
    AdminResult move(AdminCommand.MovePartitions command) {
        AdminResult verdict = mover.checkTarget(command.journal());
        if (verdict.isOk()) {
            verdict = mover.checkSources(command.moves());
        }
        if (verdict.isOk()) {
            mover.request(command.moves());
            onMoves.accept(command.moves());
        }
        return verdict;
    }

    AdminResult resetCapacity(int id, PendingCommit pending) {
        if (!(pending.topology().node(id) instanceof NodeInfo node)) {
            return AdminResult.refused(AdminResult.Code.NOT_FOUND, "there is no node " + id);
        }
        if (node.condition().isSlowReplica()) {
            return AdminResult.refused(
                    AdminResult.Code.INVALID,
                    "node " + id + " is demoted, since it " + node.condition().phrase() + "; mend that first");
        }
        pending.put(health.resetCapacity(node));
        return AdminResult.OK;
    }

    AdminResult takeWord(AdminCommand.AboutDisks word, PendingCommit pending) {
        return switch (word) {
            case AdminCommand.DeclareLost(int node) -> elector.declareLost(node, pending);
            case AdminCommand.TrustCopies _ -> elector.trustCopies(pending);
        };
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
