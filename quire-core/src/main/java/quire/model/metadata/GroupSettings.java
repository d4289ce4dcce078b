package quire.model.metadata;

import java.util.HashMap;
import java.util.Map;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * What has been set for one group, under Kafka's names. The group needn't exist, and its settings outlast it.
 *
 * @param values checked by the front end. Topics have their full names.
 */
public record GroupSettings(String group, Map<String, String> values) {
    public static final String DEAD_LETTER_TOPIC = "errors.deadletterqueue.topic.name";

    public GroupSettings {
        values = Map.copyOf(values);
    }

    public GroupSettings changedBy(AdminCommand.ConfigureGroup command) {
        Map<String, String> changed = new HashMap<>(values);
        command.unset().forEach(changed::remove);
        changed.putAll(command.set());
        return new GroupSettings(group, changed);
    }

    public void write(ByteWriter out) {
        out.string(group).strings(values);
    }

    public static GroupSettings read(ByteReader in) {
        return new GroupSettings(in.string(), in.strings());
    }
}
