package quire.kafka.api.produce;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.broker.RetryContext;
import quire.kafka.FrontEndClock;
import quire.kafka.api.produce.BatchDispatcher.Need;
import quire.kafka.api.produce.unsequenced.UnsequencedWrite;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.compat.ClientProfile;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.share.RequestMemory;
import quire.model.codec.Lender;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Topic;

/**
 * One Produce request, from its arrival to its answer. Usually it goes through all its stages at once, on the loop. Wherever it has
 * to wait, the connection's later requests wait too, so batches always reach the engine in the order that they were sent.
 */
final class ProduceCall {
    private static final int FIRST_VERSION_THAT_ADDS_PARTITIONS = 12;

    /** What is to be done next. They come in this order. */
    private enum Stage {
        /** If it lay unread for a debt, its client may have timed out, and will send its batches again. */
        CONFIRM_CLIENT,
        /** A request that is huge or inflates far is checked on another thread. */
        CHECK_BATCHES,
        /** Without a login, only its topics tell whose debt it has to wait for. */
        PAY_DEBTS,
        /** Only after such a wait. */
        CONFIRM_CLIENT_AGAIN,
        /** Its client may have heard from a quicker node that this one has replaced a dead leader. */
        AWAIT_VERDICT,
        /** It comes back to this after each wait for old leaders, for a controller, or for a batch to be read again. */
        DISPATCH,
        /** Every batch is refused or with the engine, and the last result brings the answer. */
        AWAIT_RESULTS
    }

    private final InFlightRequest inFlight;
    private final PartitionLocator locator;
    private final ProducerSession session;
    private final boolean wantsReply;
    private final int timeoutMillis;
    private final ProduceResponseData response = new ProduceResponseData();
    private final List<PartitionWrite> writes = new ArrayList<>(1);
    /** One for each append, and one for the loop until it has made them all. */
    private final AtomicInteger unfinished = new AtomicInteger(1);

    private final BatchChecks checks;
    private final BatchDispatcher dispatcher;
    private Stage stage = Stage.CONFIRM_CLIENT;
    private boolean holdingOthers;

    /** Of its memory, what is for the batches that it has recompressed and the engine may still hold. */
    private long madeBytes;

    /** Null unless it waits for its appends so far, and has more to make. */
    private @Nullable Runnable afterAppends;

    /** @param owner of the request's buffer. A batch that it won't lend is copied. */
    ProduceCall(
            InFlightRequest inFlight,
            ProduceRequestData request,
            Lender owner,
            PartitionLocator locator,
            ProducerSession session) {
        this.inFlight = inFlight;
        this.locator = locator;
        this.session = session;
        wantsReply = request.acks() != 0;
        // A producer that reads no replies would never learn that it has been refused.
        timeoutMillis = wantsReply ? request.timeoutMs() : Integer.MAX_VALUE;
        RetryContext.Transaction transaction = request.transactionalId() instanceof String id
                ? new RetryContext.Transaction(
                        locator.caller().namespace().toFull(id),
                        inFlight.version() >= FIRST_VERSION_THAT_ADDS_PARTITIONS)
                : null;
        for (var topic : request.topicData()) {
            var answers = new TopicProduceResponse().setName(topic.name()).setTopicId(topic.topicId());
            response.responses().add(answers);
            for (var data : topic.partitionData()) {
                PartitionWrite write = new PartitionWrite(
                        this, new PartitionRef(topic.name(), topic.topicId(), data.index()), wantsReply);
                writes.add(write);
                answers.partitionResponses().add(write.answer);
                if (request.acks() < -1 || request.acks() > 1) {
                    write.refuse(Errors.INVALID_REQUIRED_ACKS, null);
                } else {
                    write.takeBatch(data.records(), owner, inFlight.version());
                }
                if (write.batch instanceof BatchBytes batch) {
                    write.client = ClientProfile.ofProducer(inFlight, request.timeoutMs(), batch);
                }
            }
        }
        checks = new BatchChecks(writes, inFlight.allowance(), wantsReply);
        dispatcher = new BatchDispatcher(inFlight, locator, session, writes, timeoutMillis, transaction);
    }

