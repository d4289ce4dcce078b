package quire.quorum.gate;

import quire.controller.commit.Quorum;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * Under which roster a node is, whether or not it has a seat there. Only a roster that was committed is ever shown.
 *
 * @param term the highest that it may have acted in
 * @param ticket see {@link Roster.Seat}; none if the node can't take a seat
 * @param isWhole whether its disk has lost nothing that it knows of
 */
public record Standing(long clusterId, Roster roster, long term, boolean mayVote, long ticket, boolean isWhole) {
    /** An accepted loss gives up the rosters that only absent voters knew, along with the rest of their history. */
    public boolean supersedes(Standing other) {
        if (roster.isNone() || roster.id() == other.roster.id()) {
            return false;
        }
        return other.roster.isNone()
                || losses() > other.losses()
                || (losses() == other.losses() && roster.generation() > other.roster.generation());
    }

    public long losses() {
        return term / Quorum.TERMS_PER_LOSS;
    }

    public void write(ByteWriter out) {
        out.int64(clusterId)
                .struct(roster, Roster::write)
                .int64(term)
                .bool(mayVote)
                .int64(ticket)
                .bool(isWhole);
    }

    public static Standing read(ByteReader in) {
        return new Standing(in.int64(), in.struct(Roster::read), in.int64(), in.bool(), in.int64(), in.bool());
    }
}
