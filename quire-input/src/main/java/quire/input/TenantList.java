package quire.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * Tenants and their passwords, in CSV as a spreadsheet saves it. Without a header, the name is first and the password
 * second. With one, the columns may come in any order, and others are ignored.
 */
public record TenantList(List<Row> rows, boolean hasHeader) {
    /** No tenant's name has a comma, a semicolon or a tab, so the first of them in a file is its separator. */
    private static final Pattern SEPARATOR = Pattern.compile("[,;]|(?<=\\S) *\t(?=[ \t]*[^\\s,;])");

    private static final Pattern NAME_HEADING =
            Pattern.compile("(?i)(tenant|login|user|customer|account)s?([ _-]?(name|id)s?)?|names?");
    private static final Pattern PASSWORD_HEADING =
            Pattern.compile("(?i)([a-z]+[ _-]?)?(password|passphrase|secret)s?");

    private static final String LATE_HEADER = "a header must be the first row; remove the rows above it";

    /** @param password empty if the row has none */
    public record Row(long line, String name, String password) {
        @Override
        public String toString() {
            return name;
        }
    }

    /** One row's cells, without the empty ones at its end. */
    private record Cells(long line, List<String> values) {
        String get(int column) {
            return column >= 0 && column < values.size() ? values.get(column) : "";
        }

        int find(Pattern heading) {
            return IntStream.range(0, values.size())
                    .filter(column -> heading.matcher(values.get(column)).matches())
                    .findFirst()
                    .orElse(-1);
        }
    }

    /** @param password -1 if there is none */
    private record Columns(int name, int password, int count) {
        static final Columns WITHOUT_HEADER = new Columns(0, 1, 2);
    }

    public static TenantList of(TextFile file) {
        List<Cells> table = split(file.requireUtf8());
        boolean hasHeader = !table.isEmpty() && isHeader(table.getFirst());
        Columns columns = hasHeader ? columnsOf(table.removeFirst(), file) : Columns.WITHOUT_HEADER;
        if (table.isEmpty()) {
            throw file.error("it lists no tenant");
        }
        List<Row> rows = new ArrayList<>();
        Map<String, Long> firstLines = new HashMap<>();
        for (Cells cells : table) {
            if (cells.values.size() > columns.count) {
                throw tooManyCells(cells, columns, table, file);
            }
            Row row = rowOf(cells, columns, file);
            Long earlier = firstLines.putIfAbsent(row.name, row.line);
            if (earlier != null) {
                throw file.error(row.line, "this tenant is already on line " + earlier);
            }
            rows.add(row);
        }
        return new TenantList(List.copyOf(rows), hasHeader);
    }

    private static List<Cells> split(TextFile file) {
        String text = file.text();
        Matcher separator = SEPARATOR.matcher(text);
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator.find() ? text.charAt(separator.end() - 1) : ',')
                .setIgnoreSurroundingSpaces(true)
                .get();
        List<Cells> table = new ArrayList<>();
        long line = 1;
        try (CSVParser parser = CSVParser.parse(text, format)) {
            for (Iterator<CSVRecord> records = parser.iterator(); records.hasNext(); ) {
                List<String> values = new ArrayList<>(records.next().toList());
                while (!values.isEmpty() && values.getLast().isEmpty()) {
                    values.removeLast();
                }
                if (!values.isEmpty()) {
                    table.add(new Cells(line, values));
                }
                line = parser.getCurrentLineNumber() + 1;
            }
        } catch (IOException | UncheckedIOException _) {
            throw file.error(line, "a quoted cell must end with a quote, and any quote inside it must be doubled");
        }
        return table;
    }

    private static boolean isHeader(Cells first) {
        return first.find(NAME_HEADING) >= 0 || first.find(PASSWORD_HEADING) >= 0;
    }

    private static Columns columnsOf(Cells header, TextFile file) {
        var columns = new Columns(header.find(NAME_HEADING), header.find(PASSWORD_HEADING), header.values.size());
        if (columns.name < 0 || (columns.password < 0 && columns.count > 1)) {
            throw file.error(
                    header.line, "this may be a header or a tenant; begin the file with the header tenant,password");
        }
        if (header.values.stream().filter(NAME_HEADING.asMatchPredicate()).count() > 1
                || header.values.stream()
                                .filter(PASSWORD_HEADING.asMatchPredicate())
                                .count()
                        > 1) {
            throw file.error(header.line, "two columns could hold the names, or the passwords; remove or rename one");
        }
        return columns;
    }

    /** The usual cause is a title above the header, which hides the header's other columns. */
    private static InputException tooManyCells(Cells cells, Columns columns, List<Cells> table, TextFile file) {
        return table.stream()
                .filter(each -> each.find(NAME_HEADING) >= 0 && each.find(PASSWORD_HEADING) >= 0)
                .findFirst()
                .map(header -> file.error(header.line, LATE_HEADER))
                .orElseGet(
                        () -> file.error(
                                cells.line,
                                "there are " + cells.values.size() + " cells, and " + columns.count
                                        + " at most are expected;"
                                        + " put a password that has the separator in quotes, or name the other columns in a header"));
    }

    private static Row rowOf(Cells cells, Columns columns, TextFile file) {
        var row = new Row(cells.line, cells.get(columns.name).strip(), cells.get(columns.password));
        if (row.name.isEmpty()) {
            throw file.error(row.line, "the tenant's name is missing");
        }
        if (NAME_HEADING.matcher(row.name).matches()
                && PASSWORD_HEADING.matcher(row.password).matches()) {
            throw file.error(row.line, LATE_HEADER);
        }
        return row;
    }
}
