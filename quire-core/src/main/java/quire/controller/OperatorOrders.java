package quire.controller;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import quire.controller.admin.AdminCommandExecutor;
import quire.controller.admin.AdminQueue;
import quire.controller.admin.RecentSubjects;
import quire.controller.admin.TopicNameGuard;
import quire.controller.commit.PendingCommit;
import quire.controller.commit.Quorum;
import quire.controller.election.JournalRequestQueue;
import quire.controller.election.LeaderElector;
import quire.controller.election.ReportedFloors;
import quire.controller.health.HealthTable;
import quire.controller.membership.DuplicateIdDetector;
import quire.controller.membership.FailureDetector;
import quire.controller.membership.NodeRegistrar;
import quire.controller.membership.ReachCheck;
import quire.controller.membership.VersionRules;
import quire.controller.membership.VoterKeeper;
import quire.controller.move.PartitionMover;
import quire.controller.placement.JournalPool;
import quire.controller.placement.ReassignmentPlanner;
import quire.controller.policy.MovePolicy;
import quire.controller.recovery.CatalogRescue;
import quire.controller.recovery.HistoryGuard;
import quire.controller.recovery.IdFloors;
import quire.controller.recovery.NodeHello;
import quire.controller.recovery.PieceAuditor;
import quire.controller.recovery.RestoreEditor;
import quire.feature.moves.protocol.MoveMessage;
import quire.model.Network;
import quire.model.Ticks;
import quire.model.ToController;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.protocol.ControlMessage;
import quire.protocol.ControlMessage.AboutJournal;
import quire.protocol.ControlMessage.AdminReply;
import quire.protocol.ControlMessage.AdminRequest;
import quire.protocol.ControlMessage.Ping;
import quire.protocol.ControlMessage.Pong;
import quire.protocol.ControlMessage.Yield;

/** Carries out the operators' commands that need more than one part of the controller. */
record OperatorOrders(PartitionMover mover, MovePolicy policy, LeaderElector elector, HistoryGuard history, PieceAuditor auditor) {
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
