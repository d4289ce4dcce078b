package quire.model;

import java.util.List;

/**
 * One controller commit. It takes effect only on the state that it was decided on, which makes a deposed controller's
 * late proposals harmless.
 *
 * @param version that of the state after it; the state before it has one less
 * @param afterTenure the id of the {@link Lineage.Tenure} that made the state before it
 */
public record ChangeSet(long version, long afterTenure, List<Change> changes) {
    private static final int FORMAT = 1;

    /** For a state that no controller has made. */
    public ChangeSet(long version, List<Change> changes) {
        this(version, 0, changes);
    }

    public byte[] encode() {
        return new ByteWriter()
                .int8(FORMAT)
                .int64(version)
                .int64(afterTenure)
                .list(changes, Change::write)
                .toArray();
    }

    public static ChangeSet decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        if (in.int8() != FORMAT) {
            throw new MalformedException("this metadata change was written by a newer version of Quire");
        }
        return new ChangeSet(in.int64(), in.int64(), in.list(Change::read));
    }
}
