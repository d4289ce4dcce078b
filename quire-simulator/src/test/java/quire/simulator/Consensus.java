package quire.simulator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.controller.Controller;
import quire.controller.commit.Quorum;
import quire.controller.recovery.IdFloors;
import quire.model.metadata.Address;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topology;

/**
 * A consensus log that is correct by construction, and as awkward as {@link Quorum} allows: it needs a connected
 * majority, its deposed leaders find out late, and a proposal that was reported as failed may commit after all.
 */
final class Consensus {

    private static final long POLL = 50 * World.MILLI;
    private static final long PROPOSAL_TIMEOUT = 2 * World.SECOND;

    /** @param command null for a confirmation of leadership */
    private record Proposal(byte @Nullable [] command, CompletableFuture<Void> done, long flushedAt) {}

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final List<byte[]> log = new ArrayList<>();
    private ClusterState committed = new ClusterState();
    private boolean hasLostCommits;
    private final List<Voter> voters = new ArrayList<>();
    private final ArrayDeque<Proposal> pending = new ArrayDeque<>();
    private @Nullable Voter leader;
    private long term;
    private SortedMap<Integer, Address> seats = new TreeMap<>();
    private long electionTime;
    private double falseFailures;
    private long longestDelay;
    private Runnable afterCommit = () -> {};

    Consensus(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("consensus");
        IntStream.range(0, cluster.blueprint.voters).forEach(id -> seats.put(id, NodeProcess.addressOf(id)));
        world.after(POLL, this::poll);
    }

    /** The truth, of which every node has only a copy. */
    ClusterState committed() {
        return committed;
    }

    /** The node that leads the latest term, or {@link JournalRow#NOBODY}. */
    int leader() {
        return leader == null ? JournalRow.NOBODY : leader.process.member.node();
    }

    boolean hasSeat(int node) {
        return seats.containsKey(node);
    }

    Voter join(NodeProcess process) {
        voters.add(new Voter(process));
        return voters.getLast();
    }

    void afterEachCommit(Runnable action) {
        Runnable earlier = afterCommit;
        afterCommit = () -> {
            earlier.run();
            action.run();
        };
    }

    /** The share of proposals that are said to have failed, and then commit late. */
    void setFalseFailures(double share) {
        falseFailures = share;
    }

    /** Each commit takes up to this much longer, as when the controllers' disks are busy. */
    void delayCommits(long longest) {
        longestDelay = longest;
    }

    /** Elects another voter, if one can win, without telling the leader. */
    void usurp() {
        List<Voter> candidates = voters.stream()
                .filter(voter -> voter != leader && voter.hasMajority())
                .toList();
        if (!candidates.isEmpty()) {
            elect(random.oneOf(candidates));
        }
    }

    /** All that the controllers' disks hold. */
    record Backup(List<byte[]> log, long term) {}

    Backup backUp() {
        return new Backup(List.copyOf(log), term);
    }

    /** The voters must all be down. */
    void restore(Backup backup) {
        log.clear();
        log.addAll(backup.log());
        term = backup.term();
        pending.clear();
        leader = null;
        hasLostCommits = true;
        committed = new ClusterState();
        log.forEach(command -> committed.apply(ChangeSet.decode(command), ClusterState.Observer.NONE));
    }

    /** What the vote gate does when the operator lets it go on. */
    void acceptLoss() {
        term = Quorum.TERMS_PER_LOSS
                * Math.max(term / Quorum.TERMS_PER_LOSS + 1, IdFloors.secondsSinceOrigin(cluster.wallMillis()));
    }

    boolean hasPendingProposals() {
        return !pending.isEmpty();
    }

    boolean hasLostCommits() {
        return hasLostCommits;
    }

    void compact() {
        for (Voter voter : voters) {
            voter.stepDown();
            voter.restore();
        }
    }

    private void poll() {
        world.after(POLL, this::poll);
        voters.removeIf(voter -> voter.process.hasEnded());
        if (leader != null && leader.believesItLeads && leader.hasMajority()) {
            electionTime = world.now() + random.nextLong(700, 1500) * World.MILLI;
            leader.stepDownTime = world.now() + random.nextLong(700, 3000) * World.MILLI;
            commitPending();
        } else if (world.now() >= electionTime) {
            List<Voter> candidates = voters.stream().filter(Voter::hasMajority).toList();
            if (!candidates.isEmpty()) {
                elect(random.oneOf(candidates));
            }
        }
        for (Voter voter : voters) {
            boolean hearsLeader = leader != null && voter != leader && voter.reaches(leader) && random.chance(0.5);
            if (hearsLeader || world.now() >= voter.stepDownTime) {
                voter.stepDown();
            }
            if (hearsLeader) {
                voter.catchUp();
            }
        }
    }

    private void elect(Voter winner) {
        // The winner may have some of what its predecessor had proposed.
        for (int kept = random.nextInt(pending.size() + 1); kept > 0; kept--) {
            commit(pending.remove());
        }
        pending.clear();
        winner.stepDown();
        winner.catchUp();
        leader = winner;
        long wonTerm = ++term;
        world.note(() -> "node " + leader() + " leads the controllers in term " + wonTerm);
        electionTime = world.now() + World.SECOND;
        winner.believesItLeads = true;
        winner.stepDownTime = electionTime;
        winner.process.onController(controller -> controller.leading(wonTerm, cluster.blueprint.clusterId));
    }

