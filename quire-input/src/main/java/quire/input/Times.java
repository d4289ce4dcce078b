package quire.input;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** Points in time, as people write them. */
public final class Times {
    private static final DateTimeFormatter FORMAT = new DateTimeFormatterBuilder()
            .appendValue(ChronoField.YEAR, 4)
            .appendPattern("-MM[-dd['T'HH[:mm[:ss[.SSS]]][XXX]]]")
            .parseDefaulting(ChronoField.DAY_OF_MONTH, 1)
            .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
            .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private Times() {}

    /**
     * The start of a month, a day or an hour. It is in UTC unless it has an offset.
     *
     * @param name of the option, for the error
     */
    public static Instant wholeHour(String name, String text) {
        Instant time;
        try {
            time = OffsetDateTime.parse(text, FORMAT).toInstant();
        } catch (DateTimeParseException _) {
            throw new InputException(
                    name + " takes a time like 2027-01, 2027-01-04 or 2027-01-04T09:00Z, not '" + text + "'");
        }
        if (!time.truncatedTo(ChronoUnit.HOURS).equals(time)) {
            throw new InputException(
                    name + " must be a whole hour in UTC, such as " + time.truncatedTo(ChronoUnit.HOURS));
        }
        return time;
    }
}
