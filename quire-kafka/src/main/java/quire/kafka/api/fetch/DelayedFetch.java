package quire.kafka.api.fetch;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.jspecify.annotations.Nullable;
import quire.kafka.compat.ConsumerProfile;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.LongPollTimers;
import quire.kafka.net.Loop;
import quire.kafka.net.share.FetchMemory;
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

    /** A long poll waits so many times as long while other reads get their turns. An error would send its client for new metadata. */
    private static final int MAX_BUCKET_WAITS = 10;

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
    private final InFlightRequest inFlight;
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
    private int bucketWaits;
    private boolean hasWaitedForBucket;

    /** Most polls end with nothing to look at, and never need one. */
    private @Nullable FetchResponseBuilder responseBuilder;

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
            InFlightRequest inFlight,
            FetchRequestData request,
            int sessionId,
            boolean full,
            boolean keepCursors) {
        this.session = session;
        this.inFlight = inFlight;
        this.sessionId = sessionId;
        arrival = session.locator.broker().barrier().moment();

        this.keepCursors = keepCursors;
        loop = inFlight.loop();
        minBytes = request.minBytes();
        maxWaitMillis = Math.min(request.maxWaitMs(), keepCursors ? MAX_WAIT_MILLIS : BACKOFF_MILLIS);
        immediate = maxWaitMillis <= 0 || (full && request.topics().isEmpty());
        explainsDelays = !ConsumerProfile.restartsAfterErrors(inFlight, request);
        maxBytes = request.maxBytes();
        this.full = full;
        readsCommitted = request.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    }

    void start() {
        // Cursors that the node can't afford aren't kept for as long as a debt may last.
        if (inFlight.allowance().fetchHoldMillis() == 0 || !keepCursors) {
            look();
            return;
        }
        become(State.IN_DEBT);
        // Sarama sends its heartbeat only once its fetch has been answered.
        int mostMillis = inFlight.isFromMember() ? DEBT_MILLIS : Math.max(DEBT_MILLIS, maxWaitMillis);
        Runnable cancel = loop.after(mostMillis, inFlight.guarded(() -> {
            if (state == State.IN_DEBT) {
                hurry();
            }
        }));
        inFlight.afterDebt(() -> {
            cancel.run();
            if (state == State.IN_DEBT && !inFlight.isAbandoned()) {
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
        if (responseBuilder != null) {
            responseBuilder.results.discardRecords();
        }
        end();
        inFlight.finishWithoutReply();
    }

    private void giveUpOnArrivals() {
        response().giveUpOnEarlyCursors();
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
        if (responseBuilder != null || full || session.hasQueued()) {
            lookAtCursors(response());
        } else if (due || immediate || minBytes <= 0) {
            end();
            session.emptyReply.send(inFlight, sessionId);
        } else {
            park();
        }
    }

    private FetchResponseBuilder response() {
        if (responseBuilder == null) {
            responseBuilder = new FetchResponseBuilder(
                    session, new FetchRecordCollector(inFlight, maxBytes), arrival, full, readsCommitted);
        }
        return responseBuilder;
    }

    private void lookAtCursors(FetchResponseBuilder response) {
        FetchRecordCollector records = response.records;
        if (response.waitingChecks() == null) {
            response.examineQueuedCursors();
        }
        due |= response.results.refusesAny();
        if (response.waitingChecks() instanceof DivergenceChecks checks) {
            await(checks.runSome(), loop, response::settleChecks);
        } else if (response.hasDoubts()) {
            await(response.askAboutDoubts(loop), loop, response::settleDoubts);
        } else if (response.followerWaits() instanceof FollowerWaits waits) {
            await(waits.whenAnswered(), loop, response::settleFollowerWaits);
        } else if (records.needsDisk()) {
            await(records.readFromDisk(), loop::executeBulk, this::acceptReads);
        } else if (records.isStarved() && !due) {
            waitForMemory(records.lackingMemory());
        } else if (records.awaitsOnlyTheBucket() && !hasWaitedForBucket && !hurried && !response.results.refusesAny()) {
            waitForBucket(records);
        } else if ((due || immediate || records.sizeBytes() >= minBytes || records.shouldNotWait())
                && !response.awaitsOnlyAMoveOnThisNode()) {
            confirmAndAnswer(response);
        } else {
            limitWaitForArrivals(response);
            park();
        }
    }

    private void limitWaitForArrivals(FetchResponseBuilder response) {
        response.millisLeftForEarlyCursors().ifPresent(millis -> {
            if (earlyDeadline == null) {
                earlyDeadline = new LongPollTimers.Alarm(this::giveUpOnArrivals);
            }
            loop.timers().set(earlyDeadline, millis);
        });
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
        if (response().records.accept(reads)) {
            setDeadline(Math.min(maxWaitMillis, FAILED_READ_MILLIS));
        }
    }

    private void waitForBucket(FetchRecordCollector records) {
        if (bucketDeadline == null) {
            bucketDeadline = new LongPollTimers.Alarm(() -> {
                bucketDeadline = null;
                hasWaitedForBucket =
                        immediate || ++bucketWaits == MAX_BUCKET_WAITS || !records.isLineForTheBucketMoving();
                wake();
            });
            loop.timers().set(bucketDeadline, BUCKET_WAIT_MILLIS);
        }
        if (immediate) {
            become(State.PARKED);
        } else {
            park();
        }
    }

    private void waitForMemory(FetchMemory lacking) {
        if (placeInLine == null) {
            placeInLine = this::onMemory;
            setDeadline(STARVED_MILLIS + loop.clock().random().nextInt(STARVED_MILLIS));
        }
        lacking.joinLine(placeInLine);
        become(State.PARKED);
    }

    /** At once, so that the memory is taken before the next in line is called. */
    private void onMemory() {
        if (state == State.PARKED) {
            tryAgain();
        }
    }

    private void tryAgain() {
        if (responseBuilder != null && responseBuilder.records.isStarved()) {
            responseBuilder.records.startOver();
            responseBuilder.results.queueCursorsAgain();
        }
        look();
    }

    private <T> void await(CompletableFuture<T> future, Executor onLoop, Consumer<T> then) {
        become(State.BUSY);
        inFlight.giveUpIfFails(future.whenCompleteAsync(
                (result, failure) -> {
                    if (state != State.BUSY) {
                        return;
                    }
                    if (failure == null) {
                        then.accept(result);
                        look();
                    } else {
                        abandon();
                        inFlight.dismissClient();
                    }
                },
                onLoop));
    }

    /** Only now, so that a fetch asks nobody while it is parked, and profits from all who did. */
    private void confirmAndAnswer(FetchResponseBuilder response) {
        if (explainsDelays) {
            response.records.giveUpOnTheBucket();
        }
        LeadershipWait wait = session.locator.broker().barrier().leadershipSince(arrival, loop);
        response.results.requireLeaderships(wait);
        CompletableFuture<Void> settled = wait.await();
        if (readsCommitted && response.results.findAborts() instanceof CompletableFuture<?> search) {
            settled = WatchedFuture.allOf(settled, search);
        }
        if (settled.isDone()) {
            answer();
        } else {
            become(State.BUSY);
            settled.thenRun(() -> loop.execute(inFlight.guarded(() -> answerIfWaiting(wait))));
        }
    }

    private void answerIfWaiting(LeadershipWait wait) {
        if (state == State.BUSY) {
            response().results.refuseUnconfirmed(wait);
            answer();
        }
    }

    private void answer() {
        var response = response().finish(inFlight, sessionId, explainsDelays);
        boolean sendsAway = response().results.mustSendClientAway();
        end();
        inFlight.reply(response);
        if (sendsAway) {
            inFlight.sendClientAway();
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
            inFlight.replies().leaveLine(placeInLine);
            inFlight.diskReads().leaveLine(placeInLine);
        }
        if (responseBuilder != null) {
            responseBuilder.records.close();
            responseBuilder.close();
        }
        session.pollEnded(inFlight, keepCursors);
    }

    private void setDeadline(int millis) {
        deadlineSet = true;
        loop.timers().set(deadline, millis);
    }

    private void become(State next) {
        if ((state == State.PARKED) != (next == State.PARKED)) {
            session.watches.parkedFetches.add(next == State.PARKED ? 1 : -1);
        }
        state = next;
    }
}
