package quire.quorum;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.Quorum;
import quire.model.WatchedFuture;
import quire.model.metadata.Address;
import quire.model.metadata.Controllers;
import quire.quorum.disk.ForeignDiskException;
import quire.quorum.disk.LogEnd;
import quire.quorum.disk.StoredLog;
import quire.quorum.disk.Succession;
import quire.quorum.disk.VoterDisk;
import quire.quorum.disk.VoterIdentity;
import quire.quorum.disk.VoterReserve;
import quire.quorum.gate.KnownClusterMembers;
import quire.quorum.gate.VoteGateDriver;
import quire.quorum.gate.VoterReport;
import quire.quorum.gate.Voucher;
import quire.quorum.gate.VoucherExchange;
import quire.quorum.ratis.Proposer;
import quire.quorum.ratis.SerialListener;
import quire.quorum.ratis.VoterRun;
import quire.quorum.roster.NodeKnowledge;
import quire.quorum.roster.Seating;
import quire.quorum.transport.QuorumFrame;
import quire.quorum.transport.QuorumPort;

/**
 * A node's part in the controller quorum. While it has a seat, its thread starts one {@link VoterRun} after another: when the disk fails one, the
 * next checks the files and passes the gate again, as if the process had restarted.
 *
 * <p>A failed append is always followed by {@code notLeading}, and no later append of that term commits without it.
 */
