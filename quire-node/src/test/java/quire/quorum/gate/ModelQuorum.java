package quire.quorum.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.quorum.QuorumConfig;
import quire.quorum.disk.DiskState;
import quire.quorum.disk.LogEnd;

/**
 * A toy Raft around the real {@link VoteGate} and {@link ReplyStamps}, on a network that delays and reorders without limit.
 * Voters restart at any time, and one at a time comes back with an old or empty disk. If there are spare nodes, leaders also change the roster.
 */
final class ModelQuorum {
    enum Flaw {
        NONE,
        NO_STAMPS,
        NO_FLOORS,
        /** Every voter enters a new roster without the gate. */
        NO_TICKETS,
        /** A voucher is shown to every start of its owner. */
        LASTING_VOUCHERS,
        /** A voter that stops leaves one with each of the others. */
        TWO_VOUCHERS
    }

    /**
     * Two logs with the same term at an index agree up to there.
     *
     * @param next the roster that it names, or none
     */
    private record Entry(long term, Roster next) {}

    /** @param base how many entries the roster began with */
    private record Disk(
            long term, int votedFor, List<Entry> log, long termFloor, DiskState state, Roster roster, int base) {
        LogEnd end() {
            return log.isEmpty() ? LogEnd.NONE : new LogEnd(log.getLast().term(), log.size() - 1);
        }

        Disk in(long laterTerm) {
            return laterTerm > term ? new Disk(laterTerm, -1, log, termFloor, state, roster, base) : this;
        }

        Disk voting(int candidate) {
            return new Disk(term, candidate, log, termFloor, state, roster, base);
        }

        Disk holding(List<Entry> entries) {
            return new Disk(term, votedFor, List.copyOf(entries), termFloor, state, roster, base);
        }

        /** Nothing after the naming of the next roster is applied. */
        List<Entry> appliedOf(int size) {
            return log.subList(
                    0,
                    IntStream.range(base, size)
                                    .filter(at -> !log.get(at).next().isNone())
                                    .findFirst()
                                    .orElse(size - 1)
                            + 1);
        }
    }

    private record Message(int from, int to, Runnable arrival) {}

    private final SplittableRandom random;
    private final Flaw flaw;
    private final Voter[] voters;
    private final boolean[][] slow;
    private final List<List<Disk>> backups = new ArrayList<>();
    private final List<Message> inFlight = new ArrayList<>();
    private final Map<List<Long>, Voter> leaderByTerm = new HashMap<>();
    private List<Entry> committed = List.of();
    private final Map<Integer, Integer> diskNumbers = new HashMap<>();
    private Roster current;
    private long lastSerial;
    private int badDisk = -1;

    ModelQuorum(int size, long seed, Flaw flaw) {
        this(size, size, seed, flaw);
    }

    ModelQuorum(int founders, int size, long seed, Flaw flaw) {
        current = Roster.founding(IntStream.range(0, founders).boxed().toList());
        var empty = new Disk(0, -1, List.of(), 0, DiskState.NEW, current, 0);
        this.random = new SplittableRandom(seed);
        this.flaw = flaw;
        voters = new Voter[size];
        slow = new boolean[size][size];
        for (int id = 0; id < size; id++) {
            backups.add(new ArrayList<>(List.of(empty)));
            voters[id] = new Voter(id, empty);
        }
        settle();
    }

    void stepWithFaults() {
        Voter voter = voters[random.nextInt(voters.length)];
        int other =
                voter.survey.others().get(random.nextInt(voter.survey.others().size()));
        int dice = random.nextInt(100);
        if (dice < 2) {
            restart(voter);
        } else if (dice < 6) {
            slow[voter.id][other] = slow[other][voter.id] = random.nextInt(5) < 2;
        } else if (dice < 7) {
            voter.stand();
        } else if (dice < 10) {
            voter.heard(other, null);
        } else if (dice < 20) {
            voter.survey.others().forEach(voter::ask);
        } else if (dice < 30) {
            voter.lead();
        } else {
            deliver(random.nextInt(1, 6));
        }
        checkThatNobodyCouldWinWithoutWhatIsCommitted();
    }

