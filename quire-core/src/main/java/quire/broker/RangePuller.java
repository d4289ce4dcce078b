package quire.broker;

import java.util.LinkedHashSet;
import java.util.List;
import quire.broker.CopyMessage.SomeBatches;
import quire.broker.CopyMessage.WantBatches;
import quire.model.OffsetRange;
import quire.model.Ticks;

/** Fetches ranges of offsets from the journal's other replicas into this one, turning to another when one can't help. */
final class RangePuller {
    private static final int RANGES_PER_REQUEST = 256;
    private static final int PATIENCE_TICKS = 2 * Ticks.PER_SECOND;

    private final HostedJournal journal;
    private final NodeContext node;
    private final LinkedHashSet<OffsetRange> wanted = new LinkedHashSet<>();
    private List<OffsetRange> asked = List.of();
    private long requestId;
    private long position;
    private int waitedTicks;
    private int sourceChoice;

    RangePuller(HostedJournal journal, NodeContext node) {
        this.journal = journal;
        this.node = node;
    }

    /** @param existAtPosition a position of the journal at which the ranges had been written */
    void want(List<OffsetRange> ranges, long existAtPosition) {
        wanted.addAll(ranges);
        position = Math.max(position, existAtPosition);
    }

    boolean isDone() {
        return wanted.isEmpty();
    }

    /** Asks for more, unless a request is out or the disk can't take it. */
    void pull() {
        List<Integer> sources = journal.otherRunningReplicas();
        if (!asked.isEmpty()
                || wanted.isEmpty()
                || sources.isEmpty()
                || node.isDiskFull()
                || node.store().isBacklogged()) {
            return;
        }
        asked = wanted.stream().limit(RANGES_PER_REQUEST).toList();
        requestId = node.nextRequestId();
        waitedTicks = 0;
        node.send(
                sources.get(sourceChoice % sources.size()),
                new WantBatches(journal.id(), journal.row().lossEpoch(), requestId, position, asked));
    }

    /** Returns the bytes stored, or -1 if the answer wasn't awaited or was no help. */
    int onBatches(SomeBatches answer) {
        if (asked.isEmpty() || answer.id() != requestId) {
            return -1;
        }
        boolean helped = !answer.remaining().equals(asked);
        journal.replica().storeCopies(answer.batches());
        asked.forEach(wanted::remove);
        asked = List.of();
        if (!helped) {
            wanted.addAll(answer.remaining());
            sourceChoice++;
            return -1;
        }
        answer.remaining().reversed().forEach(wanted::addFirst);
        int bytes = answer.batches().stream()
                .mapToInt(batch -> batch.bytes().length)
                .sum();
        node.telemetry().copiedBytes += bytes;
        return bytes;
    }

    void tick() {
        if (!asked.isEmpty() && ++waitedTicks > PATIENCE_TICKS) {
            asked = List.of();
            sourceChoice++;
        }
    }
}
