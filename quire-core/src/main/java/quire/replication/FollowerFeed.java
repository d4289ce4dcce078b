package quire.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import quire.flow.BackgroundBudget;
import quire.flow.RejoinBudget;
import quire.flow.Work;
import quire.model.Headroom;
import quire.model.Network;
import quire.model.Ticks;
import quire.model.entry.Entry;
import quire.model.entry.JournalLog;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.protocol.ReplicationMessage;
import quire.protocol.ReplicationMessage.Ack;
import quire.protocol.ReplicationMessage.Append;
import quire.protocol.ReplicationMessage.LogShape;
import quire.protocol.ReplicationMessage.Probe;
import quire.protocol.ReplicationMessage.Run;
import quire.protocol.ReplicationMessage.TooFarBehind;

/** The leader's stream of entries to one incarnation of one follower: where it has got to, and what was lost. */
final class FollowerFeed {
    private static final int MAX_APPEND_BYTES = 512 << 10;
    private static final int MAX_UNFLUSHED_BYTES = 4 << 20;
    private static final int LIGHT_BYTES = 64 << 10;
    private static final int REPEAT_TICKS = 3;
    private static final int READERS_TICKS = 3 * Ticks.PER_SECOND;
    private static final long UNKNOWN = -1;

    private record Sent(long end, int bytes) {}

    final ReplicaProgress progress;
    private final int journal;
    private final int epoch;
    private final boolean isHot;
    private final JournalLog log;
    private final JournalClock clock;
    private final Network network;
    private final RejoinBudget budget;
    private final BackgroundBudget background;
    private final ArrayDeque<Sent> unflushed = new ArrayDeque<>();
    private int unflushedBytes;

    private long nextPosition = UNKNOWN;
    /** The first entry that went missing on its way, until it is flushed. */
    private long gapStart = UNKNOWN;

    private boolean hasFlushedInThisTick;
    private long sentRound;
    private long roundSentAhead;
    private long sentCommittedEnd;
    private int readersTicksLeft;
    private long knownCommittedEnd;
    private int ticksSinceExchange;

    FollowerFeed(Member follower, JournalRow row, JournalLog log, JournalClock clock, ReplicationContext node) {
        this.progress = new ReplicaProgress(follower);
        this.journal = row.id();
        this.epoch = row.epoch();
        this.isHot = row.kind() == JournalKind.HOT;
        this.log = log;
        this.clock = clock;
        this.network = node;
        this.budget = new RejoinBudget(node.rejoinPaceOf(follower.node()));
        this.background = node.background();
        send(new Probe(journal, epoch));
    }

    void onShape(LogShape shape) {
        progress.silentTicks = 0;
        long agreed = agreedEnd(shape);
        if (gapStart == UNKNOWN && isStreaming() && agreed < nextPosition) {
            gapStart = agreed;
        }
        restartAt(agreed);
    }

    /** Two entries with the same position and epoch are the same entry, and so is all before them. */
    private long agreedEnd(LogShape shape) {
        long agreed = shape.committedEnd();
        long runStart = shape.committedEnd();
        for (Run run : shape.uncommitted()) {
            for (long end = Math.min(run.end(), log.end()); end > runStart && end >= log.start(); end--) {
                if (log.epochBefore(end) == run.epoch()) {
                    agreed = end;
                    break;
                }
            }
            runStart = run.end();
        }
        // A description may have been overtaken by later acknowledgements.
        return Math.min(Math.max(agreed, progress.flushedEnd), log.end());
    }

    private void restartAt(long position) {
        nextPosition = position;
        sentRound = UNKNOWN;
        unflushed.clear();
        unflushedBytes = 0;
    }

    void onAck(Ack ack) {
        progress.flushedEnd = Math.max(progress.flushedEnd, ack.flushedEnd());
        progress.round = Math.max(progress.round, ack.round());
        progress.headroom = ack.headroom();
        progress.lastBytes = ack.lastBytes();
        progress.silentTicks = 0;
        knownCommittedEnd = Math.max(knownCommittedEnd, ack.committedEnd());
        while (!unflushed.isEmpty() && unflushed.getFirst().end() <= ack.flushedEnd()) {
            int bytes = unflushed.removeFirst().bytes();
            unflushedBytes -= bytes;
            hasFlushedInThisTick = true;
            budget.onFlushed(bytes);
        }
    }

    void noteReaders() {
        readersTicksLeft = READERS_TICKS;
    }

    boolean isLinkFull() {
        return network.isLinkFull(progress.member.node());
    }

    /** Whether entries are unsent because the follower has so much to flush. */
    boolean awaitsFlush() {
        return unflushedBytes >= MAX_UNFLUSHED_BYTES && !hasSentEverything();
    }