    /** A harsher schedule for decisions in flight: it aims restarts at their few holders, and redraws the whole network. */
    void stepWithUpheaval() {
        Voter voter = voters[random.nextInt(voters.length)];
        int dice = random.nextInt(100);
        boolean holdsUndecided = !voter.leading && voter.disk.log().size() > committed.size();
        boolean fewHoldIt = Arrays.stream(voters)
                        .filter(other -> other.disk.end().reaches(voter.disk.end()))
                        .count()
                <= voters.length / 2;
        if (dice < 1 || (dice < 40 && holdsUndecided && fewHoldIt)) {
            restart(voter);
            redrawNetwork();
            voters[voter.id].survey.others().forEach(voters[voter.id]::ask);
        } else if (dice < 8) {
            redrawNetwork();
        } else if (dice < 10) {
            voter.stand();
        } else if (dice < 20) {
            voter.survey.others().forEach(voter::ask);
        } else if (dice < 30) {
            Arrays.stream(voters).forEach(Voter::lead);
        } else {
            deliver(random.nextInt(1, 12));
        }
        checkThatNobodyCouldWinWithoutWhatIsCommitted();
    }

    /** Rosters change and voters stop cleanly, among the other faults. */
    void stepWithChanges() {
        Voter voter = voters[random.nextInt(voters.length)];
        int dice = random.nextInt(100);
        if (dice < 2) {
            voter.leaveVoucher();
            restart(voter);
        } else if (dice < 3 && random.nextInt(4) == 0) {
            relapse(voter);
        } else if (dice < 8 && voters.length > current.seats().size()) {
            voter.draft();
        } else if (dice < 20) {
            voter.ask(random.nextInt(voters.length));
        } else if (dice < 50) {
            deliver(random.nextInt(1, 12));
        } else if (dice < 75) {
            stepWithUpheaval();
        } else {
            stepWithFaults();
        }
        checkThatNobodyCouldWinWithoutWhatIsCommitted();
    }

    /** A voter stops cleanly, returns and works on while another is cut off, and then comes back with its disk as it was at the stop. */
    private void relapse(Voter voter) {
        if (badDisk >= 0 && !voters[badDisk].isWhole()) {
            return;
        }
        voter.leaveVoucher();
        voters[voter.id] = new Voter(voter.id, voter.disk);
        int loner = random.nextInt(voters.length);
        int cutFrom = random.nextInt(2);
        for (int turn = 0; turn < 4; turn++) {
            for (int one = 0; one < voters.length; one++) {
                for (int other = 0; other < voters.length; other++) {
                    slow[one][other] = turn >= cutFrom && (one == loner || other == loner);
                }
            }
            voter.survey.others().forEach(voters[voter.id]::ask);
            Arrays.stream(voters).forEach(Voter::lead);
            deliver(Integer.MAX_VALUE);
        }
        badDisk = voter.id;
        voters[voter.id] = new Voter(voter.id, voter.disk);
        redrawNetwork();
    }

    int generation() {
        return current.generation();
    }

    private void redrawNetwork() {
        int loner = random.nextInt(voters.length);
        for (int one = 0; one < voters.length; one++) {
            for (int other = 0; other < one; other++) {
                boolean lonely = one == loner || other == loner;
                slow[one][other] = slow[other][one] = random.nextInt(10) < (lonely ? 7 : 1);
            }
        }
    }

    /** With the faults over, a leader must emerge and commit, and every voter must open. */
    void settle() {
        for (boolean[] row : slow) {
            Arrays.fill(row, false);
        }
        deliver(Integer.MAX_VALUE);
        int before = committed.size();
        for (int turn = 0; turn < 20 * voters.length; turn++) {
            for (Voter voter : voters) {
                (current.generation() == 0 ? voter.survey.others() : current.ids()).forEach(voter::ask);
                if (current.generation() > 0) {
                    IntStream.range(0, voters.length).forEach(voter::ask);
                }
                voter.lead();
                deliver(Integer.MAX_VALUE);
            }
            if (committed.size() > before && current.ids().stream().allMatch(id -> voters[id].isWhole())) {
                return;
            }
            if (Arrays.stream(voters).noneMatch(voter -> voter.leading)) {
                voters[turn % voters.length].stand();
            }
        }
        throw new AssertionError("The quorum is stuck under " + current.ids() + ": "
                + Arrays.stream(voters).map(Voter::describe).toList());
    }

