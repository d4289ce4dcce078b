package quire.broker.admission;

import java.util.ArrayDeque;
import java.util.Objects;
import quire.broker.AppendResult;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.broker.Outcome;
import quire.broker.engine.NodeContext;
import quire.broker.journal.HostedJournal;
import quire.broker.scheduling.FairQueue;
import quire.model.Batches;
import quire.model.Entry;
import quire.model.Payload;
import quire.partition.Sequencer;
import quire.replication.JournalLeader;
import quire.storage.Replica;

/** One leadership's writes: waiting their turn, then appended and waiting for their commit. */
public final class WritePath {
    /** Answered once the log is committed up to {@code end}. */
    private record Appended(ProducedBatch write, long end, long baseOffset, long admittedNanos) {}

    private final int epoch;
    private final JournalLeader leader;
    private final HostedJournal journal;
    private final Replica replica;
    private final NodeContext node;
    private final Sequencer sequencer;
    private final FairQueue<ProducedBatch> waiting = new FairQueue<>();
    private final ArrayDeque<Appended> appended = new ArrayDeque<>();
    private int appendedCost;
    private long totalCost;

    public WritePath(JournalLeader leader, HostedJournal journal, NodeContext node) {
        this.epoch = journal.row().epoch();
        this.leader = leader;
        this.journal = journal;
        this.replica = journal.replica();
        this.node = node;
        this.sequencer = new Sequencer(replica.state(), journal.turnedAway());
    }

    /** @param open whether the journal may be appended to now */
    public void submit(ProducedBatch write, boolean open) {
        if (open
                && waiting.isEmpty()
                && hasRoom()
                && node.window().hasRoomFor(write.topic().tenant())) {
            admit(write);
        } else {
            waiting.add(write.topic().tenant(), write, write.cost());
        }
    }

    public boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    public void admitWaiting() {
        ProducedBatch write;
        while (!waiting.isEmpty() && hasRoom() && (write = waiting.poll(node.window()::hasRoomFor)) != null) {
            admit(write);
        }
    }

    private boolean hasRoom() {
        return appendedCost < node.window().journalShare() && !node.store().isBacklogged();
    }

    private void admit(ProducedBatch write) {
        if (node.cluster().catalog().isDeleted(write.topic().number())) {
            journal.refuse(write, Outcome.DELETED);
            return;
        }
        // Repeats are answered even on a full disk or over a quota: they must not be told that they were never
        // appended.
        switch (sequencer.judge(
                write.partitionId(), write.batch(), write.topic().firstNewProducerId())) {
            case Sequencer.Repeat(long baseOffset) -> await(write, baseOffset);
            case Sequencer.OldRepeat(long latestOffset) -> answerFromLog(write, latestOffset);

            case Sequencer.Verdict verdict -> admitNew(write, verdict);
        }
    }

    /** Space comes first: the batches that follow one that was refused for it would otherwise be called out of order. */
    private void admitNew(ProducedBatch write, Sequencer.Verdict verdict) {
        Outcome space = node.spaceAdmission().check(write, journal.id(), leader.headroom());
        if (space != Outcome.OK) {
            journal.refuse(write, space);
        } else if (verdict instanceof Sequencer.Fresh(long baseOffset)) {
            append(write, baseOffset);
        } else if (verdict instanceof Sequencer.Refusal refusal) {
            switch (refusal) {
                case OVERTAKING -> journal.refuse(write, Outcome.UNAVAILABLE);
                case STALE_EPOCH -> journal.refuse(write, Outcome.STALE_PRODUCER_EPOCH);
                case OUT_OF_ORDER -> refuseAsOutOfOrder(write, led());
            }
        }
    }

    /** Some clients can't survive this answer, and the batches in the gap may have gone to a newer leader. */
    private void refuseAsOutOfOrder(ProducedBatch write, LedJournal led) {
        led.confirm()
                .thenAccept(
                        leading -> node.refuse(write, leading ? Outcome.OUT_OF_ORDER_SEQUENCE : Outcome.NOT_LEADER));
    }

