package quire.cli.support;

import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Writes clients' settings so that each value is read back as it was, and none can add a setting. */
public final class SettingsText {
    private SettingsText() {}

    /** Kafka's tools read Latin-1, and take a backslash for an escape. Unlike {@code Properties.store}, this leaves JAAS legible. */
    public static String forJava(Map<String, String> settings) {
        return lines(
                settings,
                value -> value.chars()
                        .mapToObj(c -> c == '\\' || c == '#'
                                ? "\\" + (char) c
                                : c >= ' ' && c <= '~' ? Character.toString(c) : "\\u%04x".formatted(c))
                        .collect(Collectors.joining()));
    }

    /** @throws CommandFailure if a value has a line break, since this format has no escapes */
    public static String forLibrdkafka(Map<String, String> settings) {
        return lines(settings, value -> {
            if (value.contains("\n") || value.contains("\r")) {
                throw new CommandFailure("librdkafka's settings can't hold a value with a line break");
            }
            return value;
        });
    }

    private static String lines(Map<String, String> settings, UnaryOperator<String> escape) {
        return settings.entrySet().stream()
                .map(setting -> setting.getKey() + "=" + escape.apply(setting.getValue()) + "\n")
                .collect(Collectors.joining());
    }
}