    /** What was proposed before is committed, and nothing after. The new voters then elect. */
    private void reseat(SortedMap<Integer, Address> next) {
        while (!pending.isEmpty()) {
            commit(pending.remove());
        }
        world.note(() -> "the controllers are now " + next.keySet());
        world.reach(Situation.CONTROLLERS_CHANGED);
        voters.forEach(Voter::stepDown);
        leader = null;
        seats = next;
        voters.removeIf(voter -> !hasSeat(voter.self()));
        cluster.nodes().stream()
                .map(SimulatedNode::process)
                .filter(Objects::nonNull)
                .forEach(NodeProcess::takeOrLeaveSeat);
    }

    private void commitPending() {
        while (leader != null && leader.believesItLeads && !pending.isEmpty() && leader.hasMajority()) {
            if (pending.getFirst().flushedAt() > world.now()) {
                return;
            }
            Proposal proposal = pending.remove();
            commit(proposal);
            leader.catchUp();
            leader.process.onController(_ -> proposal.done().complete(null));
        }
    }

    private void commit(Proposal proposal) {
        if (proposal.command() != null) {
            log.add(proposal.command());
            Topology before = committed.topology();
            ChangeSet changes = ChangeSet.decode(proposal.command());
            cluster.invariants.beforeCommit(changes);
            if (committed.apply(changes, ClusterState.Observer.NONE)) {
                world.note(() -> "COMMIT " + Trace.describe(changes));
                cluster.invariants.onMetadata(before, committed.topology());
                cluster.invariants.onRoutes(before, changes);
                afterCommit.run();
            }
        }
    }

    /** One process's part in the quorum. It starts with nothing applied, and is given the log again. */
    final class Voter implements Quorum {
        private final NodeProcess process;
        private final List<CompletableFuture<Void>> unanswered = new ArrayList<>();
        private int applied;
        private boolean believesItLeads;
        private long stepDownTime;

        private Voter(NodeProcess process) {
            this.process = process;
        }

        @Override
        public CompletableFuture<Void> append(byte[] command) {
            return propose(command);
        }

        @Override
        public CompletableFuture<Void> confirmLeadership() {
            return propose(null);
        }

        @Override
        public void handOver() {
            if (leader == this) {
                usurp();
            }
        }

        @Override
        public void handOverTo(int heir) {
            voters.stream()
                    .filter(voter -> leader == this && voter.self() == heir && reaches(voter) && voter.hasMajority())
                    .findFirst()
                    .ifPresent(Consensus.this::elect);
        }

        @Override
        public void skipTo(long laterTerm) {
            if (leader == this && believesItLeads) {
                term = Math.max(term, laterTerm);
                stepDown();
            }
        }

        @Override
        public int self() {
            return process.member.node();
        }

        @Override
        public List<Integer> followers() {
            return voters.stream()
                    .filter(voter -> leader == this && voter != this && reaches(voter))
                    .map(Voter::self)
                    .toList();
        }

        @Override
        public SortedMap<Integer, Address> voters() {
            return seats;
        }

        @Override
        public CompletableFuture<Void> changeVoters(SortedMap<Integer, Address> next) {
            CompletableFuture<Void> done = new CompletableFuture<>();
            world.after(random.nextLong(1, 300) * World.MILLI, () -> {
                if (leader == this && believesItLeads && hasMajority()) {
                    reseat(next);
                }
                fail(done);
            });
            return done;
        }

        private CompletableFuture<Void> propose(byte @Nullable [] command) {
            if (!believesItLeads) {
                return CompletableFuture.failedFuture(new IllegalStateException("not the leader"));
            }
            if (command != null && command.length > MAX_COMMAND_BYTES) {
                throw world.violation("a commit of %d bytes would end the controller's term", command.length);
            }
            CompletableFuture<Void> done = new CompletableFuture<>();
            unanswered.removeIf(CompletableFuture::isDone);
            unanswered.add(done);
            boolean failsFalsely = random.chance(falseFailures);
            world.after(failsFalsely ? 1 : PROPOSAL_TIMEOUT, () -> fail(done));
            if (leader == this) {
                long delay = command == null || longestDelay == 0 ? 0 : random.between(1, longestDelay);
                pending.add(new Proposal(command, done, world.now() + delay));
                if (!failsFalsely) {
                    world.after(
                            cluster.blueprint.networkMicros + cluster.blueprint.flushMicros,
                            Consensus.this::commitPending);
                }
            }
            return done;
        }

        private void fail(CompletableFuture<Void> done) {
            if (!done.isDone()) {
                process.onController(_ -> done.completeExceptionally(new TimeoutException()));
            }
        }

        private void stepDown() {
            if (believesItLeads) {
                believesItLeads = false;
                process.onController(Controller::notLeading);
                unanswered.forEach(this::fail);
            }
        }

        private void catchUp() {
            if (log.size() - applied > 3 && random.chance(0.5)) {
                restore();
            }
            while (applied < log.size()) {
                byte[] command = log.get(applied++);
                process.onController(controller -> controller.apply(command));
            }
        }

        private void restore() {
            byte[] snapshot = committed.snapshot();
            process.onController(controller -> controller.restore(snapshot));
            applied = log.size();
        }

        private boolean reaches(Voter other) {
            return process.isAwake()
                    && other.process.isAwake()
                    && cluster.network().connects(process.member.node(), other.process.member.node());
        }

        private boolean hasMajority() {
            int reached = 0;
            for (Voter other : voters) {
                reached += reaches(other) ? 1 : 0;
            }
            return 2 * reached > seats.size();
        }
    }
}
