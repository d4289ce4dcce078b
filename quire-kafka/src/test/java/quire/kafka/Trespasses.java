package quire.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.UpdateFeaturesRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import quire.kafka.cluster.TopicIds;
import quire.kafka.spec.MessageField;
import quire.model.metadata.Topic;

/** For every API, a request that reaches for a given topic, group or login. */
final class Trespasses {
    private static final byte TOPIC = ConfigResource.Type.TOPIC.id();

    record Target(String topic, Uuid id, String group, String login) {
        Target(String topic, Uuid id, String group) {
            this(topic, id, group, Topic.tenantOf(topic) + ".app");
        }

        Target withLogin(String name) {
            return new Target(topic, id, group, name);
        }

        static Target of(Topic topic, String group) {
            return new Target(topic.name(), TopicIds.of(topic), group);
        }
    }

    private Trespasses() {}

    static ApiMessage request(ApiKeys key, Target target, int version) {
        return switch (key) {
            case API_VERSIONS -> new ApiVersionsRequestData();
            case SASL_HANDSHAKE -> new SaslHandshakeRequestData().setMechanism("PLAIN");
            case SASL_AUTHENTICATE ->
                new SaslAuthenticateRequestData().setAuthBytes(("\0acme\0" + SecureServer.PASSWORD).getBytes(UTF_8));
            case INIT_PRODUCER_ID -> new InitProducerIdRequestData().setTransactionalId(null);
            case DESCRIBE_CLUSTER -> new DescribeClusterRequestData();
            case DESCRIBE_QUORUM -> new DescribeQuorumRequestData();
            case LIST_CONFIG_RESOURCES -> new ListConfigResourcesRequestData();
            case UPDATE_FEATURES -> new UpdateFeaturesRequestData();
            case DESCRIBE_TOPIC_PARTITIONS,
                    DESCRIBE_PRODUCERS,
                    LIST_PARTITION_REASSIGNMENTS,
                    ALTER_PARTITION_REASSIGNMENTS,
                    ELECT_LEADERS -> aboutPartition(key, target.topic);
            case LIST_GROUPS -> new ListGroupsRequestData();
            case LIST_TRANSACTIONS -> new ListTransactionsRequestData();
            case ADD_PARTITIONS_TO_TXN, ADD_OFFSETS_TO_TXN, TXN_OFFSET_COMMIT, END_TXN, DESCRIBE_TRANSACTIONS ->
                aboutTransaction(key, target.group, target);
            case FIND_COORDINATOR,
                    JOIN_GROUP,
                    SYNC_GROUP,
                    HEARTBEAT,
                    LEAVE_GROUP,
                    CONSUMER_GROUP_HEARTBEAT,
                    DESCRIBE_GROUPS,
                    CONSUMER_GROUP_DESCRIBE,
                    DELETE_GROUPS,
                    OFFSET_DELETE,
                    OFFSET_COMMIT,
                    OFFSET_FETCH -> aboutGroup(key, target, version);
            case CREATE_ACLS,
                    DESCRIBE_ACLS,
                    DELETE_ACLS,
                    DESCRIBE_USER_SCRAM_CREDENTIALS,
                    ALTER_USER_SCRAM_CREDENTIALS,
                    DESCRIBE_CLIENT_QUOTAS,
                    ALTER_CLIENT_QUOTAS -> aboutLogin(key, target);
            case SHARE_GROUP_HEARTBEAT,
                    SHARE_GROUP_DESCRIBE,
                    SHARE_FETCH,
                    SHARE_ACKNOWLEDGE,
                    DESCRIBE_SHARE_GROUP_OFFSETS,
                    ALTER_SHARE_GROUP_OFFSETS,
                    DELETE_SHARE_GROUP_OFFSETS -> ShareRequests.about(key, target.group, target.topic, target.id);
            default -> aboutTopic(key, target, version);
        };
    }