    private void restart(Voter voter) {
        Disk disk = voter.disk;
        List<Disk> copies = backups.get(voter.id);
        if (badDisk >= 0 && voters[badDisk].isWhole()) {
            badDisk = -1;
        }
        if ((badDisk < 0 || badDisk == voter.id) && random.nextInt(4) > 0) {
            badDisk = voter.id;
            int age = random.nextInt(random.nextBoolean() ? Math.min(4, copies.size()) : copies.size());
            disk = copies.get(copies.size() - 1 - age);
            if (current.has(voter.id)) {
                diskNumbers.merge(voter.id, 2, Integer::sum);
            }
        }
        voters[voter.id] = new Voter(voter.id, disk);
    }

    private void deliver(int count) {
        for (int i = 0; i < count && !inFlight.isEmpty(); i++) {
            int chosen = random.nextInt(inFlight.size());
            Message message = inFlight.get(chosen);
            if (!slow[message.from()][message.to()] || random.nextInt(10) == 0) {
                inFlight.remove(chosen);
                if (!slow[message.from()][message.to()]) {
                    message.arrival().run();
                }
            }
        }
    }

    private void checkThatNobodyCouldWinWithoutWhatIsCommitted() {
        for (Voter candidate : voters) {
            LogEnd end = candidate.disk.end();
            Roster roster = candidate.disk.roster();
            // A roster that has ended may go on electing, but only leaders that will find its end.
            List<Entry> due = candidate.disk.holding(committed).appliedOf(committed.size());
            if (!startsWith(candidate.disk.log(), due) && candidate.wouldElect(Long.MAX_VALUE, end)) {
                long votes = Arrays.stream(voters)
                        .filter(voter -> voter.disk.roster() == roster && voter.wouldElect(Long.MAX_VALUE, end))
                        .count();
                require(votes <= roster.seats().size() / 2, "A voter could win without a committed entry");
            }
        }
    }

