package quire.quorum.ratis;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.Timestamp;
import quire.model.WatchedFuture;
import quire.quorum.NotLeadingException;
import quire.quorum.gate.ReplyStamps;

/**
 * One term as leader: which acknowledgements count, and whether a majority still follow.
 *
 * <p>It confirms leadership itself because Ratis's linearizable read skips its heartbeats when the commit index hasn't
 * moved since the last read, and so answers for a leader that has been deposed.
 */
public final class QuorumLeadership {
    /** What held just before a request was sent. */
    record Attempt(ReplyStamps.Round round, long confirmationsAsked) {}

    private record Confirmation(long number, long commitIndex, CompletableFuture<Void> done) {}

    private static final long CUT_OFF_AFTER_MILLIS = 1200;
    private static final long OWN_DISK_LAG_MILLIS = 700;
    private static final long HANDOVER_FRESH_MILLIS = 500;
    private static final long FOLLOWING_FOR_MILLIS = 3000;

    private final RaftServer.Division division;
    private final LeaderState state;
    private final ReplyStamps stamps;
    private final long term;
    private final Timestamp began = Timestamp.currentTime();
    private final List<VoterFeed> feeds = new CopyOnWriteArrayList<>();
    private final Map<Integer, Timestamp> lastFlushedByVoter = new ConcurrentHashMap<>();
    private final Queue<Confirmation> confirmations = new ConcurrentLinkedQueue<>();
    private final AtomicLong confirmationsAsked = new AtomicLong();
    private final CompletableFuture<Void> ended = new WatchedFuture<>();
    private final ReplyFence replies = new ReplyFence();
    // Written under Ratis's lock on the division, which is also held while it works out the commit index.
    private final Map<Integer, Long> confirmedByVoter = new HashMap<>();
    private volatile ReplyStamps.Round round;
    private volatile long confirmedByMajority;

    private long lastFlushed;
    private Timestamp keptUp = began;

    QuorumLeadership(RaftServer.Division division, LeaderState state, ReplyStamps stamps) {
        this.division = division;
        this.state = state;
        this.stamps = stamps;
        term = division.getInfo().getCurrentTerm();
        round = stamps.beginRound();
    }

    RaftServer.Division division() {
        return division;
    }

    LeaderState state() {
        return state;
    }

    long term() {
        return term;
    }

    ReplyFence replies() {
        return replies;
    }

    void add(VoterFeed feed) {
        feeds.add(feed);
    }

    Attempt attempt() {
        return new Attempt(round, confirmationsAsked.get());
    }

    /** The follower accepted this term, and has flushed our log up to {@code matchIndex}. */
    void followed(VoterFeed feed, Attempt attempt, long stamp, long matchIndex) {
        if (matchIndex != RaftLog.INVALID_LOG_INDEX) {
            lastFlushedByVoter.put(feed.voter(), Timestamp.currentTime());
        }
        boolean advanced = false;
        synchronized (division) {
            if (!round.counts(feed.voter(), stamp)) {
                beginRound();
            } else if (attempt.round() == round) {
                advanced = feed.getFollower().updateMatchIndex(matchIndex);
            }
            confirmedByVoter.put(feed.voter(), attempt.confirmationsAsked());
            confirmedByMajority = confirmedByVoter.values().stream()
                    .sorted(Comparator.reverseOrder())
                    .skip(followersNeeded() - 1)
                    .findFirst()
                    .orElse(0L);
        }
        if (advanced) {
            state.onFollowerSuccessAppendEntries(feed.getFollower());
        }
        completeConfirmations();
    }

    /** Some voter has restarted. Any acknowledgement so far may have been forgotten, so ask for them all again. */
    private void beginRound() {
        round = stamps.beginRound();
        for (VoterFeed feed : feeds) {
            // Ratis's only way to lower a match index.
            feed.getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
            feed.notifyLogAppender();
        }
    }

    public CompletableFuture<Void> confirm() {
        Confirmation confirmation = new Confirmation(
                confirmationsAsked.incrementAndGet(),
                division.getRaftLog().getLastCommittedIndex(),
                new WatchedFuture<>());
        confirmations.add(confirmation);
        feeds.forEach(VoterFeed::notifyLogAppender);
        completeConfirmations();
        return confirmation.done();
    }

    /** Call whenever an entry has been applied. */
    void completeConfirmations() {
        long applied = division.getStateMachine().getLastAppliedTermIndex().getIndex();
        for (Confirmation waiting : confirmations) {
            if (waiting.number() <= confirmedByMajority && waiting.commitIndex() <= applied) {
                confirmations.remove(waiting);
                waiting.done().complete(null);
            } else if (hasEnded()) {
                confirmations.remove(waiting);
                waiting.done().completeExceptionally(new NotLeadingException());
            }
        }
    }

    /** An answer isn't enough: a follower whose disk hangs answers that it is busy. */
    boolean isFollowedBy(int voter) {
        return lastFlushedByVoter.get(voter) instanceof Timestamp last && last.elapsedTimeMs() < FOLLOWING_FOR_MILLIS;
    }

    /** Ratis checks this too, but only when it has had nothing else to do for a whole election timeout. */
    boolean isCutOff() {
        long heard = feeds.stream()
                .filter(feed -> silentMillis(feed) < CUT_OFF_AFTER_MILLIS)
                .count();
        return heard < followersNeeded() && began.elapsedTimeMs() > CUT_OFF_AFTER_MILLIS;
    }

    /**
     * Whether, for some time now, a majority have had an entry on their disks that the leader hasn't. Ratis commits
     * nothing before the leader's own flush, so one slow disk would slow every failover, its own node's included.
     * Called regularly, from one thread.
     */
    public boolean isHeldUpByOwnDisk() {
        long flushed = division.getRaftLog().getFlushIndex();
        long ahead = feeds.stream()
                .filter(feed -> feed.getFollower().getMatchIndex() > flushed)
                .count();
        if (ahead <= followersNeeded() || flushed != lastFlushed) {
            lastFlushed = flushed;
            keptUp = Timestamp.currentTime();
        }
        if (keptUp.elapsedTimeMs() <= OWN_DISK_LAG_MILLIS) {
            return false;
        }
        keptUp = Timestamp.currentTime();
        return true;
    }

    /** The follower that is furthest along, among those that are answering and eligible. */
    public Optional<FollowerInfo> heir(IntPredicate eligible) {
        return feeds.stream()
                .filter(feed -> eligible.test(feed.voter()) && silentMillis(feed) < HANDOVER_FRESH_MILLIS)
                .map(VoterFeed::getFollower)
                .max(Comparator.comparingLong(FollowerInfo::getMatchIndex));
    }

    /** As if a follower had reached that term: Ratis steps down into it, and the others learn of it at the election. */
    void skipTo(long laterTerm) {
        feeds.getFirst().onFollowerTerm(laterTerm);
    }

    void end() {
        ended.complete(null);
        completeConfirmations();
    }

    boolean hasEnded() {
        return ended.isDone();
    }

    public void onEnd(Runnable action) {
        ended.thenRun(action);
    }

    private int followersNeeded() {
        return feeds.size() / 2;
    }

    private static long silentMillis(VoterFeed feed) {
        return feed.getFollower().getLastRpcResponseTime().elapsedTimeMs();
    }
}
