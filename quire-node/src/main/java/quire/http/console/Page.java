package quire.http.console;

import java.lang.reflect.RecordComponent;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import quire.http.ApiException;
import quire.http.Request;

/**
 * Some rows of a long list.
 *
 * @param page counts from 1
 */
record Page<R extends Record>(List<R> rows, int total, int page, int pageSize) {
    static final int SIZE = 50;

    private record Keyed<R>(R row, long number, String text) {}

    /**
     * Goes by the parameters {@code page} and {@code sort}, which names a field of the rows, with a minus for the largest first.
     *
     * @param ties the order among equals, and without that parameter
     */
    static <R extends Record> Page<R> of(Request request, List<R> all, Comparator<R> ties) {
        int page = numberIn(request, all.size());
        String sort = request.text("sort", "");
        Function<R, Keyed<R>> keyed = sort.isEmpty() || all.isEmpty()
                ? row -> new Keyed<>(row, 0, "")
                : keyedBy(all.getFirst().getClass(), sort.replaceFirst("^-", ""));
        Comparator<Keyed<R>> order =
                Comparator.<Keyed<R>>comparingLong(Keyed::number).thenComparing(Keyed::text);
        List<R> rows = all.stream()
                .map(keyed)
                .sorted((sort.startsWith("-") ? order.reversed() : order).thenComparing(Keyed::row, ties))
                .skip((long) (page - 1) * SIZE)
                .limit(SIZE)
                .map(Keyed::row)
                .toList();
        return new Page<>(rows, all.size(), page, SIZE);
    }

    /** A list may have shrunk since its link was made. */
    static int numberIn(Request request, int total) {
        return Math.clamp(request.has("page") ? request.number("page") : 1, 1, Math.max(1, Math.ceilDiv(total, SIZE)));
    }

    private static <R> Function<R, Keyed<R>> keyedBy(Class<?> type, String name) {
        RecordComponent field = Stream.of(type.getRecordComponents())
                .filter(each -> each.getName().equals(name))
                .findAny()
                .orElseThrow(() ->
                        new ApiException(ApiException.BAD_REQUEST, "the rows have no field " + name + " to sort by"));
        return row -> {
            try {
                Object value = field.getAccessor().invoke(row);
                return value instanceof Number number
                        ? new Keyed<>(row, number.longValue(), "")
                        : new Keyed<>(row, -1, Objects.toString(value, ""));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError(type + " must be public", e);
            }
        };
    }
}
