package quire.groups.api;

import org.apache.kafka.common.protocol.Errors;
import quire.kafka.RequestContext;
import quire.kafka.names.Namespace;

/** Kafka refuses an empty group id in some APIs. The library can't, when a tenant's prefix stands before it or its service is bypassed. */
final class EmptyGroupId {
    private EmptyGroupId() {}

    static void refuse(RequestContext context, String groupId, Errors error) {
        Namespace names = context.caller().namespace();
        if (groupId.equals(names.prefix())) {
            throw error.exception("A group's id can't be empty.");
        }
    }
}
