package quire.quorum.roster;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import quire.quorum.QuorumConfig.Voter;
import quire.quorum.gate.Roster;
import quire.quorum.gate.Standing;
import quire.quorum.gate.VoterReport;

/**
 * The voters that were found at other addresses than their roster's, as after a move of the whole cluster. Only a leader can change the
 * roster, and there is none until they have found each other. Any thread may call it.
 *
 * <p>Two processes must never share a seat. So a voter is taken to have moved only while it is silent at its old address, and only to
 * where the metadata has it or, with no leader, to where it has itself called from with the seat's whole disk.
 */
final class MovedVoters {
    private final NodeKnowledge node;
    private final Map<Integer, Voter> found = new ConcurrentHashMap<>();
    private final Map<Integer, Voter> callers = new ConcurrentHashMap<>();
    private final Map<Integer, Voter> rumours = new ConcurrentHashMap<>();
    private final Set<Integer> justFound = ConcurrentHashMap.newKeySet();
    private volatile Set<Integer> silent = Set.of();
    private volatile boolean hasLeader;

    MovedVoters(NodeKnowledge node) {
        this.node = node;
    }

    Optional<Voter> addressOf(int voter) {
        return Optional.ofNullable(found.get(voter));
    }

    /** With TLS, the quorum's port has held the caller to a host that its id is known at. */
    void calledBy(Voter caller) {
        callers.put(caller.id(), caller);
    }

    Optional<Voter> lastCalledFrom(int voter) {
        return Optional.ofNullable(callers.get(voter));
    }

    /** A seed has been called from there. */
    void heardOf(Voter rumoured) {
        rumours.put(rumoured.id(), rumoured);
    }

    Optional<Voter> rumouredAt(int voter) {
        return Optional.ofNullable(rumours.get(voter));
    }

    /** One that has fallen silent again may return at its roster's address. */
    void review(Set<Integer> silentNow, boolean hasLeaderNow) {
        found.keySet().removeIf(voter -> !justFound.remove(voter) && silentNow.contains(voter));
        silent = silentNow;
        hasLeader = hasLeaderNow;
    }

    void onAnswer(Voter at, Standing theirs, Standing own) {
        boolean isVouchedFor =
                node.controllers().contains(at) || (!hasLeader && theirs.isWhole() && at.equals(callers.get(at.id())));
        if (isVouchedFor
                && isAtANewAddress(at, theirs, own)
                && theirs.roster().id() == own.roster().id()) {
            justFound.add(at.id());
            found.put(at.id(), at);
        }
    }

    /** Whether the voter has moved without its seat's disk. It isn't followed, and has no vote until a new roster seats it. */
    boolean isDisplaced(Voter at, Standing theirs, Standing own) {
        boolean hasLostTheSeat = theirs.roster().id() == own.roster().id()
                ? !theirs.isWhole() && !theirs.mayVote()
                : theirs.roster().isNone()
                        || (own.supersedes(theirs) && !theirs.roster().has(at.id()));
        return hasLostTheSeat && own.clusterId() != VoterReport.NO_CLUSTER && isAtANewAddress(at, theirs, own);
    }

    private boolean isAtANewAddress(Voter at, Standing theirs, Standing own) {
        return silent.contains(at.id())
                && theirs.clusterId() == own.clusterId()
                && own.roster().seat(at.id()).orElse(null) instanceof Roster.Seat seat
                && !seat.voter().equals(at)
                && !seat.outdated().contains(at);
    }

    /** A new roster has the addresses that its voters were found at. */
    void forget() {
        found.clear();
    }
}
