package quire.quorum.transport;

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
import org.apache.ratis.util.Timestamp;
import quire.quorum.QuorumConfig;
import quire.quorum.gate.ReplyStamps;
import quire.quorum.gate.VoteGate;
import quire.quorum.gate.VoteGateDriver;
import quire.quorum.ratis.LocalLog;
import quire.quorum.ratis.RatisSettings;

/** Carries Ratis's requests to the other voters, and keeps it from standing before the gate allows. */
public final class OutboundRpc implements RaftServerRpc {
    private final QuorumConfig config;
    private final VoterLinks links;
    private final VoteGateDriver gateDriver;
    private final ElectionTimeout timeout;
    private final AtomicLong votesSought = new AtomicLong();
    private long electionTerm;
    private ReplyStamps.Round election;

    public OutboundRpc(QuorumConfig config, VoterLinks links, VoteGateDriver gateDriver, ElectionTimeout timeout) {
        this.timeout = timeout;
        this.config = config;
        this.links = links;
        this.gateDriver = gateDriver;
        election = gateDriver.stamps().beginRound();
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

    public long votesSought() {
        return votesSought.get();
    }

    /** Returns an ANSWER or BUSY. */
    public QuorumFrame call(QuorumFrame.Kind kind, RaftRpcRequestProto header, MessageLite request) throws IOException {
        return call(kind, header, request, 0);
    }

    private QuorumFrame call(QuorumFrame.Kind kind, RaftRpcRequestProto header, MessageLite request, int diskMillis)
            throws IOException {
        int voter = RatisSettings.voterId(RaftPeerId.valueOf(header.getReplyId()));
        QuorumFrame reply = links.call(gateDriver.request(kind, voter, request.toByteArray()), diskMillis);
        if (reply.kind() == QuorumFrame.Kind.REFUSED) {
            throw new IOException("Controller " + voter + " is not ready");
        }
        gateDriver.stamps().saw(voter, reply.token());
        return reply;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        votesSought.incrementAndGet();
        VoteGate gate = gateDriver.gate();
        if (!gate.mayVoteFor(termSought(request), LocalLog.of(request.getCandidateLastEntry()))) {
            return denial(request, gate.termFloor());
        }
        gateDriver.termMark().cover(request.getCandidateTerm());
        ReplyStamps.Round round = request.getPreVote() ? null : roundFor(request.getCandidateTerm());
        Timestamp asked = Timestamp.currentTime();
        QuorumFrame reply = call(
                QuorumFrame.Kind.VOTE,
                request.getServerRequest(),
                request,
                request.getPreVote() ? 0 : ElectionTimeout.LONGEST_EXTRA_MILLIS);
        RequestVoteReplyProto vote = RequestVoteReplyProto.parseFrom(reply.body());
        if (!request.getPreVote()) {
            timeout.onVoteReceived(asked.elapsedTimeMs());
        } else if (vote.getServerReply().getSuccess()) {
            timeout.beginElection();
        }
        return round == null || round.counts(reply.from(), reply.token()) ? vote : denial(request, vote.getTerm());
    }

    private synchronized ReplyStamps.Round roundFor(long term) throws IOException {
        if (term < electionTerm) {
            throw new IOException("The election for term " + term + " is over");
        }
        if (term > electionTerm) {
            electionTerm = term;
            election = gateDriver.stamps().beginRound();
        }
        return election;
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(call(QuorumFrame.Kind.STAND, request.getServerRequest(), request)
                .body());
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        QuorumFrame reply = call(QuorumFrame.Kind.SNAPSHOT, request.getServerRequest(), request);
        if (reply.kind() == QuorumFrame.Kind.BUSY) {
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
