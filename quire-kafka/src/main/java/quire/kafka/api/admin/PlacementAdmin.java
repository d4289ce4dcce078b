package quire.kafka.api.admin;

import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData.PartitionResult;
import org.apache.kafka.common.message.ElectLeadersResponseData.ReplicaElectionResult;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;

/**
 * Kafka's requests about where partitions lie and who leads them. Quire places journals, which many tenants share, so these change
 * nothing. They report what is so, grant what is so already, and say why they refuse the rest.
 */
public record PlacementAdmin(PartitionLocator locator) {
    private static final Cost COST = Cost.ofSurvey(4 << 20, Cost.Reply.REPORT);
    private static final ApiError UNKNOWN = new ApiError(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    private static final ApiError NOT_NEEDED = new ApiError(Errors.ELECTION_NOT_NEEDED);
    private static final String PLACED = "Quire places replicas itself.";

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.LIST_PARTITION_REASSIGNMENTS,
                        ListPartitionReassignmentsRequestData.class,
                        r -> RequiredAccess.ownCluster(AclOperation.DESCRIBE)
                                .andTopics(AclOperation.ANY, r.topics(), t -> t.name()),
                        NameFields.of("topics.name"),
                        COST,
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        whenCurrent(PlacementAdmin::list)),
                ApiSpec.of(
                        ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
                        AlterPartitionReassignmentsRequestData.class,
                        r -> RequiredAccess.ownCluster(AclOperation.ALTER)
                                .andTopics(AclOperation.ANY, r.topics(), t -> t.name()),
                        NameFields.of("topics.name", "responses.name"),
                        COST,
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        whenCurrent(PlacementAdmin::reassign)),
                ApiSpec.of(
                        ApiKeys.ELECT_LEADERS,
                        ElectLeadersRequestData.class,
                        r -> RequiredAccess.ownCluster(AclOperation.ALTER)
                                .andTopics(AclOperation.ANY, r.topicPartitions(), t -> t.topic()),
                        NameFields.of("topicPartitions.topic", "replicaElectionResults.topic"),
                        COST,
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        whenCurrent(PlacementAdmin::elect)));
    }

    private <R> ApiSpec.Handler<R> whenCurrent(BiFunction<PlacementAdmin, R, ApiMessage> answer) {
        return (context, request) -> locator.whenCurrent(
                () -> answer.apply(new PlacementAdmin(locator.seenBy(context.caller(), AclOperation.ANY)), request),
                context.executor());
    }

    /** A partition is being reassigned while one of its journal's replicas is being replaced. */
    private ListPartitionReassignmentsResponseData list(ListPartitionReassignmentsRequestData request) {
        var response = new ListPartitionReassignmentsResponseData().setErrorMessage(null);
        if (request.topics() == null) {
            locator.topics().forEach(topic -> listMoving(topic.name(), indexesOf(topic), response));
        } else {
            request.topics().forEach(topic -> listMoving(topic.name(), topic.partitionIndexes(), response));
        }
        return response;
    }

    private void listMoving(String topic, List<Integer> indexes, ListPartitionReassignmentsResponseData response) {
        var ongoing = new OngoingTopicReassignment().setName(topic);
        for (int index : indexes) {
            if (journalOf(topic, index) instanceof JournalRow journal && journal.isMoving()) {
                ongoing.partitions()
                        .add(new OngoingPartitionReassignment()
                                .setPartitionIndex(index)
                                .setReplicas(journal.replicas())
                                .setAddingReplicas(List.of(journal.newcomer()))
                                .setRemovingReplicas(List.of(journal.leaving())));
            }
        }
        if (!ongoing.partitions().isEmpty()) {
            response.topics().add(ongoing);
        }
    }

    private AlterPartitionReassignmentsResponseData reassign(AlterPartitionReassignmentsRequestData request) {
        boolean mayResize = request.allowReplicationFactorChange();
        var response = new AlterPartitionReassignmentsResponseData()
                .setAllowReplicationFactorChange(mayResize)
                .setErrorMessage(null);
        for (var topic : request.topics()) {
            var results = new ReassignableTopicResponse().setName(topic.name());
            response.responses().add(results);
            for (var partition : topic.partitions()) {
                ApiError error = journalOf(topic.name(), partition.partitionIndex()) instanceof JournalRow journal
                        ? judgeAssignment(journal, partition.replicas(), mayResize)
                        : UNKNOWN;
                results.partitions()
                        .add(new ReassignablePartitionResponse()
                                .setPartitionIndex(partition.partitionIndex())
                                .setErrorCode(error.error().code())
                                .setErrorMessage(error.message()));
            }
        }
        return response;
    }

    /** @param wanted null asks to cancel a reassignment */
    private static ApiError judgeAssignment(JournalRow journal, @Nullable List<Integer> wanted, boolean mayResize) {
        if (wanted == null) {
            return journal.isMoving()
                    ? new ApiError(Errors.POLICY_VIOLATION, PLACED + " Its own moves can't be cancelled.")
                    : new ApiError(Errors.NO_REASSIGNMENT_IN_PROGRESS);
        }
        if (wanted.size() != JournalRow.COPIES && !mayResize) {
            return new ApiError(Errors.INVALID_REPLICATION_FACTOR, "Every partition has three replicas.");
        }
        List<Integer> staying = journal.replicasBut(journal.leaving());
        boolean isMet =
                !wanted.isEmpty() && staying.stream().filter(wanted::contains).count() == wanted.size();
        return isMet
                ? ApiError.NONE
                : new ApiError(Errors.INVALID_REPLICA_ASSIGNMENT, PLACED + " Name only some of " + staying + ".");
    }

    /** As in Kafka, a request for all partitions hears only of those that need an election. */
    private ElectLeadersResponseData elect(ElectLeadersRequestData request) {
        boolean isUnclean = request.electionType() == ElectionType.UNCLEAN.value;
        if (!isUnclean && request.electionType() != ElectionType.PREFERRED.value) {
            throw Errors.INVALID_REQUEST.exception("There is no election of type " + request.electionType() + ".");
        }
        var response = new ElectLeadersResponseData();
        List<ReplicaElectionResult> results = response.replicaElectionResults();
        if (request.topicPartitions() != null) {
            request.topicPartitions()
                    .forEach(topic -> results.add(elect(topic.topic(), topic.partitions(), isUnclean)));
            return response;
        }
        for (Topic topic : locator.topics()) {
            ReplicaElectionResult needed = elect(topic.name(), indexesOf(topic), isUnclean);
            needed.partitionResult().removeIf(each -> each.errorCode() == Errors.ELECTION_NOT_NEEDED.code());
            if (!needed.partitionResult().isEmpty()) {
                results.add(needed);
            }
        }
        return response;
    }

    private ReplicaElectionResult elect(String topic, List<Integer> indexes, boolean isUnclean) {
        var results = new ReplicaElectionResult().setTopic(topic);
        for (int index : indexes) {
            ApiError error =
                    journalOf(topic, index) instanceof JournalRow journal ? judgeElection(journal, isUnclean) : UNKNOWN;
            results.partitionResult()
                    .add(new PartitionResult()
                            .setPartitionId(index)
                            .setErrorCode(error.error().code())
                            .setErrorMessage(error.message()));
        }
        return results;
    }

    private static ApiError judgeElection(JournalRow journal, boolean isUnclean) {
        if (isUnclean) {
            return journal.hasLeader()
                    ? NOT_NEEDED
                    : new ApiError(
                            Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE,
                            "Only `quire journal accept-loss` elects a replica that may lack messages.");
        }
        return journal.leader() == journal.preferredLeader()
                ? NOT_NEEDED
                : new ApiError(
                        Errors.PREFERRED_LEADER_NOT_AVAILABLE,
                        "Quire hands the lead back by itself, once the preferred replica is fit.");
    }

    private static List<Integer> indexesOf(Topic topic) {
        return IntStream.range(0, topic.partitionCount()).boxed().toList();
    }

    /** Null if there is no such partition. */
    private @Nullable JournalRow journalOf(String name, int index) {
        Topic topic = locator.topic(name, Uuid.ZERO_UUID);
        if (topic == null || index < 0 || index >= topic.partitionCount()) {
            return null;
        }
        Routing routing = locator.broker().cluster().routing();
        return routing.topology().journal(routing.routes().of(topic, index).journal());
    }
}