    static ApiMessage aboutTransaction(ApiKeys key, String transactionalId, Target target) {
        return switch (key) {
            case FIND_COORDINATOR ->
                new FindCoordinatorRequestData()
                        .setKeyType(CoordinatorType.TRANSACTION.id())
                        .setCoordinatorKeys(List.of(transactionalId));
            case INIT_PRODUCER_ID ->
                new InitProducerIdRequestData()
                        .setTransactionalId(transactionalId)
                        .setTransactionTimeoutMs(60_000);
            case ADD_PARTITIONS_TO_TXN ->
                with(
                        new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId(transactionalId),
                        r -> r.v3AndBelowTopics()
                                .add(new AddPartitionsToTxnTopic()
                                        .setName(target.topic)
                                        .setPartitions(List.of(0))));
            case ADD_OFFSETS_TO_TXN ->
                new AddOffsetsToTxnRequestData()
                        .setTransactionalId(transactionalId)
                        .setGroupId(target.group);
            case TXN_OFFSET_COMMIT ->
                new TxnOffsetCommitRequestData()
                        .setTransactionalId(transactionalId)
                        .setGroupId(target.group)
                        .setTopics(List.of(new TxnOffsetCommitRequestTopic()
                                .setName(target.topic)
                                .setTopicId(target.id)
                                .setPartitions(List.of(new TxnOffsetCommitRequestPartition()))));
            case END_TXN -> new EndTxnRequestData().setTransactionalId(transactionalId);
            default -> new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId));
        };
    }

    private static ApiMessage aboutLogin(ApiKeys key, Target target) {
        var read = new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, target.topic, PatternType.LITERAL),
                new AccessControlEntry("User:" + target.login, "*", AclOperation.READ, AclPermissionType.ALLOW));
        byte mechanism = ScramMechanism.SCRAM_SHA_256.type();
        return switch (key) {
            case CREATE_ACLS -> new CreateAclsRequestData().setCreations(List.of(CreateAclsRequest.aclCreation(read)));
            case DESCRIBE_ACLS ->
                new DescribeAclsRequest.Builder(read.toFilter()).build().data();
            case DELETE_ACLS ->
                new DeleteAclsRequestData().setFilters(List.of(DeleteAclsRequest.deleteAclsFilter(read.toFilter())));
            case DESCRIBE_USER_SCRAM_CREDENTIALS ->
                new DescribeUserScramCredentialsRequestData()
                        .setUsers(
                                List.of(new DescribeUserScramCredentialsRequestData.UserName().setName(target.login)));
            case ALTER_USER_SCRAM_CREDENTIALS ->
                new AlterUserScramCredentialsRequestData()
                        .setUpsertions(List.of(new AlterUserScramCredentialsRequestData.ScramCredentialUpsertion()
                                .setName(target.login)
                                .setMechanism(mechanism)
                                .setIterations(4096)
                                .setSalt(new byte[16])
                                .setSaltedPassword(new byte[32])));
            case DESCRIBE_CLIENT_QUOTAS ->
                new DescribeClientQuotasRequestData()
                        .setComponents(List.of(new DescribeClientQuotasRequestData.ComponentData()
                                .setEntityType("user")
                                .setMatch(target.login)));
            default ->
                new AlterClientQuotasRequestData()
                        .setEntries(List.of(new AlterClientQuotasRequestData.EntryData()
                                .setEntity(List.of(new AlterClientQuotasRequestData.EntityData()
                                        .setEntityType("user")
                                        .setEntityName(target.login)))
                                .setOps(List.of(new AlterClientQuotasRequestData.OpData()
                                        .setKey("producer_byte_rate")
                                        .setValue(1e12)))));
        };
    }

    private static ApiMessage aboutTopic(ApiKeys key, Target target, int version) {
        String name = target.topic;
        return switch (key) {
            case PRODUCE -> {
                var request = Requests.produce(name, 0, Requests.batch("forged"));
                request.topicData().iterator().next().setTopicId(target.id);
                yield request;
            }
            case FETCH ->
                new FetchRequestData()
                        .setTopics(List.of(new FetchRequestData.FetchTopic()
                                .setTopic(name)
                                .setTopicId(target.id)
                                .setPartitions(
                                        List.of(new FetchRequestData.FetchPartition().setPartitionMaxBytes(1 << 20)))));
            case METADATA ->
                new MetadataRequestData()
                        .setTopics(List.of(
                                version >= 12
                                        ? new MetadataRequestData.MetadataRequestTopic()
                                                .setName(null)
                                                .setTopicId(target.id)
                                        : new MetadataRequestData.MetadataRequestTopic().setName(name)));
            case LIST_OFFSETS ->
                new ListOffsetsRequestData()
                        .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                                .setName(name)
                                .setPartitions(
                                        List.of(new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(-1)))));
            case OFFSET_FOR_LEADER_EPOCH ->
                with(
                        new OffsetForLeaderEpochRequestData(),
                        r -> r.topics()
                                .add(new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                                        .setTopic(name)
                                        .setPartitions(List.of(
                                                new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition()))));
            case CREATE_TOPICS ->
                with(
                        new CreateTopicsRequestData(),
                        r -> r.topics()
                                .add(new CreateTopicsRequestData.CreatableTopic()
                                        .setName(name)
                                        .setNumPartitions(1)
                                        .setReplicationFactor((short) 3)));
            case DELETE_TOPICS ->
                version >= 6
                        ? new DeleteTopicsRequestData()
                                .setTopics(
                                        List.of(new DeleteTopicsRequestData.DeleteTopicState().setTopicId(target.id)))
                        : new DeleteTopicsRequestData().setTopicNames(List.of(name));
            case CREATE_PARTITIONS ->
                with(
                        new CreatePartitionsRequestData(),
                        r -> r.topics()
                                .add(new CreatePartitionsRequestData.CreatePartitionsTopic()
                                        .setName(name)
                                        .setCount(9)));
            case DELETE_RECORDS ->
                new DeleteRecordsRequestData()
                        .setTopics(List.of(new DeleteRecordsRequestData.DeleteRecordsTopic()
                                .setName(name)
                                .setPartitions(
                                        List.of(new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(-1)))));
            case DESCRIBE_LOG_DIRS ->
                with(
                        new DescribeLogDirsRequestData(),
                        r -> r.topics()
                                .add(new DescribeLogDirsRequestData.DescribableLogDirTopic()
                                        .setTopic(name)
                                        .setPartitions(List.of(0))));
            case DESCRIBE_CONFIGS ->
                new DescribeConfigsRequestData()
                        .setResources(List.of(new DescribeConfigsRequestData.DescribeConfigsResource()
                                .setResourceType(TOPIC)
                                .setResourceName(name)));
            case ALTER_CONFIGS ->
                with(
                        new AlterConfigsRequestData(),
                        r -> r.resources()
                                .add(new AlterConfigsRequestData.AlterConfigsResource()
                                        .setResourceType(TOPIC)
                                        .setResourceName(name)));
            case INCREMENTAL_ALTER_CONFIGS ->
                with(
                        new IncrementalAlterConfigsRequestData(),
                        r -> r.resources()
                                .add(with(
                                        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                                                .setResourceType(TOPIC)
                                                .setResourceName(name),
                                        resource -> resource.configs()
                                                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                                                        .setName("retention.ms")
                                                        .setValue("1")))));
            default ->
                throw new AssertionError(key + " is advertised, but nothing here tries it against another tenant");
        };
    }

    private static ApiMessage aboutPartition(ApiKeys key, String topic) {
        List<Integer> first = List.of(0);
        return switch (key) {
            case DESCRIBE_TOPIC_PARTITIONS ->
                new DescribeTopicPartitionsRequestData()
                        .setTopics(List.of(new DescribeTopicPartitionsRequestData.TopicRequest().setName(topic)))
                        .setCursor(new DescribeTopicPartitionsRequestData.Cursor().setTopicName(topic));
            case DESCRIBE_PRODUCERS ->
                with(
                        new DescribeProducersRequestData(),
                        r -> r.topics()
                                .add(new DescribeProducersRequestData.TopicRequest()
                                        .setName(topic)
                                        .setPartitionIndexes(first)));
            case LIST_PARTITION_REASSIGNMENTS ->
                new ListPartitionReassignmentsRequestData()
                        .setTopics(List.of(new ListPartitionReassignmentsRequestData.ListPartitionReassignmentsTopics()
                                .setName(topic)
                                .setPartitionIndexes(first)));
            case ALTER_PARTITION_REASSIGNMENTS ->
                new AlterPartitionReassignmentsRequestData()
                        .setTopics(List.of(new AlterPartitionReassignmentsRequestData.ReassignableTopic()
                                .setName(topic)
                                .setPartitions(
                                        List.of(new AlterPartitionReassignmentsRequestData.ReassignablePartition()))));
            default ->
                with(
                        new ElectLeadersRequestData(),
                        r -> r.topicPartitions()
                                .add(new ElectLeadersRequestData.TopicPartitions()
                                        .setTopic(topic)
                                        .setPartitions(first)));
        };
    }

    private static ApiMessage aboutGroup(ApiKeys key, Target target, int version) {
        String group = target.group;
        return switch (key) {
            case FIND_COORDINATOR ->
                version >= 4
                        ? new FindCoordinatorRequestData().setCoordinatorKeys(List.of(group))
                        : new FindCoordinatorRequestData().setKey(group);
            case JOIN_GROUP ->
                with(
                        new JoinGroupRequestData()
                                .setGroupId(group)
                                .setSessionTimeoutMs(10_000)
                                .setProtocolType("consumer"),
                        r -> r.protocols()
                                .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                                        .setName("range")
                                        .setMetadata(embed(
                                                new ConsumerProtocolSubscription().setTopics(List.of(target.topic))))));
            case SYNC_GROUP ->
                new SyncGroupRequestData()
                        .setGroupId(group)
                        .setProtocolType("consumer")
                        .setProtocolName("range")
                        .setAssignments(List.of(new SyncGroupRequestData.SyncGroupRequestAssignment()
                                .setAssignment(embed(with(
                                        new ConsumerProtocolAssignment(),
                                        a -> a.assignedPartitions()
                                                .add(new ConsumerProtocolAssignment.TopicPartition()
                                                        .setTopic(target.topic)))))));
            case HEARTBEAT -> new HeartbeatRequestData().setGroupId(group);
            case LEAVE_GROUP -> new LeaveGroupRequestData().setGroupId(group);
            case CONSUMER_GROUP_HEARTBEAT ->
                new ConsumerGroupHeartbeatRequestData()
                        .setGroupId(group)
                        .setMemberId("member")
                        .setRebalanceTimeoutMs(10_000)
                        .setTopicPartitions(List.of())
                        .setSubscribedTopicNames(List.of(target.topic));
            case DESCRIBE_GROUPS -> new DescribeGroupsRequestData().setGroups(List.of(group));
            case CONSUMER_GROUP_DESCRIBE -> new ConsumerGroupDescribeRequestData().setGroupIds(List.of(group));
            case DELETE_GROUPS -> new DeleteGroupsRequestData().setGroupsNames(List.of(group));
            case OFFSET_DELETE ->
                with(
                        new OffsetDeleteRequestData().setGroupId(group),
                        r -> r.topics()
                                .add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                                        .setName(target.topic)
                                        .setPartitions(
                                                List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition()))));
            case OFFSET_COMMIT ->
                new OffsetCommitRequestData()
                        .setGroupId(group)
                        .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                                .setName(target.topic)
                                .setTopicId(target.id)
                                .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                        .setCommittedOffset(1)))));
            default ->
                version >= 8
                        ? new OffsetFetchRequestData()
                                .setGroups(List.of(new OffsetFetchRequestData.OffsetFetchRequestGroup()
                                        .setGroupId(group)
                                        .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopics()
                                                .setName(target.topic)
                                                .setTopicId(target.id)
                                                .setPartitionIndexes(List.of(0))))))
                        : new OffsetFetchRequestData()
                                .setGroupId(group)
                                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic()
                                        .setName(target.topic)
                                        .setPartitionIndexes(List.of(0))));
        };
    }

    /** The first request, with the other's items added to each of its lists. */
    @SuppressWarnings("unchecked")
    static ApiMessage joined(ApiMessage first, ApiMessage other) {
        ApiMessage both = (ApiMessage) first.duplicate();
        for (MessageField field : MessageField.of(both.getClass())) {
            if (field.get(both) instanceof Collection<?> items && field.get(other) instanceof Collection<?> more) {
                more.forEach(item ->
                        ((Collection<Object>) items).add(item instanceof Message struct ? struct.duplicate() : item));
            }
        }
        return both;
    }

    private static byte[] embed(ApiMessage message) {
        return org.apache.kafka.common.protocol.MessageUtil.toVersionPrefixedBytes((short) 0, message);
    }

    private static <T> T with(T value, Consumer<T> change) {
        change.accept(value);
        return value;
    }
}