public final class RatisQuorum implements Quorum, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisQuorum.class);
    private static final long TEND_MILLIS = 100;
    private static final long REVIEW_MILLIS = 1000;
    private static final long RESTART_PAUSE_MILLIS = 1000;
    /** A wait that is over sooner is an ordinary start, and not worth a line in the log. */
    private static final long QUIET_WAIT_MILLIS = 3000;

    private static final Duration CLOSE_WAIT = Duration.ofMillis(1800);

    private final QuorumConfig config;
    private final QuorumPort port;
    private final Seating seating;
    private final SerialListener listener;
    private final Consumer<String> onFatal;
    private final WakeUpSignal wakeUp = new WakeUpSignal();
    private final Thread supervisor;
    private final AtomicBoolean stopping = new AtomicBoolean();
    private volatile @Nullable VoterRun running;
    private volatile String whyNotRunning = "reading the controller's log";
    private volatile boolean diverged;
    private volatile boolean leavesVoucher;
    private final AtomicReference<KnownClusterMembers> members;

    private RatisQuorum(
            QuorumConfig config,
            NodeKnowledge node,
            Listener listener,
            Consumer<String> onFatal,
            KnownClusterMembers members)
            throws IOException {
        this.members = new AtomicReference<>(members);
        this.config = config;
        this.onFatal = onFatal;
        this.seating = new Seating(config, node, () -> Optional.ofNullable(running), wakeUp::ring);
        this.port = new QuorumPort(config, seating::hostsOf);
        this.listener = new SerialListener(listener, this::fatal);
        this.supervisor = Thread.ofPlatform().daemon().name("quorum").unstarted(this::supervise);
    }

    /**
     * Returns without waiting for the disk or the other voters.
     *
     * @param onFatal told at most once, in one line, why the node must exit
     * @throws IOException if the quorum's port can't be had
     */
    public static RatisQuorum start(
            QuorumConfig config, NodeKnowledge node, Listener listener, Consumer<String> onFatal) throws IOException {
        return start(config, node, listener, onFatal, KnownClusterMembers.NONE);
    }

    /** The same for a voter that other nodes may call. It founds no cluster before {@link #callersHadTime}. */
    public static RatisQuorum startAmongNodes(
            QuorumConfig config, NodeKnowledge node, Listener listener, Consumer<String> onFatal) throws IOException {
        return start(config, node, listener, onFatal, KnownClusterMembers.AWAITED);
    }

    private static RatisQuorum start(
            QuorumConfig config,
            NodeKnowledge node,
            Listener listener,
            Consumer<String> onFatal,
            KnownClusterMembers members)
            throws IOException {
        RatisQuorum quorum = new RatisQuorum(config, node, listener, onFatal, members);
        if (quorum.hasSeat()) {
            // Ratis always registers with JMX, whose start-up can overlap the rest of ours.
            Thread.ofPlatform().daemon().name("quorum-warm-up").start(ManagementFactory::getPlatformMBeanServer);
        }
        quorum.port.serve(quorum.new Requests());
        quorum.supervisor.start();
        return quorum;
    }

    @Override
    public CompletableFuture<Void> append(byte[] command) {
        Proposer proposer = listener.proposer();
        return proposer == null ? WatchedFuture.failedFuture(new NotLeadingException()) : proposer.append(command);
    }

    @Override
    public CompletableFuture<Void> confirmLeadership() {
        Proposer proposer = listener.proposer();
        return proposer == null ? WatchedFuture.failedFuture(new NotLeadingException()) : proposer.confirm();
    }

    @Override
    public void handOver() {
        Proposer proposer = listener.proposer();
        VoterRun run = running;
        if (proposer != null && run != null) {
            proposer.handOver(run::mayVote);
        }
    }

    @Override
    public void handOverTo(int heir) {
        Proposer proposer = listener.proposer();
        if (proposer != null) {
            proposer.handOver(voter -> voter == heir);
        }
    }

    @Override
    public void skipTo(long term) {
        Proposer proposer = listener.proposer();
        if (proposer != null) {
            proposer.skipTo(term);
        }
    }

    @Override
    public int self() {
        return config.nodeId();
    }

    @Override
    public List<Integer> followers() {
        Proposer proposer = listener.proposer();
        VoterRun run = running;
        return proposer == null || run == null
                ? List.of()
                : seating.voters().stream()
                        .map(QuorumConfig.Voter::id)
                        .filter(id -> run.mayVote(id)
                                && proposer.leadership()
                                        .heir(voter -> voter == id)
                                        .isPresent())
                        .toList();
    }

    @Override
    public SortedMap<Integer, Address> voters() {
        return addressesOf(seating.voters());
    }

    /** See {@link Seating#storedVoters}. */
    public SortedMap<Integer, Address> storedVoters() {
        return addressesOf(seating.storedVoters());
    }

    private static SortedMap<Integer, Address> addressesOf(List<QuorumConfig.Voter> seated) {
        SortedMap<Integer, Address> voters = new TreeMap<>();
        seated.forEach(voter -> voters.put(voter.id(), Address.ofQuorumPort(voter.host(), voter.port())));
        return voters;
    }

    @Override
    public CompletableFuture<Void> changeVoters(SortedMap<Integer, Address> next) {
        Proposer proposer = listener.proposer();
        if (proposer == null) {
            return WatchedFuture.failedFuture(new NotLeadingException());
        }
        CompletableFuture<Void> ended = new WatchedFuture<>();
        Thread.ofPlatform().daemon().name("quorum-draft").start(() -> {
            try {
                proposer.nameSuccessors(seating.draft(QuorumConfig.Voter.all(next)));
                proposer.leadership().onEnd(() -> ended.complete(null));
            } catch (IOException | RuntimeException e) {
                ended.completeExceptionally(e);
            }
        });
        return ended;
    }

    public boolean hasSeat() {
        return seating.hasSeat();
    }

    /** A node that belongs to a cluster takes this one for one of its controllers. */
    public void calledBy(int node, long clusterId) {
        members.updateAndGet(known -> known.with(node, clusterId));
    }

    /** See {@link KnownClusterMembers}. */
    public void callersHaveControllers(Map<Long, List<Controllers.Seat>> byCluster, Set<Long> hearsay) {
        members.updateAndGet(known -> known.withControllers(byCluster, hearsay));
    }

    /** For as long as its listener is stuck. A handover wouldn't do, since it could be elected again. */
    public void standAside(boolean isAside) {
        seating.links().standAside(isAside);
    }

    public void callersHadTime() {
        members.updateAndGet(KnownClusterMembers::inTime);
        wakeUp.ring();
    }

    /** Never blocks. */
    public QuorumStatus status() {
        VoterRun run = running;
        return run == null ? QuorumStatus.notRunning(whyNotRunning) : run.status();
    }

    /** 0 until it has founded or joined one, and while it is starting. Never blocks. */
    public long clusterId() {
        VoterRun run = running;
        return run == null ? VoterReport.NO_CLUSTER : run.clusterId();
    }

    /** Reads the disk. */
    public StoredLog storedLog() throws IOException {
        VoterRun run = running;
        if (run == null) {
            throw new IOException(whyNotRunning);
        }
        return run.storedLog(VoterDisk.snapshots(config.directory()));
    }

    /**
     * Lets the voters that are waiting now, this one and those that it can reach, go ahead with the best log among them.
     * They must still be a majority. What only the absent voters hold is lost, even if they come back.
     *
     * @param takeOver the id that voters without any are to go on with, or 0 for a new one
     * @return false, having done nothing, if it isn't running, or {@link VoteGateDriver#acceptLoss} refuses
     */
    public boolean acceptLoss(long takeOver) {
        return running instanceof VoterRun run && run.acceptLoss(takeOver);
    }

    /** Closes, and leaves a voucher with another voter, so that this one can return while the third is away. */
    public void closeWithVoucher() {
        leavesVoucher = true;
        close();
    }

    @Override
    public void close() {
        stop();
        try {
            if (!Thread.currentThread().equals(supervisor)) {
                supervisor.join(CLOSE_WAIT);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            seating.close();
        }
    }

    /** Returns whether this call was the one that stopped it. */
    private boolean stop() {
        boolean first = !stopping.getAndSet(true);
        port.close();
        if (!leavesVoucher) {
            seating.close();
        }
        wakeUp.ring();
        return first;
    }

    private void fatal(String why) {
        whyNotRunning = why;
        if (stop()) {
            onFatal.accept(why);
        }
    }

    private KnownClusterMembers members() {
        return Objects.requireNonNull(members.get());
    }

    private void supervise() {
        while (!stopping.get()) {
            Timestamp began = Timestamp.currentTime();
            try {
                runUntilTrouble();
            } catch (ForeignDiskException e) {
                fatal(String.valueOf(e.getMessage()));
            } catch (IOException | RuntimeException e) {
                String why = diverged
                        ? "its log holds a history that the other controllers have gone on without, and is being fetched again"
                        : "the controller's log failed, and is being opened again: " + e.getMessage();
                boolean repeated = why.equals(whyNotRunning) && began.elapsedTimeMs() < QUIET_WAIT_MILLIS;
                if (!repeated && !stopping.get()) {
                    LOG.warn("Controller {} can't vote: {}", config.nodeId(), why);
                    LOG.debug("The cause", e);
                }
                whyNotRunning = why;
                pauseBeforeRestart();
            } catch (Error e) {
                fatal("The controller quorum failed: " + e);
            }
        }
    }

    private void pauseBeforeRestart() {
        Timestamp failed = Timestamp.currentTime();
        while (!stopping.get() && failed.elapsedTimeMs() < RESTART_PAUSE_MILLIS) {
            wakeUp.await(TEND_MILLIS);
        }
    }

    private void runUntilTrouble() throws IOException {
        VoterIdentity identity = seating.prepare(diverged);
        diverged = false;
        if (!seating.hasSeat()) {
            listener.rewind();
            while (!stopping.get() && !seating.isOutdated()) {
                wakeUp.await(REVIEW_MILLIS);
            }
            return;
        }
        QuorumConfig seated = config.among(seating.voters());
        var gateDriver = new VoteGateDriver(seated, identity, this::members);
        if (seating.takeAdmission()) {
            gateDriver.admit();
        }
        Alarm alarm = new Alarm();
        LogEnd flushed;
        try (VoterRun run = new VoterRun(seated, gateDriver, seating.links(), listener, alarm, wakeUp::ring)) {
            running = run;
            try {
                tend(run, alarm);
                flushed = run.flushed();
            } finally {
                running = null;
            }
        } finally {
            listener.announceEnd();
        }
        if (leavesVoucher) {
            alarm.throwIfRaised();
            Voucher voucher = VoterDisk.voucher(config.directory(), gateDriver.identity());
            if (voucher.logEnd().reaches(flushed)) {
                VoucherExchange.leave(voucher, gateDriver, seating.links());
            }
        }
    }

    private void tend(VoterRun run, Alarm alarm) throws IOException {
        Timestamp began = Timestamp.currentTime();
        String loggedWait = "";
        boolean steppedAside = false;
        Timestamp reviewed = began;
        while (!stopping.get() && !seating.isOutdated()) {
            alarm.throwIfRaised();
            run.tend();
            Proposer proposer = listener.proposer();
            if (proposer != null) {
                proposer.check();
                if (proposer.leadership().isHeldUpByOwnDisk()) {
                    LOG.warn("Controller {} is handing over: its disk is slower than the others'", config.nodeId());
                    proposer.handOver(run::mayVote);
                } else if (run.hasDamagedFiles() && !steppedAside) {
                    // A voter that has fallen behind would be sent them. Only once, since the heir's may be no better.
                    steppedAside = true;
                    proposer.handOver(run::mayVote);
                }
            }
            if (reviewed.elapsedTimeMs() > REVIEW_MILLIS) {
                reviewed = Timestamp.currentTime();
                seating.review(run.status());
                VoterReserve.review(config.directory());
            }
            String wait = run.status().waitingFor();
            if (!wait.isEmpty() && !wait.equals(loggedWait) && began.elapsedTimeMs() > QUIET_WAIT_MILLIS) {
                LOG.info("Controller {} can't vote yet: {}", config.nodeId(), wait);
                loggedWait = wait;
            }
            wakeUp.await(TEND_MILLIS);
        }
    }

    /** One for each run, so that the dying noises of the last can't restart the next. */
    private final class Alarm implements FailureListener {
        private final AtomicReference<@Nullable String> reason = new AtomicReference<>();

        @Override
        public void restart(String why) {
            reason.compareAndSet(null, why);
            wakeUp.ring();
        }

        @Override
        public void diverged() {
            diverged = true;
            restart("the other controllers went ahead without it");
        }

        @Override
        public void succeeded(Succession succession) {
            seating.succeed(succession);
        }

        void throwIfRaised() throws IOException {
            String why = reason.get();
            if (why != null) {
                throw new IOException(why);
            }
        }
    }

    private final class Requests implements QuorumPort.Handler {
        @Override
        public QuorumFrame answer(QuorumFrame request) {
            VoterRun run = running;
            try {
                return seating.answer(request).orElseGet(() -> run == null ? request.refusal() : run.answer(request));
            } catch (IOException | RuntimeException e) {
                LOG.debug("Ratis closed, or a file went, under a request", e);
                return request.refusal();
            }
        }

        @Override
        public void hungUp(int voter) {
            VoterRun run = running;
            if (run != null && voter == run.status().leaderId()) {
                run.hurry();
            }
        }
    }
}
