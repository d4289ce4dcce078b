package quire.kafka.auth;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/** Words the settings, counts and offsets that an administrative request gives its topics and groups, for the audit log. */
final class RequestedValues {
    /** More than any setting that could be accepted has, with its value. */
    private static final int MAX_ITEM_CHARS = 320;

    private final Map<String, String> byName = new HashMap<>();

    private RequestedValues() {}

    /** By the full name of each that is given any. */
    static Map<String, String> of(ApiMessage request) {
        var values = new RequestedValues();
        switch (request) {
            case CreateTopicsRequestData create ->
                create.topics()
                        .forEach(topic ->
                                values.add(topic.name(), topic.configs(), each -> each.name() + "=" + each.value()));
            case AlterConfigsRequestData alter ->
                alter.resources().stream()
                        .filter(resource -> hasNoSecrets(resource.resourceType()))
                        .forEach(resource -> values.add(
                                resource.resourceName(), resource.configs(), each -> each.name() + "=" + each.value()));
            case IncrementalAlterConfigsRequestData alter ->
                alter.resources().stream()
                        .filter(resource -> hasNoSecrets(resource.resourceType()))
                        .forEach(resource ->
                                values.add(resource.resourceName(), resource.configs(), RequestedValues::change));
            case CreatePartitionsRequestData grow ->
                grow.topics().forEach(topic -> values.byName.put(topic.name(), "{partitions=" + topic.count() + "}"));
            case DeleteRecordsRequestData delete ->
                delete.topics()
                        .forEach(topic -> values.add(
                                topic.name(), topic.partitions(), each -> each.partitionIndex() + "=" + each.offset()));
            case AlterShareGroupOffsetsRequestData alter ->
                alter.topics()
                        .forEach(topic -> values.add(
                                topic.topicName(),
                                topic.partitions(),
                                each -> each.partitionIndex() + "=" + each.startOffset()));
            default -> {}
        }
        return values.byName;
    }

    /** A tool that is meant for Kafka may send a broker its passwords. */
    private static boolean hasNoSecrets(byte resourceType) {
        return resourceType == ConfigResource.Type.TOPIC.id() || resourceType == ConfigResource.Type.GROUP.id();
    }

    private static String change(IncrementalAlterConfigsRequestData.AlterableConfig setting) {
        OpType operation = OpType.forId(setting.configOperation());
        return operation == OpType.DELETE
                ? setting.name() + " to its default"
                : setting.name()
                        + (operation == OpType.APPEND ? "+=" : operation == OpType.SUBTRACT ? "-=" : "=")
                        + setting.value();
    }

    private <T> void add(String name, Collection<T> items, Function<T, String> word) {
        if (!items.isEmpty()) {
            String words = items.stream()
                    .map(word)
                    .map(item -> item.substring(0, Math.min(item.length(), MAX_ITEM_CHARS)))
                    .collect(Collectors.joining(", ", "{", "}"));
            byName.merge(name, words, (_, _) -> "{several}");
        }
    }
}
