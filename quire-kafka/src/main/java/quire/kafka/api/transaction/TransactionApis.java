package quire.kafka.api.transaction;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.utils.Utils;
import quire.broker.Broker;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.feature.transactions.coordinator.TransactionDesk.Answer;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.state.TransactionRow;
import quire.kafka.GroupDefaults;
import quire.kafka.RequestContext;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;

/** AddPartitionsToTxn, EndTxn, and InitProducerId with a transactional id. */
public record TransactionApis(Broker broker) {
    public static final int MAX_TIMEOUT_MILLIS = (int) Duration.ofMinutes(15).toMillis();

    /** The later versions are for Kafka's brokers to ask each other. */
    private static final int LAST_ADD_FOR_CLIENTS = 3;

    private static final int FIRST_END_WITH_NEW_EPOCH = 5;

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                                ApiKeys.ADD_PARTITIONS_TO_TXN,
                                AddPartitionsToTxnRequestData.class,
                                r -> RequiredAccess.transactionalIds(
                                                AclOperation.WRITE, List.of(r.v3AndBelowTransactionalId()))
                                        .andTopics(AclOperation.WRITE, r.v3AndBelowTopics(), t -> t.name())
                                        .forEach(ResourceType.TOPIC),
                                NameFields.of(
                                        "v3AndBelowTransactionalId",
                                        "v3AndBelowTopics.name",
                                        "resultsByTopicV3AndBelow.name",
                                        "transactions.transactionalId",
                                        "transactions.topics.name",
                                        "resultsByTransaction.transactionalId",
                                        "resultsByTransaction.topicResults.name"),
                                Cost.of(1 << 20, Cost.Reply.LIKE_REQUEST),
                                Audited.IF_REFUSED,
                                OnDisconnect.SKIP,
                                this::addPartitions)
                        .upToVersion(LAST_ADD_FOR_CLIENTS),
                ApiSpec.of(
                        ApiKeys.END_TXN,
                        EndTxnRequestData.class,
                        r -> RequiredAccess.transactionalIds(AclOperation.WRITE, List.of(r.transactionalId())),
                        NameFields.of("transactionalId"),
                        Cost.of(64 << 10, Cost.Reply.LIKE_REQUEST),
                        Audited.IF_REFUSED,
                        // Under the older protocol, a late copy would end the producer's next transaction.
                        OnDisconnect.CANCEL,
                        this::end));
    }

    public CompletableFuture<InitProducerIdResponseData> initProducer(
            RequestContext context, InitProducerIdRequestData request) {
        String id = request.transactionalId();
        if (context.caller().namespace().toShort(id).isEmpty()
                || Utils.utf8Length(id) > GroupDefaults.MAX_NAME_BYTES
                || (request.producerId() < 0) != (request.producerEpoch() < 0)) {
            throw Errors.INVALID_REQUEST.exception();
        }
        if (request.transactionTimeoutMs() <= 0 || request.transactionTimeoutMs() > MAX_TIMEOUT_MILLIS) {
            throw Errors.INVALID_TRANSACTION_TIMEOUT.exception();
        }
        var producer = new ProducerSession(id, request.producerId(), request.producerEpoch());
        // A late copy would fence the producer that sent it.
        return context.onceSettled(() -> {
                    context.requireClient();
                    return desk().initProducer(producer, request.transactionTimeoutMs());
                })
                .thenApply(answer -> new InitProducerIdResponseData()
                        .setErrorCode(
                                TransactionErrors.of(answer.ruling(), context).code())
                        .setProducerId(producerIdIn(answer))
                        .setProducerEpoch(epochIn(answer)));
    }

    private CompletableFuture<EndTxnResponseData> end(RequestContext context, EndTxnRequestData request) {
        context.requireClient();
        var producer = new ProducerSession(request.transactionalId(), request.producerId(), request.producerEpoch());
        return desk().end(
                        producer,
                        request.committed(),
                        context.version() >= FIRST_END_WITH_NEW_EPOCH,
                        new TransactionDesk.Origin(
                                context.connectedNanos(),
                                context.clientSoftware().repeatsEndOfTransaction(context.version())))
                .thenApply(answer -> new EndTxnResponseData()
                        .setErrorCode(
                                TransactionErrors.of(answer.ruling(), context).code())
                        .setProducerId(producerIdIn(answer))
                        .setProducerEpoch(epochIn(answer)));
    }

    private static long producerIdIn(Answer answer) {
        return answer.row() instanceof TransactionRow row ? row.grant().producerId() : RecordBatch.NO_PRODUCER_ID;
    }

    private static short epochIn(Answer answer) {
        return answer.row() instanceof TransactionRow row ? (short) row.grant().epoch() : RecordBatch.NO_PRODUCER_EPOCH;
    }

    /** Only a catalog that is known to be current may call a partition unknown. */
    private CompletableFuture<AddPartitionsToTxnResponseData> addPartitions(
            RequestContext context, AddPartitionsToTxnRequestData request) {
        boolean knowsAll = request.v3AndBelowTopics().stream()
                .filter(asked -> context.caller().mayOnTopic(AclOperation.WRITE, asked.name()))
                .allMatch(asked -> broker.cluster().catalog().topic(asked.name()) instanceof Topic topic
                        && asked.partitions().stream().allMatch(index -> index >= 0 && index < topic.partitionCount()));
        return knowsAll
                ? addPartitions(context, request, false)
                : broker.sync()
                        .thenComposeAsync(isCurrent -> addPartitions(context, request, isCurrent), context.executor());
    }

    /** All are added, or none. */
    private CompletableFuture<AddPartitionsToTxnResponseData> addPartitions(
            RequestContext context, AddPartitionsToTxnRequestData request, boolean isCatalogCurrent) {
        Errors ifAbsent = isCatalogCurrent ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.COORDINATOR_LOAD_IN_PROGRESS;
        var response = new AddPartitionsToTxnResponseData();
        List<AddPartitionsToTxnPartitionResult> acceptable = new ArrayList<>();
        List<Long> partitionIds = new ArrayList<>();
        for (var asked : request.v3AndBelowTopics()) {
            Topic topic = broker.cluster().catalog().topic(asked.name());
            boolean mayWrite = context.caller().mayOnTopic(AclOperation.WRITE, asked.name());
            var results = new AddPartitionsToTxnTopicResult().setName(asked.name());
            response.resultsByTopicV3AndBelow().add(results);
            for (int index : asked.partitions()) {
                var result = new AddPartitionsToTxnPartitionResult().setPartitionIndex(index);
                results.resultsByPartition().add(result);
                if (mayWrite && topic != null && index >= 0 && index < topic.partitionCount()) {
                    acceptable.add(result);
                    partitionIds.add(topic.partitionId(index));
                } else {
                    result.setPartitionErrorCode((mayWrite ? ifAbsent : Errors.TOPIC_AUTHORIZATION_FAILED).code());
                }
            }
        }
        int askedFor = request.v3AndBelowTopics().stream()
                .mapToInt(topic -> topic.partitions().size())
                .sum();
        var producer = new ProducerSession(
                request.v3AndBelowTransactionalId(), request.v3AndBelowProducerId(), request.v3AndBelowProducerEpoch());
        CompletableFuture<Errors> added = acceptable.size() < askedFor
                ? WatchedFuture.completedFuture(Errors.OPERATION_NOT_ATTEMPTED)
                : desk().addPartitions(producer, partitionIds, context.connectedNanos())
                        .thenApplyAsync(answer -> TransactionErrors.of(answer.ruling(), context), context.executor());
        return added.thenApply(error -> {
            acceptable.forEach(result -> result.setPartitionErrorCode(error.code()));
            return response;
        });
    }

    private TransactionDesk desk() {
        return broker.service(TransactionDesk.class);
    }
}
