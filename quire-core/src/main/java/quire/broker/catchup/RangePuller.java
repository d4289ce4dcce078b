package quire.broker.catchup;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import quire.broker.engine.NodeContext;
import quire.broker.journal.HostedJournal;
import quire.model.OffsetRange;
import quire.model.Ticks;
import quire.protocol.CopyMessage.SomeBatches;
import quire.protocol.CopyMessage.WantBatches;

/** Fetches ranges of offsets from the journal's other replicas into this one, turning to another when one can't help. */
final class RangePuller {
    private static final int RANGES_PER_REQUEST = 256;
    private static final int PATIENCE_TICKS = 2 * Ticks.PER_SECOND;

    private final HostedJournal journal;
    private final NodeContext node;
    private final LinkedHashSet<OffsetRange> wanted = new LinkedHashSet<>();
    private @Nullable WantBatches asked;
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

    /** Whether it lacks something, has no request out, and has someone to ask and a disk to take it. */
    private boolean mayPull() {
        return asked == null
                && !wanted.isEmpty()
                && !node.isDiskFull()
                && !node.store().isBacklogged()
                && !journal.peers().copySources().isEmpty();
    }

    /**
     * Asks for more, if it may.
     *
     * @param grant gives the number of replies to ask for; called only if a request goes out
     */
    void pull(IntSupplier grant) {
        if (!mayPull()) {
            return;
        }
        List<Integer> sources = journal.peers().copySources();
        List<OffsetRange> ranges = wanted.stream().limit(RANGES_PER_REQUEST).toList();
        asked = new WantBatches(
                journal.id(), journal.row().lossEpoch(), node.nextRequestId(), grant.getAsInt(), position, ranges);
        waitedTicks = 0;
        node.send(sources.get(sourceChoice % sources.size()), asked);
    }

    /** Returns the bytes stored, or -1 if the answer wasn't awaited or was no help. */
    int onBatches(SomeBatches answer) {
        WantBatches request = asked;
        if (request == null || !request.isAnsweredBy(answer)) {
            return -1;
        }
        journal.replica().storeCopies(answer.batches());
        request.ranges().forEach(wanted::remove);
        asked = request.after(answer);
        waitedTicks = 0;
        if (answer.remaining().equals(request.ranges())) {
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
        if (asked != null && ++waitedTicks > PATIENCE_TICKS) {
            asked = null;
            sourceChoice++;
        }
    }
}
