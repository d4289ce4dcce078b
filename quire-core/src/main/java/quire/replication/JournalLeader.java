package quire.replication;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import quire.flow.RejoinPace;
import quire.flow.Work;
import quire.flow.WriteWaits;
import quire.model.Headroom;
import quire.model.Ticks;
import quire.model.entry.Entry;
import quire.model.entry.JournalLog;
import quire.model.entry.Payload;
import quire.model.metadata.CommitFloor;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.protocol.ReplicationMessage;
import quire.protocol.ReplicationMessage.Ack;
import quire.protocol.ReplicationMessage.LogShape;

/** Leads one journal for one epoch. The caller passes on only messages of that epoch, and watches the log for commits. */
public final class JournalLeader {
    private final JournalLog log;
    private final JournalClock clock;
    private final ReplicationContext node;
    private final InSyncSet inSync;
    private final ReplicaProgress own;
    private final Map<Integer, FollowerFeed> feeds = new TreeMap<>();
    private final InSyncSetManager membership;
    private final long epochStartEnd;
    private Topology topology;
    private long confirmedRound;
    private boolean roundWanted;
    private int ticksUntilFloorReport;

    /** Whether all is as it should be, so that acknowledgements needn't prompt a review of the in-sync set. */
    private boolean settled;

    public JournalLeader(
            JournalRow row, Topology topology, JournalLog log, JournalClock clock, ReplicationContext node) {
        this.log = log;
        this.clock = clock;
        this.node = node;
        this.topology = topology;
        this.inSync = new InSyncSet(row);
        this.own = new ReplicaProgress(node.self());
        // It keeps its whole log, since any entry in it may have been acknowledged.
        append(new Payload.EpochStart(node.self().incarnation()));
        this.epochStartEnd = log.end();
        this.membership = new InSyncSetManager(inSync, own, feeds, log, node);
        onMetadata(row, topology);
    }

    /** Whether the start of its epoch is committed. Until then, its state may lack what earlier leaders committed. */
    public boolean isEstablished() {
        return log.committedEnd() >= epochStartEnd;
    }

    public Entry append(Payload payload) {
        Entry entry = new Entry(log.end(), inSync.row().epoch(), clock.nowMillis(), payload);
        log.append(entry);
        node.background().noteGrowth(Work.UPLOAD, payload.sizeBytes());
        // Once after its upload, and once before its eviction.
        node.background().noteGrowth(Work.PROOF, 2 * payload.sizeBytes());
        for (FollowerFeed feed : feeds.values()) {
            feed.onAppended(payload.sizeBytes());
        }
        return entry;
    }

    /** To be called at each tick at which batches wait for their turn. */
    public void noteWritesWaiting() {
        feeds.values().forEach(FollowerFeed::noteSaturated);
    }