    boolean hasSentEverything() {
        return nextPosition == log.end();
    }

    /** @param isWanted whether commits don't wait for it, but would if it caught up */
    void tickBudget(boolean isWanted) {
        budget.tick(isWanted && isStreaming());
    }

    void noteSaturated() {
        budget.noteSaturated();
    }

    void onAppended(int bytes) {
        budget.onAppended(bytes);
        if (isStreaming() && isBehind()) {
            background.noteGrowth(Work.FEED, bytes);
        }
    }

    /** A journal that has little on its way isn't what fills the link. */
    boolean holdsBack(int bytes) {
        return unflushedBytes > LIGHT_BYTES && budget.holdsBack(bytes);
    }

    /** Whether it has yet to be sent entries that have committed without it. */
    boolean isBehind() {
        return nextPosition < log.committedEnd();
    }

    /**
     * @param takesEntries false for a follower with a full disk, unless commits wait for it
     * @param isPaced whether what has committed without it is background work
     */
    void sendNews(long round, boolean takesEntries, boolean isPaced) {
        stopIfTooFarBehind();
        if (!isStreaming()) {
            return;
        }
        sendRoundAhead(round);
        while (nextPosition < log.end() && unflushedBytes < MAX_UNFLUSHED_BYTES && takesEntries) {
            boolean isBackground = isPaced && isBehind();
            if (isBackground && !background.tryTake(Work.FEED, 0)) {
                break;
            }
            List<Entry> entries = new ArrayList<>(2);
            int bytes = 0;
            for (long position = nextPosition; position < log.end() && bytes < MAX_APPEND_BYTES; position++) {
                entries.add(log.entry(position));
                bytes += entries.getLast().payload().sizeBytes();
            }
            sendAppend(entries, round);
            unflushed.add(new Sent(nextPosition, bytes));
            unflushedBytes += bytes;
            if (isBackground) {
                background.charge(Work.FEED, bytes);
            }
        }
        if (sentRound < round || (readersTicksLeft > 0 && sentCommittedEnd < log.committedEnd())) {
            sendAppend(List.of(), round);
        }
    }

    /**
     * A consumer that is behind waits for a round at each fetch. Behind the entries on a busy hot link, it would get less than its
     * producer sends. The answers show that the follower is alive, so they are asked for only while entries get through too.
     * Nor does one go ahead while there is a gap: the follower would report that anew after each, and be sent all the rest again.
     */
    private void sendRoundAhead(long round) {
        boolean areEntriesFlowing = hasFlushedInThisTick && gapStart == UNKNOWN;
        if (isHot && areEntriesFlowing && !unflushed.isEmpty() && roundSentAhead < round && progress.round < round) {
            roundSentAhead = round;
            sentRound = round;
            send(Append.ofRoundAlone(journal, epoch, round, clock.nowMillis()));
        }
    }

    /** Makes up for lost messages, and tells of the last commit. Sends nothing once the follower has everything. */
    void tick(long round) {
        hasFlushedInThisTick = false;
        readersTicksLeft = Math.max(0, readersTicksLeft - 1);
        if (progress.flushedEnd > gapStart || !isStreaming()) {
            gapStart = UNKNOWN;
        }
        int elapsedTicks = isLinkFull() ? 0 : 1;
        progress.gapTicks = gapStart == UNKNOWN ? 0 : progress.gapTicks + elapsedTicks;
        boolean upToDate = hasSentEverything()
                && progress.flushedEnd == log.end()
                && knownCommittedEnd >= log.committedEnd()
                && progress.round >= round;
        if (upToDate && progress.headroom == Headroom.AMPLE) {
            progress.silentTicks = 0;
            return;
        }
        progress.silentTicks += elapsedTicks;
        if (++ticksSinceExchange < REPEAT_TICKS) {
            return;
        }
        stopIfTooFarBehind();
        if (isStreaming()) {
            sendAppend(List.of(), round);
        } else {
            send(new Probe(journal, epoch));
        }
    }

    private void stopIfTooFarBehind() {
        if (isStreaming() && nextPosition < log.start()) {
            restartAt(UNKNOWN);
            send(new TooFarBehind(journal, epoch, log.start()));
        }
    }

    private boolean isStreaming() {
        return nextPosition != UNKNOWN;
    }

    private void sendAppend(List<Entry> entries, long round) {
        send(new Append(
                journal,
                epoch,
                nextPosition,
                log.epochBefore(nextPosition),
                log.committedEnd(),
                round,
                clock.nowMillis(),
                entries));
        nextPosition += entries.size();
        sentRound = round;
        sentCommittedEnd = log.committedEnd();
    }

    private void send(ReplicationMessage message) {
        ticksSinceExchange = 0;
        network.send(progress.member.node(), message);
    }
}
