package quire.broker.catchup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.broker.link.NodeMessenger;
import quire.broker.replica.LocalJournal;
import quire.broker.status.Telemetry;
import quire.model.Headroom;
import quire.model.OffsetRange;
import quire.model.Ticks;
import quire.model.entry.CommittedBatch;
import quire.protocol.CopyMessage.SomeBatches;
import quire.protocol.CopyMessage.WantBatches;

/** Fetches ranges of offsets from the journal's other replicas into this one, turning to another when one can't help. */
public final class RangePuller {
    private static final int RANGES_PER_REQUEST = 256;
    private static final int PATIENCE_TICKS = 2 * Ticks.PER_SECOND;

    private static final int MOST_OVERDUE = 64;

    private record Overdue(WantBatches request, int source) {}

    private final LocalJournal journal;
    private final NodeMessenger messenger;
    private final BooleanSupplier isDiskBacklogged;
    private final Telemetry telemetry;
    private final LinkedHashSet<OffsetRange> wanted = new LinkedHashSet<>();

    /** Requests since the last useful answer. A source may be slow rather than gone, so their answers still count. */
    private final ArrayDeque<Overdue> overdue = new ArrayDeque<>();

    /** The nodes that were no help, the latest last. By name, since the order of sources changes with the leader. */
    private final List<Integer> passedOver = new ArrayList<>();

    private @Nullable WantBatches asked;
    private long position;
    private int waitedTicks;
    private int source;
    private long reserveBytes;

    public RangePuller(
            LocalJournal journal, NodeMessenger messenger, BooleanSupplier isDiskBacklogged, Telemetry telemetry) {
        this.journal = journal;
        this.messenger = messenger;
        this.isDiskBacklogged = isDiskBacklogged;
        this.telemetry = telemetry;
    }

    /** @param existAtPosition a position of the journal at which the ranges had been written */
    void want(List<OffsetRange> ranges, long existAtPosition) {
        wanted.addAll(ranges);
        position = Math.max(position, existAtPosition);
    }

    /** Lets it fetch about so much more even if the disk is full. */
    void allowFromReserve(long bytes) {
        reserveBytes = bytes;
    }

    List<OffsetRange> wanted() {
        return List.copyOf(wanted);
    }

    boolean isDone() {
        return wanted.isEmpty();
    }

    /** Whether it lacks something, has no request out, and has someone to ask and a disk to take it. */
    private boolean mayPull() {
        return asked == null
                && !wanted.isEmpty()
                && (!messenger.isDiskFull() || (reserveBytes > 0 && messenger.headroom() != Headroom.EXHAUSTED))
                && !isDiskBacklogged.getAsBoolean()
                && !journal.replicaSet().copySources().isEmpty();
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
        source = Collections.min(journal.replicaSet().copySources(), Comparator.comparingInt(passedOver::indexOf));
        List<OffsetRange> ranges = wanted.stream().limit(RANGES_PER_REQUEST).toList();
        asked = new WantBatches(
                journal.id(),
                journal.row().lossEpoch(),
                messenger.calls().nextId(),
                grant.getAsInt(),
                position,
                ranges);
        waitedTicks = 0;
        messenger.send(source, asked);
    }

    /** Returns the bytes stored, or -1 if the answer wasn't awaited or was no help. */
    public int onBatches(SomeBatches answer) {
        return onBatches(answer, _ -> true);
    }

    /** Stores only the batches that are still needed. */
    int onBatches(SomeBatches answer, Predicate<CommittedBatch> isNeeded) {
        awaitAgainIfOverdue(answer);
        WantBatches request = asked;
        if (request == null || !request.isAnsweredBy(answer)) {
            return -1;
        }
        journal.replica().storeCopies(answer.batches().stream().filter(isNeeded).toList());
        request.ranges().forEach(wanted::remove);
        asked = request.after(answer);
        waitedTicks = 0;
        if (answer.remaining().equals(request.ranges())) {
            wanted.addAll(answer.remaining());
            passOver();
            return -1;
        }
        overdue.clear();
        answer.remaining().reversed().forEach(wanted::addFirst);
        int bytes = CopySource.bytesOf(answer);
        telemetry.copiedBytes += bytes;
        reserveBytes -= bytes;
        return bytes;
    }

    private void awaitAgainIfOverdue(SomeBatches answer) {
        for (Overdue late : overdue) {
            if (late.request().isAnsweredBy(answer)
                    && !answer.remaining().equals(late.request().ranges())) {
                asked = late.request();
                source = late.source();
                passedOver.remove((Integer) source);
            }
        }
    }

    private void passOver() {
        passedOver.remove((Integer) source);
        passedOver.add(source);
    }

    public void tick() {
        if (asked != null && ++waitedTicks > PATIENCE_TICKS) {
            overdue.add(new Overdue(asked, source));
            if (overdue.size() > MOST_OVERDUE) {
                overdue.remove();
            }
            asked = null;
            passOver();
        }
    }
}
