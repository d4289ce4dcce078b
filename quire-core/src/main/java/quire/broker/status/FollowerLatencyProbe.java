package quire.broker.status;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import quire.broker.replica.LocalJournal;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.replication.JournalLeader;

/** Times a journal's three replicas over the same entry, once a tick at most. */
public final class FollowerLatencyProbe {
    private static final long LONGEST_MICROS = 1_000_000;
    private static final long UNFINISHED = -1;

    private final LocalJournal journal;
    private final JournalLeader leader;
    private final FollowerDelays delays;
    private final LongSupplier nanos;
    private final long[] micros = new long[JournalRow.COPIES];

    /** Those that have been in this leader's in-sync set, and on duty ever since. */
    private final Set<Member> members = new HashSet<>();

    private List<Integer> timed = List.of();
    private boolean isQuiet;
    private boolean due;
    private long countedEnd;
    private long end;
    private long startNanos;

    public FollowerLatencyProbe(LocalJournal journal, JournalLeader leader, FollowerDelays delays, LongSupplier nanos) {
        this.journal = journal;
        this.leader = leader;
        this.delays = delays;
        this.nanos = nanos;
        this.countedEnd = journal.replica().end();
    }

    public void tick() {
        due = true;
    }

    /** Called after the leader has sent its news. */
    public void observe() {
        if (!timed.isEmpty()) {
            noteFlushes();
        } else if (due && journal.replica().end() > end) {
            start();
        }
        if (timed.isEmpty()) {
            end = journal.replica().end();
        }
    }

    private void start() {
        due = false;
        Topology topology = journal.topology();
        int self = journal.self().node();
        List<Integer> inSync = topology.inSyncNodes(journal.row());
        delays.noteEntries(journal.replica().end() - countedEnd, inSync);
        countedEnd = journal.replica().end();
        members.addAll(journal.row().inSync());
        members.removeIf(member -> !(topology.node(member.node()) instanceof NodeInfo node
                && node.member().equals(member)
                && node.isOnDuty()));
        List<Integer> followers = journal.row().replicasBut(self).stream()
                .filter(id -> inSync.contains(id) || isDemoted(id) || hasBeenDropped(id))
                .toList();
        if (followers.size() == micros.length - 1) {
            timed = List.of(followers.get(0), followers.get(1), self);
            isQuiet = journal.row().kind() != JournalKind.HOT
                    && followers.stream().allMatch(id -> inSync.contains(id) || isDemoted(id));
            startNanos = nanos.getAsLong();
            Arrays.fill(micros, UNFINISHED);
        }
        end = journal.replica().end();
    }

    /** It is still sent the entries, and can show by them that it has recovered. */
    private boolean isDemoted(int id) {
        return journal.topology().node(id) instanceof NodeInfo node && node.isRunning() && node.isDemoted();
    }

    /** Of a follower outside the set. One that is catching up after an absence hasn't been, and its delay says nothing of it. */
    private boolean hasBeenDropped(int id) {
        return members.stream().anyMatch(member -> member.node() == id);
    }

    private void noteFlushes() {
        long now = nanos.getAsLong();
        long elapsed = Math.min(LONGEST_MICROS, (now - startNanos) / 1000);
        for (int i = 0; i < micros.length; i++) {
            if (micros[i] == UNFINISHED && (elapsed == LONGEST_MICROS || hasFlushed(timed.get(i)))) {
                micros[i] = elapsed;
                if (elapsed < LONGEST_MICROS && timed.get(i) != journal.self().node()) {
                    delays.noteAnswer(timed.get(i), elapsed, now);
                }
            }
        }
        if (micros[0] != UNFINISHED && micros[1] != UNFINISHED && micros[2] != UNFINISHED) {
            delays.record(timed.get(0), micros[0], timed.get(1), micros[1]);
            if (isQuiet && !leader.waitsOnlyForFullLinks()) {
                delays.recordQuiet(timed.get(0), micros[0], micros[1]);
                delays.recordQuiet(timed.get(1), micros[1], micros[0]);
                delays.recordQuiet(timed.get(2), micros[2], Math.min(micros[0], micros[1]));
            }
            timed = List.of();
        }
    }

    private boolean hasFlushed(int node) {
        return node == journal.self().node() ? journal.replica().flushedEnd() >= end : leader.hasFlushed(node, end);
    }
}
