package quire.quorum.ratis;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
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
import quire.quorum.FailureListener;
import quire.quorum.QuorumConfig;
import quire.quorum.QuorumStatus;
import quire.quorum.disk.LogEnd;
import quire.quorum.disk.Snapshots;
import quire.quorum.disk.StoredLog;
import quire.quorum.disk.VoterScrub;
import quire.quorum.gate.CandidateChooser;
import quire.quorum.gate.VoteGate;
import quire.quorum.gate.VoteGateDriver;
import quire.quorum.gate.VoterPoller;
import quire.quorum.gate.VoterReport;
import quire.quorum.gate.VoterSurvey;
import quire.quorum.gate.Voucher;
import quire.quorum.gate.VoucherExchange;
import quire.quorum.gate.WaitingReason;
import quire.quorum.transport.ElectionTimeout;
import quire.quorum.transport.InboundRpc;
import quire.quorum.transport.OutboundRpc;
import quire.quorum.transport.QuorumFrame;
import quire.quorum.transport.VoterLinks;

/** One start of a voter: a Ratis server behind a gate that begins closed. */
public final class VoterRun implements AutoCloseable {

    private static final long CLOSE_POLL_NANOS = 1_000_000;

    private final int nodeId;
    private final FailureListener failures;
    private final VoteGateDriver gateDriver;
    private final OutboundRpc outbound;
    private final ListenerMachine machine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final LocalLog log;
    private final InboundRpc inbound;
    private final Map<Integer, VoterPoller> surveyors;
    private final VoterScrub scrub;
    private volatile VoterReport lastReport;
    private final ElectionTimeout timeout = new ElectionTimeout();
    private final ElectionWatchdog watchdog = new ElectionWatchdog(System.nanoTime());

    /** @param onNews runs when {@link #tend} may have something to do */
    public VoterRun(
            QuorumConfig config,
            VoteGateDriver gateDriver,
            VoterLinks links,
            SerialListener listener,
            FailureListener failures,
            Runnable onNews)
            throws IOException {
        this.failures = failures;
        nodeId = config.nodeId();
        scrub = new VoterScrub(config.directory(), config.scrubInterval());
        this.gateDriver = gateDriver;
        outbound = new OutboundRpc(config, links, gateDriver, timeout);
        machine = new ListenerMachine(listener, config.directory(), gateDriver, failures);
        surveyors = config.others().stream()
                .collect(Collectors.toMap(
                        QuorumConfig.Voter::id, voter -> new VoterPoller(voter.id(), links, gateDriver)));
        server = RatisSettings.build(config, machine, new Transport());
        try {
            server.start();
            division = server.getDivision(RatisSettings.GROUP);
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
        log = new LocalLog(division);
        inbound = new InboundRpc(division, gateDriver, failures, timeout);
        timeout.govern(division);
        lastReport = report();
        for (VoterPoller poller : surveyors.values()) {
            poller.start(() -> {
                onNews.run();
                return gateDriver.gate().stage() == VoteGate.Stage.OPEN && livingLeader() != VoterReport.NO_LEADER;
            });
        }
    }

    public QuorumFrame answer(QuorumFrame request) {
        VoterPoller poller = surveyors.get(request.from());
        // Without answers it passes no gate, so voters with different rosters never found a cluster or vote together.
        if (request.to() != nodeId || poller == null || request.rosterId() != gateDriver.rosterId()) {
            return request.refusal();
        }
        if (request.kind() == QuorumFrame.Kind.VOUCHER) {
            return VoucherExchange.answer(request, gateDriver);
        }
        if (request.kind() != QuorumFrame.Kind.SURVEY) {
            return inbound.answer(request);
        }

        // Another cluster's voter counts nothing of ours, and mustn't pass for a new start of its namesake each time.
        boolean isForeign = request.clusterId() != VoterReport.NO_CLUSTER
                && clusterId() != VoterReport.NO_CLUSTER
                && request.clusterId() != clusterId();
        if (!isForeign && gateDriver.stamps().surveyedBy(request.from(), request.token())) {
            hurry();
        }
        Voucher held = isForeign ? Voucher.NONE : gateDriver.vouchers().showTo(request.from(), request.token());
        var answer = new VoterPoller.Answer(report().with(held), poller.hasFound(request.token()));
        return gateDriver.reply(QuorumFrame.Kind.ANSWER, request.from(), answer.encode());
    }

    public VoteGateDriver gateDriver() {
        return gateDriver;
    }

    public VoterReport lastReport() {
        return lastReport;
    }

    public LogEnd flushed() {
        return log.flushed();
    }

    public long clusterId() {
        return gateDriver.clusterId();
    }

    /** Another voter has come or gone. */
    public void hurry() {
        surveyors.values().forEach(VoterPoller::hurry);
    }

    public boolean acceptLoss(long takeOver) {
        boolean isAccepted = gateDriver.acceptLoss(takeOver);
        hurry();
        return isAccepted;
    }

    public boolean mayVote(int other) {
        VoterReport answer = gateDriver.survey().answers().get(other);
        return answer != null && answer.stage() == VoteGate.Stage.OPEN;
    }

    /** Acts on what has been heard. Called by one thread, a few times a second. */
    public void tend() throws IOException {
        if (!division.getInfo().isAlive()) {
            throw new IOException("Ratis has stopped");
        }
        VoterReport own = report();
        while (gateDriver.review(own, log.flushed())) {
            own = report();
        }
        lastReport = own;
        if (livingLeader() != VoterReport.NO_LEADER
                && own.logEnd().term() == division.getInfo().getCurrentTerm()) {
            timeout.onLeaderKnown();
        }
        if (CandidateChooser.shouldStand(own, gateDriver.survey())) {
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

    public StoredLog storedLog(Snapshots snapshots) throws IOException {
        return StoredLog.read(snapshots, division.getRaftLog());
    }

    public boolean hasDamagedFiles() {
        return scrub.foundDamage();
    }

    /** Ratis agrees only while its last entry is from its current term, so this happens once for each lost leader. */
    private void stand(VoterReport own) throws IOException {
        long term = division.getInfo().getCurrentTerm();
        if (!division.getInfo().isFollower() || own.logEnd().term() != term) {
            return;
        }
        RaftPeerId leader = division.getInfo().getLeaderId();
        var request = StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId((leader != null ? leader : division.getId()).toByteString())
                        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RatisSettings.GROUP.toByteString())))
                .setLeaderLastEntry(TermIndexProto.newBuilder().setTerm(term))
                .build();
        timeout.stand(() -> server.startLeaderElection(request));
    }

