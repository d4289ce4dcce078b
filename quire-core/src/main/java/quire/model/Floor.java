package quire.model;

/**
 * How far a journal is known to have committed. A log that ends below it has lost acknowledged messages.
 *
 * @param epoch that of the entry just before {@code end}
 */
public record Floor(int epoch, long end) {
    public static final Floor NONE = new Floor(0, 0);

    /** Logs are ordered by their last epoch first, and so are floors. */
    public boolean isAbove(Floor other) {
        return epoch != other.epoch ? epoch > other.epoch : end > other.end;
    }

    public void write(ByteWriter out) {
        out.int32(epoch).int64(end);
    }

    public static Floor read(ByteReader in) {
        return new Floor(in.int32(), in.int64());
    }
}
