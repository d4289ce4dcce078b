package quire.quorum.roster;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import quire.controller.commit.Quorum;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.quorum.QuorumConfig.Voter;
import quire.quorum.disk.LogEnd;
import quire.quorum.disk.Succession;
import quire.quorum.gate.Standing;
import quire.quorum.transport.QuorumFrame;
import quire.quorum.transport.VoterLinks;

/** The questions that nodes ask each other whatever their rosters. All block. */
public record RosterCalls(Voter caller, VoterLinks links) {
    int self() {
        return caller.id();
    }

    Standing standingOf(Voter node, Standing own) throws IOException {
        return askStanding(node, Set.of(), own).struct(Standing::read);
    }

    /** Where those nodes have last called that one from. An earlier release names none. */
    List<Voter> whereaboutsKnownTo(Voter node, Set<Integer> sought, Standing own) throws IOException {
        ByteReader in = askStanding(node, sought, own);
        return in.struct(Standing::read).clusterId() != own.clusterId() || in.isAtEnd()
                ? List.of()
                : in.structs(Voter::read);
    }

    /** The question says where this node is, in case it has moved. */
    private ByteReader askStanding(Voter node, Set<Integer> sought, Standing own) throws IOException {
        var question = new ByteWriter().struct(caller, Voter::write).list(sought, (id, out) -> out.int32(id));
        return call(node, QuorumFrame.Kind.STANDING, own, question.toArray());
    }

    /** The nodes that such a question asks about. */
    static List<Integer> soughtBy(QuorumFrame question) {
        var in = new ByteReader(question.body());
        if (!in.isAtEnd()) {
            in.struct(Voter::read);
        }
        return in.isAtEnd() ? List.of() : in.list(ByteReader::int32);
    }

    /** Any snapshot that a node holds under a roster has all that earlier rosters committed. The founders began with nothing. */
    Succession copyFrom(Voter node, Standing theirs) throws IOException {
        var snapshot = new ByteArrayOutputStream();
        LogEnd covered = LogEnd.NONE;
        boolean isWhole = theirs.roster().generation() == 0;
        while (!isWhole) {
            ByteReader in = call(
                    node,
                    QuorumFrame.Kind.COPY,
                    theirs,
                    new ByteWriter().int32(snapshot.size()).toArray());
            SnapshotSource.Part part = in.struct(SnapshotSource.Part::read);
            if (!covered.isEmpty() && !covered.equals(part.covered())) {
                throw new IOException("its snapshot has changed meanwhile");
            }
            covered = part.covered();
            snapshot.writeBytes(part.bytes());
            isWhole = part.isLast();
        }
        long termFloor = Math.max(covered.term(), theirs.losses() * Quorum.TERMS_PER_LOSS);
        return new Succession(theirs.clusterId(), theirs.roster(), termFloor, covered, snapshot.toByteArray());
    }

    private ByteReader call(Voter node, QuorumFrame.Kind kind, Standing under, byte[] body) throws IOException {
        QuorumFrame reply = links.call(
                node,
                new QuorumFrame(
                        kind,
                        self(),
                        node.id(),
                        under.clusterId(),
                        under.roster().id(),
                        0,
                        body));
        if (reply.kind() != QuorumFrame.Kind.ANSWER) {
            throw new IOException("it is not ready");
        }
        return new ByteReader(reply.body());
    }
}
