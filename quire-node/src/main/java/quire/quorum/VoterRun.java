package quire.quorum;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.LifeCycle;

/** One start of a voter: a Ratis server behind a gate that begins closed. */
final class VoterRun implements AutoCloseable {

    private static final long CLOSE_POLL_NANOS = 10_000_000;

    private final int nodeId;
    private final Trouble trouble;
    private final Gatekeeper keeper;
    private final Outbound outbound;
    private final ListenerMachine machine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final LocalLog log;
    private final Inbound inbound;
    private final Map<Integer, Surveyor> surveyors;
    private final VoterScrub scrub;
    private volatile Report lastReport;
    private final ElectionWatchdog watchdog = new ElectionWatchdog(System.nanoTime());

    /** @param onNews runs when {@link #tend} may have something to do */
    VoterRun(
            QuorumConfig config,
            Identity identity,
            Supplier<Callers> callers,
            Links links,
            SerialListener listener,
            Trouble trouble,
            Runnable onNews)
            throws IOException {
        this.trouble = trouble;
        nodeId = config.nodeId();
        scrub = new VoterScrub(config.directory(), config.scrubInterval());
        keeper = new Gatekeeper(config, identity, callers);
        outbound = new Outbound(config, links, keeper);
        machine = new ListenerMachine(listener, config.directory(), keeper, trouble);
        surveyors = config.others().stream()
                .collect(Collectors.toMap(QuorumConfig.Voter::id, voter -> new Surveyor(voter.id(), links, keeper)));
        server = RatisSettings.build(config, machine, new Transport());
        try {
            server.start();
            division = server.getDivision(RatisSettings.GROUP);
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
        log = new LocalLog(division);
        inbound = new Inbound(division, keeper, trouble);
        lastReport = report();
        for (Surveyor surveyor : surveyors.values()) {
            surveyor.start(() -> {
                onNews.run();
                return keeper.gate().stage() == VoteGate.Stage.OPEN && livingLeader() != Report.NO_LEADER;
            });
        }
    }

    Frame answer(Frame request) {
        Surveyor surveyor = surveyors.get(request.from());
        if (request.to() != nodeId || surveyor == null) {
            return request.refusal();
        }
        if (request.kind() != Frame.Kind.SURVEY) {
            return inbound.answer(request);
        }
        // Without answers it passes no gate, so voters with different lists never found a cluster or vote together.
        if (keeper.founders().contradict(Founders.decode(request.body()))) {
            return request.refusal();
        }
        // Another cluster's voter counts nothing of ours, and mustn't pass for a new start of its namesake each time.
        boolean isForeign = request.clusterId() != Report.NO_CLUSTER
                && clusterId() != Report.NO_CLUSTER
                && request.clusterId() != clusterId();
        if (!isForeign && keeper.stamps().surveyedBy(request.from(), request.token())) {
            hurry();
        }
        var answer = new Surveyor.Answer(report(), surveyor.hasFound(request.token()));
        return keeper.reply(Frame.Kind.ANSWER, request.from(), answer.encode());
    }

    long clusterId() {
        return keeper.clusterId();
    }

    /** Another voter has come or gone. */
    void hurry() {
        surveyors.values().forEach(Surveyor::hurry);
    }

    void acceptLoss() {
        keeper.acceptLoss();
        hurry();
    }

    boolean mayVote(int other) {
        Report answer = keeper.survey().answers().get(other);
        return answer != null && answer.stage() == VoteGate.Stage.OPEN;
    }

    /** Acts on what has been heard. Called by one thread, a few times a second. */
    void tend() throws IOException {
        if (!division.getInfo().isAlive()) {
            throw new IOException("Ratis has stopped");
        }
        Report own = report();
        while (keeper.review(own, log.flushed())) {
            own = report();
        }
        lastReport = own;
        if (Succession.shouldStand(own, keeper.survey())) {
            stand(own);
        }
        if (watchdog.isStuck(division.getInfo().isCandidate(), outbound.votesSought(), System.nanoTime())) {
            throw new IOException("its election has stalled");
        }
        if (own.stage() == VoteGate.Stage.OPEN) {
            scrub.tend(log::flushed);
        }
        // Mending takes a new start, which can't vote at first. Meanwhile a voter with bad files beats none.
        if (scrub.foundDamage() && surveyors.keySet().stream().allMatch(this::mayVote)) {
            throw new IOException("its files are damaged");
        }
    }

    StoredLog storedLog(Snapshots snapshots) throws IOException {
        return StoredLog.read(snapshots, division.getRaftLog());
    }

    boolean hasDamagedFiles() {
        return scrub.foundDamage();
    }

    /** Ratis agrees only while its last entry is from its current term, so this happens once for each lost leader. */
    private void stand(Report own) throws IOException {
        long term = division.getInfo().getCurrentTerm();
        if (!division.getInfo().isFollower() || own.logEnd().term() != term) {
            return;
        }
        RaftPeerId leader = division.getInfo().getLeaderId();
        server.startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId((leader != null ? leader : division.getId()).toByteString())
                        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RatisSettings.GROUP.toByteString())))
                .setLeaderLastEntry(TermIndexProto.newBuilder().setTerm(term))
                .build());
    }

    QuorumStatus status() {
        Report own = lastReport;
        Survey survey = keeper.survey();
        Map<Integer, Long> logEnds = new HashMap<>();
        survey.within(own.clusterId())
                .answers()
                .forEach((voter, answer) -> logEnds.put(voter, answer.logEnd().index() + 1));
        Set<Integer> hears = new HashSet<>(logEnds.keySet());
        if (machine.leadership() instanceof QuorumLeadership leadership && !leadership.hasEnded()) {
            hears.removeIf(voter -> !leadership.isFollowedBy(voter));
        }
        logEnds.put(nodeId, own.logEnd().index() + 1);
        return new QuorumStatus(
                own.stage() == VoteGate.Stage.OPEN,
                WaitingReason.of(own, survey, keeper.callers()),
                livingLeader(),
                division.getInfo().getCurrentTerm(),
                division.getRaftLog().getLastCommittedIndex(),
                Map.copyOf(logEnds),
                Set.copyOf(hears));
    }

    private Report report() {
        return keeper.report(division.getInfo().getCurrentTerm(), log.end(), livingLeader());
    }

    private int livingLeader() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        if (leader == null) {
            return Report.NO_LEADER;
        }
        int id = RatisSettings.voterId(leader);
        Surveyor surveyor = surveyors.get(id);
        return surveyor != null && surveyor.isGone() ? Report.NO_LEADER : id;
    }

    /** Returns once nothing touches the files any more. */
    @Override
    public void close() throws IOException {
        surveyors.values().forEach(Surveyor::close);
        machine.endLeadership();
        inbound.close();
        division.close();
        while (division.getInfo().getLifeCycleState() != LifeCycle.State.CLOSED) {
            LockSupport.parkNanos(CLOSE_POLL_NANOS); // Ratis had begun closing it on another thread.
        }
        server.close();
    }

    private final class Transport implements ServerFactory {
        @Override
        public RaftServerRpc newRaftServerRpc(RaftServer unused) {
            return outbound;
        }

        @Override
        public LogAppender newLogAppender(RaftServer.Division leader, LeaderState state, FollowerInfo follower) {
            QuorumLeadership leadership = machine.leadership();
            if (leadership == null || leadership.state() != state) {
                leadership = new QuorumLeadership(leader, state, keeper.stamps());
                machine.elected(leadership);
            }
            VoterFeed feed = new VoterFeed(leadership, follower, outbound, trouble);
            leadership.add(feed);
            return feed;
        }

        @Override
        public RpcType getRpcType() {
            return outbound.getRpcType();
        }
    }
}
