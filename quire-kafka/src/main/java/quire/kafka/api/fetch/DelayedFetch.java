package quire.kafka.api.fetch;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.jspecify.annotations.Nullable;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.compat.ConsumerProfile;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.LongPollTimers;
import quire.kafka.net.Loop;
import quire.model.WatchedFuture;
import quire.spi.LeadershipWait;

/**
 * One Fetch request, and when to answer it. It has its {@link FetchResponseBuilder} look at the session's queued cursors, then answers,
 * or parks until more are queued.
 */
final class DelayedFetch implements Runnable {
    /** A client that has silently gone is noticed only when its fetch is answered. */
    private static final int MAX_WAIT_MILLIS = 300_000;
    /** Slows a client that we have no memory to serve. */
    private static final int BACKOFF_MILLIS = 50;
    /**
     * How long a fetch waits in line for memory to read into, at random up to twice this. If it were sent away soon, or
     * with all the rest of a crowd, their retries would swamp the node.
     */
    private static final int STARVED_MILLIS = 1000;

    private static final int FAILED_READ_MILLIS = 100;

    /** A fetch that has nothing else waits this long for the bucket, even if it may not wait for new messages. */
    private static final int BUCKET_WAIT_MILLIS = 500;

    /** A fetch waits for a debt for its usual wait, or for so long if that is more. Its client's timeout allows for no more. */
    private static final int DEBT_MILLIS = 1000;

    private enum State {
        LOOKING,
        PARKED,
        /** Will look again later in this turn, when all the news of one commit has come. */
        WOKEN,
        /** Its tenant has read too much. If it is hurried meanwhile, it is answered without messages. */
        IN_DEBT,
        /** Waiting for the disk, a sync or a confirmation. Each takes a bounded time, so the deadline waits too. */
        BUSY,
        ENDED
    }

    private final FetchSession session;
    private final InFlightRequest exchange;
    private final Loop loop;
    private final int sessionId;
    private final long arrival;

    private final boolean keepCursors;
    private final int minBytes;
    private final int maxWaitMillis;

    /** Whether records that are only waiting for memory or the bucket are explained by an error, rather than left out. */
    private final boolean explainsDelays;

    private final int maxBytes;
    private final boolean full;
    private final boolean readsCommitted;
    private final LongPollTimers.Alarm deadline = new LongPollTimers.Alarm(this::expire);

    /** Nothing tells a cursor that the partition which it waits for won't come, and it may begin to wait at any time. */
    private LongPollTimers.@Nullable Alarm earlyDeadline;

    private LongPollTimers.@Nullable Alarm bucketDeadline;
    private boolean hasWaitedForBucket;

    /** Most polls end with nothing to look at, and never need one. */
    private @Nullable FetchResponseBuilder draft;

    private @Nullable Runnable placeInLine;
    private State state = State.LOOKING;
    private boolean deadlineSet;
    private boolean hurried;
    /** Waiting any longer would be wrong. */
    private boolean due;
    /** It may not wait for new messages, but does for memory to read those that there are. */
    private boolean immediate;

    /** @param keepCursors false if the node can't spare the memory to keep them after this request */
    DelayedFetch(
            FetchSession session,
            InFlightRequest exchange,
            FetchRequestData request,
            int sessionId,
            boolean full,
            boolean keepCursors) {
        this.session = session;
        this.exchange = exchange;
        this.sessionId = sessionId;
        arrival = session.directory.broker().barrier().moment();

        this.keepCursors = keepCursors;
        loop = exchange.loop();
        minBytes = request.minBytes();
        maxWaitMillis = Math.min(request.maxWaitMs(), keepCursors ? MAX_WAIT_MILLIS : BACKOFF_MILLIS);
        immediate = maxWaitMillis <= 0 || (full && request.topics().isEmpty());
        explainsDelays = !ConsumerProfile.restartsAfterErrors(exchange, request);
        maxBytes = request.maxBytes();
        this.full = full;
        readsCommitted = request.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    }

