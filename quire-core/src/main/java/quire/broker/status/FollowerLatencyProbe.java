package quire.broker.status;

import java.util.List;
import quire.broker.engine.NodeContext;
import quire.broker.journal.HostedJournal;
import quire.replication.JournalLeader;

/** Times a journal's two followers over the same entry, once a tick at most. */
public final class FollowerLatencyProbe {
    private static final long LONGEST_MICROS = 1_000_000;
    private static final long UNFINISHED = -1;

    private final HostedJournal journal;
    private final JournalLeader leader;
    private final NodeContext node;
    private final long[] micros = new long[2];
    private List<Integer> runners = List.of();
    private boolean due;
    private long end;
    private long startNanos;

    public FollowerLatencyProbe(HostedJournal journal, JournalLeader leader, NodeContext node) {
        this.journal = journal;
        this.leader = leader;
        this.node = node;
    }

    public void tick() {
        due = true;
    }

    /** Called after the leader has sent its news. */
    public void observe() {
        if (!runners.isEmpty()) {
            noteFinishers();
        } else if (due && journal.replica().end() > end) {
            start();
        }
        if (runners.isEmpty()) {
            end = journal.replica().end();
        }
    }

    private void start() {
        due = false;
        List<Integer> followers = node.cluster().topology().inSyncNodes(journal.row()).stream()
                .filter(id -> id != node.self().node())
                .toList();
        if (followers.size() == micros.length) {
            runners = followers;
            end = journal.replica().end();
            startNanos = node.host().elapsedNanos();
            micros[0] = UNFINISHED;
            micros[1] = UNFINISHED;
        }
    }

    private void noteFinishers() {
        long elapsed = Math.min(LONGEST_MICROS, (node.host().elapsedNanos() - startNanos) / 1000);
        for (int i = 0; i < micros.length; i++) {
            if (micros[i] == UNFINISHED && (elapsed == LONGEST_MICROS || leader.hasFlushed(runners.get(i), end))) {
                micros[i] = elapsed;
            }
        }
        if (micros[0] != UNFINISHED && micros[1] != UNFINISHED) {
            node.followerDelays().record(runners.getFirst(), micros[0], runners.getLast(), micros[1]);
            runners = List.of();
        }
    }
}