    FrontEndClock clock() {
        return locator.clock();
    }

    ClientProfile client() {
        return writes.isEmpty() ? ClientProfile.OTHER : writes.getFirst().client;
    }

    void start() {
        writes.forEach(write -> write.noteArrival(session.resends));
        session.started();
        if (!wantsReply) {
            inFlight.outliveClient();
        }
        proceed();
    }

    /** Each step names the next stage. It returns false if it has begun a wait, whose end comes back here, or has ended the request. */
    private void proceed() {
        boolean goesOn = true;
        while (goesOn) {
            goesOn = switch (stage) {
                case CONFIRM_CLIENT -> confirmClient();
                case CHECK_BATCHES -> checkBatches();
                case PAY_DEBTS -> payDebts();
                case CONFIRM_CLIENT_AGAIN -> confirmClientAgain();
                case AWAIT_VERDICT -> awaitVerdict();
                case DISPATCH -> dispatch();
                case AWAIT_RESULTS -> awaitResults();
            };
        }
    }

    /** @param wait is given what to run on the loop when it ends */
    private boolean await(Consumer<Runnable> wait) {
        holdingOthers = true;
        inFlight.holdOthersBack();
        wait.accept(inFlight.guarded(this::proceed));
        return false;
    }

    private boolean confirmClient() {
        stage = Stage.CHECK_BATCHES;
        return !inFlight.wasLeftUnread() || !wantsReply || await(inFlight::ifClientStillWaits);
    }

    private boolean checkBatches() {
        stage = Stage.PAY_DEBTS;
        return checks.tryOnLoop() || await(this::checkBesideLoop);
    }

    private void checkBesideLoop(Runnable then) {
        inFlight.inspect(() -> {
            if (inFlight.isGivenUp()) {
                inFlight.loop().execute(() -> inFlight.giveUp("it left before its batches were checked"));
            } else if (checks.takeTurn(clock().nanos())) {
                inFlight.loop().execute(then);
            } else {
                checkBesideLoop(then);
            }
        });
    }

    /** It waits rather than be refused, since the requests behind it would overtake its retry. */
    private boolean payDebts() {
        boolean mustWait = false;
        if (inFlight.allowance().followsTopics()) {
            for (var topic : response.responses()) {
                mustWait |=
                        inFlight.allowance().takeOnDebt(ApiKeys.PRODUCE, locator.topic(topic.name(), topic.topicId()));
            }
        }
        if (!mustWait) {
            stage = Stage.AWAIT_VERDICT;
            return true;
        }
        stage = Stage.CONFIRM_CLIENT_AGAIN;
        boolean isIdempotent =
                writes.stream().anyMatch(write -> write.batch instanceof BatchBytes batch && batch.producerId() >= 0);
        return await(then -> inFlight.afterDebt(timeoutMillis, isIdempotent, then));
    }

    private boolean confirmClientAgain() {
        if (inFlight.isGivenUp()) {
            inFlight.giveUp("it left while its tenant was over its quota");
            return false;
        }
        stage = Stage.AWAIT_VERDICT;
        return !wantsReply || await(inFlight::ifClientStillWaits);
    }

    private boolean awaitVerdict() {
        stage = Stage.DISPATCH;
        var verdict = locator.verdictOnLeadersOf(
                () -> writes.stream().flatMapToInt(write -> locator.journalOf(write.partition)));
        return verdict == null || await(then -> inFlight.giveUpIfFails(verdict.thenRunAsync(then, inFlight.loop())));
    }

    private boolean dispatch() {
        if (awaitOldLeaders() instanceof CompletableFuture<Void> answered) {
            return await(then -> inFlight.giveUpIfFails(answered.thenRun(then)));
        }
        return switch (dispatcher.dispatchAll()) {
            case null -> {
                stage = Stage.AWAIT_RESULTS;
                yield true;
            }
            case Need.Sync _ -> await(this::sync);
            case Need.ReadAgain need -> await(then -> readAgain(need, then));
        };
    }