    void start() {
        // Cursors that the node can't afford aren't kept for as long as a debt may last.
        if (exchange.allowance().fetchHoldMillis() == 0 || !keepCursors) {
            look();
            return;
        }
        become(State.IN_DEBT);
        // Sarama sends its heartbeat only once its fetch has been answered.
        int mostMillis = exchange.isFromMember() ? DEBT_MILLIS : Math.max(DEBT_MILLIS, maxWaitMillis);
        Runnable cancel = loop.after(mostMillis, exchange.guarded(() -> {
            if (state == State.IN_DEBT) {
                hurry();
            }
        }));
        exchange.afterDebt(() -> {
            cancel.run();
            if (state == State.IN_DEBT && !exchange.isAbandoned()) {
                look();
            } else if (state == State.IN_DEBT) {
                abandon();
            }
        });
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

    /** A later request is waiting for this one. */
    void hurry() {
        if (!hurried) {
            hurried = true;
            loop.execute(this::stopWaitingForMessages);
        }
    }

    private void stopWaitingForMessages() {
        immediate = true;
        if (state == State.PARKED || state == State.IN_DEBT) {
            look();
        }
    }

    void abandon() {
        if (draft != null) {
            draft.results.discardRecords();
        }
        end();
        exchange.finishWithoutReply();
    }

    private void giveUpOnArrivals() {
        draft().giveUpOnEarlyCursors();
        expire();
    }

    private void expire() {
        due = true;
        if (state == State.PARKED) {
            look();
        }
    }

    private void look() {
        become(State.LOOKING);
        if (draft != null || full || session.hasQueued()) {
            lookAtCursors(draft());
        } else if (due || immediate || minBytes <= 0) {
            end();
            session.emptyReply.send(exchange, sessionId);
        } else {
            park();
        }
    }

    private FetchResponseBuilder draft() {
        if (draft == null) {
            draft = new FetchResponseBuilder(
                    session,
                    new FetchRecordCollector(loop, exchange.replies(), exchange.allowance(), maxBytes),
                    arrival,
                    full,
                    readsCommitted);
        }
        return draft;
    }

    private void lookAtCursors(FetchResponseBuilder draft) {
        FetchRecordCollector harvest = draft.harvest;
        if (draft.waitingChecks() == null) {
            draft.examineQueuedCursors();
        }
        due |= draft.results.refusesAny();
        if (draft.waitingChecks() instanceof DivergenceChecks checks) {
            await(checks.runSome(), loop, draft::settleChecks);
        } else if (draft.hasDoubts()) {
            await(draft.askAboutDoubts(loop), loop, draft::settleDoubts);
        } else if (draft.followerWaits() instanceof FollowerWaits waits) {
            await(waits.whenAnswered(), loop, draft::settleFollowerWaits);
        } else if (harvest.needsDisk()) {
            await(harvest.readFromDisk(), loop::executeBulk, this::acceptReads);
        } else if (harvest.isStarved() && !due) {
            waitForMemory();
        } else if (harvest.awaitsOnlyTheBucket() && !hasWaitedForBucket && !hurried && !draft.results.refusesAny()) {
            waitForBucket();
        } else if (due || immediate || harvest.sizeBytes() >= minBytes || harvest.shouldNotWait()) {
            confirmAndAnswer(draft);
        } else {
            if (draft.hasEarlyCursors() && earlyDeadline == null) {
                earlyDeadline = new LongPollTimers.Alarm(this::giveUpOnArrivals);
                loop.alarms().set(earlyDeadline, PartitionLocator.EARLY_MILLIS);
            }
            park();
        }
    }

    private void park() {
        if (!deadlineSet) {
            setDeadline(maxWaitMillis);
        }
        become(State.PARKED);
    }

    /**
     * The Java consumer fetches again at once after a failed read, so the error waits a little. Other partitions' records
     * don't wait, and take it with them.
     */
    private void acceptReads(List<FetchRecordCollector.DiskRead> reads) {
        if (draft().harvest.accept(reads)) {
            setDeadline(Math.min(maxWaitMillis, FAILED_READ_MILLIS));
        }
    }

    private void waitForBucket() {
        if (bucketDeadline == null) {
            bucketDeadline = new LongPollTimers.Alarm(() -> {
                hasWaitedForBucket = true;
                wake();
            });
            loop.alarms().set(bucketDeadline, BUCKET_WAIT_MILLIS);
        }
        if (immediate) {
            become(State.PARKED);
        } else {
            park();
        }
    }

    private void waitForMemory() {
        if (placeInLine == null) {
            placeInLine = this::onMemory;
            setDeadline(STARVED_MILLIS + ThreadLocalRandom.current().nextInt(STARVED_MILLIS));
        }
        exchange.replies().joinLine(placeInLine);
        become(State.PARKED);
    }

    /** At once, so that the memory is taken before the next in line is called. */
    private void onMemory() {
        if (state == State.PARKED) {
            tryAgain();
        }
    }

    private void tryAgain() {
        if (draft != null && draft.harvest.isStarved()) {
            draft.harvest.startOver();
            draft.results.queueCursorsAgain();
        }
        look();
    }

    private <T> void await(CompletableFuture<T> future, Executor onLoop, Consumer<T> then) {
        become(State.BUSY);
        exchange.giveUpIfFails(future.whenCompleteAsync(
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
                onLoop));
    }

    /** Only now, so that a fetch asks nobody while it is parked, and profits from all who did. */
    private void confirmAndAnswer(FetchResponseBuilder draft) {
        if (explainsDelays) {
            draft.harvest.giveUpOnTheBucket();
        }
        LeadershipWait wait = session.directory.broker().barrier().leadershipSince(arrival, loop);
        draft.results.requireLeaderships(wait);
        CompletableFuture<Void> settled = wait.await();
        if (readsCommitted && draft.results.findAborts() instanceof CompletableFuture<?> search) {
            settled = WatchedFuture.allOf(settled, search);
        }
        if (settled.isDone()) {
            answer();
        } else {
            become(State.BUSY);
            settled.thenRun(() -> loop.execute(exchange.guarded(() -> answerIfWaiting(wait))));
        }
    }

    private void answerIfWaiting(LeadershipWait wait) {
        if (state == State.BUSY) {
            draft().results.refuseUnconfirmed(wait);
            answer();
        }
    }

    private void answer() {
        var response = draft().finish(exchange, sessionId, explainsDelays);
        boolean sendsAway = draft().results.mustSendClientAway();
        end();
        exchange.reply(response);
        if (sendsAway) {
            exchange.sendClientAway();
        }
    }

    private void end() {
        become(State.ENDED);
        deadline.cancel();
        if (earlyDeadline != null) {
            earlyDeadline.cancel();
        }
        if (bucketDeadline != null) {
            bucketDeadline.cancel();
        }
        if (placeInLine != null) {
            exchange.replies().leaveLine(placeInLine);
        }
        if (draft != null) {
            draft.harvest.close();
            draft.close();
        }
        session.pollEnded(exchange, keepCursors);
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
