package quire.simulator;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One record of a simulated batch. The text "colour=red" sets a key, and "colour=" deletes it. Any other text is given one of a few
 * dozen keys, or none, so that the random clients' messages replace each other.
 *
 * @param index its place in the batch that its producer sent, whose records share one text
 */
public record KeyedRecord(long offset, int index, long timestamp, String text) {
    @Nullable
    String key() {
        if (text.contains("=")) {
            return text.substring(0, text.indexOf('=')) + "#" + index;
        }
        return text.length() % 23 == 0 ? null : text.charAt(0) + "#" + index;
    }

    /** Whether a batch with that text has this record's key in the same place. */
    boolean hasKeyOf(String otherText) {
        return Objects.equals(key(), new KeyedRecord(offset, index, timestamp, otherText).key());
    }

    boolean isTombstone() {
        return text.contains("=") ? text.endsWith("=") : (text.length() + index) % 4 == 0;
    }

    @Override
    public String toString() {
        return (isTombstone() ? "the tombstone of " : "the value of ") + key() + " at offset " + offset;
    }
}
