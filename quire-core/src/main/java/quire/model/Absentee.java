package quire.model;

/**
 * A replica that was away when a journal's logs were compared, and may yet show that the others' disks were old.
 *
 * @param chosen where the log that was elected without it ended. Whatever it holds beyond that may have been acknowledged.
 */
public record Absentee(int node, Floor chosen) {
    public void write(ByteWriter out) {
        out.int32(node).struct(chosen, Floor::write);
    }

    public static Absentee read(ByteReader in) {
        return new Absentee(in.int32(), in.struct(Floor::read));
    }
}
