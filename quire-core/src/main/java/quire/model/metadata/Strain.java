package quire.model.metadata;

import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * How a node copes with its load.
 *
 * @param health its verdict while it is neither demoted nor fenced
 * @param lostPercent what its capacity lacks of a sound node's, so that a row without this field means a sound node
 */
public record Strain(NodeHealth health, int lostPercent) {
    public static final Strain NONE = new Strain(NodeHealth.HEALTHY, 0);

    /** Of a sound node's. Hot load is shared out in proportion to it. */
    public int capacityPercent() {
        return 100 - lostPercent;
    }

    void write(ByteWriter out) {
        out.constant(health).int32(lostPercent);
    }

    static Strain read(ByteReader in) {
        return new Strain(in.constant(NodeHealth.values()), in.int32());
    }
}
