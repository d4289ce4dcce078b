package quire.model;

/**
 * Says that an accepted loss may have left routes and pieces at odds, and that the controller has yet to put them right.
 *
 * @param id the version of the metadata in which it began, or 0 if none is under way. Earlier reports don't count.
 * @param routesInDoubt whether metadata was lost, so that no partition may be served until the audit is over
 */
public record PieceAudit(long id, boolean routesInDoubt) {
    public static final PieceAudit NONE = new PieceAudit(0, false);

    public boolean isUnderWay() {
        return id != 0;
    }

    public PieceAudit restartedIn(long version) {
        return new PieceAudit(version, routesInDoubt);
    }

    void write(ByteWriter out) {
        out.int64(id).bool(routesInDoubt);
    }

    static PieceAudit read(ByteReader in) {
        return new PieceAudit(in.int64(), in.bool());
    }
}
