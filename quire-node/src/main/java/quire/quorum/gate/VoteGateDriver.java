package quire.quorum.gate;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.recovery.IdFloors;
import quire.model.codec.ByteWriter;
import quire.quorum.QuorumConfig;
import quire.quorum.disk.DiskState;
import quire.quorum.disk.ForeignDiskException;
import quire.quorum.disk.LogEnd;
import quire.quorum.disk.TermMark;
import quire.quorum.disk.VoterIdentity;
import quire.quorum.transport.QuorumFrame;

/**
 * Applies the gate's and the founding's rules to one start of a voter, and saves what they decide before it takes effect.
 * Only one thread may call {@link #review}; any may call the rest, which never block.
 */
public final class VoteGateDriver {
    private static final Logger LOG = LoggerFactory.getLogger(VoteGateDriver.class);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path directory;
    private final TermMark termMark;
    private final Roster roster;
    private final QuorumConfig.Voter self;
    private final Supplier<KnownClusterMembers> members;
    private final long boot = RANDOM.nextLong();
    private final ReplyStamps stamps = new ReplyStamps(RANDOM::nextLong);
    private final HeldVouchers vouchers = new HeldVouchers(stamps);
    private volatile VoterIdentity identity;
    private volatile VoteGate gate = VoteGate.CLOSED;
    private final Set<Integer> strangers = new HashSet<>();
    private VoterSurvey everyone;
    private volatile VoterSurvey survey;
    private volatile Set<Long> excusedBoots = Set.of();

    /** The cluster that an operator has told this voter to take over. The others copy its id, as from any voter. */
    private volatile long adopted = VoterReport.NO_CLUSTER;

    public VoteGateDriver(QuorumConfig config, VoterIdentity identity) {
        this(config, identity, () -> KnownClusterMembers.NONE);
    }

    public VoteGateDriver(QuorumConfig config, VoterIdentity identity, Supplier<KnownClusterMembers> members) {
        this.members = members;
        this.directory = config.directory();
        this.termMark = new TermMark(directory);
        this.roster = identity.roster().isNone() ? Roster.founding(config.ids()) : identity.roster();
        this.self = config.self();
        this.identity = identity;
        List<Integer> others =
                config.others().stream().map(QuorumConfig.Voter::id).toList();
        everyone = VoterSurvey.begin(config.nodeId(), others);
        survey = everyone;
    }

    public VoteGate gate() {
        return gate;
    }

    public KnownClusterMembers members() {
        return members.get();
    }

    /** For a voter whose ticket is in its roster, before it runs. */
    public void admit() {
        gate = VoteGate.admitted(identity.termFloor());
    }

    public long rosterId() {
        return roster.id();
    }

    public VoterIdentity identity() {
        return identity;
    }

    public TermMark termMark() {
        return termMark;
    }

    public HeldVouchers vouchers() {
        return vouchers;
    }

    /** It says where this voter is, so that a node under another roster can call back. */
    QuorumFrame surveyOf(int voter) {
        return request(
                QuorumFrame.Kind.SURVEY,
                voter,
                new ByteWriter().struct(self, QuorumConfig.Voter::write).toArray());
    }

    public ReplyStamps stamps() {
        return stamps;
    }

    public VoterSurvey survey() {
        return survey;
    }

    public long clusterId() {
        return identity.clusterId();
    }

    public QuorumFrame request(QuorumFrame.Kind kind, int to, byte[] body) {
        return new QuorumFrame(kind, identity.nodeId(), to, clusterId(), roster.id(), boot, body);
    }

    public QuorumFrame reply(QuorumFrame.Kind kind, int to, byte[] body) {
        return new QuorumFrame(kind, identity.nodeId(), to, clusterId(), roster.id(), stamps.own(), body);
    }

    public VoterReport report(long ratisTerm, LogEnd logEnd, int leaderId) {
        VoteGate.Stage stage = gate.stage(); // Read first, as it is published last.
        Set<Long> excused = excusedBoots;
        VoterIdentity saved = identity;
        if (isAdopting(saved)) {
            excused = Set.of(); // Or another voter would found a new cluster.
        }
        long term = Math.max(ratisTerm, saved.termFloor());
        KnownClusterMembers called =
                saved.clusterId() == VoterReport.NO_CLUSTER ? members.get() : KnownClusterMembers.NONE;
        return new VoterReport(saved.clusterId(), boot, saved.disk(), stage, term, logEnd, leaderId, excused, called);
    }

    private boolean isAdopting(VoterIdentity saved) {
        return adopted != VoterReport.NO_CLUSTER && saved.clusterId() == VoterReport.NO_CLUSTER;
    }

