package quire.kafka.api.admin;

import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource.Type;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListConfigResourcesResponseData;
import org.apache.kafka.common.message.ListConfigResourcesResponseData.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.metadata.GroupSettings;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;

/** ListConfigResources: the caller's topics, and the running nodes. Its first version asks only for subscriptions to client metrics. */
public record ConfigListing(PartitionLocator locator) {
    private static final int MAX_FRAME_BYTES = 4096;

    public ApiSpec spec() {
        return ApiSpec.of(
                ApiKeys.LIST_CONFIG_RESOURCES,
                ListConfigResourcesRequestData.class,
                _ -> RequiredAccess.ownCluster(AclOperation.DESCRIBE_CONFIGS),
                // A node's id has no tenant's prefix to lose.
                NameFields.of("configResources.resourceName"),
                Cost.of(MAX_FRAME_BYTES, Cost.Reply.REPORT),
                Audited.IF_REFUSED,
                OnDisconnect.SKIP,
                (context, request) -> locator.whenCurrent(
                        () -> list(typesIn(request, context.version()), locator.seenBy(context.caller())),
                        context.executor()));
    }

    private static List<Type> typesIn(ListConfigResourcesRequestData request, short version) {
        if (version == 0) {
            return List.of(Type.CLIENT_METRICS);
        }
        return request.resourceTypes().isEmpty()
                ? List.of(Type.BROKER, Type.TOPIC, Type.GROUP)
                : request.resourceTypes().stream().map(Type::forId).distinct().toList();
    }

    private static ListConfigResourcesResponseData list(List<Type> types, PartitionLocator visible) {
        return new ListConfigResourcesResponseData()
                .setConfigResources(types.stream()
                        .flatMap(type -> namesOf(type, visible)
                                .map(name -> new ConfigResource()
                                        .setResourceType(type.id())
                                        .setResourceName(name)))
                        .toList());
    }

    private static Stream<String> namesOf(Type type, PartitionLocator visible) {
        return switch (type) {
            case TOPIC -> visible.topics().stream().map(Topic::name);
            case BROKER ->
                visible.topology().nodes().values().stream()
                        .filter(NodeInfo::isRunning)
                        .map(node -> Integer.toString(node.id()));
            // As in Kafka, a group is listed only if it has settings of its own.
            case GROUP ->
                (visible.caller().tenant() instanceof String tenant
                                ? visible.catalog().groups().ofTenant(tenant)
                                : visible.catalog().groups().rows())
                        .stream()
                                .map(GroupSettings::group)
                                .filter(group -> visible.caller().mayOnGroup(AclOperation.DESCRIBE, group));
            case CLIENT_METRICS, BROKER_LOGGER -> Stream.empty();
            case UNKNOWN -> throw Errors.UNSUPPORTED_VERSION.exception();
        };
    }
}
