package quire.controller;

import java.util.function.Consumer;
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

/** Puts one term's decisions to the quorum, and tells the nodes of those that it commits. */
final class CommitWriter {
    private final ClusterState state;
    private final Quorum quorum;
    private final Network network;
    private final Executor thread;
    private byte[] lastCommitted = new byte[0];

    CommitWriter(ClusterState state, Quorum quorum, Network network, Executor thread) {
        this.state = state;
        this.quorum = quorum;
        this.network = network;
        this.thread = thread;
    }

    void committed(byte[] encoded, ChangeSet set) {
        lastCommitted = encoded;
        CommitBroadcast.send(set, encoded, state.topology(), network);
    }

    /** @param onEnd told whether the changes took effect, in which case the replies have been sent */
    void commit(List<Change> changes, List<AdminQueue.PendingReply> replies, Consumer<Boolean> onEnd) {
        long version = state.version() + (changes.isEmpty() ? 0 : 1);
        byte[] changeSet = changes.isEmpty()
                ? lastCommitted
                : new ChangeSet(version, state.lineage().latest().id(), changes).encode();
        // Even an answer that changes nothing is wrong if it comes from a deposed controller.
        var done = changes.isEmpty() ? quorum.confirmLeadership() : quorum.append(changeSet);
        done.whenCompleteAsync(
                (_, failure) -> {
                    
                    // An earlier proposal whose outcome was unknown may have taken this version instead.
                    boolean tookEffect =
                            failure == null && state.version() == version && Arrays.equals(lastCommitted, changeSet);
                    if (tookEffect) {
                        replies.forEach(reply -> network.send(
                                reply.node(), new AdminReply(reply.requestId(), version, reply.results())));
                        }
 onEnd.accept(tookEffect);
                },
                thread);
    }
}
