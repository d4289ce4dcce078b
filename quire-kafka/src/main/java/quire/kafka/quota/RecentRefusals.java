package quire.kafka.quota;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SequencedMap;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.ResourceType;
import quire.kafka.Caller;
import quire.kafka.FrontEndClock;
import quire.kafka.names.Namespace;
import quire.model.metadata.Catalog;
import quire.model.metadata.Login;
import quire.model.metadata.Topic;

/** Why this node has lately refused or held up tenants' requests, for the tenants themselves to read. Any thread may call it. */
public final class RecentRefusals {
    /** Each redrive fences the one before, which says so itself. That is no fault of the tenant's consumers. */
    public static final String REDRIVE_CLIENT_ID = "quire-redrive";

    private static final int MOST_TENANTS = 500;
    private static final int MOST_FOR_A_TENANT = 16;
    private static final int MOST_CHARS = 300;

    /**
     * @param subject the full name of a topic or a group, or empty
     * @param error as Kafka names it
     */
    public record Cause(String login, String request, String subject, String error, String reason) {
        public Cause {
            subject = subject.substring(0, Math.min(subject.length(), MOST_CHARS));
            reason = reason.substring(0, Math.min(reason.length(), MOST_CHARS));
        }
    }

    public record Repeated(Cause cause, long count, long lastMillis) {
        public Repeated namedIn(Namespace names) {
            return new Repeated(
                    new Cause(cause.login, cause.request, names.toShort(cause.subject), cause.error, cause.reason),
                    count,
                    lastMillis);
        }

        public Repeated plus(Repeated other) {
            return new Repeated(cause, count + other.count, Math.max(lastMillis, other.lastMillis));
        }
    }

    /** The id keeps them from a later tenant of the same name. */
    private record Owner(String tenant, long tenantId) {}

    private final SequencedMap<Owner, SequencedMap<Cause, Repeated>> byOwner = new LinkedHashMap<>(16, 0.75f, true);

    private final Catalog catalog;
    private final FrontEndClock clock;

    RecentRefusals(Catalog catalog, FrontEndClock clock) {
        this.clock = clock;
        this.catalog = catalog;
    }

    /** Empty unless the caller may know it. */
    public String nameOf(Uuid topicId, Caller caller) {
        return catalog.topic(new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()))
                                instanceof Topic topic
                        && caller.mayOnTopic(AclOperation.DESCRIBE, topic.name())
                ? topic.name()
                : "";
    }

    /** @param name empty if it isn't known */
    public static String whyNotAllowed(Caller caller, AclOperation operation, ResourceType type, String name) {
        return !name.isEmpty() && !caller.mayName(name)
                ? "The name doesn't begin with the tenant's."
                : "No ACL allows this login %s on the %s."
                        .formatted(
                                operation, type.name().toLowerCase(Locale.ROOT).replace('_', ' '));
    }

    /** Does nothing unless the caller is a tenant. */
    public void add(Caller caller, ApiKeys key, String subject, String error, String reason) {
        if (caller.login() instanceof Login login) {
            add(login.tenant(), caller.tenantId(), new Cause(login.name(), key.name, subject, error, reason));
        }
    }

    public synchronized void add(String tenant, long tenantId, Cause cause) {
        var causes = byOwner.computeIfAbsent(new Owner(tenant, tenantId), _ -> new LinkedHashMap<>(2, 0.75f, true));
        causes.merge(cause, new Repeated(cause, 1, clock.wallMillis()), Repeated::plus);
        if (causes.size() > MOST_FOR_A_TENANT) {
            causes.pollFirstEntry();
        }
        if (byOwner.size() > MOST_TENANTS) {
            byOwner.pollFirstEntry();
        }
    }

    public synchronized List<Repeated> of(String tenant, long tenantId) {
        var causes = byOwner.get(new Owner(tenant, tenantId));
        return causes == null ? List.of() : List.copyOf(causes.values());
    }
}
