package quire.kafka.api.produce;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.NodeEndpoint;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.Broker;
import quire.broker.Resends;
import quire.kafka.api.produce.unsequenced.UnsequencedWrite;
import quire.kafka.batch.BatchRewriter;
import quire.kafka.batch.BatchRules;
import quire.kafka.batch.BatchValidator;
import quire.kafka.batch.Inflation;
import quire.kafka.batch.MessagesDigest;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.compat.ClientProfile;
import quire.model.Outcome;
import quire.model.RetryStyle;
import quire.model.codec.Lender;
import quire.model.entry.BatchBody;
import quire.model.entry.BatchBytes;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;

/** One partition's batch in a Produce request, and its part of the reply. */
final class PartitionWrite implements Consumer<AppendResult> {
    private static final int FIRST_VERSION_WITH_ZSTD = 7;
    private static final int FIRST_VERSION_WITH_HINTS = 10;
    private static final int FIRST_VERSION_WITH_ABORTABLE = 11;

    /** For a message that is named in a refusal, with its reason and its part of the reply. */
    static final int MEMORY_PER_BLAME = 256;

    final PartitionRef partition;
    final boolean wantsAnswer;
    final PartitionProduceResponse answer;
    /** Null once refused or handed to the engine. */
    @Nullable
    BatchBytes batch;

    ClientProfile client = ClientProfile.OTHER;
    BatchValidator.Contents contents = BatchValidator.Contents.NONE;

    private final ProduceCall call;
    private Errors error = Errors.NONE;
    private long inflatedBytes;
    /** Null unless its producer is idempotent. */
    private Resends<PartitionRef>.@Nullable Arrival arrival;

    /** Null until it is handed to the engine. */
    private @Nullable Topic topic;

    private @Nullable MessagesDigest digest;
    private @Nullable AppendResult result;

    /** The batch's fingerprint as the client sent it. It is saved before the batch is recompressed or restamped, so that a retry still matches. */
    private long sentFingerprint = RetryStyle.NO_FINGERPRINT;

    /** The batch, if it has been given the time of its append. */
    private @Nullable BatchBytes stamped;

    PartitionWrite(ProduceCall call, PartitionRef partition, boolean wantsAnswer) {
        this.wantsAnswer = wantsAnswer;
        this.call = call;
        this.partition = partition;
        answer = new PartitionProduceResponse().setIndex(partition.index()).setBaseOffset(-1);
    }

    void takeBatch(@Nullable BaseRecords records, Lender owner, short version) {
        try {
            batch = BatchValidator.take(
                    records instanceof MemoryRecords memory ? memory.buffer() : ByteBuffer.allocate(0), owner);
            if (version < FIRST_VERSION_WITH_ZSTD && BatchValidator.isZstd(batch)) {
                refuse(Errors.UNSUPPORTED_COMPRESSION_TYPE, null);
            }
        } catch (ApiException e) {
            refuse(e);
        }
    }

    /** Before a check that may take long, for which the loop must not have to wait if it wants its buffer back. */
    void stopBorrowingIfCompressed() {
        if (batch != null && batch.body() instanceof BatchBody body && batch.codecId() != 0) {
            body.giveBack();
        }
    }

    void validate(Inflation inflation) {
        if (batch != null) {
            long before = inflation.inflatedBytes();
            contents = BatchValidator.validate(batch, inflation, newDigest(batch));
            inflatedBytes = inflation.inflatedBytes() - before;
        }
    }

    /** No codec makes records a quarter larger than they are. */
    long mostBytesIfRecompressed(BatchBytes sent, BatchRules rules) {
        return Math.min(rules.maxBytes(), (sent.length() + inflatedBytes) * 5 / 4);
    }

    /** What it keeps besides the request's own bytes, once its batch has been read again. */
    long madeBytes() {
        return batch != null
                ? batch.length()
                : (long) MEMORY_PER_BLAME * answer.recordErrors().size();
    }

    /** Returns how many bytes its records have. */
    long recompress(BatchBytes sent, CompressionType codec, BatchRules rules) {
        noteRewrite(sent);
        var inflation = new Inflation(Inflation.MAX_BYTES);
        try {
            batch = new BatchBytes(BatchRewriter.recompress(sent.array(), codec, rules.maxBytes(), inflation));
        } catch (ApiException e) {
            refuse(e);
        }
        return inflation.inflatedBytes();
    }

