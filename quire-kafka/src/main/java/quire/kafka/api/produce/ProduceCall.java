package quire.kafka.api.produce;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.RetryContext;
import quire.kafka.InternalTopics;
import quire.kafka.batch.BatchRewriter;
import quire.kafka.batch.BatchRules;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.compat.ClientProfile;
import quire.kafka.net.InFlightRequest;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Topic;
import quire.model.metadata.Versions;

/**
 * One Produce request: validate, locate, append, answer.
 *
 * <p>Usually the first three happen at once on the loop. But a request that is huge or inflates far is checked on another thread, one that finds its tenant in debt waits for that, one
 * whose leader is a suspect waits for the controller's verdict, and one for an unknown topic waits for a catalog sync.
 * The connection's later requests then wait too, so batches always reach the engine in the order that they were sent.
 */
final class ProduceCall {
    private static final int FIRST_VERSION_THAT_ADDS_PARTITIONS = 12;

    /** Bounds a reply, since a small compressed batch can hold millions. It is more than librdkafka puts in a batch. */
    private static final int MOST_MESSAGES_BLAMED = 16_384;

    private final InFlightRequest inFlight;
    private final PartitionLocator locator;
    private final ProducerSession session;
    private final boolean wantsReply;
    private final int timeoutMillis;
    private final RetryContext.@Nullable Transaction transaction;
    private final ProduceResponseData response = new ProduceResponseData();
    private final List<PartitionWrite> writes = new ArrayList<>(1);
    /** One for each append, and one for the loop until it has made them all. */
    private final AtomicInteger unfinished = new AtomicInteger(1);

    private final BatchChecks checks;
    private boolean holdingOthers;

