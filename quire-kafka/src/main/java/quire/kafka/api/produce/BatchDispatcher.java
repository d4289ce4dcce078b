package quire.kafka.api.produce;

import java.util.List;
import java.util.function.LongSupplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.RetryContext;
import quire.kafka.InternalTopics;
import quire.kafka.api.produce.unsequenced.UnsequencedWrite;
import quire.kafka.batch.BatchRewriter;
import quire.kafka.batch.BatchRules;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.net.InFlightRequest;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Topic;

/** Finds each of one request's checked batches its partition, applies its topic's rules, and refuses it or hands it to the engine. For the loop. */
final class BatchDispatcher {
    /** Bounds a reply, since a small compressed batch can hold millions. It is more than librdkafka puts in a batch. */
    private static final int MOST_MESSAGES_BLAMED = 16_384;

    /** Whether a controller has confirmed this node's metadata since the request came. A refusal that is final needs that. */
    enum MetadataCheck {
        NOT_TRIED,
        CURRENT,
        NO_CONTROLLER
    }

    /** What must be done before a batch can go on. */
    sealed interface Need {
        record Sync() implements Need {}

        /**
         * @param mostBytes of what the reading makes, which is kept until the write is answered
         * @param reading runs beside the loop, and returns how many bytes it inflated, for which the tenant pays
         */
        record ReadAgain(PartitionWrite write, int sentBytes, long mostBytes, LongSupplier reading) implements Need {}
    }

    private final InFlightRequest inFlight;
    private final PartitionLocator locator;
    private final ProducerSession session;
    private final List<PartitionWrite> writes;
    private final int timeoutMillis;
    private final RetryContext.@Nullable Transaction transaction;
    private MetadataCheck metadata = MetadataCheck.NOT_TRIED;

    BatchDispatcher(
            InFlightRequest inFlight,
            PartitionLocator locator,
            ProducerSession session,
            List<PartitionWrite> writes,
            int timeoutMillis,
            RetryContext.@Nullable Transaction transaction) {
        this.inFlight = inFlight;
        this.locator = locator;
        this.session = session;
        this.writes = writes;
        this.timeoutMillis = timeoutMillis;
        this.transaction = transaction;
    }

    void noteSync(boolean hasSucceeded) {
        metadata = hasSucceeded ? MetadataCheck.CURRENT : MetadataCheck.NO_CONTROLLER;
    }

    /** Goes on from the first batch that is left. Returns null once none is. */
    @Nullable
    Need dispatchAll() {
        for (PartitionWrite write : writes) {
            if (write.batch instanceof BatchBytes batch && locate(write, batch) instanceof Need need) {
                return need;
            }
        }
        return null;
    }

    private @Nullable Need locate(PartitionWrite write, BatchBytes batch) {
        switch (locator.locate(write.partition, PartitionLocator.NO_EPOCH)) {
            case Location.Here here -> {
                return applyRules(write, batch, here.topic());
            }
            case Location.Elsewhere(Errors error) -> {
                // A client that follows a hint is often here before the new epoch has committed. The engine holds
                // its write, since a refusal that names no newer leader would cost it a whole retry backoff.
                if (locator.topicIfWritesWait(write.partition) instanceof Topic topic) {
                    return applyRules(write, batch, topic);
                }
                if (write.ifUnsequenced() instanceof UnsequencedWrite unsequenced
                        && locator.topicWith(write.partition) instanceof Topic topic
                        && session.unsequenced().takesMisdirected(topic, unsequenced, inFlight)) {
                    return applyRules(write, batch, topic);
                }
                write.refuse(error, null);
            }
            case Location.Unknown unknown -> {
                if (metadata == MetadataCheck.NOT_TRIED) {
                    return new Need.Sync();
                }
                write.refuse(unknown.errorAfterSync(metadata == MetadataCheck.CURRENT), null);
            }
        }
        return null;
    }