    private static boolean startsWith(List<Entry> log, List<Entry> prefix) {
        return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalStateException(otherwise);
        }
    }

    /** One start of a voter. */
    private final class Voter {
        private record Reply(
                long term,
                boolean yes,
                long stamp,
                @Nullable VoterReport report) {}

        final int id;
        final long boot = random.nextLong();
        final ReplyStamps stamps = new ReplyStamps(random::nextLong);
        final Map<Integer, Integer> countedByVoter = new HashMap<>();
        final HeldVouchers vouchers = new HeldVouchers(stamps);
        final long ticket;
        ReplyStamps.Round round = stamps.beginRound();
        VoteGate gate = VoteGate.CLOSED;
        VoterSurvey survey;
        Disk disk;
        boolean leading;

        Voter(int id, Disk disk) {
            this.id = id;
            this.disk = disk;
            ticket = (long) diskNumbers.getOrDefault(id, 1) << Roster.RUN_BITS | ++lastSerial;
            survey = VoterSurvey.begin(
                    id,
                    disk.roster().ids().stream().filter(other -> other != id).toList());
        }

        boolean isWhole() {
            return disk.roster() == current
                    && (!hasSeat() || (gate.stage() == VoteGate.Stage.OPEN && disk.state() == DiskState.KEPT));
        }

        String describe() {
            return "%n%d under %s: %s, %s, term %d, %s%s"
                    .formatted(
                            id,
                            disk.roster().ids(),
                            gate,
                            disk.state(),
                            disk.term(),
                            disk.end(),
                            leading ? ", leading" : "");
        }

        boolean hasSeat() {
            return survey.others().size() < disk.roster().seats().size();
        }

        Standing standing() {
            return new Standing(1, disk.roster(), disk.term(), gate.stage() == VoteGate.Stage.OPEN, ticket, false);
        }

        /** It may arrive at once, or after any number of later starts. */
        void leaveVoucher() {
            if (gate.stage() != VoteGate.Stage.OPEN) {
                return;
            }
            var voucher = new Voucher(report().term(), disk.end());
            int chosen = survey.others().get(random.nextInt(survey.others().size()));
            for (int holder : flaw == Flaw.TWO_VOUCHERS ? survey.others() : List.of(chosen)) {
                long stamp = voters[holder].stamps.own();
                Runnable arrival = () -> {
                    if (voters[holder].disk.roster() == disk.roster()) {
                        voters[holder].vouchers.keep(id, boot, stamp, voucher);
                    }
                };
                if (random.nextInt(4) > 0) {
                    arrival.run();
                }
                inFlight.add(new Message(id, holder, arrival));
            }
        }

        /** The tickets may be old by the time that the roster is proposed. */
        void draft() {
            List<Integer> ids = random.ints(0, voters.length)
                    .distinct()
                    .limit(random.nextInt(3) == 0 ? 5 : 3)
                    .boxed()
                    .toList();
            long voting = ids.stream()
                    .map(other -> voters[other].standing())
                    .filter(theirs -> theirs.mayVote() && theirs.roster() == disk.roster())
                    .count();
            if (leading && 2 * voting > ids.size()) {
                var next = new Roster(
                        ++lastSerial,
                        disk.roster().generation() + 1,
                        ids.stream()
                                .map(other -> new Roster.Seat(
                                        new QuorumConfig.Voter(other, "", 0), List.of(), voters[other].ticket))
                                .toList());
                inFlight.add(new Message(id, id, () -> {
                    if (voters[id] == this) {
                        lead(next);
                    }
                }));
            }
        }

        private void enter(Roster next, List<Entry> snapshot) {
            boolean isAdmitted = flaw == Flaw.NO_TICKETS ? next.has(id) : next.admits(id, ticket);
            DiskState state = isAdmitted || next.knowsDiskOf(id, ticket) || disk.state() == DiskState.KEPT
                    ? DiskState.KEPT
                    : DiskState.LOST;
            long lastTerm = snapshot.getLast().term();
            long floor = Math.max(disk.termFloor(), lastTerm);
            voters[id] = new Voter(
                    id,
                    new Disk(
                            Math.max(disk.term(), lastTerm),
                            -1,
                            List.copyOf(snapshot),
                            floor,
                            state,
                            next,
                            snapshot.size()));
            if (isAdmitted) {
                voters[id].gate = VoteGate.admitted(floor);
            }
        }

        void ask(int other) {
            if (other == id) {
                return;
            }
            call(
                    other,
                    asked -> {
                        asked.stamps.surveyedBy(id, boot);
                        Voucher held = asked.vouchers.showTo(id, flaw == Flaw.LASTING_VOUCHERS ? 0 : boot);
                        return new Reply(
                                0, true, asked.stamps.own(), asked.report().with(held));
                    },
                    reply -> heard(other, reply.report()));
        }

        void heard(int other, @Nullable VoterReport answer) {
            survey = survey.with(other, answer);
            write(disk);
        }

        void stand() {
            long term = Math.max(disk.term(), gate.termFloor()) + 1;
            if (!wouldElect(term, disk.end())) {
                return;
            }
            write(disk.in(term).voting(id));
            LogEnd end = disk.end();
            ReplyStamps.Round election = stamps.beginRound();
            Set<Integer> votes = new HashSet<>();
            for (int other : survey.others()) {
                call(other, asked -> asked.vote(id, term, end), reply -> {
                    if (reply.yes() && counts(election, other, reply) && disk.term() == term) {
                        votes.add(other);
                        if (votes.size() == survey.majority() - 1) {
                            require(
                                    leaderByTerm.put(List.of(disk.roster().id(), term), this) == null,
                                    "Two leaders in one term");
                            leading = true;
                            beginRound();
                        }
                    }
                });
            }
        }

        void lead() {
            lead(Roster.NONE);
        }

        private void lead(Roster next) {
            if (!leading) {
                return;
            }
            long term = disk.term();
            List<Entry> log = new ArrayList<>(disk.log());
            log.add(new Entry(term, next));
            write(disk.holding(log));
            ReplyStamps.Round sentIn = round;
            for (int other : survey.others()) {
                call(other, asked -> asked.follow(term, log), reply -> {
                    if (reply.yes() && leading && disk.term() == term) {
                        acknowledged(other, sentIn, reply, log.size());
                    }
                });
            }
        }

        private void acknowledged(int other, ReplyStamps.Round sentIn, Reply reply, int size) {
            if (!counts(round, other, reply)) {
                beginRound();
            } else if (sentIn == round) {
                countedByVoter.merge(other, size, Math::max);
                int heldByMajority = countedByVoter.values().stream()
                        .sorted(Comparator.reverseOrder())
                        .skip(survey.majority() - 2)
                        .findFirst()
                        .orElse(0);
                List<Entry> agreed = List.copyOf(disk.appliedOf(heldByMajority));
                require(startsWith(agreed, committed) || startsWith(committed, agreed), "Commits conflict");
                committed = agreed.size() > committed.size() ? agreed : committed;
                if (agreed.size() > disk.base() && agreed.getLast().next() instanceof Roster next && !next.isNone()) {
                    current = next.generation() > current.generation() ? next : current;
                    enter(next, agreed);
                }
            }
        }

        private void beginRound() {
            round = stamps.beginRound();
            countedByVoter.clear();
        }

        private boolean counts(ReplyStamps.Round in, int other, Reply reply) {
            return flaw == Flaw.NO_STAMPS || in.counts(other, reply.stamp());
        }

        boolean wouldElect(long term, LogEnd end) {
            return gate.mayVoteFor(term, end) && end.reaches(disk.end());
        }

        private Reply vote(int candidate, long term, LogEnd end) {
            boolean yes = false;
            if (gate.mayVoteFor(term, end)) {
                write(disk.in(term));
                yes = term == disk.term() && disk.votedFor() < 0 && end.reaches(disk.end());
                write(yes ? disk.voting(candidate) : disk);
            }
            return reply(yes);
        }

        private Reply follow(long term, List<Entry> log) {
            boolean yes = gate.mayFollow(term) && term >= disk.term();
            if (yes) {
                write(disk.in(term).holding(startsWith(disk.log(), log) ? disk.log() : log));
            }
            return reply(yes);
        }

        private Reply reply(boolean yes) {
            return new Reply(Math.max(disk.term(), gate.termFloor()), yes, stamps.own(), null);
        }

        private VoterReport report() {
            long term = Math.max(disk.term(), disk.termFloor());
            return new VoterReport(
                    1,
                    boot,
                    disk.state(),
                    gate.stage(),
                    term,
                    disk.end(),
                    VoterReport.NO_LEADER,
                    Set.of(),
                    KnownClusterMembers.NONE);
        }

        private void write(Disk next) {
            if (!hasSeat()) {
                return;
            }
            leading &= next.term() == disk.term();
            disk = next;
            gate = flaw == Flaw.NO_FLOORS
                    ? new VoteGate(VoteGate.Stage.OPEN, 0, LogEnd.NONE)
                    : gate.review(report(), disk.end(), survey, 0);
            boolean kept = gate.stage() == VoteGate.Stage.OPEN && !disk.log().isEmpty();
            long termFloor = Math.max(disk.termFloor(), gate.termFloor());
            disk = new Disk(
                    disk.term(),
                    disk.votedFor(),
                    disk.log(),
                    termFloor,
                    kept ? DiskState.KEPT : disk.state(),
                    disk.roster(),
                    disk.base());
            if (!disk.equals(backups.get(id).getLast())) {
                backups.get(id).add(disk);
            }
        }

        /** The request reaches whichever start of the other is running. The reply reaches only this one. */
        private void call(int other, Function<Voter, Reply> request, Consumer<Reply> onReply) {
            inFlight.add(new Message(id, other, () -> {
                if (voters[other].standing().supersedes(standing())) {
                    Disk theirs = voters[other].disk;
                    inFlight.add(new Message(other, id, () -> {
                        if (voters[id] == this) {
                            enter(theirs.roster(), theirs.log().subList(0, theirs.base()));
                        }
                    }));
                }
                if (voters[other].disk.roster() != disk.roster() || !hasSeat() || !voters[other].hasSeat()) {
                    return;
                }
                Reply reply = request.apply(voters[other]);
                inFlight.add(new Message(other, id, () -> {
                    if (voters[id] == this) {
                        stamps.saw(other, reply.stamp());
                        write(disk.in(reply.term()));
                        onReply.accept(reply);
                    }
                }));
            }));
        }
    }
}
