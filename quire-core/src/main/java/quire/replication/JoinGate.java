package quire.replication;

import quire.model.Penalties;
import quire.model.Ticks;
import quire.model.entry.JournalLog;
import quire.model.metadata.Member;

/**
 * Decides when commits may start to wait for a follower that is outside the in-sync set. It must have caught up; then
 * follow on trial for a moment; and, if it stalled the journal before, sit out a hold.
 */
final class JoinGate {
    /** The most that commits are made to wait for a follower that can't draw level by itself, and after how long. */
    private static final int TRAIL_TICKS = Ticks.ofMillis(500);

    private static final int TRAILING_PATIENCE_TICKS = 5 * Ticks.PER_SECOND;

    /** A new process is slow at first. It warms up by following, so let it do that before commits wait for it. */
    private static final int TRIAL_TICKS = Ticks.PER_SECOND;

    private static final int FIRST_HOLD_TICKS = Ticks.PER_SECOND;
    private static final int MAX_HOLD_TICKS = 30 * Ticks.PER_SECOND;

    private final JournalLog log;
    private final long epochStartEnd;
    private final Penalties<Member> holds = new Penalties<>(FIRST_HOLD_TICKS, MAX_HOLD_TICKS);

    /** The committed end at each of the last few ticks, the latest first. */
    private final long[] committedEnds = new long[TRAIL_TICKS];

    JoinGate(JournalLog log, long epochStartEnd) {
        this.log = log;
        this.epochStartEnd = epochStartEnd;
    }

    /** Called for each follower at each tick. */
    void observe(FollowerFeed feed, boolean awaited) {
        if (awaited) {
            feed.progress.trailingTicks = 0;
        } else if (isTrailing(feed)) {
            feed.progress.trailingTicks++;
        }
    }

    /** Called last in each tick. What is committed now is what followers must reach during the next. */
    void markCommittedEnd() {
        System.arraycopy(committedEnds, 0, committedEnds, 1, TRAIL_TICKS - 1);
        committedEnds[0] = log.committedEnd();
    }

    /** Level with the leader, or as near as it can get. */
    boolean hasCaughtUp(FollowerFeed feed) {
        return (feed.hasSentEverything() && hasReached(feed, committedEnds[0])) || isOutrun(feed);
    }

    /** An incarnation has one trial in each epoch, so a later call changes nothing. */
    void startTrial(ReplicaProgress progress, long tick) {
        progress.trialStartTick = Math.min(progress.trialStartTick, tick);
    }

    /** Whether one whose trial has started has served both that and any hold. Long trailing counts as a trial. */
    boolean hasWaitedEnough(FollowerFeed feed, long tick) {
        return (isOutrun(feed) || tick >= feed.progress.trialStartTick + TRIAL_TICKS)
                && !holds.isSittingOut(feed.progress.member, tick);
    }

    /** Keeps a replica that stalled the journal from stalling it again at once. */
    void holdBack(Member member, long tick) {
        holds.impose(member, tick);
    }

    /** A journal that fills its links leaves a follower nothing to gain with, until commits wait for that one too. */
    private boolean isOutrun(FollowerFeed feed) {
        return feed.progress.trailingTicks >= TRAILING_PATIENCE_TICKS && isTrailing(feed);
    }

    /** Close behind, and taking entries as fast as its link allows. */
    private boolean isTrailing(FollowerFeed feed) {
        return (!feed.hasSentEverything() || feed.isLinkFull()) && hasReached(feed, committedEnds[TRAIL_TICKS - 1]);
    }

    private boolean hasReached(FollowerFeed feed, long end) {
        return feed.progress.flushedEnd >= Math.max(epochStartEnd, end);
    }
}
