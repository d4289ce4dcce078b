package quire.quorum.roster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.quorum.QuorumConfig;
import quire.quorum.QuorumConfig.Voter;
import quire.quorum.QuorumStatus;
import quire.quorum.disk.DiskState;
import quire.quorum.disk.Succession;
import quire.quorum.disk.VoterDisk;
import quire.quorum.disk.VoterIdentity;
import quire.quorum.gate.Roster;
import quire.quorum.gate.Standing;
import quire.quorum.gate.VoteGate;
import quire.quorum.gate.VoteGateDriver;
import quire.quorum.gate.VoterReport;
import quire.quorum.ratis.VoterRun;
import quire.quorum.transport.QuorumFrame;
import quire.quorum.transport.VoterLinks;

/** A node's place in the quorum, across its rosters and its voter's runs. Every node has one. The quorum's thread changes it, and any may read it. */
public final class Seating implements RosterFollower.Owner, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Seating.class);

    private static final long ROOM_FOR_A_NEWCOMER_BYTES = 16 << 20;

    private final QuorumConfig config;
    private final AddressBook book;
    private final VoterLinks links;
    private final RosterCalls calls;
    private final RosterFollower follower;
    private final SnapshotSource snapshots;
    private final Supplier<Optional<VoterRun>> run;
    private final Runnable onSuccession;
    private volatile @Nullable VoterIdentity prepared;
    private volatile @Nullable Succession pending;
    private volatile Roster roster;
    private final Ticket ticket;
    private long admittedToRoster;

    /** Reads the disk, and changes nothing there. */
    public Seating(QuorumConfig config, NodeKnowledge node, Supplier<Optional<VoterRun>> run, Runnable onSuccession) {
        this.config = config;
        this.run = run;
        this.onSuccession = onSuccession;
        book = new AddressBook(config, node, new MovedVoters(node));
        ticket = new Ticket(config.directory());
        roster = book.orPresumed(storedRoster(config));
        links = new VoterLinks(config, this::onReply);
        calls = new RosterCalls(config.self(), links);
        follower = new RosterFollower(book, calls, this);
        snapshots = new SnapshotSource(VoterDisk.snapshots(config.directory()));
    }

    private static Roster storedRoster(QuorumConfig config) {
        try {
            return VoterIdentity.load(config.directory())
                    .map(VoterIdentity::roster)
                    .orElse(Roster.NONE);
        } catch (IOException _) {
            return Roster.NONE; // Preparing the disk will report it.
        }
    }

    public VoterLinks links() {
        return links;
    }

    public boolean hasSeat() {
        return roster.has(config.nodeId());
    }

    public List<Voter> voters() {
        return book.addresses(roster);
    }

    /** As the latest roster on this disk has them. Empty for the founders', which has no addresses. */
    public List<Voter> storedVoters() {
        Roster stored = roster;
        return stored.generation() == 0
                ? List.of()
                : stored.seats().stream().map(Roster.Seat::voter).toList();
    }

    public List<String> hostsOf(int node) {
        return book.all(roster, node).stream().map(Voter::host).toList();
    }

    /** Carries out any change of roster, and checks the files. A node that has never had a seat gets none. */
    public VoterIdentity prepare(boolean diverged) throws IOException {
        prepared = null;
        Succession next = pending;
        if (next == null
                && !Files.exists(config.directory())
                && !book.orPresumed(Roster.NONE).has(config.nodeId())) {
            return publish(new VoterIdentity(config.nodeId(), VoterReport.NO_CLUSTER, 0, DiskState.NEW, Roster.NONE));
        }
        pending = null;
        VoterIdentity identity = VoterDisk.prepare(config, diverged);
        if (next != null
                && (identity.clusterId() == VoterReport.NO_CLUSTER || identity.clusterId() == next.clusterId())) {
            long given = ticket.use();
            boolean isAdmitted = next.roster().admits(config.nodeId(), given);
            boolean isWhole = identity.disk() == DiskState.KEPT
                    && next.roster().generation() > identity.roster().generation();
            next.save(
                    config.directory(),
                    isWhole || next.roster().knowsDiskOf(config.nodeId(), given) ? DiskState.KEPT : DiskState.LOST);
            identity = VoterDisk.prepare(config, false);
            book.moved().forget();
            admittedToRoster = isAdmitted ? next.roster().id() : 0;
            LOG.info("The controllers are now nodes {}", next.roster().ids());
        }
        return publish(identity);
    }

    private VoterIdentity publish(VoterIdentity identity) {
        roster = book.orPresumed(identity.roster());
        links.reseat(voters());
        prepared = identity;
        return identity;
    }

    /** True once, for the first run under a roster that has this process's ticket. */
    public boolean takeAdmission() {
        boolean isAdmitted = admittedToRoster == roster.id();
        admittedToRoster = 0;
        return isAdmitted;
    }

    /** Whether it is time to {@link #prepare} again. */
    public boolean isOutdated() {
        return pending != null
                || (identity() instanceof VoterIdentity own
                        && book.orPresumed(own.roster()).id() != roster.id());
    }

    /** Call about once a second. */
    public void review(QuorumStatus status) {
        boolean hasLeader = status.leaderId() != VoterReport.NO_LEADER;
        Set<Integer> silent = new HashSet<>(roster.ids());
        silent.remove(config.nodeId());
        silent.removeAll(status.logEndByVoter().keySet());
        book.moved().review(silent, hasLeader);
        links.reseat(voters());
        Optional<VoteGateDriver> asker = run.get().map(VoterRun::gateDriver);
        for (int voter : silent) {
            Runnable onDisplaced = () -> asker.ifPresent(gateDriver -> gateDriver.heardOfDisplaced(voter));
            roster.seat(voter).ifPresent(seat -> follower.lookFor(seat, hasLeader, onDisplaced));
        }
        // The founders have their addresses in the settings.
        if (!status.mayVote() && !silent.isEmpty() && roster.generation() > 0) {
            follower.askSeedsAbout(silent);
        }
        if (!hasLeader || book.node().controllers().stream().anyMatch(named -> !roster.has(named.id()))) {
            follower.askAround(roster);
        }
    }

    /** See {@link RosterDraft#of}. */
    public Roster draft(List<Voter> voters) throws IOException {
        if (!(standing() instanceof Standing own)) {
            throw new IOException("the controllers are already changing");
        }
        return new RosterDraft(book, calls).of(config.among(voters).voters(), own);
    }

    public synchronized void succeed(Succession succession) {
        if (pending == null && prepared != null && succession.roster().id() != roster.id()) {
            pending = succession;
            onSuccession.run();
        }
    }

    @Override
    public synchronized void adopt(Succession succession, Standing judged) {
        if (standing() instanceof Standing now
                && now.roster().id() == judged.roster().id()
                && now.losses() == judged.losses()) {
            succeed(succession);
        }
    }

    private @Nullable VoterIdentity identity() {
        return run.get().map(running -> running.gateDriver().identity()).orElse(prepared);
    }

    @Override
    public @Nullable Standing standing() {
        Optional<VoterReport> report = run.get().map(VoterRun::lastReport);
        if (pending != null || !(identity() instanceof VoterIdentity own)) {
            return null;
        }
        return new Standing(
                own.clusterId() == VoterReport.NO_CLUSTER ? book.node().clusterId() : own.clusterId(),
                own.roster(),
                Math.max(own.termFloor(), report.map(VoterReport::term).orElse(0L)),
                report.filter(latest -> latest.stage() == VoteGate.Stage.OPEN).isPresent(),
                hasSeat() || canTakeSeat() ? ticket.value() : Roster.NO_TICKET,
                own.disk() == DiskState.KEPT);
    }

    /** Ratis takes a path with a comma for a list of directories. */
    private boolean canTakeSeat() {
        Path data = config.directory().toAbsolutePath().resolveSibling("");
        return !data.toString().contains(",") && data.toFile().getUsableSpace() > ROOM_FOR_A_NEWCOMER_BYTES;
    }

    private void onReply(Voter voter, QuorumFrame reply) {
        if (reply.rosterId() != 0 && reply.rosterId() != roster.id()) {
            follower.ask(voter, false);
        }
    }

    /** Nothing if the request is for this roster's voter. */
    public Optional<QuorumFrame> answer(QuorumFrame request) throws IOException {
        QuorumFrame.Kind kind = request.kind();
        if ((kind == QuorumFrame.Kind.SURVEY || kind == QuorumFrame.Kind.STANDING)
                && request.body().length > 0
                && roster.has(request.from())
                && request.rosterId() == roster.id()) {
            book.moved().calledBy(callerOf(request));
        }
        if (request.rosterId() == roster.id() && kind != QuorumFrame.Kind.STANDING && kind != QuorumFrame.Kind.COPY) {
            return Optional.empty();
        }
        if (request.to() != config.nodeId() || !(standing() instanceof Standing own)) {
            return Optional.of(request.refusal());
        }
        if (kind == QuorumFrame.Kind.SURVEY) {
            follower.calledBy(callerOf(request), roster);
        }
        byte[] body = kind == QuorumFrame.Kind.COPY ? copy(request, own) : QuorumFrame.EMPTY;
        if (kind == QuorumFrame.Kind.STANDING) {
            List<Voter> whereabouts = List.of();
            if (own.clusterId() != VoterReport.NO_CLUSTER && own.clusterId() == request.clusterId()) {
                ticket.save();
                whereabouts = RosterCalls.soughtBy(request).stream()
                        .distinct()
                        .flatMap(id -> book.node().advertised(id).stream())
                        .toList();
            }
            body = new ByteWriter()
                    .struct(own, Standing::write)
                    .structs(whereabouts, Voter::write)
                    .toArray();
        }
        return Optional.of(new QuorumFrame(
                body.length == 0 ? QuorumFrame.Kind.REFUSED : QuorumFrame.Kind.ANSWER,
                request.to(),
                request.from(),
                own.clusterId(),
                own.roster().id(),
                0,
                body));
    }

    private static Voter callerOf(QuorumFrame request) {
        Voter said = new ByteReader(request.body()).struct(Voter::read);
        return new Voter(request.from(), said.host(), said.port());
    }

    private byte[] copy(QuorumFrame request, Standing own) throws IOException {
        if (request.clusterId() != own.clusterId()
                || request.rosterId() != own.roster().id()) {
            return QuorumFrame.EMPTY;
        }
        byte[] part = snapshots.answer(request.body());
        return standing() instanceof Standing after && after.roster().id() == request.rosterId()
                ? part
                : QuorumFrame.EMPTY;
    }

    @Override
    public void close() {
        follower.close();
        links.close();
    }
}
