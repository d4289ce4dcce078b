package quire.kafka.spec;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * What one request asks to do, in the terms of Kafka's ACLs. Names are full names.
 *
 * @param subjects what else the audit log should say of it
 */
public record RequiredAccess(List<Need> needs, List<String> subjects) {
    public static final RequiredAccess NOTHING = new RequiredAccess(List.of(), List.of());

    public enum Check {
        /** The request is refused whole unless the caller may do this to all the names. */
        WHOLE,
        /** The same, and no tenant may. */
        OPERATORS,
        /** The handler refuses each name by itself, as Kafka does. The need only tells the audit log. */
        EACH_ITEM
    }

    public record Need(AclOperation operation, ResourceType type, List<String> names, Check check) {
        public Need(AclOperation operation, ResourceType type, List<String> names) {
            this(operation, type, names, Check.WHOLE);
        }
    }

    /** To the whole cluster, which is no tenant's. */
    public static RequiredAccess cluster(AclOperation operation) {
        return NOTHING.and(new Need(operation, ResourceType.CLUSTER, List.of(Resource.CLUSTER_NAME), Check.OPERATORS));
    }

    /** To the caller's own view of the cluster, which is what a tenant's ACLs on the cluster are about. */
    public static RequiredAccess ownCluster(AclOperation operation) {
        return NOTHING.and(new Need(operation, ResourceType.CLUSTER, List.of(Resource.CLUSTER_NAME)));
    }

    public static RequiredAccess group(AclOperation operation, String group) {
        return groups(operation, List.of(group));
    }

    public static RequiredAccess groups(AclOperation operation, List<String> groups) {
        return NOTHING.and(new Need(operation, ResourceType.GROUP, groups));
    }

    public static RequiredAccess transactionalIds(AclOperation operation, List<String> ids) {
        return NOTHING.and(new Need(operation, ResourceType.TRANSACTIONAL_ID, ids));
    }

    public static <T> RequiredAccess topics(
            AclOperation operation, @Nullable Collection<T> items, Function<T, @Nullable String> name) {
        return NOTHING.andTopics(operation, items, name);
    }

    /** @param name gives null for an item that names no topic */
    public <T> RequiredAccess andTopics(
            AclOperation operation, @Nullable Collection<T> items, Function<T, @Nullable String> name) {
        return items == null
                ? this
                : and(new Need(
                        operation,
                        ResourceType.TOPIC,
                        items.stream().map(name).filter(Objects::nonNull).toList()));
    }

    public RequiredAccess andGroup(AclOperation operation, String group) {
        return and(new Need(operation, ResourceType.GROUP, List.of(group)));
    }

    public RequiredAccess and(Need need) {
        return new RequiredAccess(Stream.concat(needs.stream(), Stream.of(need)).toList(), subjects);
    }

    /** Leaves every need of this type to the handler, which must then ask its {@code Caller} about each name. */
    public RequiredAccess forEach(ResourceType type) {
        return new RequiredAccess(
                needs.stream()
                        .map(need ->
                                need.type == type ? new Need(need.operation, type, need.names, Check.EACH_ITEM) : need)
                        .toList(),
                subjects);
    }

    public RequiredAccess about(Stream<String> words) {
        return new RequiredAccess(needs, words.toList());
    }
}
