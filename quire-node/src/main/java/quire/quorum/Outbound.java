package quire.quorum;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Carries Ratis's requests to the other voters, and keeps it from standing before the gate allows. */
final class Outbound implements RaftServerRpc {
    private final QuorumConfig config;
    private final Links links;
    private final Gatekeeper keeper;
    private final AtomicLong votesSought = new AtomicLong();
    private long electionTerm;
    private Stamps.Round election;

    Outbound(QuorumConfig config, Links links, Gatekeeper keeper) {
        this.config = config;
        this.links = links;
        this.keeper = keeper;
        election = keeper.stamps().beginRound();
    }

    static long termSought(RequestVoteRequestProto request) {
        return request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
    }

    /** @param term lifts the candidate's own, if it is higher */
    static RequestVoteReplyProto denial(RequestVoteRequestProto request, long term) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setReplyId(request.getServerRequest().getReplyId()))
                .setTerm(term)
                .build();
    }

    long votesSought() {
        return votesSought.get();
    }

    /** Returns an ANSWER or BUSY. */
    Frame call(Frame.Kind kind, RaftRpcRequestProto header, MessageLite request) throws IOException {
        int voter = RatisSettings.voterId(RaftPeerId.valueOf(header.getReplyId()));
        Frame reply = links.call(keeper.request(kind, voter, request.toByteArray()));
        if (reply.kind() == Frame.Kind.REFUSED) {
            throw new IOException("Controller " + voter + " is not ready");
        }
        keeper.stamps().saw(voter, reply.token());
        return reply;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        votesSought.incrementAndGet();
        VoteGate gate = keeper.gate();
        if (!gate.mayVoteFor(termSought(request), LocalLog.of(request.getCandidateLastEntry()))) {
            return denial(request, gate.termFloor());
        }
        Stamps.Round round = request.getPreVote() ? null : roundFor(request.getCandidateTerm());
        Frame reply = call(Frame.Kind.VOTE, request.getServerRequest(), request);
        RequestVoteReplyProto vote = RequestVoteReplyProto.parseFrom(reply.body());
        return round == null || round.counts(reply.from(), reply.token()) ? vote : denial(request, vote.getTerm());
    }

    private synchronized Stamps.Round roundFor(long term) throws IOException {
        if (term < electionTerm) {
            throw new IOException("The election for term " + term + " is over");
        }
        if (term > electionTerm) {
            electionTerm = term;
            election = keeper.stamps().beginRound();
        }
        return election;
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                call(Frame.Kind.STAND, request.getServerRequest(), request).body());
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        Frame reply = call(Frame.Kind.SNAPSHOT, request.getServerRequest(), request);
        if (reply.kind() == Frame.Kind.BUSY) {
            throw new IOException("Controller " + reply.from() + " is busy");
        }
        return InstallSnapshotReplyProto.parseFrom(reply.body());
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("An acknowledgement needs its stamp, so VoterFeed uses call()");
    }

    @Override
    public RpcType getRpcType() {
        return new GatedRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved(
                config.self().host(), config.self().port());
    }

    // The port and the links outlive any one Ratis server, so it has no say over them.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

    @Override
    public void close() {}
}
