package quire.quorum.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.Timestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.quorum.QuorumConfig;
import quire.quorum.Voters;
import quire.quorum.disk.VoterDisk;
import quire.quorum.gate.VoteGateDriver;
import quire.quorum.transport.ElectionTimeout;
import quire.quorum.transport.OutboundRpc;
import quire.quorum.transport.VoterLinks;

class ElectionTimeoutTest {
    private static final int TWO_SLOW_FLUSHES_MILLIS = 2200;
    private static final int PATIENCE_MILLIS = 30_000;

    private final ElectionTimeout timeout = new ElectionTimeout();

    @Test
    void theElectionIsLengthenedWhileTheCandidatesOwnVoteIsStillBeingFlushed(@TempDir Path root) throws IOException {
        try (var voters = new Voters(root, 3)) {
            QuorumConfig config = voters.config(1, OptionalLong.empty());
            try (var links = new VoterLinks(config, (_, _) -> {});
                    RaftServer server = RatisSettings.build(config, new BaseStateMachine(), transport(config, links))) {
                server.start();
                RaftServer.Division ratis = server.getDivision(RatisSettings.GROUP);
                timeout.govern(ratis);

                timeout.stand(() -> {
                    Timestamp began = Timestamp.currentTime();
                    while (ratis.properties().minRpcTimeoutMs() <= TWO_SLOW_FLUSHES_MILLIS
                            && began.elapsedTimeMs() < PATIENCE_MILLIS) {
                        LockSupport.parkNanos(5_000_000);
                    }
                    assertThat(ratis.properties().minRpcTimeoutMs()).isGreaterThan(TWO_SLOW_FLUSHES_MILLIS);
                });

                timeout.onLeaderKnown();
                assertThat(ratis.properties().minRpcTimeoutMs()).isEqualTo(ElectionTimeout.MIN_MILLIS);
            }
        }
    }

    private ServerFactory transport(QuorumConfig config, VoterLinks links) throws IOException {
        var gateDriver = new VoteGateDriver(config, VoterDisk.prepare(config, false));
        var outbound = new OutboundRpc(config, links, gateDriver, timeout);
        return new ServerFactory() {
            @Override
            public RaftServerRpc newRaftServerRpc(RaftServer unused) {
                return outbound;
            }

            @Override
            public RpcType getRpcType() {
                return outbound.getRpcType();
            }
        };
    }
}
