package quire.quorum.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;
import quire.quorum.FailureListener;
import quire.quorum.NotLeadingException;
import quire.quorum.disk.ChecksummedFile;
import quire.quorum.disk.LogEnd;
import quire.quorum.disk.LogFolder;
import quire.quorum.disk.Snapshots;
import quire.quorum.disk.Succession;
import quire.quorum.disk.VoterDisk;
import quire.quorum.gate.Roster;
import quire.quorum.gate.VoteGateDriver;

/** Presents the listener to Ratis as a state machine, and keeps its snapshots. */
final class ListenerMachine extends BaseStateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(ListenerMachine.class);
    private static final long MIN_BYTES_BETWEEN_SNAPSHOTS = 4 << 20;
    /** Roughly what Ratis keeps in memory for an entry, besides the command. */
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final SerialListener listener;
    private final Snapshots snapshots;
    private final LogFolder logFolder;
    private final VoteGateDriver gateDriver;
    private final FailureListener failures;
    private volatile LogEnd latestSnapshot = LogEnd.NONE;
    private volatile @Nullable QuorumLeadership leadership;
    private volatile boolean installing;
    private volatile Provenance provenance = Provenance.UNKNOWN;
    private volatile boolean diverged;
    private volatile boolean hasRosterEnded;
    private volatile boolean hasStopped;
    private long bytesUntilSnapshot = MIN_BYTES_BETWEEN_SNAPSHOTS;

    ListenerMachine(SerialListener listener, Path directory, VoteGateDriver gateDriver, FailureListener failures) {
        this.listener = listener;
        this.snapshots = VoterDisk.snapshots(directory);
        this.logFolder = new LogFolder(VoterDisk.logDirectory(directory));
        this.gateDriver = gateDriver;
        this.failures = failures;
    }

    @Nullable
    QuorumLeadership leadership() {
        return leadership;
    }

    void elected(QuorumLeadership won) {
        leadership = won;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        Files.createDirectories(snapshots.directory());
        load();
    }

    /** Ratis is about to flush its log, and acknowledges nothing of that until this has succeeded. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            logFolder.flushIfChanged(installing);
            return WatchedFuture.completedFuture(null);
        } catch (IOException e) {
            return WatchedFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Void> truncate(long index) {
        logFolder.beforeTruncation();
        return WatchedFuture.completedFuture(null);
    }

    /** A snapshot has arrived, and Ratis is about to move it into place. */
    @Override
    public void pause() {
        try {
            VoterDisk.flushAll(snapshots.directory().resolveSibling("tmp"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        logFolder.beforeTruncation();
        installing = true;
    }

    @Override
    public void reinitialize() throws IOException {
        ChecksummedFile.flush(snapshots.directory().resolveSibling(""));
        load();
        installing = false;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return installing ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    private synchronized LogEnd noteSnapshot(LogEnd covered) {
        latestSnapshot = latestSnapshot.max(covered);
        return latestSnapshot;
    }

    private void load() throws IOException {
        LogEnd covered = noteSnapshot(snapshots.latest());
        if (covered.isEmpty()) {
            listener.rewind();
            return;
        }
        byte[] state = snapshots.read(covered).orElseThrow(() -> new IOException("A snapshot fails its checksum"));
        provenance = Provenance.of(state);
        listener.restore(Provenance.contentOf(state));
        setLastAppliedTermIndex(TermIndex.valueOf(covered.term(), covered.index()));
        bytesUntilSnapshot = Math.max(MIN_BYTES_BETWEEN_SNAPSHOTS, state.length);
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        if (installing) {
            // Ratis drops the log before it has us load the snapshot.
            // Meanwhile we must not seem to have gone backwards.
            try {
                noteSnapshot(snapshots.latest());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        LogEnd covered = latestSnapshot;
        if (covered.isEmpty()) {
            return null;
        }
        Path file = snapshots.file(covered).toAbsolutePath();
        return new SingleFileSnapshotInfo(new FileInfo(file, null), covered.term(), covered.index());
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        if (hasRosterEnded) {
            notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
            return WatchedFuture.failedFuture(new NotLeadingException());
        }
        byte[] stored = entry.getStateMachineLogEntry().getLogData().toByteArray();
        byte[] command = CommandHeader.contentOf(stored);
        Provenance origin = Provenance.of(command);
        if (diverged || !provenance.leadsTo(origin)) {
            diverged = true;
            failures.diverged();
        } else if (CommandHeader.of(stored).endsRoster()) {
            provenance = origin.appliedAt(entry.getIndex());
            endRoster(
                    new ByteReader(Provenance.contentOf(command)).struct(Roster::read),
                    new LogEnd(entry.getTerm(), entry.getIndex()));
        } else {
            listener.apply(Provenance.contentOf(command));
            provenance = origin.appliedAt(entry.getIndex());
        }
        bytesUntilSnapshot -= command.length;
        notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
        return leadership instanceof QuorumLeadership latest
                ? latest.replies().applied()
                : WatchedFuture.completedFuture(Message.EMPTY);
    }

    private void endRoster(Roster next, LogEnd last) {
        hasRosterEnded = true;
        if (leadership instanceof QuorumLeadership current) {
            current.confirm(); // The followers then hear of the commit at once, and needn't copy the snapshot.
        }
        failures.succeeded(new Succession(
                gateDriver.clusterId(), next, last.term(), last, provenance.before(listener.snapshot())));
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        super.notifyTermIndexUpdated(term, index);
        bytesUntilSnapshot -= ENTRY_OVERHEAD_BYTES;
        QuorumLeadership current = leadership;
        if (current != null) {
            current.completeConfirmations();
        }
    }

    /** Takes one once the log has grown by about a snapshot's size, so snapshots at most double what is written. */
    @Override
    public long takeSnapshot() {
        if (bytesUntilSnapshot > 0 || installing || diverged || hasRosterEnded) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        LogEnd covered = LocalLog.of(getLastAppliedTermIndex());
        byte[] state = provenance.before(listener.snapshot());
        bytesUntilSnapshot = Math.max(MIN_BYTES_BETWEEN_SNAPSHOTS, state.length);
        try {
            snapshots.write(covered, state);
        } catch (IOException e) {
            LOG.warn("Could not save the controller's snapshot, so its log stays longer: {}", e.toString());
            return RaftLog.INVALID_LOG_INDEX;
        }
        noteSnapshot(covered);
        return covered.index();
    }

    @Override
    public void notifyLeaderReady() {
        QuorumLeadership current = leadership;
        if (current != null && !current.hasEnded() && !diverged && !hasRosterEnded) {
            listener.leading(new Proposer(current, provenance.ofNewLeader()), gateDriver.clusterId());
        }
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        endLeadership();
    }

    void endLeadership() {
        QuorumLeadership current = leadership;
        if (current != null) {
            current.end();
        }
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
        LOG.info("Controller {} leads the quorum", leader);
    }

    /** A closing Ratis calls this once it has ended its role and applied what is committed, and before it closes its log. */
    @Override
    public void close() {
        hasStopped = true;
    }

    boolean hasStopped() {
        return hasStopped;
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        failures.restart("writing its log failed: " + cause);
    }
}
