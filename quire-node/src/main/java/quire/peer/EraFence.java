package quire.peer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.ClusterState;
import quire.model.metadata.NodeInfo;

/**
 * Keeps controllers that have accepted a loss apart from the nodes of a quorum that may still live. Whoever accepted the loss
 * couldn't know of a quorum that was out of reach, but its own nodes do. They join the later era only once so many of their
 * controllers have that the rest are no majority. For the loop only.
 */
public final class EraFence {
    /**
     * What a node says of itself in its greetings.
     *
     * @param era the latest that it or its voter knows
     * @param controllers of that era, by id; empty if it doesn't know them
     */
    public record Claim(int era, List<Integer> controllers) {
        /** Also that of a release that makes none. */
        public static final Claim NONE = new Claim(0, List.of());

        void write(ByteWriter out) {
            out.int32(era).list(controllers, (id, o) -> o.int32(id));
        }

        static Claim read(ByteReader in) {
            return new Claim(in.int32(), in.list(ByteReader::int32));
        }

        /** It takes most of a quorum to accept a loss, so the same controllers can't be at work in both eras. */
        private boolean isLeftOutOf(Claim later) {
            return era < later.era && !controllers.isEmpty() && !controllers.equals(later.controllers);
        }
    }

    private final Supplier<Claim> own;
    private final Supplier<ClusterState> metadata;
    private final Map<Integer, Claim> lastClaims = new HashMap<>();

    EraFence(Supplier<Claim> own, Supplier<ClusterState> metadata) {
        this.own = own;
        this.metadata = metadata;
    }

    void heard(int node, Claim claim) {
        lastClaims.put(node, claim);
    }

    /** Whether that node has greeted this one, and may join its era. A caller says so, since it speaks before it is answered. */
    boolean admits(int node) {
        return lastClaims.get(node) instanceof Claim theirs && !keepsOut(theirs);
    }

    boolean keepsOut(Claim theirs) {
        return theirs.isLeftOutOf(own.get())
                && 2 * yetToJoin(theirs).size() > theirs.controllers().size();
    }

    boolean isKeptOutBy(Greeting greeting) {
        return own.get().isLeftOutOf(greeting.claim()) && !greeting.admitsAddressee();
    }

    /** An era begins with every incarnation forgotten, so a node that has one has registered since. */
    List<Integer> yetToJoin(Claim theirs) {
        ClusterState state = metadata.get();
        if (state.lineage().era().number() <= theirs.era()) {
            return theirs.controllers();
        }
        return theirs.controllers().stream()
                .filter(id -> state.topology().node(id) instanceof NodeInfo node
                        ? node.member().incarnation() == 0
                        : !state.retiredNodes().contains(id))
                .toList();
    }
}