    private @Nullable CompletableFuture<Void> awaitOldLeaders() {
        List<UnsequencedWrite> unsequenced = new ArrayList<>(0);
        for (PartitionWrite write : writes) {
            if (write.ifUnsequenced() instanceof UnsequencedWrite one) {
                unsequenced.add(one);
            }
        }
        return unsequenced.isEmpty() ? null : session.unsequenced().awaitOldLeaders(unsequenced, inFlight);
    }

    private void sync(Runnable then) {
        inFlight.giveUpIfFails(locator.sync()
                .thenAcceptAsync(
                        hasSucceeded -> {
                            dispatcher.noteSync(hasSucceeded);
                            then.run();
                        },
                        inFlight.loop()));
    }

    /** A small request can inflate to any size, so what it makes is reserved first, and only a batch's worth is kept at a time. */
    private void readAgain(Need.ReadAgain need, Runnable then) {
        RequestMemory.Reservation memory = inFlight.memory();
        if (madeBytes > 0 && madeBytes + need.mostBytes() > BatchBytes.MAX_BYTES) {
            afterAppends = () -> {
                memory.releaseBeyond(memory.bytes() - madeBytes);
                madeBytes = 0;
                readAgain(need, then);
            };
            appendEnded();
            return;
        }
        long heldBytes = memory.bytes();
        memory.growTo(
                heldBytes + need.mostBytes(),
                () -> inFlight.inspect(() -> {
                    inFlight.allowance().chargeInflation(need.reading().getAsLong(), need.sentBytes());
                    inFlight.loop().execute(() -> {
                        memory.releaseBeyond(heldBytes + need.write().madeBytes());
                        madeBytes += Math.max(0, memory.bytes() - heldBytes);
                        then.run();
                    });
                }));
    }

    private boolean awaitResults() {
        if (holdingOthers) {
            inFlight.letOthersStart();
        }
        if (unfinished.decrementAndGet() == 0) {
            answer();
        }
        return false;
    }

    /** On the loop. {@link #appendEnded} follows. */
    void appendBegan() {
        unfinished.incrementAndGet();
    }

    /** On the engine's thread. */
    void chargeSearch(Topic topic, long bytes) {
        // Or a loop that is still making its appends could answer first, and tell of no debt.
        unfinished.incrementAndGet();
        inFlight.loop().execute(() -> {
            inFlight.allowance().chargeDuplicateSearch(topic, bytes);
            appendEnded();
        });
    }

    /** On the engine's thread. */
    void lookUpAppendTime(PartitionWrite write, Topic topic, long offset) {
        unfinished.incrementAndGet();
        inFlight.loop().execute(() -> OriginalAppendTime.lookUp(locator, write, topic, offset, this::appendEnded));
    }

    /** On any thread. */
    void appendEnded() {
        if (unfinished.decrementAndGet() == 0) {
            inFlight.loop().execute(inFlight.guarded(this::onAppendsEnded));
        }
    }

    private void onAppendsEnded() {
        if (afterAppends instanceof Runnable next) {
            afterAppends = null;
            unfinished.incrementAndGet();
            next.run();
        } else {
            answer();
        }
    }

    private void answer() {
        boolean sendsAway = false;
        for (PartitionWrite write : writes) {
            write.noteAnswer();
            if (write.failed()) {
                write.explainFailure(response, inFlight.version(), locator);
                // A close is the only way to make a producer that reads no replies look for the leader again.
                sendsAway |= write.wasMisdirected() && (!wantsReply || locator.hasStoodDownFrom(write.partition));
            }
        }
        if (wantsReply) {
            inFlight.reply(response);
        } else {
            inFlight.finishWithoutReply();
        }
        session.answered(inFlight);
        if (sendsAway && wantsReply) {
            inFlight.sendClientAway();
        } else if (sendsAway) {
            inFlight.sendClientAwayUnlessSpared();
        }
    }
}