    private LedJournal led() {
        return Objects.requireNonNull(journal.leadership()).view();
    }

    /** What it finds is committed, so the answer holds even if this node has stopped leading by then. */
    private void answerFromLog(ProducedBatch write, long latestOffset) {
        LedJournal led = led();
        long startOffset = led.startOffset(write.partitionId());
        DuplicateBatchSearch.Reader reader =
                (offset, bytes) -> led.read(write.topic(), write.partition(), offset, bytes);
        new DuplicateBatchSearch(write.batch(), startOffset, reader)
                .backFrom(latestOffset)
                .whenCompleteAsync(
                        (original, failure) -> {
                            if (failure != null) {
                                node.refuse(write, Outcome.TIMED_OUT);
                            } else if (original.isPresent()) {
                                write.done().accept(new AppendResult(Outcome.OK, original.getAsLong(), startOffset));
                            } else {
                                refuseAsOutOfOrder(write, led);
                            }
                        },
                        node.host().engine());
    }

    private void append(ProducedBatch write, long baseOffset) {
        if (write.expectedOffset() != Broker.ANY_OFFSET && write.expectedOffset() != baseOffset) {
            journal.refuse(write, Outcome.UNEXPECTED_OFFSET);
            return;
        }
        node.spaceAdmission().charge(write, journal.id());
        Batches.stamp(write.batch(), baseOffset, epoch);
        Payload.Batch batch = new Payload.Batch(write.partitionId(), write.batch());
        sequencer.appended(leader.append(batch), batch);
        await(write, baseOffset);
    }

    /** A repeat waits like its original, which may not have committed yet. */
    private void await(ProducedBatch write, long baseOffset) {
        node.window().take(write.topic().tenant(), write.cost());
        appendedCost += write.cost();
        totalCost += write.cost();
        appended.add(new Appended(write, replica.end(), baseOffset, node.host().elapsedNanos()));
    }

    public void onApplied(Entry entry, Payload.Batch batch) {
        sequencer.committed(entry, batch);
    }

    public void answerCommitted() {
        if (appended.isEmpty() || appended.getFirst().end() > replica.committedEnd()) {
            return;
        }
        long nowNanos = node.host().elapsedNanos();
        while (!appended.isEmpty() && appended.getFirst().end() <= replica.committedEnd()) {
            Appended done = release();
            node.window().onCommit(nowNanos - done.admittedNanos());
            node.telemetry().acknowledged(done.write(), nowNanos);
            node.backlogReads().acknowledged(nowNanos - done.write().arrivedNanos());
            done.write()
                    .done()
                    .accept(new AppendResult(
                            Outcome.OK,
                            done.baseOffset(),
                            replica.state().startOffset(done.write().partitionId())));
        }
    }

    /**
     * A journal that is slow but not stuck would otherwise serve only requests whose clients have given up. A tenant's
     * later writes go too, so that none overtakes one that was refused.
     */
    public void refuseOverdue(long limitNanos) {
        if (hasWaiting()) {
            long nowNanos = node.host().elapsedNanos();
            waiting.dropLines(write -> nowNanos - write.arrivedNanos() > limitNanos)
                    .forEach(write -> journal.refuse(write, Outcome.UNAVAILABLE));
        }
    }

    public void refuseAll(Outcome ifAppended, Outcome ifNot) {
        while (!appended.isEmpty()) {
            journal.refuse(release().write(), ifAppended);
        }
        for (ProducedBatch write = waiting.poll(_ -> true); write != null; write = waiting.poll(_ -> true)) {
            journal.refuse(write, ifNot);
        }
    }

    private Appended release() {
        Appended first = appended.remove();
        appendedCost -= first.write().cost();
        node.window().release(first.write().topic().tenant(), first.write().cost());
        return first;
    }

    /** The cost of all that it has admitted. */
    public long totalCost() {
        return totalCost;
    }
}
