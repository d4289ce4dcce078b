package quire.input;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;

/**
 * Settings in Java's properties format. {@link Properties} reads each by itself, so that its line is known. What that
 * format would take for part of a value, though no writer means it so, is refused.
 *
 * @param entries in the file's order, with any repeats
 */
public record PropertiesFile(TextFile source, List<Entry> entries) {
    private static final Pattern CONTINUED = Pattern.compile("(?<!\\\\)(\\\\\\\\)*+\\\\$");
    private static final Pattern COMMENT_AFTER_VALUE = Pattern.compile("\\s(#|[;!]\\s|//\\s)");

    /** These may hold any character. */
    private static final Pattern SECRET_KEY = Pattern.compile("[\\w.]*(password|secret|jaas\\.config)");

    public record Entry(int line, String key, String value) {
        @Override
        public String toString() {
            return key;
        }
    }

    /** For a file that a person wrote. */
    public static PropertiesFile of(TextFile file) {
        return read(file, true);
    }

    /** For one that {@link Properties#store} wrote, whose values mean what they say. */
    public static PropertiesFile ofStored(TextFile file) {
        return read(file, false);
    }

    private static PropertiesFile read(TextFile file, boolean byHand) {
        file.requireUtf8OutsideComments();
        List<Entry> entries = new ArrayList<>();
        List<String> lines = file.lines();
        for (int next = 0; next < lines.size(); ) {
            int first = next++;
            boolean isComment = lines.get(first).matches("[ \t\f]*[#!].*");
            while (!isComment
                    && next < lines.size()
                    && CONTINUED.matcher(lines.get(next - 1)).find()) {
                next++;
            }
            String text = String.join("\n", lines.subList(first, next)) + "\n";
            for (Entry entry : parse(text, first + 1, file)) {
                if (byHand) {
                    requireMeant(entry, text, file);
                }
                entries.add(entry);
            }
        }
        return new PropertiesFile(file, List.copyOf(entries));
    }

    private static List<Entry> parse(String text, int line, TextFile file) {
        var properties = new Properties();
        try {
            properties.load(new StringReader(text));
        } catch (IOException | IllegalArgumentException _) {
            throw file.error(line, "\\u must have four hexadecimal digits after it; write a backslash as \\\\");
        }
        return properties.stringPropertyNames().stream()
                .map(key -> new Entry(line, key, properties.getProperty(key).strip()))
                .toList();
    }

    private static void requireMeant(Entry entry, String text, TextFile file) {
        if (SECRET_KEY.matcher(entry.key).matches()) {
            return;
        }
        file.requireVisible(entry.line, entry.key + entry.value);
        if (COMMENT_AFTER_VALUE.matcher(text).find()) {
            throw file.error(entry.line, "a comment needs a line of its own, beginning with #; in a value, write \\#");
        }
        file.requireUnquoted(entry.line, entry.value);
    }

    /** Refuses a key that is given two values. */
    public PropertiesFile requireNoConflict() {
        Map<String, Entry> first = new LinkedHashMap<>();
        for (Entry entry : entries) {
            if (first.putIfAbsent(entry.key, entry) instanceof Entry earlier && !earlier.value.equals(entry.value)) {
                throw source.error(entry.line, entry.key + " has another value on line " + earlier.line + "; keep one");
            }
        }
        return this;
    }

    /** The last of a key's values counts. */
    public Map<String, String> toMap() {
        Map<String, String> values = new LinkedHashMap<>();
        entries.forEach(entry -> values.put(entry.key, entry.value));
        return values;
    }

    /** Names the key's last line, if it has one. */
    public InputException error(String key, String cause) {
        return entries.reversed().stream()
                .filter(entry -> entry.key.equals(key))
                .findFirst()
                .map(entry -> source.error(entry.line, cause))
                .orElseGet(() -> source.error(cause));
    }
}
