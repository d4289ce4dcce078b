package quire.kafka.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.kafka.cluster.Directory;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.net.Alarms;
import quire.kafka.net.Exchange;
import quire.kafka.net.Loop;
import quire.model.Topic;

/** One Fetch request. It looks at the session's queued cursors, then answers, or parks until more are queued. */
final class Poll implements Runnable {
    /** A client that has silently gone is noticed only when its fetch is answered. */
    private static final int MAX_WAIT_MILLIS = 300_000;
    /** Time for news that is already on its way, when a later reply is waiting for this one. */
    private static final int HURRIED_WAIT_MILLIS = 5;
    /** Slows a client that we have no memory to serve. */
    private static final int BACKOFF_MILLIS = 50;
    /**
     * How long a fetch waits in line for memory to read into, at random up to twice this. If it were sent away soon, or
     * with all the rest of a crowd, their retries would swamp the node.
     */
    private static final int STARVED_MILLIS = 1000;

    /** Ample for a new leader's first commit. */
    private static final int EARLY_MILLIS = 300;

    private enum State {
        LOOKING,
        PARKED,
        /** Will look again later in this turn, when all the news of one commit has come. */
        WOKEN,
        /** Waiting for the disk, a sync or a confirmation. Each takes a bounded time, so the deadline waits too. */
        BUSY,
        ENDED
    }

    private final Session session;
    private final Exchange exchange;
    private final Loop loop;
    private final int sessionId;
    private final boolean full;
    private final boolean keepCursors;
    private final int minBytes;
    private final int maxWaitMillis;
    private final Harvest harvest;
    private final List<Portion> portions = new ArrayList<>(1);
    private final List<Portion> doubtful = new ArrayList<>(0);
    private final List<Cursor> early = new ArrayList<>(0);
    private final Alarms.Alarm deadline = new Alarms.Alarm(this::expire);
    private @Nullable Runnable placeInLine;
    private State state = State.LOOKING;
    private boolean deadlineSet;
    private boolean hurried;
    private boolean due;

    Poll(
            Session session,
            Exchange exchange,
            FetchRequestData request,
            int sessionId,
            boolean full,
            boolean keepCursors) {
        this.session = session;
        this.exchange = exchange;
        this.sessionId = sessionId;
        this.full = full;
        this.keepCursors = keepCursors;
        loop = exchange.loop();
        minBytes = request.minBytes();
        maxWaitMillis = Math.min(request.maxWaitMs(), keepCursors ? MAX_WAIT_MILLIS : BACKOFF_MILLIS);
        due = maxWaitMillis <= 0 || (full && request.topics().isEmpty());
        harvest = new Harvest(loop, request.maxBytes());
    }

    void start() {
        look();
    }

    void wake() {
        if (state == State.PARKED) {
            become(State.WOKEN);
            loop.execute(this);
        }
    }

    @Override
    public void run() {
        if (state == State.WOKEN) {
            tryAgain();
        }
    }

    void hurry() {
        if (!hurried) {
            hurried = true;
            setDeadline(HURRIED_WAIT_MILLIS);
        }
    }

    void abandon() {
        portions.forEach(Portion::discardRecords);
        end();
        exchange.finishWithoutReply();
    }

    private void expire() {
        due = true;
        if (state == State.PARKED) {
            look();
        }
    }

    private void look() {
        become(State.LOOKING);
        for (Cursor cursor; (cursor = session.nextQueued()) != null; ) {
            examine(cursor);
        }
        if (!doubtful.isEmpty()) {
            settleDoubts();
        } else if (harvest.needsDisk()) {
            await(harvest.readFromDisk(), loop::executeBulk, reads -> due |= harvest.accept(reads));
        } else if (harvest.isStarved() && !due) {
            waitForMemory();
        } else if (due || harvest.sizeBytes() >= minBytes || harvest.shouldNotWait()) {
            answer();
        } else {
            if (!deadlineSet) {
                setDeadline(early.isEmpty() ? maxWaitMillis : Math.min(maxWaitMillis, EARLY_MILLIS));
            }
            become(State.PARKED);
        }
    }

    private void waitForMemory() {
        if (placeInLine == null) {
            placeInLine = this::onMemory;
            if (!hurried) {
                setDeadline(STARVED_MILLIS + ThreadLocalRandom.current().nextInt(STARVED_MILLIS));
            }
        }
        loop.replies().joinLine(placeInLine);
        become(State.PARKED);
    }

    /** At once, so that the memory is taken before the next in line is called. */
    private void onMemory() {
        if (state == State.PARKED) {
            tryAgain();
        }
    }

    private void tryAgain() {
        if (harvest.isStarved()) {
            harvest.startOver();
            portions.forEach(portion -> session.enqueue(portion.cursor));
        }
        look();
    }

    private void examine(Cursor cursor) {
        if (cursor.portion != null && cursor.portion.error != Errors.NONE) {
            return;
        }
        if (cursor.leaderInDoubt) {
            cursor.leaderInDoubt = false;
            fail(portionOf(cursor), Errors.NOT_LEADER_OR_FOLLOWER);
            return;
        }
        switch (session.directory.locate(cursor.partition, cursor.leaderEpoch)) {
            case Location.Here here -> examine(cursor, here);
            case Location.Elsewhere(Errors error)
            when error == Errors.NOT_LEADER_OR_FOLLOWER && waitsForTakeover(cursor) -> early.add(cursor);
            case Location.Elsewhere(Errors error) -> fail(portionOf(cursor), error);
            case Location.Unknown _ -> doubtful.add(portionOf(cursor));
        }
    }