    /** Copies the batches out of the request, whose buffer is about to be reused. */
    ProduceCall(
            InFlightRequest inFlight, ProduceRequestData request, PartitionLocator locator, ProducerSession session) {
        this.inFlight = inFlight;
        this.locator = locator;
        this.session = session;
        wantsReply = request.acks() != 0;
        // A producer that reads no replies would never learn that it has been refused.
        timeoutMillis = wantsReply ? request.timeoutMs() : Integer.MAX_VALUE;
        transaction = request.transactionalId() instanceof String id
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
                    write.copyBatch(data.records(), inFlight.version());
                }
                if (write.batch instanceof BatchBytes batch) {
                    write.client = ClientProfile.ofProducer(inFlight, request.timeoutMs(), batch);
                }
            }
        }
        checks = new BatchChecks(writes, inFlight.allowance(), wantsReply);
    }

    void start() {
        writes.forEach(write -> write.noteArrival(session.resends));
        session.started();
        if (!wantsReply) {
            inFlight.outliveClient();
        }
        if (inFlight.wasLeftUnread()) {
            unlessGivenUp(this::validate);
        } else {
            validate();
        }
    }

    /** A client that has timed out sends its batches again. */
    private void unlessGivenUp(Runnable next) {
        if (wantsReply) {
            holdOthersBack();
            inFlight.ifClientStillWaits(next);
        } else {
            next.run();
        }
    }

    private void validate() {
        if (checks.tryOnLoop()) {
            awaitDebts();
            return;
        }
        holdOthersBack();
        inFlight.inspect(this::validateBesideLoop);
    }

    private void validateBesideLoop() {
        if (inFlight.isGivenUp()) {
            inFlight.loop().execute(() -> inFlight.giveUp("it left before its batches were checked"));
        } else if (checks.takeTurn(System.nanoTime())) {
            inFlight.loop().execute(inFlight.guarded(this::awaitDebts));
        } else {
            inFlight.inspect(this::validateBesideLoop);
        }
    }

    /** It waits rather than be refused, since the requests behind it would overtake its retry. */
    private void awaitDebts() {
        boolean mustWait = false;
        if (inFlight.allowance().followsTopics()) {
            for (var topic : response.responses()) {
                mustWait |=
                        inFlight.allowance().takeOnDebt(ApiKeys.PRODUCE, locator.topic(topic.name(), topic.topicId()));
            }
        }
        if (!mustWait) {
            locate();
            return;
        }
        holdOthersBack();
        boolean isIdempotent =
                writes.stream().anyMatch(write -> write.batch instanceof BatchBytes batch && batch.producerId() >= 0);
        inFlight.afterDebt(timeoutMillis, isIdempotent, () -> {
            if (inFlight.isGivenUp()) {
                inFlight.giveUp("it left while its tenant was over its quota");
            } else {
                unlessGivenUp(this::locate);
            }
        });
    }

    /** A client may have heard from a quicker node that this one has replaced a dead leader. */
    private void locate() {
        var verdict = locator.verdictOnLeadersOf(
                () -> writes.stream().flatMapToInt(write -> locator.journalOf(write.partition)));
        if (verdict == null) {
            locateNow();
        } else {
            holdOthersBack();
            inFlight.giveUpIfFails(verdict.thenRunAsync(this::locateNow, inFlight.loop()));
        }
    }

    private void locateNow() {
        appendAll(null);
    }

    /** @param synced null if no sync has been tried */
    private void appendAll(@Nullable Boolean synced) {
        if (session.awaitForwarders(writes, inFlight) instanceof CompletableFuture<Void> forwarded) {
            holdOthersBack();
            inFlight.giveUpIfFails(forwarded.thenRun(() -> appendAll(synced)));
            return;
        }
        for (PartitionWrite write : writes) {
            if (write.batch instanceof BatchBytes batch && !tryAppend(write, batch, synced)) {
                return;
            }
        }
        if (holdingOthers) {
            inFlight.letOthersStart();
        }
        if (unfinished.decrementAndGet() == 0) {
            answer();
        }
    }

    /** Returns false if it has begun something, at whose end {@link #appendAll} goes on from this write. */
    private boolean tryAppend(PartitionWrite write, BatchBytes batch, @Nullable Boolean synced) {
        switch (locator.locate(write.partition, PartitionLocator.NO_EPOCH)) {
            case Location.Here here -> {
                return tryAppend(write, batch, here.topic(), synced);
            }
            case Location.Elsewhere(Errors error) -> {
                // A client that follows a hint is often here before the new epoch has committed. The engine holds
                // its write, since a refusal that names no newer leader would cost it a whole retry backoff.
                if (locator.topicIfWritesWait(write.partition) instanceof Topic topic) {
                    return tryAppend(write, batch, topic, synced);
                }
                if (write.mayBeForwarded()
                        && locator.topicWith(write.partition) instanceof Topic topic
                        && session.forwarder(locator.broker(), inFlight)
                                .canSettle(topic, write.forForwarding(topic, batch))) {
                    return tryAppend(write, batch, topic, synced);
                }
                write.refuse(error, null);
            }
            case Location.Unknown unknown -> {
                if (synced == null) {
                    awaitSync();
                    return false;
                }
                write.refuse(unknown.errorAfterSync(synced), null);
            }
        }
        return true;
    }

    private boolean tryAppend(PartitionWrite write, BatchBytes batch, Topic topic, @Nullable Boolean synced) {
        BatchRules rules = BatchRules.of(topic);
        long nowMillis = System.currentTimeMillis();
        ApiException objection = batch.isTransactional() && !mayUseTransactionalId()
                ? Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.exception()
                : rules.objectionTo(batch.length(), write.contents, nowMillis);
        if (objection != null && synced == null) {
            // No client retries this refusal, and the topic's settings or the login's rights may just have changed.
            awaitSync();
            return false;
        } else if (objection != null && wantsReply && BatchRules.concernsMessages(objection)) {
            int most = Math.max(1, MOST_MESSAGES_BLAMED / writes.size());
            readAgain(batch, () -> write.refuseMessages(batch.array(), objection, rules, nowMillis, most), synced);
            return false;
        } else if (objection != null) {
            write.refuse(objection);
        } else if (rules.codec() instanceof CompressionType codec && !BatchRewriter.hasCodec(batch.array(), codec)) {
            readAgain(batch, () -> write.recompress(batch.array(), codec, rules), synced);
            return false;
        } else {
            append(write, batch, topic, rules);
        }
        return true;
    }

    /** @param reading runs beside the loop, and returns how many bytes it inflated, for which the tenant pays */
    private void readAgain(BatchBytes batch, LongSupplier reading, @Nullable Boolean synced) {
        holdOthersBack();
        inFlight.inspect(() -> {
            inFlight.allowance().chargeInflation(reading.getAsLong(), batch.length());
            inFlight.loop().execute(inFlight.guarded(() -> appendAll(synced)));
        });
    }

    private boolean mayUseTransactionalId() {
        return transaction != null
                && locator.caller().may(AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, transaction.id());
    }

    private void awaitSync() {
        holdOthersBack();
        inFlight.giveUpIfFails(locator.sync().thenAcceptAsync(this::appendAll, inFlight.loop()));
    }

    private void append(PartitionWrite write, BatchBytes batch, Topic topic, BatchRules rules) {
        if (InternalTopics.contains(topic.name())) {
            write.refuse(Errors.INVALID_TOPIC_EXCEPTION, "Clients may not write to an internal topic.");
        } else if (!locator.caller().isUnrestricted() && isProducerIdInvented(batch)) {
            write.refuse(Errors.NOT_ENOUGH_REPLICAS, null);
        } else if (mayHaveOvertaken(topic, write, batch)) {
            // Like the old leader's refusal, and unlike most, this one doesn't use up any of librdkafka's retries.
            write.refuse(Errors.LEADER_NOT_AVAILABLE, null);
        } else {
            // Only now, since the checks above go by the client's own timestamps.
            if (rules.hasAppendTime()) {
                write.stampAppendTime(batch.array());
            }
            inFlight.noteServed();
            inFlight.allowance().chargeWrite(topic, batch.length());
            if (wantsReply && batch.producerId() >= 0) {
                inFlight.spareConnection();
            }
            boolean mayBeForwarded = write.mayBeForwarded();
            write.batch = null;
            write.topic = topic;
            unfinished.incrementAndGet();
            var retry = new RetryContext(
                    wentBackInEpoch(write),
                    write.retryStyle(writes.size() == 1),
                    timeoutMillis,
                    session.connectionFor(inFlight, write.client),
                    wantsReply,
                    transaction,
                    false);
            if (mayBeForwarded) {
                session.noteForwardableWrite(inFlight, topic.number(), wantsReply);
                session.forwarder(locator.broker(), inFlight)
                        .produce(topic, write.forForwarding(topic, batch), retry, write);
            } else {
                locator.broker().produce(topic, write.partition.index(), batch, retry, write);
            }
        }
    }

    /** A refusal of one partition would have kafkajs send what was stored for the others again, under new sequences. For Sarama it is final. */
    private int wentBackInEpoch(PartitionWrite write) {
        int epoch = write.wentBackInEpoch();
        boolean isHarmedByRefusal =
                write.client.sendsStaleSequences() || (writes.size() > 1 && write.client.reusesSequences());
        return epoch == Broker.NO_EPOCH && isHarmedByRefusal ? Broker.CANNOT_GO_BACK : epoch;
    }

    /**
     * A journal is lenient to producers with ids below the highest that it has forgotten, so a huge one would loosen
     * its neighbours' sequence checks. The refusal is retriable, since this node may just not have heard of the id yet.
     */
    private boolean isProducerIdInvented(BatchBytes batch) {
        return batch.producerId() >= locator.broker().cluster().nextProducerId();
    }

    private boolean mayHaveOvertaken(Topic topic, PartitionWrite write, BatchBytes batch) {
        if (!wantsReply || batch.producerId() >= 0 || !write.client.rewindsAfterRefusal()) {
            return false;
        }
        return !session.gateAdmits(inFlight, topic, write.partition.index(), batch);
    }

    private void holdOthersBack() {
        holdingOthers = true;
        inFlight.holdOthersBack();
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
            inFlight.loop().execute(inFlight.guarded(this::answer));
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

    Versions versions() {
        return locator.broker().cluster().versions();
    }
}
