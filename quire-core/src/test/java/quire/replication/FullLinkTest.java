package quire.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.flow.BackgroundBudget;
import quire.flow.RejoinPace;
import quire.model.Headroom;
import quire.model.Message;
import quire.model.Ticks;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.JournalLog;
import quire.model.entry.Payload;
import quire.model.metadata.Address;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.protocol.ReplicationMessage;

/** A journal that is written as fast as its links can carry, with a third replica that has fallen behind. */
class FullLinkTest {
    private static final Member LEADER = new Member(0, 1, 1);
    private static final Member IN_SYNC = new Member(1, 1, 1);
    private static final Member BEHIND = new Member(2, 1, 1);
    private static final Payload BATCH = new Payload.Batch(1, new BatchBytes(new byte[2 << 20]));
    private static final int BATCHES_A_TICK = 2;

    private final MemoryLog log = new MemoryLog();
    private final long[] sentEnd = new long[3];
    private final long[] flushedEnd = new long[3];
    private final List<JournalRequest> requests = new ArrayList<>();
    private final List<Integer> fullLinks = new ArrayList<>();
    private long nowNanos;
    private final BackgroundBudget budget = new BackgroundBudget(() -> nowNanos);
    private final JournalLeader leader = lead();

    @Test
    void commitsWaitAMomentForAFollowerThatStaysCloseBehind() {
        run(3, 0);

        run(4 * Ticks.PER_SECOND, BATCHES_A_TICK);
        assertThat(requests).isEmpty();

        run(2 * Ticks.PER_SECOND, BATCHES_A_TICK);
        assertThat(requests).contains(new JournalRequest.ProposeInSync(0, 1, List.of(LEADER, IN_SYNC, BEHIND)));
    }

    @Test
    void commitsNeverWaitForOneThatIsFarBehind() {
        run(10, 0);
        long before = log.committedEnd();

        run(200, BATCHES_A_TICK);

        assertThat(requests).isEmpty();
        assertThat(log.committedEnd()).isEqualTo(before + 200 * BATCHES_A_TICK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowerThatLagsOnAFullLinkIsDroppedUnlessTheOtherLinkIsFullToo(boolean areBothFull) {
        run(2 * Ticks.PER_SECOND, BATCHES_A_TICK);
        assertThat(requests).contains(new JournalRequest.ProposeInSync(0, 1, List.of(LEADER, IN_SYNC, BEHIND)));
        fullLinks.addAll(areBothFull ? List.of(IN_SYNC.node(), BEHIND.node()) : List.of(BEHIND.node()));

        run(5 * Ticks.PER_SECOND, 0);

        assertThat(requests.contains(new JournalRequest.ProposeInSync(0, 1, List.of(LEADER, IN_SYNC))))
                .isEqualTo(!areBothFull);
    }

    @Test
    void whileQuietWritesAreLateAFollowerIsFedLittleOverTwiceWhatIsWrittenAndSoJoins() {
        run(100, 0);

        int ticks = 0;
        for (; requests.isEmpty() && ticks < 1000; ticks++) {
            budget.onQuietCommit(1_000_000);
            budget.onQuietCommit(90_000_000);
            for (int roundTrip = 0; roundTrip < 20; roundTrip++) {
                leader.sendNews();
                carry(BEHIND, BATCHES_A_TICK);
            }
            run(1, BATCHES_A_TICK);
        }

        // It lacked ten seconds of writes, and gains a little more than a second in each.
        assertThat(ticks).isBetween(6 * Ticks.PER_SECOND, 10 * Ticks.PER_SECOND);
    }

    private void run(int ticks, int batchesToTheThird) {
        for (int tick = 0; tick < ticks; tick++) {
            while (log.end() - log.committedEnd() < BATCHES_A_TICK) {
                leader.append(BATCH);
            }
            leader.sendNews();
            carry(IN_SYNC, BATCHES_A_TICK);
            carry(BEHIND, batchesToTheThird);
            leader.tick();
            nowNanos += Ticks.MILLIS * 1_000_000L;
            budget.tick();
        }
    }

    private void carry(Member follower, int batches) {
        int node = follower.node();
        flushedEnd[node] = Math.min(sentEnd[node], flushedEnd[node] + batches);
        leader.onMessage(follower, new ReplicationMessage.Ack(0, 1, flushedEnd[node], 0, 0, Headroom.AMPLE, 0));
    }

    private JournalLeader lead() {
        var row = new JournalRow(
                0, 1, 1, 0, List.of(0, 1, 2), List.of(LEADER, IN_SYNC), JournalRow.NOBODY, 0, JournalKind.QUIET);
        var nodes = new TreeMap<Integer, NodeInfo>();
        for (Member member : List.of(LEADER, IN_SYNC, BEHIND)) {
            nodes.put(
                    member.node(),
                    new NodeInfo(member, new Address("host", 1), "", NodeInfo.Liveness.LIVE, NodeInfo.Duty.NORMAL));
        }
        var elected = new JournalLeader(
                row, new Topology(nodes, List.of(row)), log, new JournalClock(() -> 0, 0), new Recorder());
        for (Member follower : List.of(IN_SYNC, BEHIND)) {
            elected.onMessage(follower, new ReplicationMessage.LogShape(0, 1, 0, 0, List.of()));
        }
        return elected;
    }

    private final class Recorder implements ReplicationContext {
        @Override
        public void send(int node, Message message) {
            if (message instanceof ReplicationMessage.Append append) {
                sentEnd[node] = append.position() + append.entries().size();
            }
        }

        @Override
        public void ask(JournalRequest request) {
            if (!(request instanceof JournalRequest.ReportFloor)) {
                requests.add(request);
            }
        }

        @Override
        public boolean isLinkFull(int node) {
            return fullLinks.contains(node);
        }

        @Override
        public RejoinPace rejoinPaceOf(int follower) {
            return new RejoinPace();
        }

        @Override
        public BackgroundBudget background() {
            return budget;
        }

        @Override
        public Member self() {
            return LEADER;
        }

        @Override
        public long lastBytes() {
            return 0;
        }

        @Override
        public long headroom() {
            return Headroom.AMPLE;
        }

        @Override
        public boolean hearsController() {
            return true;
        }
    }

    /** A leader's log, on a disk that flushes at once. */
    private static final class MemoryLog implements JournalLog {
        private final List<Entry> entries = new ArrayList<>();
        private long committedEnd;

        @Override
        public long start() {
            return 0;
        }

        @Override
        public long committedEnd() {
            return committedEnd;
        }

        @Override
        public long flushedEnd() {
            return end();
        }

        @Override
        public long end() {
            return entries.size();
        }

        @Override
        public int epochBefore(long position) {
            return position == 0 ? 0 : entry(position - 1).epoch();
        }

        @Override
        public Entry entry(long position) {
            return entries.get((int) position);
        }

        @Override
        public void append(Entry entry) {
            entries.add(entry);
        }

        @Override
        public void truncate(long newEnd) {
            throw new AssertionError("a leader never truncates");
        }

        @Override
        public void commit(long newCommittedEnd) {
            committedEnd = newCommittedEnd;
        }
    }
}
