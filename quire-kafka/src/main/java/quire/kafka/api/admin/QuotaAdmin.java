package quire.kafka.api.admin;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData.ComponentData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.EntityData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.EntryData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.ValueData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.AlterClientQuotasRequest;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;
import quire.kafka.Caller;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;
import quire.model.metadata.Login;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.Tenants;

/** DescribeClientQuotas and AlterClientQuotas. A tenant is one of Kafka's users, and all its logins share that user's quotas. */
public record QuotaAdmin(PartitionLocator locator) {
    private static final Set<String> ENTITY_TYPES =
            Set.of(ClientQuotaEntity.USER, ClientQuotaEntity.CLIENT_ID, ClientQuotaEntity.IP);

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.DESCRIBE_CLIENT_QUOTAS,
                        DescribeClientQuotasRequestData.class,
                        _ -> RequiredAccess.ownCluster(AclOperation.DESCRIBE_CONFIGS),
                        NameFields.NONE.plain(
                                "components.entityType",
                                "components.match",
                                "entries.entity.entityType",
                                "entries.entity.entityName",
                                "entries.values.key"),
                        Cost.of(SelfService.MAX_FRAME_BYTES, Cost.Reply.REPORT),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        (context, request) ->
                                locator.whenCurrent(() -> describe(context.caller(), request), context.executor())),
                ApiSpec.of(
                        ApiKeys.ALTER_CLIENT_QUOTAS,
                        AlterClientQuotasRequestData.class,
                        _ -> RequiredAccess.NOTHING,
                        NameFields.NONE.plain(
                                "entries.entity.entityType", "entries.entity.entityName", "entries.ops.key"),
                        Cost.of(SelfService.MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        (context, request) -> WatchedFuture.completedFuture(refusalOf(request, context.version()))));
    }

    /** Kafka's own error reply drops the words. */
    private static AlterClientQuotasResponseData refusalOf(AlterClientQuotasRequestData request, short version) {
        var response = new AlterClientQuotasRequest(request, version)
                .getErrorResponse(0, Errors.CLUSTER_AUTHORIZATION_FAILED.exception())
                .data();
        response.entries()
                .forEach(entry ->
                        entry.setErrorMessage("Only the service's operators set quotas, with `quire tenant quota`."));
        return response;
    }

    private DescribeClientQuotasResponseData describe(Caller caller, DescribeClientQuotasRequestData request) {
        check(request.components());
        Tenants tenants = locator.catalog().tenants();
        List<EntryData> entries = usersMatching(request, caller, tenants)
                .map(user -> entryOf(user, tenants))
                .filter(entry -> !entry.values().isEmpty() && caller.isCurrent())
                .toList();
        return new DescribeClientQuotasResponseData().setEntries(entries);
    }

    private static void check(List<ComponentData> components) {
        Set<String> types = new HashSet<>();
        for (ComponentData component : components) {
            if (component.entityType().isEmpty() || !types.add(component.entityType())) {
                throw Errors.INVALID_REQUEST.exception("A filter names each type of entity once.");
            }
            if (!ENTITY_TYPES.contains(component.entityType())) {
                throw Errors.UNSUPPORTED_VERSION.exception("The types of entity are user, client-id and ip.");
            }
            boolean isExact = component.matchType() == DescribeClientQuotasRequest.MATCH_TYPE_EXACT;
            if (component.matchType() < 0
                    || component.matchType() > DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED
                    || isExact == (component.match() == null)) {
                throw Errors.INVALID_REQUEST.exception("A filter asks for one name, for the default, or for any.");
            }
        }
        if (types.contains(ClientQuotaEntity.IP) && types.size() > 1) {
            throw Errors.INVALID_REQUEST.exception("A filter by ip can't have other parts.");
        }
    }

    /** Each tenant is listed with the quotas in force, so there is no default user. */
    private static Stream<String> usersMatching(
            DescribeClientQuotasRequestData request, Caller caller, Tenants tenants) {
        Stream<String> all = caller.tenant() instanceof String own
                ? Stream.of(own)
                : tenants.all().stream().map(Tenant::name).filter(Tenant::isLegalName);
        if (request.components().isEmpty()) {
            return request.strict() ? Stream.empty() : all;
        }
        ComponentData only = request.components().getFirst();
        if (request.components().size() > 1 || !only.entityType().equals(ClientQuotaEntity.USER)) {
            return Stream.empty();
        }
        if (only.match() instanceof String name) {
            return all.filter(tenant ->
                            name.equals(tenant) || (Login.tenantOf(name).equals(tenant) && tenants.login(name) != null))
                    .map(_ -> name);
        }
        return only.matchType() == DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED ? all : Stream.empty();
    }

    private static EntryData entryOf(String user, Tenants tenants) {
        var entry = new EntryData()
                .setEntity(List.of(
                        new EntityData().setEntityType(ClientQuotaEntity.USER).setEntityName(user)));
        for (Quota quota : Quota.values()) {
            long limit = tenants.limit(Login.tenantOf(user), quota);
            if (limit != Quota.UNLIMITED) {
                entry.values().add(new ValueData().setKey(keyOf(quota)).setValue((double) limit));
            }
        }
        return entry;
    }

    private static String keyOf(Quota quota) {
        return switch (quota) {
            case BYTES_IN -> "producer_byte_rate";
            case BYTES_OUT -> "consumer_byte_rate";
            default -> "quire." + quota.key();
        };
    }
}