    /** Whether a batch of that size should wait, so that a follower can catch up: see {@link RejoinPace}. */
    public boolean holdsBackForFollower(int bytes) {
        for (FollowerFeed feed : feeds.values()) {
            if (feed.holdsBack(bytes)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the round that, once confirmed, shows that this node still led after this call. */
    public long requestConfirmation() {
        roundWanted = true;
        return own.round + 1;
    }

    /** No member can have become leader before it answered this round, so nobody else had committed anything. */
    public long confirmedRound() {
        return confirmedRound;
    }

    /** Consumers wait at that follower, so for a while it hears of each commit at once. */
    public void noteReadersAt(int follower) {
        if (feeds.get(follower) instanceof FollowerFeed feed) {
            feed.noteReaders();
        }
    }

    /** Sends what has built up. Called once after a burst of other calls, so that their entries travel together. */
    public void sendNews() {
        if (roundWanted && confirmedRound == own.round) {
            roundWanted = false;
            own.round++;
        }
        for (FollowerFeed feed : feeds.values()) {
            feed.sendNews(own.round, takesEntries(feed.progress), feed.isBehind() && !isShortOfCopies());
        }
    }

    /** A full disk still has room for consumer groups, whose journal mustn't stop for want of a second replica. */
    private boolean takesEntries(ReplicaProgress follower) {
        return !follower.isDiskFull()
                || inSync.awaited().contains(follower.member)
                || (follower.headroom != Headroom.EXHAUSTED && isShortOfCopies());
    }

    private boolean isShortOfCopies() {
        return topology.inSyncNodes(inSync.row()).size() < JournalRow.MIN_COPIES;
    }

    /** A later row of the same epoch, or news of nodes. */
    public void onMetadata(JournalRow row, Topology newTopology) {
        topology = newTopology;
        inSync.onRow(row);
        feeds.values()
                .removeIf(feed -> !row.replicas().contains(feed.progress.member.node())
                        || !topology.isRunning(feed.progress.member));
        for (int replica : row.replicas()) {
            NodeInfo info = topology.node(replica);
            if (replica != own.member.node() && info != null && info.isRunning()) {
                feeds.computeIfAbsent(replica, _ -> new FollowerFeed(info.member(), row, log, clock, node));
            }
        }
        settled = inSync.awaited().size() == feeds.size() + 1
                && topology.inSyncNodes(row).size() == row.inSync().size();
        membership.review(topology);
        advance();
    }

    public void onMessage(Member from, ReplicationMessage message) {
        FollowerFeed feed = feeds.get(from.node());
        if (feed == null || !feed.progress.member.equals(from)) {
            return;
        }
        if (message instanceof LogShape shape) {
            feed.onShape(shape);
        } else if (message instanceof Ack ack && ack.flushedEnd() <= log.end()) {
            feed.onAck(ack);
            if (!settled && (!inSync.isAgreed(from) || !isEstablished() || !canCommit())) {
                membership.review(topology);
            }
            advance();
        }
    }

    public void onNewController() {
        membership.onNewController(topology);
    }

    public void onFlushed() {
        advance();
    }

    public void tick() {
        feeds.values().forEach(feed -> feed.tick(own.round));
        feeds.values().forEach(this::noteWaits);
        membership.tick(topology);
        advance();
        ticksUntilFloorReport = Math.max(0, ticksUntilFloorReport - 1);
        reportFloor();
    }

    private void noteWaits(FollowerFeed feed) {
        if (feed.progress.flushedEnd < log.end() && inSync.awaited().contains(feed.progress.member)) {
            WriteWaits waits = node.background().waits();
            if (feed.awaitsFlush()) {
                waits.note(WriteWaits.Cause.FEED, inSync.row().kind());
            }
            if (feed.isLinkFull()) {
                waits.note(WriteWaits.Cause.LINK, inSync.row().kind());
            }
        }
    }

    /** At once after a pause, and then once a second for as long as the row lags. An idle journal says nothing. */
    private void reportFloor() {
        if (ticksUntilFloorReport > 0 || !isEstablished()) {
            return;
        }
        CommitFloor committed = new CommitFloor(inSync.row().epoch(), log.committedEnd());
        if (committed.isAbove(inSync.row().floor())) {
            ticksUntilFloorReport = Ticks.PER_SECOND;
            node.ask(new JournalRequest.ReportFloor(inSync.row().id(), committed));
        }
    }

    /** Asks the controller to let another member lead. Call it again each tick until the epoch ends. */
    public void resignTo(int successor) {
        membership.request(
                new JournalRequest.Resign(inSync.row().id(), inSync.row().epoch(), successor, false));
    }

    /**
     * The {@link Headroom} of the disks that commits wait for. One that alone is short of space doesn't count until it is
     * full, since the other two will then go on without it.
     */
    public long headroom() {
        long least = node.headroom();
        long most = least;
        long second = Long.MIN_VALUE;
        for (FollowerFeed feed : feeds.values()) {
            long headroom = feed.progress.headroom;
            if (inSync.isAgreed(feed.progress.member)) {
                least = Math.min(least, headroom);
                second = Math.max(second, Math.min(most, headroom));
                most = Math.max(most, headroom);
            }
        }
        return least <= Headroom.FULL ? least : Math.max(least, second);
    }

    /** See {@link ReplicationContext#lastBytes}. It is the least of the disks that make its {@link #headroom} what it is. */
    public long lastBytes() {
        long headroom = headroom();
        return feeds.values().stream()
                .map(feed -> feed.progress)
                .filter(follower -> inSync.isAgreed(follower.member) && follower.headroom == headroom)
                .mapToLong(follower -> follower.lastBytes)
                .reduce(node.headroom() == headroom ? node.lastBytes() : Long.MAX_VALUE, Math::min);
    }

    /** The nodes that are holding up a commit or a confirmation. */
    public List<Integer> awaitedNodes() {
        return inSync.awaited().stream()
                .filter(member -> {
                    ReplicaProgress progress = membership.progressOf(member);
                    return progress == null || progress.flushedEnd < log.end() || progress.round < own.round;
                })
                .map(Member::node)
                .distinct()
                .toList();
    }

    /** The running followers, in sync or not, that have long owed an answer or failed to get its entries. */
    public Stream<Integer> followersOutOfReach() {
        return feeds.values().stream()
                .filter(feed -> InSyncSetManager.isOutOfReach(feed.progress))
                .map(feed -> feed.progress.member.node());
    }

    /** Whether what it has sent is still on its way to a member, and none has stopped or fallen silent. */
    public boolean waitsOnlyForFullLinks() {
        boolean isAnyFull = false;
        for (FollowerFeed feed : feeds.values()) {
            if (inSync.awaited().contains(feed.progress.member)) {
                if (!feed.isLinkFull() && InSyncSetManager.isOutOfReach(feed.progress)) {
                    return false;
                }
                isAnyFull |= feed.isLinkFull();
            }
        }
        return isAnyFull && canCommit();
    }

    /** Whether its own replies to consumers may be why members are silent, since the controller still hears them all. */
    public boolean mayBeHeldUpByReplies() {
        return node.hearsController() && canCommit() && node.areRepliesQueued();
    }

    /** False of a node that has no replica. */
    public boolean isDiskFullOn(int replica) {
        return replica == own.member.node()
                ? node.isDiskFull()
                : feeds.get(replica) instanceof FollowerFeed feed && feed.progress.isDiskFull();
    }

    public boolean hasFlushed(int follower, long end) {
        return feeds.get(follower) instanceof FollowerFeed feed && feed.progress.flushedEnd >= end;
    }

    public long lagEntries() {
        return feeds.values().stream()
                .mapToLong(feed -> log.end() - feed.progress.flushedEnd)
                .max()
                .orElse(0);
    }

    /** False while it waits for a member that has stopped. */
    private boolean canCommit() {
        return inSync.awaited().stream().allMatch(member -> membership.progressOf(member) != null);
    }

    private void advance() {
        own.flushedEnd = log.flushedEnd();
        long flushedByAll = own.flushedEnd;
        long answeredByAll = own.round;
        for (Member member : inSync.awaited()) {
            ReplicaProgress progress = membership.progressOf(member);
            if (progress == null) {
                return;
            }
            flushedByAll = Math.min(flushedByAll, progress.flushedEnd);
            answeredByAll = Math.min(answeredByAll, progress.round);
        }
        confirmedRound = Math.max(confirmedRound, answeredByAll);
        // Older entries commit only with one of this epoch. Until then a longer log of a later epoch could replace
        // them.
        if (flushedByAll >= epochStartEnd && flushedByAll > log.committedEnd()) {
            log.commit(flushedByAll);
            reportFloor();
        }
    }
}