    public QuorumStatus status() {
        VoterReport own = lastReport;
        VoterSurvey survey = gateDriver.survey();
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
                WaitingReason.of(own, survey, gateDriver.members()),
                livingLeader(),
                division.getInfo().getCurrentTerm(),
                division.getRaftLog().getLastCommittedIndex(),
                Map.copyOf(logEnds),
                Set.copyOf(hears));
    }

    private VoterReport report() {
        return gateDriver.report(division.getInfo().getCurrentTerm(), log.end(), livingLeader());
    }

    private int livingLeader() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        if (leader == null) {
            return VoterReport.NO_LEADER;
        }
        int id = RatisSettings.voterId(leader);
        VoterPoller poller = surveyors.get(id);
        return poller != null && poller.isGone() ? VoterReport.NO_LEADER : id;
    }

    /** Returns once nothing touches the files any more. */
    @Override
    public void close() throws IOException {
        surveyors.values().forEach(VoterPoller::close);
        machine.endLeadership();
        inbound.close();
        // Ratis closes without its lock, so a commit or a change of role could go on after the log had closed.
        // The lock is held only for the first part, since the rest waits for threads that may need it.
        synchronized (division) {
            Thread.ofPlatform().daemon().name("quorum-close").start(division::close);
            await(() -> machine.hasStopped() || isClosed());
        }
        await(this::isClosed);
        server.close();
    }

    private boolean isClosed() {
        return division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSED;
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            LockSupport.parkNanos(CLOSE_POLL_NANOS);
        }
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
                leadership = new QuorumLeadership(leader, state, gateDriver.stamps());
                machine.elected(leadership);
            }
            VoterFeed feed = new VoterFeed(leadership, follower, outbound, failures);
            leadership.add(feed);
            return feed;
        }

        @Override
        public RpcType getRpcType() {
            return outbound.getRpcType();
        }
    }
}
