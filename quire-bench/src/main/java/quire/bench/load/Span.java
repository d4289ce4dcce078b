package quire.bench.load;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a duration such as {@code 5ms}, {@code 10s}, {@code 2m}, {@code 1h} or {@code 7d}. A bare number is seconds. */
public final class Span implements ITypeConverter<Duration> {
    private static final Pattern FORM = Pattern.compile("(\\d+(?:\\.\\d+)?)(ms|s|m|h|d|)");
    private static final Pattern ISO_FORM = Pattern.compile("PT(?=\\d)(\\d+H)?(\\d+M)?(\\d+(\\.\\d+)?S)?");

    @Override
    public Duration convert(String text) {
        // The help shows defaults in this form.
        if (ISO_FORM.matcher(text).matches()) {
            return Duration.parse(text);
        }
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new TypeConversionException("'" + text + "' is not a duration such as 5ms, 10s or 7d");
        }
        long unitMillis = switch (parts.group(2)) {
            case "ms" -> 1;
            case "m" -> 60_000;
            case "h" -> 3_600_000;
            case "d" -> 86_400_000;
            default -> 1_000;
        };
        return Duration.ofNanos(Math.round(Double.parseDouble(parts.group(1)) * unitMillis * 1e6));
    }
}
