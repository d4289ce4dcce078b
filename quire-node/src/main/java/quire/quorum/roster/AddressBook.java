package quire.quorum.roster;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import quire.quorum.QuorumConfig;
import quire.quorum.QuorumConfig.Voter;
import quire.quorum.gate.Roster;

/** Where the quorum finds a node. The settings win, so that an operator can move a cluster, unless the roster calls them outdated. */
public record AddressBook(QuorumConfig config, NodeKnowledge node, MovedVoters moved) {
    /** The roster, or for a disk that has served under none, the one that it would found or join. */
    public Roster orPresumed(Roster roster) {
        if (!roster.isNone()) {
            return roster;
        }
        List<Voter> known = node.controllers();
        return Roster.founding(
                known.isEmpty() ? config.ids() : known.stream().map(Voter::id).toList());
    }

    public List<Voter> addresses(Roster roster) {
        return roster.seats().stream().map(this::addressOf).toList();
    }

    /** A node never dials itself, but as the leader it writes its own address into the metadata and the next roster. */
    private Voter addressOf(Roster.Seat seat) {
        int id = seat.voter().id();
        return find(config.voters(), id)
                .or(() -> find(List.of(config.self()), id))
                .filter(listed -> !seat.outdated().contains(listed))
                .or(() -> moved.addressOf(id))
                .or(() -> seat.voter().host().isEmpty() ? find(node.controllers(), id) : Optional.empty())
                .orElse(seat.voter());
    }

    /** Every address that the node is known by. */
    public List<Voter> all(Roster roster, int id) {
        return Stream.of(
                        find(config.voters(), id),
                        roster.seat(id).map(Roster.Seat::voter),
                        find(node.controllers(), id),
                        node.registered(id))
                .flatMap(Optional::stream)
                .filter(voter -> !voter.host().isEmpty())
                .distinct()
                .toList();
    }

    /** Where else a silent voter may be. None of it is believed until the voter has answered there. */
    List<Voter> leadsTo(Roster.Seat seat) {
        int id = seat.voter().id();
        return Stream.of(
                        moved.lastCalledFrom(id),
                        node.advertised(id),
                        moved.rumouredAt(id),
                        find(node.controllers(), id))
                .flatMap(Optional::stream)
                .filter(lead -> !lead.equals(addressOf(seat)))
                .distinct()
                .toList();
    }

    /** Those whose word about the roster counts. A broker's doesn't. */
    List<Voter> witnesses(Roster roster) {
        return Stream.of(addresses(roster), node.controllers(), config.voters())
                .flatMap(List::stream)
                .filter(voter -> voter.id() != config.nodeId())
                .distinct()
                .toList();
    }

    /** In the roster after this one. */
    Roster.Seat seatFor(Voter voter, long ticket, Roster present) {
        Stream<Voter> earlier = present.seat(voter.id()).stream().flatMap(seat -> seat.outdated().stream());
        return new Roster.Seat(
                voter,
                Stream.concat(earlier, all(present, voter.id()).stream())
                        .filter(other -> !other.equals(voter))
                        .distinct()
                        .toList(),
                ticket);
    }

    private static Optional<Voter> find(List<Voter> voters, int id) {
        return voters.stream().filter(voter -> voter.id() == id).findAny();
    }
}
