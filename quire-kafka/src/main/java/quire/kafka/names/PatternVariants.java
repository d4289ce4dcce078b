package quire.kafka.names;

import java.util.regex.Pattern;

/** Other spellings of a stored pattern, which match the same names. Each has a part before it that is repeated no times. */
public final class PatternVariants {
    private static final Pattern MARKS =
            Pattern.compile("^(" + Pattern.quote(Namespace.PATTERN_MARK) + ")?(?:\\(\\?:login[0-9a-f]{8}\\)\\{0})+");

    private PatternVariants() {}

    public static String of(String pattern, String login) {
        int at = pattern.startsWith(Namespace.PATTERN_MARK) ? Namespace.PATTERN_MARK.length() : 0;
        return pattern.substring(0, at) + "(?:login%08x){0}".formatted(login.hashCode()) + pattern.substring(at);
    }

    public static String original(String variant) {
        return MARKS.matcher(variant).replaceFirst("$1");
    }
}
