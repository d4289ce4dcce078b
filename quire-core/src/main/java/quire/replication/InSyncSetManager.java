package quire.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quire.model.Ticks;
import quire.model.entry.JournalLog;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/** A leader's view of who should be in its in-sync set. Whether the leader itself is slow is for the controller to judge. */
final class InSyncSetManager {
    /** Long enough for a collector's pause or a slow flush; short enough that clients' timeouts don't notice. */
    private static final int MAX_LAG_TICKS = Ticks.ofMillis(1200);

    private static final int MAX_GAP_TICKS = Ticks.ofMillis(3000);
    private static final int REPEAT_TICKS = 5;

    private final InSyncSet set;
    private final ReplicaProgress own;
    private final Map<Integer, FollowerFeed> feeds;
    private final JournalLog log;
    private final long epochStartEnd;
    private final ReplicationContext node;
    private final JoinGate gate;
    private long tick;
    private @Nullable JournalRequest lastRequest;
    private long lastRequestTick;

    InSyncSetManager(
            InSyncSet set,
            ReplicaProgress own,
            Map<Integer, FollowerFeed> feeds,
            JournalLog log,
            ReplicationContext node) {
        this.set = set;
        this.own = own;
        this.feeds = feeds;
        this.log = log;
        this.epochStartEnd = log.end();
        this.node = node;
        this.gate = new JoinGate(log, epochStartEnd);
    }

    /** Null if that incarnation isn't running. */
    @Nullable
    ReplicaProgress progressOf(Member member) {
        if (member.equals(own.member)) {
            return own;
        }
        FollowerFeed feed = feeds.get(member.node());
        return feed != null && feed.progress.member.equals(member) ? feed.progress : null;
    }

    void tick(Topology topology) {
        tick++;
        List<ReplicaProgress> running = running(set.awaited());
        // Connections share the leader's own full link unevenly. Dropping the follower that is behind would free none
        // of it.
        boolean isOwnLinkFull = feeds.values().stream().allMatch(FollowerFeed::isLinkFull);
        for (ReplicaProgress progress : running) {
            long othersEnd = log.end();
            long othersRound = own.round;
            for (ReplicaProgress other : running) {
                if (other != progress) {
                    othersEnd = Math.min(othersEnd, other.flushedEnd);
                    othersRound = Math.min(othersRound, other.round);
                }
            }
            if (progress != own && !isOwnLinkFull) {
                progress.tick(othersEnd, othersRound, MAX_LAG_TICKS + REPEAT_TICKS);
            }
        }

        for (FollowerFeed feed : feeds.values()) {
            boolean isAwaited = set.awaited().contains(feed.progress.member);
            gate.observe(feed, isAwaited);
            if (isOwnLinkFull) {
                feed.noteSaturated();
            }
            feed.tickBudget(!isAwaited && isWelcome(feed.progress, topology));
        }
        review(topology);
        gate.markCommittedEnd();
    }

    void review(Topology topology) {
        own.headroom = node.headroom();
        if (isInOrder(topology)) {
            return;
        }
        List<ReplicaProgress> agreed = running(set.row().inSync());
        if (isAloneFull(agreed)) {
            request(new JournalRequest.Resign(set.row().id(), set.row().epoch(), JournalRow.NOBODY, true));
            return;
        }
        set.stopJoining(member -> !isSound(progressOf(member), topology))
                .forEach(member -> gate.holdBack(member, tick));
        if (node.hearsController()) {
            admitJoiners(agreed, topology);
        }
        List<Member> wanted = wanted(topology);
        // Repeating the agreed set withdraws an open proposal.
        if (set.hasOpenProposal()
                || !Set.copyOf(wanted).equals(Set.copyOf(set.row().inSync()))) {
            request(set.propose(wanted));
        }
    }

