package quire.cli.support;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints flat records of one type as a table, JSON or CSV. The last two are printed as they come, so there may be millions. */
public final class Rows<R extends Record> {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int BUFFER_CHARS = 1 << 16;

    /** A spreadsheet would take these for a formula, a number, a date or a truth value. */
    private static final Pattern NOT_TEXT = Pattern.compile(
            "(?is)[=+\\-@\\s].*|[\\d.e-]*\\d[\\d.e-]*|true|false|(\\d+-?)?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)-?\\d+");

    private static final Pattern NEEDS_QUOTES = Pattern.compile("[\",;\\s]");

    public enum Format {
        TABLE,
        JSON,
        CSV
    }

    private final Format format;
    private final List<String> fields;
    private final Table table;
    private final StringBuilder unprinted = new StringBuilder();
    private boolean isEmpty = true;

    /** @param fields those that a table and CSV show. JSON has all. */
    public Rows(Format format, String... fields) {
        this.format = format;
        this.fields = List.of(fields);
        this.table = new Table(Stream.of(fields)
                .map(field -> field.replaceAll("[A-Z]", "-$0").toUpperCase(Locale.ROOT))
                .toArray(String[]::new));
        unprinted.append(
                switch (format) {
                    case TABLE -> "";
                    case JSON -> "[";
                    case CSV -> String.join(",", fields);
                });
    }

    public void add(R row) {
        JsonNode values = MAPPER.valueToTree(row);
        Stream<JsonNode> cells = fields.stream().map(values::required);
        switch (format) {
            case TABLE -> table.row(cells.map(JsonNode::asText).toArray());
            case JSON -> unprinted.append(isEmpty ? "\n" : ",\n").append(values);
            case CSV ->
                unprinted
                        .append('\n')
                        .append(cells.map(cell -> cell.isNumber() ? cell.asText() : csvText(cell.asText()))
                                .collect(Collectors.joining(",")));
        }
        isEmpty = false;
        if (unprinted.length() > BUFFER_CHARS) {
            print();
        }
    }

    static String csvText(String text) {
        String kept = NOT_TEXT.matcher(text).matches() ? "'" + text : text;
        return NEEDS_QUOTES.matcher(kept).find() ? '"' + kept.replace("\"", "\"\"") + '"' : kept;
    }

    /** JSON that is cut short by a failure stays unfinished, so that no program takes it for the whole. */
    public void finish() {
        unprinted.append(
                switch (format) {
                    case TABLE -> table + "\n";
                    case JSON -> "\n]\n";
                    case CSV -> "\n";
                });
        print();
    }

    private void print() {
        System.out.print(Printable.lines(unprinted.toString()));
        unprinted.setLength(0);
    }
}
