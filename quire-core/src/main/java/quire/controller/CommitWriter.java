package quire.controller;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import quire.controller.admin.AdminQueue;
import quire.controller.commit.Quorum;
import quire.model.Network;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.protocol.ControlMessage.AdminReply;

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