    public void heard(int voter, @Nullable VoterReport answer) {
        heard(voter, answer, true);
    }

    /** @param isMutual see {@link VoterPoller.Answer} */
    synchronized void heard(int voter, @Nullable VoterReport answer, boolean isMutual) {
        if (isMutual) {
            strangers.remove(voter);
        } else {
            strangers.add(voter);
        }
        // A seat can pass to another machine with the same id. The one that the others no longer call must stay out.
        everyone = everyone.with(voter, isMutual || roster.generation() == 0 ? answer : null);
        survey = everyone.without(strangers, clusterId());
    }

    /** See {@link VoterSurvey#displaced}. The question must have been asked since this start. */
    public synchronized void heardOfDisplaced(int voter) {
        everyone = everyone.withDisplaced(voter);
        survey = everyone.without(strangers, clusterId());
    }

    /**
     * Covers only the voters that are held up now, so that it can't excuse a later start that nobody has judged.
     *
     * @param takeOver the id that voters without any are to go on with, or 0 for a new one
     * @return false, having done nothing, if a voter knows another id, or no node of that cluster has called, or the voters'
     *     cluster may have a quorum elsewhere
     */
    public synchronized boolean acceptLoss(long takeOver) {
        if (clusterId() == VoterReport.NO_CLUSTER && members.get().areAllMissed(survey)) {
            return false;
        }
        if (takeOver != VoterReport.NO_CLUSTER) {
            if (!mayTakeOver(takeOver)) {
                return false;
            }
            adopted = takeOver;
        }
        Set<Long> boots = new HashSet<>(excusedBoots);
        if (gate.stage() != VoteGate.Stage.OPEN) {
            boots.add(boot);
        }
        // An empty disk has no cluster yet, and will join the others'.
        (clusterId() == VoterReport.NO_CLUSTER ? survey : survey.within(clusterId()))
                .answers().values().stream()
                        .filter(answer -> answer.stage() != VoteGate.Stage.OPEN)
                        .forEach(answer -> boots.add(answer.boot()));
        excusedBoots = boots;
        LOG.warn("The operator accepts loss: going ahead with the best log among the running controllers");
        return true;
    }

    private boolean mayTakeOver(long id) {
        Set<Long> known = new HashSet<>(List.of(clusterId()));
        survey.answers().values().forEach(answer -> known.add(answer.clusterId()));
        known.remove(VoterReport.NO_CLUSTER);
        return known.isEmpty() ? members.get().orphanedClusters(survey).contains(id) : known.equals(Set.of(id));
    }

    /** Returns whether anything changed, in which case another review may get further. */
    public boolean review(VoterReport own, LogEnd flushed) throws IOException {
        VoterSurvey heard = survey;
        VoteGate nextGate = gate.review(own, flushed, heard, IdFloors.secondsSinceOrigin(System.currentTimeMillis()));
        Founding.Verdict verdict =
                isAdopting(identity) ? new Founding.Join(adopted) : Founding.decide(own, heard, members.get());
        VoterIdentity next = switch (verdict) {
            case Founding.Stay _ -> identity;
            case Founding.Bereft _ -> identity.with(DiskState.LOST);
            case Founding.Found _ -> identity.inCluster(RANDOM.nextLong(1, Long.MAX_VALUE));
            case Founding.Join(long clusterId) ->
                clusterId == adopted || heard.within(clusterId).isUnderWay()
                        ? identity.inCluster(clusterId).with(DiskState.LOST)
                        : identity.inCluster(clusterId);
            case Founding.Leave(long theirs) -> throw ForeignDiskException.ofCluster(directory, clusterId(), theirs);
        };
        next = next.withTermFloor(Math.max(next.termFloor(), nextGate.termFloor()));
        if (nextGate.stage() != VoteGate.Stage.WAITING) {
            next = next.with(roster); // No sooner, so that a mistaken list can be corrected.
        }
        if (nextGate.stage() == VoteGate.Stage.OPEN && !flushed.isEmpty()) {
            next = next.with(DiskState.KEPT);
        }
        if (next.equals(identity) && nextGate.equals(gate)) {
            return false;
        }
        if (!next.equals(identity)) {
            identity = next.save(directory);
        }
        if (nextGate.stage() == VoteGate.Stage.OPEN && gate.stage() != VoteGate.Stage.OPEN) {
            LOG.info("Controller {} may vote in cluster {}", next.nodeId(), next.clusterId());
        }
        gate = nextGate;
        return true;
    }
}
