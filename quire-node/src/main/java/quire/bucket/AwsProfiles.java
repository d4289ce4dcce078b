package quire.bucket;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quire.input.InputException;
import quire.input.TextFile;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * Reads the keys from a file like AWS's {@code credentials}, and nothing else, so no profile can run a program or ask another host. The
 * SDK's parser doesn't do, since it refuses forms that AWS's command line takes: names in capitals, indented lines, and a colon for the
 * equals sign.
 */
final class AwsProfiles {
    private static final Pattern COMMENT = Pattern.compile("(^|\\s)[#;].*");
    private static final Pattern HEADING = Pattern.compile("\\[\\s*(?:profile\\s+)?(.*?)\\s*]([#;].*)?");
    private static final Pattern PROPERTY = Pattern.compile("([^=:]+?)\\s*[=:]\\s*(.*)");

    private record Value(int line, String text) {}

    private record Profile(TextFile file, String name, Map<String, Value> values) {
        Optional<String> find(String property) {
            if (!(values.get(property) instanceof Value value) || value.text.isEmpty()) {
                return Optional.empty();
            }
            file.requireUnquoted(value.line, value.text);
            return Optional.of(value.text);
        }

        String require(String property) {
            return find(property).orElseThrow(() -> file.error("the profile [" + name + "] has no " + property));
        }
    }

    private AwsProfiles() {}

    /** @throws InputException that names the line and the cause, but never a key */
    static AwsCredentials keysIn(TextFile file) {
        Map<String, Profile> profiles = parse(file.requireUtf8OutsideComments());
        Profile profile = profiles.size() == 1 ? profiles.values().iterator().next() : profiles.get("default");
        if (profile == null) {
            throw file.error("it needs a profile called [default], or only one profile");
        }
        String id = profile.require("aws_access_key_id");
        String secret = profile.require("aws_secret_access_key");
        return profile.find("aws_session_token")
                .or(() -> profile.find("aws_security_token"))
                .<AwsCredentials>map(token -> AwsSessionCredentials.create(id, secret, token))
                .orElseGet(() -> AwsBasicCredentials.create(id, secret));
    }

    private static Map<String, Profile> parse(TextFile file) {
        Map<String, Profile> profiles = new LinkedHashMap<>();
        Profile current = null;
        for (int line = 1; line <= file.lines().size(); line++) {
            String text =
                    COMMENT.matcher(file.lines().get(line - 1)).replaceFirst("").strip();
            file.requireVisible(line, text);
            Matcher heading = HEADING.matcher(text);
            Matcher property = PROPERTY.matcher(text);
            if (heading.matches()) {
                current = profiles.computeIfAbsent(heading.group(1), name -> new Profile(file, name, new HashMap<>()));
            } else if (current != null && property.matches()) {
                current.values.put(property.group(1).toLowerCase(Locale.ROOT), new Value(line, property.group(2)));
            } else if (!text.isEmpty()) {
                throw file.error(
                        line,
                        current == null
                                ? "the file must begin with a heading, such as [default]"
                                : "write NAME = VALUE, on one line");
            }
        }
        return profiles;
    }
}
