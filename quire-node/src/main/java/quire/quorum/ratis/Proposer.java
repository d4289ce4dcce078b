package quire.quorum.ratis;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.WatchedFuture;
import quire.model.codec.ByteWriter;
import quire.quorum.NotLeadingException;
import quire.quorum.gate.Roster;

/**
 * Hands one term's commands to Ratis, in order and off the caller's thread. A command that fails ends the term, so no
 * later command can commit without it.
 */
public final class Proposer {
    private static final Logger LOG = LoggerFactory.getLogger(Proposer.class);
    /** Leaves room for Ratis's own fields in an entry. */
    private static final int MAX_COMMAND_BYTES = RatisSettings.MAX_ENTRY_BYTES - 1024;

    private static final long STALLED_AFTER_MILLIS = 5000;
    private static final long HANDOVER_MILLIS = 1000;

    private final QuorumLeadership leadership;
    private final Provenance provenance;
    private final RaftServer.Division division;
    private final ClientId clientId = ClientId.randomId();
    private final Map<CompletableFuture<Void>, Timestamp> unanswered = new ConcurrentHashMap<>();
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("quorum-propose").factory());

    private volatile boolean hasNamedSuccessors;
    private volatile Timestamp lastCommit = Timestamp.currentTime();

    Proposer(QuorumLeadership leadership, Provenance provenance) {
        this.provenance = provenance;
        this.leadership = leadership;
        this.division = leadership.division();
        leadership.onEnd(() -> {
            thread.shutdown();
            unanswered.keySet().forEach(done -> done.completeExceptionally(new NotLeadingException()));
        });
    }

    public QuorumLeadership leadership() {
        return leadership;
    }

    public CompletableFuture<Void> append(byte[] command) {
        return propose(command, false);
    }

    /** The term ends either way, and no later command of it is sent. */
    public void nameSuccessors(Roster next) {
        propose(new ByteWriter().struct(next, Roster::write).toArray(), true);
    }

    /** The successors may be at work before this voter has noticed, while its own roster still follows it. */
    public CompletableFuture<Void> confirm() {
        return hasNamedSuccessors ? WatchedFuture.failedFuture(new NotLeadingException()) : leadership.confirm();
    }

    private CompletableFuture<Void> propose(byte[] command, boolean endsRoster) {
        CompletableFuture<Void> done = new WatchedFuture<>();
        unanswered.put(done, Timestamp.currentTime());
        done.whenComplete((nothing, failure) -> unanswered.remove(done));
        if (!enqueue(() -> submit(command, endsRoster, done))) {
            done.completeExceptionally(new NotLeadingException());
        }
        return done;
    }

    /** Later commands wait for the outcome, since Ratis would refuse them meanwhile even if the handover fails. */
    public void handOver(IntPredicate eligible) {
        enqueue(() -> leadership
                .heir(eligible)
                .ifPresent(heir -> transferTo(heir.getId())
                        .completeOnTimeout(null, HANDOVER_MILLIS, TimeUnit.MILLISECONDS)
                        .exceptionally(failure -> null)
                        .join()));
    }

    public void skipTo(long term) {
        enqueue(() -> leadership.skipTo(term));
    }

    /** Gives up the term if it is getting nowhere. */
    public void check() {
        if (leadership.isCutOff()) {
            resign("it can't reach a majority");
        } else if (lastCommit.elapsedTimeMs() > STALLED_AFTER_MILLIS
                && unanswered.values().stream().anyMatch(since -> since.elapsedTimeMs() > STALLED_AFTER_MILLIS)) {
            resign("nothing has committed for " + STALLED_AFTER_MILLIS + " ms");
        }
    }

    private boolean enqueue(Runnable task) {
        try {
            thread.execute(task);
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    private void submit(byte[] command, boolean endsRoster, CompletableFuture<Void> done) {
        if (hasNamedSuccessors) {
            return;
        }
        hasNamedSuccessors = endsRoster;
        if (command.length > MAX_COMMAND_BYTES) {
            resign("a command of " + command.length + " bytes is too large");
            return;
        }
        var header = new CommandHeader(division.getRaftLog().getLastCommittedIndex(), endsRoster);
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(division.getId())
                .setGroupId(RatisSettings.GROUP)
                .setCallId(CallId.getAndIncrement())
                .setMessage(Message.valueOf(ByteString.copyFrom(header.before(provenance.before(command)))))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            // Under Ratis's lock, so that the command can't slip into a later term.
            synchronized (division) {
                if (leadership.hasEnded()) {
                    return;
                }
                ((RaftClientAsynchronousProtocol) division)
                        .submitClientRequestAsync(request)
                        .whenComplete((reply, failure) -> {
                            if (failure == null && reply.isSuccess()) {
                                lastCommit = Timestamp.currentTime();
                                done.complete(null);
                            } else {
                                resign(String.valueOf(failure != null ? failure : reply.getException()));
                            }
                        });
            }
        } catch (IOException | RuntimeException e) {
            resign(e.toString());
        }
    }

    private void resign(String why) {
        boolean ratisStillLeads = !leadership.hasEnded() && division.getInfo().isLeader();
        leadership.end();
        if (ratisStillLeads) {
            LOG.warn("Controller {} stops leading: {}", division.getId(), why);
            transferTo(null);
        }
    }

    private CompletableFuture<RaftClientReply> transferTo(@Nullable RaftPeerId heir) {
        try {
            return division.getRaftServer()
                    .transferLeadershipAsync(new TransferLeadershipRequest(
                            clientId,
                            division.getId(),
                            RatisSettings.GROUP,
                            CallId.getAndIncrement(),
                            heir,
                            HANDOVER_MILLIS));
        } catch (IOException e) {
            return WatchedFuture.failedFuture(e);
        }
    }
}
