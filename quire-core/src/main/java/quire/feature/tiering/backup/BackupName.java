package quire.feature.tiering.backup;

import java.util.Comparator;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names one backup in its {@link BackupFolder}. Names sort with the newest first, and no wall clock has a say in that order.
 *
 * @param history 0 until the cluster has met backups of a history that it has left: see {@link BackupOrder}
 * @param epoch of the journal, or the metadata's era
 * @param position of the journal, or the metadata's version
 * @param steadyMillis the time of a journal, by which backups age
 * @param wallMillis it shows nothing that happened after this. Operators choose a backup by it.
 */
public record BackupName(int history, long epoch, long position, long steadyMillis, long wallMillis, int sizeBytes) {
    static final Comparator<BackupName> BY_PROGRESS = Comparator.comparingInt(BackupName::history)
            .thenComparingLong(BackupName::epoch)
            .thenComparingLong(BackupName::position);

    static final Comparator<BackupName> NEWEST_FIRST = Comparator.comparing(BackupName::text);

    /** Twice a catalog with the most topics, and the longest names. */
    private static final int MAX_BYTES = 1 << 30;

    private static final Pattern TEXT = Pattern.compile("([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{16})");

    public BackupName(long epoch, long position, long steadyMillis, long wallMillis, int sizeBytes) {
        this(0, epoch, position, steadyMillis, wallMillis, sizeBytes);
    }

    /** An epoch takes only half of its field, and the history the other. */
    String text() {
        return "%016x-%016x-%016x-%016x"
                .formatted(~((long) history << Integer.SIZE | epoch), ~position, ~steadyMillis, ~wallMillis);
    }

    BackupName withSize(int bytes) {
        return new BackupName(history, epoch, position, steadyMillis, wallMillis, bytes);
    }

    BackupName inHistory(int number) {
        return new BackupName(number, epoch, position, steadyMillis, wallMillis, sizeBytes);
    }

    /** Empty for what Quire didn't make. */
    static Optional<BackupName> parse(String text, long sizeBytes) {
        Matcher parts = TEXT.matcher(text);
        IntToLongFunction field = group -> ~Long.parseUnsignedLong(parts.group(group), 16);
        return parts.matches() && sizeBytes <= MAX_BYTES
                ? Optional.of(new BackupName(
                        (int) (field.applyAsLong(1) >>> Integer.SIZE),
                        Integer.toUnsignedLong((int) field.applyAsLong(1)),
                        field.applyAsLong(2),
                        field.applyAsLong(3),
                        field.applyAsLong(4),
                        (int) sizeBytes))
                : Optional.empty();
    }
}
