package quire.feature.tiering.object;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * Names an object for good. Only the leader of one epoch of one journal counts this sequence.
 *
 * @param clusterId of the cluster that wrote it, which a restored cluster goes on reading
 * @param epochId tells the epoch from another of the same number, as there can be after lost metadata
 */
public record ObjectName(long clusterId, int journal, int epoch, long epochId, long sequence) {
    private static final Pattern KEY =
            Pattern.compile("([0-9a-f]{16})/([0-9]{1,9})/([0-9a-f]{8})-([0-9a-f]{16})-([0-9a-f]{16})");

    /** Backups' copies of untiered pieces lie in a folder of their own, out of the way of the journal's sweep for orphans. */
    private static final int FIRST_FOLDER_OF_COPIES = 100_000_000;

    /** What stands for the journal in the names of its backups' copies. */
    public static int copiesOf(int journal) {
        return FIRST_FOLDER_OF_COPIES + journal;
    }

    public boolean isCopy() {
        return journal >= FIRST_FOLDER_OF_COPIES;
    }

    /** The journal whose object or copy this is. */
    public int owningJournal() {
        return isCopy() ? journal - FIRST_FOLDER_OF_COPIES : journal;
    }

    /** The journal's own, and that of its backups' copies. */
    public static Stream<String> folders(long clusterId, int journal) {
        return Stream.of(folder(clusterId, journal), folder(clusterId, copiesOf(journal)));
    }

    /** A journal's keys are listed in the order of their epochs, and within one in the order in which they were written. */
    public String key() {
        return folder(clusterId, journal) + "%08x-%016x-%016x".formatted(epoch, epochId, sequence);
    }

    public static String folder(long clusterId, int journal) {
        return "%016x/".formatted(clusterId) + journal + "/";
    }

    /** Empty for a key that Quire didn't make. */
    public static Optional<ObjectName> parse(String key) {
        Matcher parts = KEY.matcher(key);
        if (!parts.matches()) {
            return Optional.empty();
        }
        return Optional.of(new ObjectName(
                        Long.parseUnsignedLong(parts.group(1), 16),
                        Integer.parseInt(parts.group(2)),
                        Integer.parseUnsignedInt(parts.group(3), 16),
                        Long.parseUnsignedLong(parts.group(4), 16),
                        Long.parseUnsignedLong(parts.group(5), 16)))
                .filter(name -> name.key().equals(key));
    }

    public void write(ByteWriter out) {
        out.int64(clusterId).int32(journal).int32(epoch).int64(epochId).int64(sequence);
    }

    public static ObjectName read(ByteReader in) {
        return new ObjectName(in.int64(), in.int32(), in.int32(), in.int64(), in.int64());
    }

    @Override
    public String toString() {
        return key();
    }
}
