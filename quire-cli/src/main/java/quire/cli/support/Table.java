package quire.cli.support;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import quire.admin.Answers;

/** Aligned columns. No cell is left blank, so that awk can count them. */
public final class Table {
    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    public Table(String... headings) {
        widths = new int[headings.length];
        row((Object[]) headings);
    }

    public void row(Object... cells) {
        List<String> row = Arrays.stream(cells).map(Table::cell).toList();
        Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
        rows.add(row);
    }

    /** NOT_READY is shown as not-ready. */
    public static String word(Enum<?> constant) {
        return Answers.word(constant);
    }

    /** Quiet and hot journals are a million times apart, so no one unit will do. */
    public static String bytes(long count) {
        int power = (63 - Long.numberOfLeadingZeros(count)) / 10;
        return power == 0
                ? count + "B"
                : String.format(
                        Locale.ROOT, "%.1f%ciB", (double) count / (1L << 10 * power), "KMGTPE".charAt(power - 1));
    }

    private static String cell(Object value) {
        String text = value instanceof Collection<?> items
                ? items.stream().map(String::valueOf).collect(Collectors.joining(","))
                : value.toString();
        return text.isEmpty() ? "-" : Printable.line(text);
    }

    @Override
    public String toString() {
        var lines = new StringJoiner("\n");
        for (List<String> row : rows) {
            var line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                line.append(row.get(column))
                        .repeat(' ', widths[column] - row.get(column).length() + 2);
            }
            lines.add(line.toString().stripTrailing());
        }
        return lines.toString();
    }
}
