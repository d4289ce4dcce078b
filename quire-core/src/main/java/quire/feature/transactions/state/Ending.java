package quire.feature.transactions.state;

import java.util.List;
import quire.feature.transactions.protocol.Decision;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/** @param partitionIds those that may not have heard of the decision yet */
public record Ending(Decision decision, List<Long> partitionIds) {
    public static final Ending NONE = new Ending(Decision.NONE, List.of());

    public boolean isSettled() {
        return partitionIds.isEmpty();
    }

    void write(ByteWriter out) {
        out.struct(decision, Decision::write).list(partitionIds, (id, each) -> each.int64(id));
    }

    static Ending read(ByteReader in) {
        var ending = new Ending(in.struct(Decision::read), in.list(ByteReader::int64));
        return ending.equals(NONE) ? NONE : ending;
    }
}
