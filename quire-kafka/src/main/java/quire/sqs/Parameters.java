package quire.sqs;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A request's parameters, or a part of them, under their names in JSON. Each value is a string, a list or a map. Reading one takes it
 * out, so that {@link #requireNoOthers} can refuse those that nothing has honoured.
 */
final class Parameters {
    private final Map<?, ?> values;

    Parameters(Map<?, ?> values) {
        this.values = values;
    }

    /** Of those that haven't been read, with their names. */
    int countValues() {
        return countIn(values);
    }

    private static int countIn(Object value) {
        int count = 1;
        if (value instanceof Map<?, ?> map) {
            for (Object item : map.values()) {
                count += 1 + countIn(item);
            }
        } else if (value instanceof List<?> list) {
            for (Object item : list) {
                count += countIn(item);
            }
        }
        return count;
    }

    @Nullable
    String optionalText(String name) {
        return values.remove(name) instanceof Object value ? as(String.class, name, value) : null;
    }

    String text(String name) {
        String value = optionalText(name);
        if (value == null || value.isEmpty()) {
            throw SqsError.MISSING_PARAMETER.because("The request must contain the parameter " + name + ".");
        }
        return value;
    }

    OptionalInt optionalNumber(String name, int least, int most) {
        return optionalText(name) instanceof String text
                ? OptionalInt.of(parse(name, text, least, most, SqsError.INVALID_PARAMETER_VALUE))
                : OptionalInt.empty();
    }

    int number(String name, int least, int most) {
        return parse(name, text(name), least, most, SqsError.INVALID_PARAMETER_VALUE);
    }

    static int parse(String name, String text, int least, int most, SqsError error) {
        try {
            int number = Integer.parseInt(text);
            if (least <= number && number <= most) {
                return number;
            }
        } catch (NumberFormatException _) {
            // The same refusal says what is wanted.
        }
        throw error.because("%s must be a whole number from %d to %d, not %s."
                .formatted(name, least, most, SqsException.quote(text)));
    }

    List<String> texts(String name) {
        return list(name).stream().map(item -> as(String.class, name, item)).toList();
    }

    List<Parameters> parts(String name) {
        return list(name).stream()
                .map(item -> new Parameters(as(Map.class, name, item)))
                .toList();
    }

    SortedMap<String, String> textsByName(String name) {
        return map(name, item -> as(String.class, name, item));
    }

    SortedMap<String, Parameters> partsByName(String name) {
        return map(name, item -> new Parameters(as(Map.class, name, item)));
    }

    /** In a form, an empty list is its name with no value. */
    private List<?> list(String name) {
        return values.remove(name) instanceof Object value && !value.equals("")
                ? as(List.class, name, value)
                : List.of();
    }

    private <T> SortedMap<String, T> map(String name, Function<Object, T> read) {
        SortedMap<String, T> items = new TreeMap<>();
        if (values.remove(name) instanceof Object value) {
            Map<?, ?> given = as(Map.class, name, value);
            given.forEach((key, item) -> items.put(key.toString(), read.apply(item)));
        }
        return items;
    }

    /** An empty list or map asks for nothing. */
    void requireNoOthers() {
        values.forEach((name, value) -> {
            if (!value.equals(List.of()) && !value.equals(Map.of())) {
                throw SqsError.INVALID_PARAMETER_VALUE.because(
                        "Quire doesn't support the parameter %s here.".formatted(SqsException.quote(name.toString())));
            }
        });
    }

    private static <T> T as(Class<T> type, String name, Object value) {
        if (!type.isInstance(value)) {
            throw SqsError.INVALID_PARAMETER_VALUE.because(
                    "The parameter " + name + " holds a value of the wrong kind.");
        }
        return type.cast(value);
    }
}
