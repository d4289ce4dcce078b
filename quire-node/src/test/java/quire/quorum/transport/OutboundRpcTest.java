package quire.quorum.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.quorum.QuorumConfig;
import quire.quorum.Voters;
import quire.quorum.disk.DiskState;
import quire.quorum.disk.LogEnd;
import quire.quorum.disk.VoterDisk;
import quire.quorum.gate.KnownClusterMembers;
import quire.quorum.gate.ReplyStamps;
import quire.quorum.gate.VoteGate;
import quire.quorum.gate.VoteGateDriver;
import quire.quorum.gate.VoterReport;
import quire.quorum.ratis.RatisSettings;

class OutboundRpcTest {
    @TempDir
    Path root;

    /** Voter 3 may have voted in this election and forgotten it, so voter 2's later vote must not complete a majority. */
    @Test
    void aVoteDoesNotCountIfARestartedVoterSurveyedItsSenderDuringTheElection() throws IOException {
        Voters voters = new Voters(root, 3);
        QuorumConfig config = voters.config(1, OptionalLong.empty());
        VoteGateDriver candidate = openGate(config);
        ReplyStamps second = new ReplyStamps(new Random(1)::nextLong);
        candidate.stamps().saw(2, second.own());
        try (QuorumPort port = new QuorumPort(voters.config(2, OptionalLong.empty()), _ -> List.of());
                VoterLinks links = new VoterLinks(config, (_, _) -> {})) {
            port.serve(grantingEveryVote(second));
            OutboundRpc outbound = new OutboundRpc(config, links, candidate, new ElectionTimeout());
            assertThat(winsSecondsVote(outbound, 1)).isTrue();

            second.surveyedBy(3, 12345);

            assertThat(winsSecondsVote(outbound, 1)).isFalse();
            assertThat(winsSecondsVote(outbound, 2)).as("in a fresh election").isTrue();
        }
    }

    private static VoteGateDriver openGate(QuorumConfig config) throws IOException {
        VoteGateDriver gateDriver =
                new VoteGateDriver(config, VoterDisk.prepare(config, false).inCluster(7));
        VoterReport open = new VoterReport(
                7,
                0,
                DiskState.NEW,
                VoteGate.Stage.OPEN,
                0,
                LogEnd.NONE,
                VoterReport.NO_LEADER,
                Set.of(),
                KnownClusterMembers.NONE);
        gateDriver.heard(2, open);
        gateDriver.heard(3, open);
        gateDriver.review(gateDriver.report(0, LogEnd.NONE, VoterReport.NO_LEADER), LogEnd.NONE);
        return gateDriver;
    }

    private static boolean winsSecondsVote(OutboundRpc outbound, long term) throws IOException {
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setReplyId(RatisSettings.peerId(2).toByteString()))
                .setCandidateTerm(term)
                .build();
        return outbound.requestVote(request).getServerReply().getSuccess();
    }

    private static QuorumPort.Handler grantingEveryVote(ReplyStamps stamps) {
        byte[] yes = RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(true))
                .build()
                .toByteArray();
        return new QuorumPort.Handler() {
            @Override
            public QuorumFrame answer(QuorumFrame request) {
                return new QuorumFrame(
                        QuorumFrame.Kind.ANSWER,
                        request.to(),
                        request.from(),
                        7,
                        request.rosterId(),
                        stamps.own(),
                        yes);
            }

            @Override
            public void hungUp(int voter) {}
        };
    }
}
