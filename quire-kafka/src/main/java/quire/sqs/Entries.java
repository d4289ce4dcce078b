package quire.sqs;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The entries of a batch, each of which succeeds or fails by itself. A request for one message is a batch with one entry, and no id. */
final class Entries<T> {
    private static final int MOST = 10;
    private static final Pattern ID = Pattern.compile("[\\w-]{1,80}");

    private record Entry<T>(
            String id, @Nullable T value, @Nullable SqsException refusal) {}

    private final List<Entry<T>> all;
    private final boolean isBatch;

    private Entries(List<Entry<T>> all, boolean isBatch) {
        this.all = all;
        this.isBatch = isBatch;
    }

    /** @param read throws to refuse one entry */
    static <T> Entries<T> of(Parameters request, boolean isBatch, Function<Parameters, T> read) {
        if (!isBatch) {
            return new Entries<>(List.of(new Entry<>("", read.apply(request), null)), false);
        }
        List<Parameters> parts = request.parts("Entries");
        if (parts.isEmpty()) {
            throw SqsError.EMPTY_BATCH_REQUEST.because("A batch needs at least one entry.");
        }
        if (parts.size() > MOST) {
            throw SqsError.TOO_MANY_ENTRIES.because(
                    "A batch may have %d entries, not %d.".formatted(MOST, parts.size()));
        }
        Set<String> ids = new HashSet<>();
        List<Entry<T>> entries = new ArrayList<>();
        for (Parameters part : parts) {
            if (!(part.optionalText("Id") instanceof String id && ID.matcher(id).matches())) {
                throw SqsError.INVALID_BATCH_ENTRY_ID.because(
                        "Each entry needs an Id of 1 to 80 letters, digits, _ and -.");
            }
            if (!ids.add(id)) {
                throw SqsError.BATCH_ENTRY_IDS_NOT_DISTINCT.because("Two entries have the Id " + id + ".");
            }
            entries.add(judge(id, () -> {
                T value = read.apply(part);
                part.requireNoOthers();
                return value;
            }));
        }
        return new Entries<>(entries, true);
    }

    private static <T> Entry<T> judge(String id, Supplier<T> value) {
        try {
            return new Entry<>(id, value.get(), null);
        } catch (SqsException refusal) {
            return new Entry<>(id, null, refusal);
        }
    }

    /** @param next is given each of the {@link #values} in order, and throws to refuse it */
    <U> Entries<U> map(Function<T, U> next) {
        List<Entry<U>> mapped = new ArrayList<>(all.size());
        for (Entry<T> entry : all) {
            T value = entry.value;
            mapped.add(
                    value == null
                            ? new Entry<>(entry.id, null, entry.refusal)
                            : judge(entry.id, () -> next.apply(value)));
        }
        return new Entries<>(mapped, isBatch);
    }

    /** Of those that haven't been refused. */
    List<T> values() {
        List<T> values = new ArrayList<>(all.size());
        for (Entry<T> entry : all) {
            if (entry.value instanceof T value) {
                values.add(value);
            }
        }
        return values;
    }

    /** @throws SqsException if it is no batch, and its entry has been refused */
    Map<String, Object> toResult(Function<T, Map<String, Object>> resultOf) {
        List<Map<String, Object>> successful = new ArrayList<>();
        List<Map<String, Object>> failed = new ArrayList<>();
        for (Entry<T> entry : all) {
            if (entry.refusal instanceof SqsException refusal) {
                if (!isBatch) {
                    throw refusal;
                }
                failed.add(Map.of(
                        "Id", entry.id, "SenderFault", true, "Code", refusal.error.xmlName, "Message", refusal.reason));
            } else {
                Map<String, Object> result = new LinkedHashMap<>(resultOf.apply(Objects.requireNonNull(entry.value)));
                if (!isBatch) {
                    return result;
                }
                result.put("Id", entry.id);
                successful.add(result);
            }
        }
        return Map.of("Successful", successful, "Failed", failed);
    }
}
