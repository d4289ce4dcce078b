package quire.quorum.ratis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.WatchedFuture;
import quire.quorum.FailureListener;
import quire.quorum.WakeUpSignal;
import quire.quorum.disk.ChecksummedFile;
import quire.quorum.transport.OutboundRpc;
import quire.quorum.transport.QuorumFrame;

/**
 * Sends the leader's log to one follower, a request at a time. It replaces Ratis's own appenders, which assume that a
 * follower never loses what it has acknowledged.
 */
final class VoterFeed extends LogAppenderBase {
    private static final Logger LOG = LoggerFactory.getLogger(VoterFeed.class);
    private static final long HEARTBEAT_MILLIS = 125;
    private static final long RETRY_MILLIS = 50;
    private static final int BATCH_BYTES = 1 << 20;

    private final QuorumLeadership leadership;
    private final OutboundRpc outbound;
    private final FailureListener failures;
    private final int voter;
    private final WakeUpSignal wakeUp = new WakeUpSignal();
    private long nextIndex;
    private boolean answering = true;

    VoterFeed(QuorumLeadership leadership, FollowerInfo follower, OutboundRpc outbound, FailureListener failures) {
        super(leadership.division(), leadership.state(), follower);
        this.leadership = leadership;
        this.outbound = outbound;
        this.failures = failures;
        voter = RatisSettings.voterId(follower.getId());
        nextIndex = follower.getNextIndex();
    }

    int voter() {
        return voter;
    }

    @Override
    public void run() throws InterruptedException {
        while (isRunning()) {
            try {
                boolean again = exchange();
                answering = true;
                getFollower().setNextIndex(nextIndex);
                if (!again && nextIndex >= getRaftLog().getNextIndex()) {
                    wakeUp.await(HEARTBEAT_MILLIS);
                }
            } catch (RaftLogIOException e) {
                if (isRunning()) {
                    failures.restart(e.toString());
                }
                Thread.sleep(RETRY_MILLIS);
            } catch (IOException | RuntimeException e) {
                // Ratis also signals a lost leadership, and a snapshot replaced under us, with unchecked exceptions.
                LOG.debug("Feeding controller {} failed: {}", voter, e.toString());
                answering = false;
                Thread.sleep(RETRY_MILLIS);
            }
        }
    }

    /** Returns whether another exchange is due at once. */
    private boolean exchange() throws IOException {
        if (!answering) {
            // Find out cheaply whether it is back, and where its log ends now.
            nextIndex = getRaftLog().getNextIndex();
        }
        TermIndex previous = getPrevious(nextIndex);
        boolean purged = nextIndex < getRaftLog().getNextIndex() && getRaftLog().getTermIndex(nextIndex) == null;
        if (purged || (previous == null && nextIndex > RaftLog.LEAST_VALID_LOG_INDEX)) {
            sendSnapshot();
            return true;
        }
        QuorumLeadership.Attempt attempt = leadership.attempt();
        List<LogEntryProto> entries = nextBatch();
        long lastIndex = nextIndex + entries.size() - 1;
        AppendEntriesRequestProto request = getLeaderState()
                .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getAndIncrement());
        // For a batch that starts the log, Ratis's own bound is one too high.
        request = request.toBuilder()
                .setLeaderCommit(Math.min(request.getLeaderCommit(), lastIndex))
                .build();
        QuorumFrame frame = outbound.call(QuorumFrame.Kind.APPEND, request.getServerRequest(), request);
        getFollower().updateLastRpcResponseTime();
        if (frame.kind() == QuorumFrame.Kind.BUSY) {
            return true;
        }
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(frame.body());
        switch (reply.getResult()) {
            case SUCCESS -> {
                nextIndex = lastIndex + 1;
                leadership.followed(this, attempt, frame.token(), lastIndex);
                return false;
            }
            case INCONSISTENCY -> {
                nextIndex = Math.clamp(reply.getNextIndex(), 0, getRaftLog().getNextIndex());
                leadership.followed(this, attempt, frame.token(), RaftLog.INVALID_LOG_INDEX);
                return true;
            }
            default -> throw deposedBy(reply.getTerm());
        }
    }

    private List<LogEntryProto> nextBatch() throws RaftLogIOException {
        List<LogEntryProto> entries = new ArrayList<>();
        long end = getRaftLog().getNextIndex();
        int bytes = 0;
        for (long index = nextIndex; index < end && bytes < BATCH_BYTES; index++) {
            LogEntryProto entry = getRaftLog().get(index);
            if (entry == null) {
                break;
            }
            entries.add(entry);
            bytes += entry.getSerializedSize();
        }
        return entries;
    }

    private void sendSnapshot() throws IOException {
        SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
        if (ChecksummedFile.read(snapshot.getFiles().getFirst().getPath()).isEmpty()) {
            throw new RaftLogIOException("The snapshot at entry " + snapshot.getIndex() + " fails its checksum");
        }
        for (InstallSnapshotRequestProto chunk :
                newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
            InstallSnapshotReplyProto reply = outbound.installSnapshot(chunk);
            getFollower().updateLastRpcResponseTime();
            if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
                break;
            }
            if (reply.getResult() != InstallSnapshotResult.SUCCESS || !isRunning()) {
                throw deposedBy(reply.getTerm());
            }
        }
        LOG.info("Sent controller {} a snapshot up to entry {}", voter, snapshot.getIndex());
        nextIndex = snapshot.getIndex() + 1;
    }

    private IOException deposedBy(long followerTerm) {
        onFollowerTerm(followerTerm);
        return new RaftException("Refused in term " + followerTerm);
    }

    @Override
    public void notifyLogAppender() {
        wakeUp.ring();
    }

    /** Doesn't wait for the thread: Ratis would do so holding a lock that the thread may need in order to finish. */
    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        leadership.replies().betweenReplies(super::stopAsync);
        return WatchedFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }
}
