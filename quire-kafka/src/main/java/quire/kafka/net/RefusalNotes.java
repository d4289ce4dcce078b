package quire.kafka.net;

import java.util.Collection;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;
import quire.kafka.quota.RecentRefusals;
import quire.kafka.spec.MessageField;
import quire.model.metadata.Quota;

/** Finds what a reply to a tenant refuses, for its {@link RecentRefusals}. Errors that clients get over by themselves are left out. */
record RefusalNotes(Caller caller, ApiKeys key, String clientId, RecentRefusals refusals) {
    /** Larger replies are rare, and would take too long to search. */
    private static final int MOST_SEARCHED_BYTES = 16 << 10;

    private static final Set<String> NAME_FIELDS = Set.of("name", "topic", "topicName", "groupId", "resourceName");

    /** They are called retriable, and seldom pass. */
    private static final Set<Errors> LASTING =
            EnumSet.of(Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.KAFKA_STORAGE_ERROR, Errors.CORRUPT_MESSAGE);

    private static final Set<Errors> ROUTINE = EnumSet.of(
            Errors.MEMBER_ID_REQUIRED,
            Errors.REBALANCE_IN_PROGRESS,
            Errors.DUPLICATE_SEQUENCE_NUMBER,
            Errors.GROUP_ID_NOT_FOUND);

    private static final Set<Errors> FENCING =
            EnumSet.of(Errors.FENCED_INSTANCE_ID, Errors.UNKNOWN_MEMBER_ID, Errors.ILLEGAL_GENERATION);

    /** What these need on a topic. For all other requests, the access policy notes which right was missing. */
    private static final Map<ApiKeys, AclOperation> CHECKED_BY_HANDLERS = Map.of(
            ApiKeys.METADATA,
            AclOperation.DESCRIBE,
            ApiKeys.PRODUCE,
            AclOperation.WRITE,
            ApiKeys.FETCH,
            AclOperation.READ,
            ApiKeys.SHARE_FETCH,
            AclOperation.READ);

    /** Writes and fetches are too many for reflection. */
    void search(ApiMessage response, int bytes) {
        switch (response) {
            case ProduceResponseData written -> {
                for (var topic : written.responses()) {
                    for (var partition : topic.partitionResponses()) {
                        note(partition.errorCode(), topic.name(), topic.topicId(), partition.errorMessage());
                    }
                }
            }
            case FetchResponseData fetched -> {
                for (var topic : fetched.responses()) {
                    for (var partition : topic.partitions()) {
                        note(partition.errorCode(), topic.topic(), topic.topicId(), null);
                    }
                }
            }
            default -> {
                if (key != ApiKeys.API_VERSIONS && bytes <= MOST_SEARCHED_BYTES) {
                    searchFields(response, "");
                }
            }
        }
    }

    private void searchFields(Object struct, String outerName) {
        String name = outerName;
        short code = 0;
        String message = null;
        for (MessageField field : MessageField.of(struct.getClass())) {
            if (field.holdsStructs() && field.get(struct) instanceof Collection<?> items) {
                for (Object item : items) {
                    searchFields(item, name);
                }
            } else if (field.name().equals("errorCode") && field.get(struct) instanceof Short value) {
                code = value;
            } else if (field.itemType() == String.class && field.get(struct) instanceof String text) {
                message = field.name().equals("errorMessage") ? text : message;
                name = NAME_FIELDS.contains(field.name()) ? text : name;
            }
        }
        if (code != 0
                && (CHECKED_BY_HANDLERS.containsKey(key)
                        || !(Errors.forCode(code).exception() instanceof AuthorizationException))) {
            note(code, name, message);
        }
    }

    private void note(short code, @Nullable String name, Uuid topicId, @Nullable String message) {
        if (code != 0) {
            note(code, name == null || name.isEmpty() ? refusals.nameOf(topicId, caller) : name, message);
        }
    }

    private void note(short code, String subject, @Nullable String message) {
        Errors error = Errors.forCode(code);
        if (error == Errors.TOPIC_AUTHORIZATION_FAILED && CHECKED_BY_HANDLERS.get(key) instanceof AclOperation needed) {
            refusals.add(
                    caller,
                    key,
                    subject,
                    error.name(),
                    RecentRefusals.whyNotAllowed(caller, needed, ResourceType.TOPIC, subject));
        } else if (error.exception() instanceof RetriableException ? LASTING.contains(error) : !isRoutine(error)) {
            refusals.add(
                    caller,
                    key,
                    subject,
                    error.name(),
                    message == null || message.isEmpty() ? error.message() : message);
        }
    }

    private boolean isRoutine(Errors error) {
        return ROUTINE.contains(error)
                || (FENCING.contains(error) && RecentRefusals.REDRIVE_CLIENT_ID.equals(clientId));
    }

    void noteThrottling(Quota quota) {
        refusals.add(
                caller, key, "", "THROTTLED", "Slowed down, since the tenant was over its quota " + quota.key() + ".");
    }
}