    /** Names up to that many of the messages that are to blame. Returns how many bytes of records it read for that. */
    long refuseMessages(byte[] sent, ApiException reason, BatchRules rules, long nowMillis, int most) {
        var inflation = new Inflation(Inflation.MAX_BYTES);
        answer.setRecordErrors(rules.offenders(sent, nowMillis, most, inflation));
        refuse(reason);
        return inflation.inflatedBytes();
    }

    void stampAppendTime(BatchBytes ready) {
        noteRewrite(ready);
        BatchRewriter.stampAppendTime(ready, call.clock().wallMillis());
        ready.stamp(-1, -1);
        stamped = ready;
    }

    private void noteRewrite(BatchBytes before) {
        if (sentFingerprint == RetryStyle.NO_FINGERPRINT) {
            sentFingerprint = before.fingerprint();
        }
    }

    void noteArrival(Resends<PartitionRef> resends) {
        if (batch != null && batch.length() >= BatchBytes.HEADER_BYTES && batch.producerId() >= 0) {
            arrival = resends.arrived(partition, batch);
        }
    }

    int wentBackInEpoch() {
        return arrival == null ? Broker.NO_EPOCH : arrival.wentBackInEpoch();
    }

    /** Null if its header is enough. */
    private @Nullable MessagesDigest newDigest(BatchBytes sent) {
        digest = client.mayRestamp() && sent.length() >= BatchBytes.HEADER_BYTES && sent.producerId() >= 0
                ? new MessagesDigest()
                : null;
        return digest;
    }

    /** @param isAlone a refusal has kafkajs take back the sequences of all that its request holds */
    RetryStyle retryStyle(boolean isAlone) {
        if (!client.mayRestamp() && sentFingerprint == RetryStyle.NO_FINGERPRINT) {
            return RetryStyle.SAME_BYTES;
        }
        return new RetryStyle(
                client.mayRestamp() || stamped != null,
                fingerprint(),
                client.reusesSequences(),
                isAlone && arrival != null && arrival.refusedForNanos() < client.originalPatienceNanos(),
                client.isFragile());
    }

    /** Without a digest, an idempotent client that may restamp a lone message is left to the stored header, which sees through a new time. */
    private long fingerprint() {
        if (digest != null) {
            return digest.fingerprint();
        }
        return client.mayRestamp() && arrival != null ? RetryStyle.NO_FINGERPRINT : sentFingerprint;
    }

    /** Null if its producer is idempotent, or it has been refused or handed to the engine. */
    @Nullable
    UnsequencedWrite ifUnsequenced() {
        return batch != null && batch.producerId() < 0
                ? new UnsequencedWrite(partition, batch, client, wantsAnswer, sentFingerprint)
                : null;
    }

    /** Just before it is handed to the engine, which gives its result to {@link #accept}. */
    void noteAppending(Topic itsTopic) {
        batch = null;
        topic = itsTopic;
        call.appendBegan();
    }

    void noteAnswer() {
        if (arrival != null && result != null) {
            arrival.answered(result);
        }
    }

    void refuse(Errors reason, @Nullable String message) {
        batch = null;
        error = reason;
        answer.setErrorMessage(message);
    }

    void refuse(ApiException reason) {
        refuse(Errors.forException(reason), reason.getMessage());
    }