    /**
     * A consumer that follows a hint is often here before the new epoch has committed. A refusal could name no newer
     * leader, so each of the journal's consumers would back off and ask for metadata.
     */
    private boolean waitsForTakeover(Cursor cursor) {
        Topic topic = session.directory.topicIfElectedHere(cursor.partition);
        if (topic == null) {
            return false;
        }
        if (cursor.watch == null) {
            cursor.earlyUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(EARLY_MILLIS);
            session.watches.attach(cursor, topic, cursor.partition.index());
        }
        return cursor.earlyUntilNanos != 0 && System.nanoTime() - cursor.earlyUntilNanos < 0;
    }

    private void examine(Cursor cursor, Location.Here here) {
        cursor.earlyUntilNanos = 0;
        session.watches.attach(cursor, here.topic(), here.index()).arm();
        // If the leadership or the topic has changed since it was located, that news is still in the mailbox.
        long start = here.startOffset();
        long next = here.nextOffset();
        boolean noNews = cursor.offset == next && next == cursor.toldNextOffset && start == cursor.toldStartOffset;
        if (noNews && !full && cursor.portion == null) {
            return;
        }
        Portion portion = portionOf(cursor);
        portion.startOffset = start;
        portion.nextOffset = next;
        if (portion.readOffset < start || portion.readOffset > next) {
            doubtful.add(portion);
        } else if (portion.readOffset < next) {
            harvest.gather(portion, here);
        }
    }

    private Portion portionOf(Cursor cursor) {
        if (cursor.portion == null) {
            cursor.portion = new Portion(cursor);
            portions.add(cursor.portion);
        }
        return cursor.portion;
    }

    /** "No such topic" and "out of range" make a consumer give up its place, so a stale node must say neither. */
    private void settleDoubts() {
        List<Portion> asked = List.copyOf(doubtful);
        doubtful.clear();
        var questions = asked.stream()
                .map(portion -> new Directory.Question(portion.cursor.partition, portion.cursor.leaderEpoch))
                .toList();
        await(session.directory.locateForCertain(questions, loop), loop, locations -> {
            for (int i = 0; i < asked.size(); i++) {
                settle(asked.get(i), locations.get(i));
            }
        });
    }

    private void settle(Portion portion, Location location) {
        if (!(location instanceof Location.Here here)) {
            fail(portion, location.error());
        } else if (portion.cursor.offset < here.startOffset() || portion.cursor.offset > here.nextOffset()) {
            fail(portion, Errors.OFFSET_OUT_OF_RANGE);
        } else {
            session.enqueue(portion.cursor);
        }
    }

    private void fail(Portion portion, Errors error) {
        portion.error = error;
        portion.discardRecords();
        portion.startOffset = -1;
        portion.nextOffset = -1;
        due = true;
    }

    private <T> void await(CompletableFuture<T> future, Executor onLoop, Consumer<T> then) {
        become(State.BUSY);
        future.whenCompleteAsync(
                (result, failure) -> {
                    if (state != State.BUSY) {
                        return;
                    }
                    if (failure == null) {
                        then.accept(result);
                        look();
                    } else {
                        abandon();
                        exchange.dismissClient();
                    }
                },
                onLoop);
    }

    private void chargeReads() {
        for (Portion portion : portions) {
            PartitionRef partition = portion.cursor.partition;
            Topic topic =
                    portion.records == null ? null : session.directory.topic(partition.name(), partition.topicId());
            if (topic != null && portion.records != null) {
                exchange.allowance().chargeRead(topic, portion.records.sizeInBytes());
            }
        }
    }

    /** The reply to a full fetch may leave out no partition. */
    private void putOffEarlyCursors() {
        for (Cursor cursor : early) {
            if (cursor.earlyUntilNanos != 0 && cursor.portion == null) {
                session.enqueue(cursor);
                if (full) {
                    fail(portionOf(cursor), Errors.NOT_LEADER_OR_FOLLOWER);
                }
            }
        }
    }

    private void answer() {
        putOffEarlyCursors();
        if (exchange.allowance().isMetered()) {
            chargeReads();
        }
        var response = FetchReplies.of(portions, sessionId, exchange.version(), session.directory);
        // Whatever was not quietly at its end is looked at again next time, starting with those that got nothing.
        for (Portion portion : portions) {
            portion.cursor.toldStartOffset = portion.startOffset;
            portion.cursor.toldNextOffset = portion.nextOffset;
            if (portion.records == null
                    && (portion.error != Errors.NONE || portion.nextOffset != portion.cursor.offset)) {
                session.enqueue(portion.cursor);
            }
        }
        for (Portion portion : portions) {
            if (portion.records != null) {
                session.enqueue(portion.cursor);
            }
        }
        end();
        exchange.reply(response);
    }

    private void end() {
        become(State.ENDED);
        deadline.cancel();
        if (placeInLine != null) {
            loop.replies().leaveLine(placeInLine);
        }
        harvest.close();
        portions.forEach(portion -> portion.cursor.portion = null);
        session.pollEnded(keepCursors);
    }

    private void setDeadline(int millis) {
        deadlineSet = true;
        loop.alarms().set(deadline, millis);
    }

    private void become(State next) {
        if ((state == State.PARKED) != (next == State.PARKED)) {
            session.watches.parkedFetches.add(next == State.PARKED ? 1 : -1);
        }
        state = next;
    }
}
