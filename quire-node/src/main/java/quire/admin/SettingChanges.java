package quire.admin;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import quire.input.Unit;

/** A topic's or a group's settings, from how people write them. */
public final class SettingChanges {
    private SettingChanges() {}

    public static List<AlterConfigOp> of(Map<String, String> set, Collection<String> unset) {
        return Stream.concat(
                        withoutUnits(set).entrySet().stream()
                                .map(each -> new AlterConfigOp(
                                        new ConfigEntry(each.getKey(), each.getValue()), AlterConfigOp.OpType.SET)),
                        unset.stream()
                                .map(key -> new AlterConfigOp(new ConfigEntry(key, ""), AlterConfigOp.OpType.DELETE)))
                .toList();
    }

    /** Kafka's protocol takes only bare numbers. Any other value is for the node to judge. */
    public static Map<String, String> withoutUnits(Map<String, String> settings) {
        var plain = new LinkedHashMap<>(settings);
        plain.replaceAll((key, value) ->
                Unit.ofKey(key).parse(value).map(String::valueOf).orElse(value));
        return plain;
    }
}
