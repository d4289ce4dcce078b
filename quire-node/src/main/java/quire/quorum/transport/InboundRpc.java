package quire.quorum.transport;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.Timestamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.WatchedFuture;
import quire.quorum.FailureListener;
import quire.quorum.disk.ChecksummedFile;
import quire.quorum.disk.LogEnd;
import quire.quorum.gate.VoteGate;
import quire.quorum.gate.VoteGateDriver;
import quire.quorum.ratis.LocalLog;
import quire.quorum.ratis.Provenance;

/** Lets the other voters' requests through the gate to Ratis. */
public final class InboundRpc {
    private static final Logger LOG = LoggerFactory.getLogger(InboundRpc.class);
    /** A leader that heard nothing while a disk was slow would think itself cut off. */
    private static final long BUSY_AFTER_MILLIS = 200;

    private final RaftServer server;
    private final LocalLog log;
    private final VoteGateDriver gateDriver;
    private final FailureListener failures;
    private final ElectionTimeout timeout;
    private CompletableFuture<?> lastAppend = WatchedFuture.completedFuture(null);
    private boolean closed;

    public InboundRpc(
            RaftServer.Division division,
            VoteGateDriver gateDriver,
            FailureListener failures,
            ElectionTimeout timeout) {
        this.timeout = timeout;
        this.server = division.getRaftServer();
        this.log = new LocalLog(division);
        this.gateDriver = gateDriver;
        this.failures = failures;
    }

    public QuorumFrame answer(QuorumFrame request) {
        if (request.clusterId() != gateDriver.clusterId() || gateDriver.gate().stage() == VoteGate.Stage.WAITING) {
            return request.refusal();
        }
        try {
            return switch (request.kind()) {
                case VOTE -> reply(request, vote(RequestVoteRequestProto.parseFrom(request.body())));
                case APPEND -> reply(request, append(AppendEntriesRequestProto.parseFrom(request.body())));
                case SNAPSHOT -> install(request);
                case STAND ->
                    gateDriver.gate().stage() == VoteGate.Stage.OPEN
                            ? reply(
                                    request,
                                    server.startLeaderElection(
                                            StartLeaderElectionRequestProto.parseFrom(request.body())))
                            : request.refusal();
                default -> request.refusal();
            };
        } catch (TimeoutException _) {
            return gateDriver.reply(QuorumFrame.Kind.BUSY, request.from(), QuorumFrame.EMPTY);
        } catch (InvalidProtocolBufferException | InterruptedException _) {
            return request.refusal();
        } catch (IOException | ExecutionException | RuntimeException e) {
            failures.restart(e.toString());
            return request.refusal();
        }
    }

    /** Ratis logs a stack trace for an append that arrives while it closes. */
    public synchronized void close() {
        closed = true;
    }

