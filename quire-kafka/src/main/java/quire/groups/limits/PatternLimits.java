package quire.groups.limits;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.Errors;

/**
 * Refuses a subscription's pattern before it is compiled, if its program would be large. RE2/J writes a repeated part out
 * as many times as it may repeat, so a few nested counts make billions of instructions.
 *
 * <p>It reads only as much of the syntax as it needs to err on the high side, and leaves other mistakes to the compiler.
 */
public final class PatternLimits {
    static final int MAX_INSTRUCTIONS = 10_000;

    private static final int MAX_LENGTH = 4096;
    private static final int MAX_DEPTH = 50;
    /** Such a class is hundreds of ranges. */
    private static final int UNICODE_CLASS_INSTRUCTIONS = 250;

    private static final Pattern COUNT = Pattern.compile("\\{(0|[1-9]\\d{0,8})(?:,(0|[1-9]\\d{0,8})?)?}");
    private static final Pattern FLAGS = Pattern.compile("\\(\\?[a-zA-Z-]*\\)");
    private static final Pattern NAMED_CLASS = Pattern.compile("\\[:\\^?[a-z]+:]");
    private static final Pattern CLASS_ESCAPE = Pattern.compile("\\\\[dDsSwWpP]");
    private static final Pattern CHARACTER_CODE = Pattern.compile("\\\\(x\\p{XDigit}{2}|[0-7]{1,3})");

    private final String pattern;
    private final Deque<Long> enclosing = new ArrayDeque<>();
    private int at;
    /** Of the innermost open group so far. */
    private long size;
    /** Of the part that a count would repeat. */
    private long last;

    private PatternLimits(String pattern) {
        this.pattern = pattern;
    }

    /** Returns at least the number of instructions that the pattern compiles to. */
    public static long check(String pattern) {
        if (pattern.length() > MAX_LENGTH) {
            throw refusal("it is longer than " + MAX_LENGTH + " characters");
        }
        // RE2/J never finishes folding the case of some other characters.
        if (pattern.chars().anyMatch(c -> c > 127) || pattern.contains("\\x{")) {
            throw refusal("topics' names are ASCII, so it may have no other characters and no \\x{...}");
        }
        return new PatternLimits(pattern).measure();
    }

    private long measure() {
        size = 4;
        while (at < pattern.length()) {
            switch (pattern.charAt(at)) {
                case '(' -> open();
                case ')' -> close();
                case '{' -> count();
                case '[' -> add(characterClass());
                case '\\' -> backslash();
                case '*', '+', '?' -> replaceLast(last + 2, 1);
                case '|' -> add(skip(1, 3));
                default -> add(skip(1, 1));
            }
            if (size > MAX_INSTRUCTIONS) {
                throw refusal("it is too complex; use fewer or smaller counts in braces");
            }
        }
        return size;
    }

    private void open() {
        Matcher flags = lookingAt(FLAGS);
        if (flags.lookingAt()) {
            // A count after this still repeats what came before it.
            at = flags.end();
        } else if (enclosing.size() == MAX_DEPTH) {
            throw refusal("its parentheses are nested too deeply");
        } else {
            enclosing.push(size);
            size = skip(1, 3);
            last = 0;
        }
    }

    private void close() {
        long inner = size;
        size = enclosing.isEmpty() ? 0 : enclosing.pop();
        add(skip(1, inner));
    }

    private void count() {
        Matcher count = lookingAt(COUNT);
        if (count.lookingAt()) {
            long times = Math.max(
                    Long.parseLong(count.group(1)), count.group(2) == null ? 1 : Long.parseLong(count.group(2)));
            replaceLast((last + 2) * Math.max(times, 1), count.end() - at);
        } else {
            add(skip(1, 1));
        }
    }

    private void backslash() {
        if (!pattern.startsWith("\\Q", at)) {
            add(escape());
            return;
        }
        int end = pattern.indexOf("\\E", at + 2);
        for (int quoted = (end < 0 ? pattern.length() : end) - at - 2; quoted > 0; quoted--) {
            add(1);
        }
        at = end < 0 ? pattern.length() : end + 2;
    }

    private long escape() {
        if (!pattern.regionMatches(true, at, "\\p", 0, 2)) {
            return skip(2, 1);
        }
        int end = pattern.startsWith("{", at + 2) ? pattern.indexOf('}', at) : -1;
        return skip(Math.max(end + 1 - at, 3), UNICODE_CLASS_INSTRUCTIONS);
    }

    /** It follows the compiler's reading of ranges, since a bracket at the end of one begins no named class. */
    private long characterClass() {
        long instructions = skip(pattern.startsWith("[^", at) ? 2 : 1, 1);
        for (boolean first = true; at < pattern.length() && (first || pattern.charAt(at) != ']'); first = false) {
            Matcher named = lookingAt(NAMED_CLASS);
            if (named.lookingAt()) {
                at = named.end();
                continue;
            }
            boolean single = !lookingAt(CLASS_ESCAPE).lookingAt();
            instructions += classMember();
            if (single && pattern.startsWith("-", at) && !pattern.startsWith("-]", at)) {
                at++;
                instructions += classMember();
            }
        }
        return skip(1, instructions);
    }

    private long classMember() {
        Matcher code = lookingAt(CHARACTER_CODE);
        if (code.lookingAt()) {
            return skip(code.end() - at, 0);
        }
        return pattern.startsWith("\\", at) ? escape() - 1 : skip(1, 0);
    }

    private void add(long instructions) {
        size += instructions;
        last = instructions;
    }

    private void replaceLast(long instructions, int characters) {
        size -= last;
        add(skip(characters, instructions));
    }

    private long skip(int characters, long instructions) {
        at = Math.min(at + characters, pattern.length());
        return instructions;
    }

    private Matcher lookingAt(Pattern syntax) {
        return syntax.matcher(pattern).region(at, pattern.length());
    }

    private static RuntimeException refusal(String reason) {
        return Errors.INVALID_REGULAR_EXPRESSION.exception("The subscription's pattern is refused: " + reason + ".");
    }
}