    /** On the engine's thread. */
    @Override
    public void accept(AppendResult result) {
        this.result = result;
        error = result.isEarly() && client.sendsStaleSequences()
                ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
                : errorFor(result.outcome());
        answer.setBaseOffset(result.baseOffset()).setLogStartOffset(result.startOffset());
        if (result.outcome() == Outcome.ALREADY_STORED) {
            answer.setBaseOffset(client.unknownOffset());
        } else if (result.outcome() == Outcome.DISK_FULL) {
            answer.setErrorMessage("A disk of this partition's journal is nearly full.");
        } else if (result.outcome() == Outcome.OVER_QUOTA) {
            answer.setErrorMessage("The tenant has stored all that its quota allows.");
        } else if (result.outcome() == Outcome.HEAP_FULL) {
            answer.setErrorMessage(
                    "The nodes have no memory for another written partition. An operator must add some.");
        } else if (result.outcome() == Outcome.MAY_BE_STORED) {
            answer.setErrorMessage(
                    "These messages may be stored already: the producer's sequence numbers were lost in a restore"
                            + " or to damage. If later messages fail too, restart the producer.");
        } else if (result.outcome() == Outcome.SUSPENDED) {
            answer.setErrorMessage("An operator has suspended the tenant.");
        } else if (result.outcome() == Outcome.INVALID_TRANSACTION_STATE) {
            answer.setErrorMessage(
                    "The batch isn't part of its producer's open transaction in the partition, or reuses a sequence number.");
        } else if (result.outcome() == Outcome.TRANSACTION_TOO_LARGE) {
            answer.setErrorMessage("The transaction has all the partitions that it may have.");
        } else if (result.outcome() == Outcome.TOO_MANY_TRANSACTIONS) {
            answer.setErrorMessage("The partition, or its tenant, has too many open transactions.");
        } else if (result.isEarly()) {
            answer.setErrorMessage("An earlier batch may be missing. Send again from the oldest unanswered one.");
        }
        if (stamped != null && topic != null && result.outcome() == Outcome.OK) {
            // The engine gives a repeat no offset of its own.
            if (stamped.baseOffset() == result.baseOffset()) {
                answer.setLogAppendTimeMs(BatchRewriter.appendTimeOf(stamped));
            } else {
                call.lookUpAppendTime(this, topic, result.baseOffset());
            }
        }
        stamped = null;
        if (result.searchedBytes() > 0 && topic != null) {
            call.chargeSearch(topic, result.searchedBytes());
        }
        call.appendEnded();
    }

    boolean failed() {
        return error != Errors.NONE;
    }

    /** Whether the client should look for the partition's leader again. */
    boolean wasMisdirected() {
        return error.exception() instanceof InvalidMetadataException;
    }

    /** Puts the error in the reply and, where that would help, the leader to try instead. */
    void explainFailure(ProduceResponseData response, short version, PartitionLocator locator) {
        if (error == Errors.INVALID_TXN_STATE && version >= FIRST_VERSION_WITH_ABORTABLE) {
            error = Errors.TRANSACTION_ABORTABLE;
        }
        answer.setErrorCode(error.code());
        PartitionLocator.LeaderHint hint = locator.hint(partition, error);
        if (hint == null || version < FIRST_VERSION_WITH_HINTS) {
            return;
        }
        NodeInfo leader = hint.node();
        answer.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(hint.epoch());
        if (response.nodeEndpoints().find(leader.id()) == null) {
            response.nodeEndpoints()
                    .add(new NodeEndpoint()
                            .setNodeId(leader.id())
                            .setHost(locator.addressOf(leader).host())
                            .setPort(locator.addressOf(leader).port())
                            .setRack(PartitionLocator.rackOf(leader)));
        }
    }

    private Errors errorFor(Outcome outcome) {
        return switch (outcome) {
            case OK -> Errors.NONE;
            case ALREADY_STORED -> Errors.DUPLICATE_SEQUENCE_NUMBER;
            case NOT_LEADER -> Errors.NOT_LEADER_OR_FOLLOWER;
            case UNAVAILABLE, TOO_MANY_TRANSACTIONS -> Errors.NOT_ENOUGH_REPLICAS;
            case TIMED_OUT -> Errors.REQUEST_TIMED_OUT;
            case DISK_FULL -> Errors.KAFKA_STORAGE_ERROR;
            case OVER_QUOTA, HEAP_FULL, SUSPENDED, TRANSACTION_TOO_LARGE -> Errors.POLICY_VIOLATION;
            // The name may be another topic's by now. The client finds out when it asks for the leader.
            case DELETED -> partition.isById() ? Errors.UNKNOWN_TOPIC_ID : Errors.NOT_LEADER_OR_FOLLOWER;
            case OUT_OF_ORDER_SEQUENCE ->
                arrival != null && arrival.refusedForNanos() < client.gapNanos()
                        ? Errors.NOT_ENOUGH_REPLICAS
                        : Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
            case STALE_PRODUCER_EPOCH -> Errors.INVALID_PRODUCER_EPOCH;
            case INVALID_TRANSACTION_STATE -> Errors.INVALID_TXN_STATE;
            case UNKNOWN_TRANSACTIONAL_ID -> Errors.INVALID_PRODUCER_ID_MAPPING;
            // No client retries this one, under any epoch, and it claims nothing about what is stored.
            case MAY_BE_STORED, UNEXPECTED_OFFSET -> Errors.UNKNOWN_SERVER_ERROR;
        };
    }
}
