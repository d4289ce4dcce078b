package quire.kafka.api.admin;

import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.TopicIds;
import quire.model.metadata.Topic;

/** The catalog just after an attempt to sync it. Its look-ups throw the error that the client should get. */
record SyncedTopics(PartitionLocator locator, boolean synced) {
    Topic existing(@Nullable String name, Uuid id, AclOperation operation) {
        PartitionLocator allowed = requireRight(name, id, operation);
        requireCurrent();
        Topic topic = allowed.topic(name, id);
        if (topic != null) {
            return topic;
        }
        throw (TopicIds.isGiven(id) ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION).exception();
    }

    /** Returns a view of the topics that the caller may do this to. */
    PartitionLocator requireRight(@Nullable String name, Uuid id, AclOperation operation) {
        PartitionLocator allowed = locator.seenBy(locator.caller(), operation);
        if (allowed.isDenied(name, id)) {
            throw Errors.TOPIC_AUTHORIZATION_FAILED.exception();
        }
        return allowed;
    }

    Topic changeable(@Nullable String name, Uuid id, AclOperation operation) {
        requireRight(name, id, operation);
        requireController();
        Topic topic = existing(name, id, operation);
        TopicAdmin.refuseIfInternal(topic.name());
        return topic;
    }

    boolean isTaken(String name) {
        requireController();
        return locator.catalog().topic(name) != null;
    }

    void requireCurrent() {
        if (!synced) {
            throw Errors.REQUEST_TIMED_OUT.exception("No controller answered, so this node's copy may be out of date.");
        }
    }

    void requireController() {
        if (!synced) {
            // Admin clients retry after this one, by way of another node if need be.
            throw Errors.NOT_CONTROLLER.exception("No controller answered, and nothing was changed.");
        }
    }
}