    private @Nullable Need applyRules(PartitionWrite write, BatchBytes batch, Topic topic) {
        BatchRules rules = BatchRules.of(topic);
        long nowMillis = locator.clock().wallMillis();
        ApiException objection = batch.isTransactional() && !mayUseTransactionalId()
                ? Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.exception()
                : rules.objectionTo(batch.length(), write.contents, nowMillis);
        if (objection != null && metadata == MetadataCheck.NOT_TRIED) {
            // No client retries this refusal, and the topic's settings or the login's rights may just have changed.
            return new Need.Sync();
        } else if (objection != null && write.wantsAnswer && BatchRules.concernsMessages(objection)) {
            int most = Math.max(1, MOST_MESSAGES_BLAMED / writes.size());
            return new Need.ReadAgain(
                    write,
                    batch.length(),
                    (long) PartitionWrite.MEMORY_PER_BLAME * Math.min(most, batch.recordCount()),
                    () -> write.refuseMessages(batch.array(), objection, rules, nowMillis, most));
        } else if (objection != null) {
            write.refuse(objection);
        } else if (rules.codec() instanceof CompressionType codec && !BatchRewriter.hasCodec(batch, codec)) {
            return new Need.ReadAgain(
                    write,
                    batch.length(),
                    write.mostBytesIfRecompressed(batch, rules),
                    () -> write.recompress(batch, codec, rules));
        } else if (InternalTopics.contains(topic.name())) {
            write.refuse(Errors.INVALID_TOPIC_EXCEPTION, "Clients may not write to an internal topic.");
        } else if (!locator.caller().isUnrestricted() && isProducerIdInvented(batch)) {
            write.refuse(Errors.NOT_ENOUGH_REPLICAS, null);
        } else if (write.ifUnsequenced() instanceof UnsequencedWrite unsequenced
                && session.unsequenced().mayHaveOvertaken(topic, unsequenced, inFlight)) {
            // Like the old leader's refusal, and unlike most, this one doesn't use up any of librdkafka's retries.
            write.refuse(Errors.LEADER_NOT_AVAILABLE, null);
        } else {
            append(write, batch, topic, rules);
        }
        return null;
    }

    private boolean mayUseTransactionalId() {
        return transaction != null
                && locator.caller().may(AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, transaction.id());
    }

    /**
     * A journal is lenient to producers with ids below the highest that it has forgotten, so a huge one would loosen
     * its neighbours' sequence checks. The refusal is retriable, since this node may just not have heard of the id yet.
     */
    private boolean isProducerIdInvented(BatchBytes batch) {
        return batch.producerId() >= locator.broker().cluster().nextProducerId();
    }

    private void append(PartitionWrite write, BatchBytes batch, Topic topic, BatchRules rules) {
        // Only now, since the checks go by the client's own timestamps.
        if (rules.hasAppendTime()) {
            write.stampAppendTime(batch);
        }
        inFlight.noteServed();
        inFlight.allowance().chargeWrite(topic, batch.length());
        var retry = new RetryContext(
                wentBackInEpoch(write),
                write.retryStyle(writes.size() == 1),
                timeoutMillis,
                session.connectionFor(inFlight, write.client),
                write.wantsAnswer,
                transaction,
                false);
        UnsequencedWrite unsequenced = write.ifUnsequenced();
        write.noteAppending(topic);
        if (unsequenced != null) {
            session.unsequenced().produce(topic, unsequenced, retry, write, inFlight);
            return;
        }
        if (write.wantsAnswer) {
            inFlight.spareConnection();
        }
        locator.broker().produce(topic, write.partition.index(), batch, retry, write);
    }

    /** A refusal of one partition would have kafkajs send what was stored for the others again, under new sequences. For Sarama it is final. */
    private int wentBackInEpoch(PartitionWrite write) {
        int epoch = write.wentBackInEpoch();
        boolean isHarmedByRefusal =
                write.client.sendsStaleSequences() || (writes.size() > 1 && write.client.reusesSequences());
        return epoch == Broker.NO_EPOCH && isHarmedByRefusal ? Broker.CANNOT_GO_BACK : epoch;
    }
}
