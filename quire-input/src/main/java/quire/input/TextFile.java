package quire.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * The lines of a file in UTF-8, with or without a byte order mark, whichever way they end.
 *
 * @param name what errors call it
 */
public record TextFile(String name, List<String> lines) {
    /** A million tenants with passwords fit. */
    private static final int MOST_BYTES = 64 << 20;

    private static final char UNDECODABLE = '\uFFFD';
    private static final Pattern QUOTED = Pattern.compile("[\"'\\p{Pi}].*[\"'\\p{Pf}]");
    private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}\\p{Z}&&[^ ]]");

    public static TextFile read(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            return read(file.toString(), in);
        } catch (NoSuchFileException _) {
            throw new InputException(file + ": no such file");
        } catch (AccessDeniedException _) {
            throw new InputException(file + ": permission denied to user " + System.getProperty("user.name"));
        } catch (IOException e) {
            throw new InputException(file + ": can't be read: " + e.getMessage());
        }
    }

    public static TextFile read(String name, InputStream in) throws IOException {
        try {
            return new TextFile(name, decode(in).lines().toList());
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
    }

    /** Doesn't wait for the input to end. The line is empty if there is none. */
    public static TextFile readFirstLine(String name, InputStream in) throws IOException {
        return new TextFile(name, List.of(Objects.toString(decode(in).readLine(), "")));
    }

    private static BufferedReader decode(InputStream in) throws IOException {
        InputStream bounded = BoundedInputStream.builder()
                .setInputStream(in)
                .setMaxCount(MOST_BYTES)
                .setOnMaxCount((_, _) -> {
                    throw new IOException("it must be smaller than " + (MOST_BYTES >> 20) + " MiB");
                })
                .get();
        return new BufferedReader(new InputStreamReader(
                BOMInputStream.builder().setInputStream(bounded).get(), UTF_8));
    }

    /** With a line feed after each line. */
    public String text() {
        return lines.isEmpty() ? "" : String.join("\n", lines) + "\n";
    }

    /** Refuses the first line that is in another encoding. */
    public TextFile requireUtf8() {
        return requireUtf8In(_ -> true);
    }

    /** The same, but lines that begin with # may be in any. */
    public TextFile requireUtf8OutsideComments() {
        return requireUtf8In(line -> !line.stripLeading().startsWith("#"));
    }

    private TextFile requireUtf8In(Predicate<String> matters) {
        for (int i = 0; i < lines.size(); i++) {
            if (matters.test(lines.get(i)) && !isUtf8(lines.get(i))) {
                throw error(i + 1, "this isn't UTF-8 text; save the file as plain text in UTF-8");
            }
        }
        return this;
    }

    /** For one of the lines. UTF-16 has a NUL beside each Latin letter. */
    public static boolean isUtf8(String line) {
        return line.indexOf(UNDECODABLE) < 0 && line.indexOf('\0') < 0;
    }

    public static boolean hasInvisible(String text) {
        return INVISIBLE.matcher(text).find();
    }

    /** For a part of that line. */
    public void requireVisible(int line, String part) {
        if (hasInvisible(part)) {
            throw error(line, "there is an invisible character, such as a no-break space; type the line again");
        }
    }

    /** For a value on that line, in a format that has no quotes. */
    public void requireUnquoted(int line, String value) {
        if (QUOTED.matcher(value).matches()) {
            throw error(line, "the quotes would be part of the value; remove them");
        }
    }

    /** @param line counting from 1 */
    public InputException error(long line, String cause) {
        return new InputException(name + ", line " + line + ": " + cause);
    }

    public InputException error(String cause) {
        return new InputException(name + ": " + cause);
    }
}
