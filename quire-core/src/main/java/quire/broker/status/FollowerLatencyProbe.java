package quire.broker.status;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import quire.broker.replica.LocalJournal;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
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
    private List<Integer> timed = List.of();
    private boolean due;
    private long end;
    private long startNanos;

    public FollowerLatencyProbe(LocalJournal journal, JournalLeader leader, FollowerDelays delays, LongSupplier nanos) {
        this.journal = journal;
        this.leader = leader;
        this.delays = delays;
        this.nanos = nanos;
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
        // A demoted node is still sent the entries, and can show by them that it has recovered.
        Stream<Integer> followers = journal.row().replicasBut(self).stream()
                .filter(id -> inSync.contains(id)
                        || (topology.node(id) instanceof NodeInfo node && node.isRunning() && node.isDemoted()));
        List<Integer> replicas = Stream.concat(followers, Stream.of(self)).toList();
        if (replicas.size() == micros.length) {
            timed = replicas;
            end = journal.replica().end();
            startNanos = nanos.getAsLong();
            Arrays.fill(micros, UNFINISHED);
        }
    }

    private void noteFlushes() {
        long elapsed = Math.min(LONGEST_MICROS, (nanos.getAsLong() - startNanos) / 1000);
        for (int i = 0; i < micros.length; i++) {
            if (micros[i] == UNFINISHED && (elapsed == LONGEST_MICROS || hasFlushed(timed.get(i)))) {
                micros[i] = elapsed;
            }
        }
        if (micros[0] != UNFINISHED && micros[1] != UNFINISHED && micros[2] != UNFINISHED) {
            delays.record(timed.get(0), micros[0], timed.get(1), micros[1]);
            if (journal.row().kind() != JournalKind.HOT && !leader.waitsOnlyForFullLinks()) {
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
