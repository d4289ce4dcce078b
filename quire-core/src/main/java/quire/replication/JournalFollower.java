package quire.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import quire.model.entry.Entry;
import quire.model.entry.JournalLog;
import quire.model.metadata.JournalRow;
import quire.protocol.ReplicationMessage.Ack;
import quire.protocol.ReplicationMessage.Append;
import quire.protocol.ReplicationMessage.LogShape;
import quire.protocol.ReplicationMessage.Run;

/** Follows one leader for one epoch. The caller passes on only that leader's messages of that epoch. */
public final class JournalFollower {
    private final int journal;
    private final int epoch;
    private final int leader;
    private final JournalLog log;
    private final JournalClock clock;
    private final ReplicationContext node;

    /** Entries before this are known to be the leader's. Later ones may be left over from another epoch. */
    private long matchedEnd;

    private long acknowledgedEnd;
    private long round;
    private long leaderMillis = Long.MIN_VALUE;
    private boolean gapReported;

    public JournalFollower(JournalRow row, JournalLog log, JournalClock clock, ReplicationContext node) {
        this.journal = row.id();
        this.epoch = row.epoch();
        this.leader = row.leader();
        this.log = log;
        this.clock = clock;
        this.node = node;
    }

    /** Tells the leader where to go on from. */
    public void describeLog() {
        List<Run> runs = new ArrayList<>();
        for (long end = log.committedEnd() + 1; end <= log.end(); end++) {
            if (end == log.end() || log.epochBefore(end + 1) != log.epochBefore(end)) {
                runs.add(new Run(log.epochBefore(end), end));
            }
        }
        int committedEpoch = log.epochBefore(log.committedEnd());
        List<Long> epochIds = Stream.concat(
                        Stream.of(committedEpoch), runs.stream().map(Run::epoch))
                .map(log::epochId)
                .toList();
        node.send(leader, new LogShape(journal, epoch, log.committedEnd(), committedEpoch, runs, epochIds));
    }

    /** Whether the leader's entries before a position are already here. */
    public boolean hasReached(long position) {
        return Math.max(matchedEnd, log.committedEnd()) >= position;
    }

    public void onAppend(Append append) {
        if (append.timeMillis() > leaderMillis) {
            leaderMillis = append.timeMillis();
            clock.set(leaderMillis);
        }
        if (!holds(log, append.position(), append.epochBefore())) {
            // A lost message leaves a gap before all that were sent after it. One report is enough, until asked again.
            if (!gapReported || append.entries().isEmpty()) {
                gapReported = true;
                describeLog();
            }
            return;
        }
        gapReported = false;
        append.entries().forEach(this::accept);
        matchedEnd = Math.max(matchedEnd, append.position() + append.entries().size());
        long committedEnd = Math.min(append.committedEnd(), matchedEnd);
        if (committedEnd > log.committedEnd()) {
            log.commit(committedEnd);
        }
        boolean newRound = append.round() > round;
        round = Math.max(round, append.round());
        if (newRound || append.entries().isEmpty()) {
            acknowledge();
        } else {
            onFlushed();
        }
    }

    /** Whether a log agrees, before a position, with one whose last entry there has this epoch. */
    public static boolean holds(JournalLog log, long end, int epochBefore) {
        return end <= log.committedEnd() || (end <= log.end() && log.epochBefore(end) == epochBefore);
    }

    private void accept(Entry entry) {
        if (holds(log, entry.position() + 1, entry.epoch())) {
            return;
        }
        // Only a differing epoch justifies truncation. What we believe to be committed may lag what is.
        if (entry.position() < log.end()) {
            log.truncate(entry.position());
        }
        log.append(entry);
    }

    public void onFlushed() {
        if (flushedEnd() > acknowledgedEnd) {
            acknowledge();
        }
    }

    private void acknowledge() {
        acknowledgedEnd = flushedEnd();
        node.send(
                leader,
                new Ack(journal, epoch, acknowledgedEnd, log.committedEnd(), round, node.headroom(), node.lastBytes()));
    }

    private long flushedEnd() {
        return Math.min(log.flushedEnd(), matchedEnd);
    }
}
