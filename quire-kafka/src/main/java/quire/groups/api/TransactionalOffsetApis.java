package quire.groups.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import quire.broker.Broker;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.Ruling;
import quire.groups.coordinator.CommitPermit;
import quire.groups.coordinator.Coordinator;
import quire.groups.coordinator.Futures;
import quire.groups.coordinator.Shards;
import quire.groups.coordinator.TransactionalCommits;
import quire.kafka.RequestContext;
import quire.kafka.api.transaction.TransactionErrors;
import quire.kafka.cluster.TopicIds;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.metadata.Topic;

/** AddOffsetsToTxn and TxnOffsetCommit. A commit is checked as any other is, once the transaction's coordinator has allowed it. */
public record TransactionalOffsetApis(Broker broker, Coordinator coordinator, OffsetCommitApi commits) {
    private static final int FIRST_COMMIT_THAT_ADDS = 5;

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.ADD_OFFSETS_TO_TXN,
                        AddOffsetsToTxnRequestData.class,
                        r -> access(r.transactionalId(), r.groupId()),
                        NameFields.of("transactionalId", "groupId"),
                        Cost.of(128 << 10, Cost.Reply.LIKE_REQUEST),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::add),
                ApiSpec.of(
                        ApiKeys.TXN_OFFSET_COMMIT,
                        TxnOffsetCommitRequestData.class,
                        r -> access(r.transactionalId(), r.groupId())
                                .andTopics(
                                        AclOperation.READ, r.topics(), t -> TopicIds.unlessById(t.name(), t.topicId()))
                                .forEach(ResourceType.TOPIC),
                        NameFields.of("transactionalId", "groupId", "topics.name")
                                .plain("topics.partitions.committedMetadata"),
                        Cost.of(4 << 20, Cost.Reply.LIKE_REQUEST),
                        Audited.IF_REFUSED,
                        OnDisconnect.CANCEL,
                        this::commit));
    }

    private static RequiredAccess access(String transactionalId, String groupId) {
        return RequiredAccess.transactionalIds(AclOperation.WRITE, List.of(transactionalId))
                .andGroup(AclOperation.READ, groupId);
    }

    private CompletableFuture<AddOffsetsToTxnResponseData> add(
            RequestContext context, AddOffsetsToTxnRequestData request) {
        var producer = new ProducerSession(request.transactionalId(), request.producerId(), request.producerEpoch());
        return broker.service(TransactionDesk.class)
                .addPartitions(producer, List.of(shardIdOf(request.groupId())), context.connectedNanos())
                .thenApply(answer -> new AddOffsetsToTxnResponseData()
                        .setErrorCode(
                                TransactionErrors.of(answer.ruling(), context).code()));
    }

    private CompletableFuture<TxnOffsetCommitResponseData> commit(
            RequestContext context, TxnOffsetCommitRequestData request) {
        EmptyGroupId.refuse(context, request.groupId(), Errors.INVALID_GROUP_ID);
        var producer = new ProducerSession(request.transactionalId(), request.producerId(), request.producerEpoch());
        // A shard honours no permit that was asked for before it was loaded.
        coordinator.openShardOf(request.groupId());
        long askedNanos = System.nanoTime();
        return broker.service(TransactionDesk.class)
                .enlist(producer, context.version() >= FIRST_COMMIT_THAT_ADDS, shardIdOf(request.groupId()))
                .thenComposeAsync(
                        enlisted -> {
                            if (enlisted.ruling() != Ruling.GRANTED) {
                                return refuse(
                                        request.groupId(),
                                        TransactionErrors.ofOffsetCommit(enlisted.ruling(), context));
                            }
                            var permit = new CommitPermit(producer, enlisted.serial(), askedNanos);
                            return commits.commit(
                                    context,
                                    TransactionalCommits.asOrdinary(request),
                                    (turn, known) -> turn.commitInTransaction(context, known, permit));
                        },
                        context.executor())
                .thenApplyAsync(TransactionalCommits::asTransactional, context.executor());
    }

    /** A node that is cut off reaches no transaction's coordinator, and clients would ask it again for as long as that lasts. */
    private <T> CompletableFuture<T> refuse(String groupId, Errors error) {
        return error == Errors.COORDINATOR_LOAD_IN_PROGRESS
                ? coordinator
                        .mayBeDeposed(groupId)
                        .thenCompose(deposed -> Futures.refuse(deposed ? Errors.NOT_COORDINATOR : error))
                : Futures.refuse(error);
    }

    private long shardIdOf(String groupId) {
        if (broker.cluster().catalog().topic(Topic.GROUPS) instanceof Topic shards) {
            return shards.partitionId(Shards.shardOf(groupId, shards));
        }
        throw Errors.NOT_COORDINATOR.exception();
    }
}