    /** The usual case, in which the rest of a review would change nothing: the agreed set is all the replicas, and all are fit. */
    private boolean isInOrder(Topology topology) {
        int replicas = feeds.size() + 1;
        if (set.hasOpenProposal()
                || set.awaited().size() != replicas
                || !set.isAgreed(own.member)
                || own.isDiskFull()) {
            return false;
        }
        for (FollowerFeed feed : feeds.values()) {
            if (!set.isAgreed(feed.progress.member) || !isFit(feed.progress) || !isOnDuty(feed.progress, topology)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isFit(ReplicaProgress progress) {
        return !isLagging(progress) && !progress.isDiskFull();
    }

    /** A path that loses large packets lets a question through on each new connection, but never the entries. */
    static boolean isOutOfReach(ReplicaProgress follower) {
        return follower.silentTicks > MAX_LAG_TICKS || follower.gapTicks > MAX_GAP_TICKS;
    }

    /** It is dropped like any other member whose disk is full, and for that it must resign. */
    private boolean isAloneFull(List<ReplicaProgress> agreed) {
        return own.isDiskFull()
                && agreed.stream().filter(InSyncSetManager::isFit).count() >= JournalRow.MIN_COPIES;
    }

    /** A journal that can't commit without a follower takes it as soon as it has caught up. */
    private void admitJoiners(List<ReplicaProgress> agreed, Topology topology) {
        boolean shortHanded =
                agreed.stream().filter(progress -> !isLagging(progress)).count() < JournalRow.MIN_COPIES;
        for (FollowerFeed feed : feeds.values()) {
            ReplicaProgress progress = feed.progress;
            if (set.awaited().contains(progress.member) || !gate.hasCaughtUp(feed)) {
                continue;
            }
            gate.startTrial(progress, tick);
            if (shortHanded || (gate.hasWaitedEnough(feed, tick) && isWelcome(progress, topology))) {
                progress.forgive();
                set.startJoining(progress.member);
            }
        }
    }

    /** The sound members and level joiners, made up to two if need be; or the agreed set if there aren't two. */
    private List<Member> wanted(Topology topology) {
        List<Member> wanted = new ArrayList<>(List.of(own.member));
        List<Member> spare = new ArrayList<>();
        for (ReplicaProgress progress : running(set.awaited())) {
            boolean eligible =
                    set.isAgreed(progress.member) || progress.flushedEnd >= Math.max(epochStartEnd, log.committedEnd());
            if (progress == own || !eligible) {
                continue;
            }
            if (isLagging(progress)) {
                gate.holdBack(progress.member, tick);
            } else if (isOnDuty(progress, topology) && (!progress.isDiskFull() || own.isDiskFull())) {
                wanted.add(progress.member);
            } else {
                spare.add(progress.member);
            }
        }
        if (wanted.size() < JournalRow.MIN_COPIES) {
            wanted.addAll(spare);
        } else {
            // A disk on the edge would otherwise leave and join the set every few seconds.
            running(spare).stream()
                    .filter(ReplicaProgress::isDiskFull)
                    .forEach(full -> gate.holdBack(full.member, tick));
        }
        // Without a second replica known to be alive, a smaller set would only leave fewer logs to recover from.
        boolean hasLiveFollower =
                running(wanted).stream().anyMatch(progress -> progress != own && progress.flushedEnd >= epochStartEnd);
        return hasLiveFollower ? wanted : set.row().inSync();
    }

    private boolean isSound(@Nullable ReplicaProgress progress, Topology topology) {
        return progress != null && !isLagging(progress) && topology.isRunning(progress.member);
    }

    private static boolean isLagging(ReplicaProgress progress) {
        return progress.laggingTicks() > MAX_LAG_TICKS;
    }

    private static boolean isWelcome(ReplicaProgress progress, Topology topology) {
        return isOnDuty(progress, topology) && !progress.isDiskFull();
    }

    private static boolean isOnDuty(ReplicaProgress progress, Topology topology) {
        NodeInfo info = topology.node(progress.member.node());
        return info != null && info.isOnDuty();
    }

    private List<ReplicaProgress> running(List<Member> members) {
        List<ReplicaProgress> running = new ArrayList<>(members.size());
        for (Member member : members) {
            ReplicaProgress progress = progressOf(member);
            if (progress != null) {
                running.add(progress);
            }
        }
        return running;
    }

    /** What was asked of the last one may be lost. */
    void onNewController(Topology topology) {
        lastRequest = null;
        review(topology);
    }

    /** Sends a new request at once, and repeats an old one only now and then. */
    void request(JournalRequest request) {
        if (!request.equals(lastRequest) || tick - lastRequestTick >= REPEAT_TICKS) {
            lastRequest = request;
            lastRequestTick = tick;
            node.ask(request);
        }
    }
}
