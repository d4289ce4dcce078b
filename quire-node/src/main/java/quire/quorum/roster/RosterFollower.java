package quire.quorum.roster;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.codec.MalformedException;
import quire.quorum.QuorumConfig.Voter;
import quire.quorum.disk.Succession;
import quire.quorum.gate.Roster;
import quire.quorum.gate.Standing;
import quire.quorum.gate.VoterReport;

/**
 * Brings a node under the present roster if it didn't apply the change itself: a newcomer, a voter that was away, or one with an old or empty disk.
 * It asks whoever shows another roster, and copies that node's snapshot. It has a thread only while there is somebody to ask.
 */
public final class RosterFollower implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RosterFollower.class);

    public interface Owner {
        /** Null while it is reading its disk, or already on its way to another roster. */
        @Nullable
        Standing standing();

        /** @param judged the standing that this supersedes */
        void adopt(Succession succession, Standing judged);
    }

    private final AddressBook book;
    private final RosterCalls calls;
    private final Owner owner;
    private final Set<Voter> beingAsked = ConcurrentHashMap.newKeySet();
    private final Set<Integer> warnedOf = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("quorum-roster").factory());

    public RosterFollower(AddressBook book, RosterCalls calls, Owner owner) {
        this.book = book;
        this.calls = calls;
        this.owner = owner;
    }

    /** For a voter whose roster may be outdated, since all its other members may be gone for good, or as outdated. */
    public void askAround(Roster own) {
        book.witnesses(own).stream().filter(node -> !own.has(node.id())).forEach(node -> ask(node, false));
    }

    /**
     * A voter under another roster takes this node for one of its own. With TLS, only a known controller is believed. If this is
     * one, the metadata will say so.
     */
    public void calledBy(Voter caller, Roster own) {
        // At each address, since the one in this node's roster may be from before a move.
        List<Voter> addresses = book.witnesses(own).stream()
                .filter(known -> known.id() == caller.id())
                .toList();
        addresses.forEach(node -> ask(node, true));
        if (addresses.isEmpty() && book.config().tls() == null) {
            ask(caller, true);
        }
    }

    public void ask(Voter node, boolean hasCalled) {
        ask(node, (theirs, _) -> adoptIfDue(node, theirs, hasCalled));
    }

    /** Every node calls its seeds, but their greetings tell only of the controllers that they know, which may be earlier ones. */
    void askSeedsAbout(Set<Integer> silent) {
        for (Voter seed : book.config().others()) {
            ask(seed, (theirs, own) -> {
                calls.whereaboutsKnownTo(seed, silent, own).forEach(book.moved()::heardOf);
                adoptIfDue(seed, theirs, false);
            });
        }
    }

    /**
     * Finds out whether a silent voter has moved, perhaps after a change of roster that this one has missed.
     *
     * @param onDisplaced run if it has moved without the seat's disk
     */
    void lookFor(Roster.Seat seat, boolean hasLeader, Runnable onDisplaced) {
        for (Voter lead : book.leadsTo(seat)) {
            ask(lead, (theirs, own) -> {
                book.moved().onAnswer(lead, theirs, own);
                if (book.moved().isDisplaced(lead, theirs, own)) {
                    onDisplaced.run();
                }
                if (!hasLeader) {
                    adoptIfDue(lead, theirs, false);
                }
            });
        }
    }

    private interface AnswerHandler {
        void accept(Standing theirs, Standing own) throws IOException;
    }

    private void ask(Voter node, AnswerHandler handler) {
        if (beingAsked.add(node)) {
            try {
                threads.execute(() -> call(node, handler));
            } catch (RejectedExecutionException _) {
                // Closed.
            }
        }
    }

    private void call(Voter node, AnswerHandler handler) {
        try {
            if (owner.standing() instanceof Standing own) {
                handler.accept(calls.standingOf(node, own), own);
            }
        } catch (IOException | MalformedException e) {
            LOG.debug("Could not learn node {}'s roster: {}", node.id(), e.toString());
        } finally {
            beingAsked.remove(node);
        }
    }

    /** One copy at a time. */
    private synchronized void adoptIfDue(Voter node, Standing theirs, boolean hasCalled) throws IOException {
        if (!(owner.standing() instanceof Standing own)) {
            return;
        }
        Roster presumed = book.orPresumed(own.roster());
        if (hasCalled && own.clusterId() == 0 && theirs.clusterId() == 0 && warnedOf.add(node.id())) {
            LOG.warn(
                    "No cluster can be founded with node {}: its --controllers lists other nodes than {}",
                    node.id(),
                    presumed.ids());
        }
        // Addresses are used again. So a node that knows no cluster believes only a seed that is voting, and that calls
        // it too.
        boolean isOurs = own.clusterId() == VoterReport.NO_CLUSTER
                ? hasCalled && theirs.mayVote() && book.config().voters().contains(node)
                : own.clusterId() == theirs.clusterId();
        boolean matters = presumed.has(calls.self()) || theirs.roster().has(calls.self());
        // Another roster's loss doesn't show that this one's quorum is gone. The rest of the node finds that out.
        boolean mayStillLive = !own.roster().isNone()
                && theirs.losses() > own.losses()
                && !theirs.roster().ids().equals(own.roster().ids())
                && !book.node().hasJoinedAnEraAfter(own.losses());
        if (isOurs
                && matters
                && !mayStillLive
                && theirs.supersedes(own)
                && theirs.roster().id() != presumed.id()) {
            owner.adopt(calls.copyFrom(node, theirs), own);
        }
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