    private RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
        VoteGate gate = gateDriver.gate();
        LogEnd candidate = LocalLog.of(request.getCandidateLastEntry());
        if (!gate.mayVoteFor(OutboundRpc.termSought(request), candidate)) {
            return OutboundRpc.denial(request, gate.termFloor());
        }
        if (!request.getPreVote()) {
            timeout.beginElection();
        }
        // Ratis compares with its last entry even when a snapshot that it was sent is ahead of that. Shown no log
        // at all, it says no, yet still learns the candidate's term.
        RequestVoteRequestProto shown = candidate.reaches(log.end())
                ? request
                : request.toBuilder().clearCandidateLastEntry().build();
        // Ratis's candidates ignore voters that show an empty log. The gate makes their votes safe,
        // and we may need them.
        RequestVoteReplyProto reply =
                server.requestVote(shown).toBuilder().clearLastEntry().build();
        // A power cut can undo Ratis's renaming of the term file, on several voters at once. Of three, each then learns
        // the term from whoever holds an entry of it. Of more, that one may be away.
        if (reply.getServerReply().getSuccess()
                && !request.getPreVote()
                && gateDriver.survey().majority() > 2) {
            ChecksummedFile.flush(log.division()
                    .getRaftStorage()
                    .getStorageDir()
                    .getCurrentDir()
                    .toPath());
        }
        return reply;
    }

    /** One at a time: Ratis acknowledges an entry that it already holds without waiting for its flush. */
    private synchronized AppendEntriesReplyProto append(AppendEntriesRequestProto request)
            throws IOException, ExecutionException, InterruptedException, TimeoutException {
        VoteGate gate = gateDriver.gate();
        if (closed || !gate.mayFollow(request.getLeaderTerm())) {
            return AppendEntriesReplyProto.newBuilder()
                    .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                    .setTerm(gate.termFloor())
                    .build();
        }
        lastAppend.get(BUSY_AFTER_MILLIS, TimeUnit.MILLISECONDS);
        if (contradictsCommitted(request) || contradictsHeld(request)) {
            failures.diverged();
            throw new IOException("The leader's log contradicts entries committed here");
        }
        boolean hasNewEntries = request.getEntriesCount() > 0
                && request.getEntriesList().getLast().getIndex() > log.end().index();
        var appended = ((RaftServerAsynchronousProtocol) log.division()).appendEntriesAsync(request);
        lastAppend = appended;
        if (hasNewEntries) {
            Timestamp began = Timestamp.currentTime();
            var _ = appended.thenRun(() -> timeout.onFlush(began.elapsedTimeMs()));
        }
        return appended.get(BUSY_AFTER_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Happens only to a voter that was away when the operator accepted loss. */
    private boolean contradictsCommitted(AppendEntriesRequestProto request) {
        LogEnd committed = log.committed();
        LogEnd theirs = LocalLog.of(request.getPreviousLog());
        return theirs.index() <= committed.index() && theirs.term() > committed.term();
    }

    /** Ratis would acknowledge such an entry, and keep its own. It takes a term that was used twice: see {@link Provenance}. */
    private boolean contradictsHeld(AppendEntriesRequestProto request) throws IOException {
        for (LogEntryProto theirs : request.getEntriesList()) {
            LogEntryProto ours = log.division().getRaftLog().get(theirs.getIndex());
            if (ours != null
                    && ours.getTerm() == theirs.getTerm()
                    && !ours.getStateMachineLogEntry()
                            .getLogData()
                            .equals(theirs.getStateMachineLogEntry().getLogData())) {
                return true;
            }
        }
        return false;
    }

    private synchronized QuorumFrame install(QuorumFrame frame)
            throws IOException, ExecutionException, InterruptedException, TimeoutException {
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(frame.body());
        if (closed || !gateDriver.gate().mayFollow(request.getLeaderTerm())) {
            return frame.refusal();
        }
        lastAppend.get(BUSY_AFTER_MILLIS, TimeUnit.MILLISECONDS);
        if (log.division().getStateMachine().getLifeCycleState() == LifeCycle.State.PAUSED) {
            return frame.refusal(); // Ratis would lose track of a snapshot that arrives while it loads the last one.
        }
        if (request.getSnapshotChunk().getRequestIndex() == 0) {
            // Ratis never clears away what earlier, broken transfers left.
            FileUtils.deleteFully(
                    log.division().getRaftStorage().getStorageDir().getTmpDir().toPath());
        }
        try {
            return reply(frame, server.installSnapshot(request));
        } catch (IOException e) {
            if (request.getSnapshotChunk().getRequestIndex() == 0
                    || request.getSnapshotChunk().getDone()) {
                throw e;
            }
            LOG.debug("A snapshot's transfer broke off, and the leader will begin again: {}", e.toString());
            return frame.refusal();
        }
    }

    private QuorumFrame reply(QuorumFrame request, MessageLite body) throws IOException {
        gateDriver.termMark().cover(log.division().getInfo().getCurrentTerm());
        return gateDriver.reply(QuorumFrame.Kind.ANSWER, request.from(), body.toByteArray());
    }
}
