package quire.broker.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import quire.broker.AppendResult;
import quire.broker.LedJournal;
import quire.broker.status.Telemetry;
import quire.flow.InFlightWindow;
import quire.flow.WindowTurns;
import quire.flow.WriteWaits.Cause;
import quire.model.Outcome;
import quire.model.metadata.JournalKind;
import quire.storage.Replica;

/** One leader's writes that are appended but not committed, and the part of the node's window that they hold. */
final class InFlightWrites {
    /** Answered once the log is committed up to {@code end}. */
    record Appended(
            ProducedBatch write, JournalKind kind, long end, long baseOffset, boolean isRepeat, long admittedNanos) {}

    private final Replica replica;
    private final JournalKind kind;
    private final LedJournal led;
    private final InFlightWindow window;
    private final LongConsumer commitDelays;
    private final BooleanSupplier isDiskBacklogged;
    private final LongSupplier nanos;
    private final Telemetry telemetry;
    private final ArrayDeque<Appended> appended = new ArrayDeque<>();
    private int appendedCost;

    /** So many of the oldest have given their room in the window back. */
    private int outOfWindow;

    InFlightWrites(
            Replica replica,
            JournalKind kind,
            LedJournal led,
            InFlightWindow window,
            LongConsumer commitDelays,
            BooleanSupplier isDiskBacklogged,
            LongSupplier nanos,
            Telemetry telemetry) {
        this.replica = replica;
        this.kind = kind;
        this.led = led;
        this.window = window;
        this.commitDelays = commitDelays;
        this.isDiskBacklogged = isDiskBacklogged;
        this.nanos = nanos;
        this.telemetry = telemetry;
    }

    boolean hasRoom() {
        return appendedCost < window.journalShare() && !isDiskBacklogged.getAsBoolean();
    }

    /** Only while it has no room. */
    Cause whyNoRoom() {
        return isDiskBacklogged.getAsBoolean() ? Cause.DISK : Cause.JOURNAL_SHARE;
    }

    boolean hasRoomFor(String tenant, WindowTurns.Journal journal) {
        return window.hasRoomFor(tenant, journal);
    }

    boolean hasRoomForLarge(WindowTurns.Journal journal, int cost) {
        return window.hasRoomForLarge(journal, appendedCost + cost);
    }

    boolean isWithinTenantsLimit(ProducedBatch write) {
        return window.hasRoomFor(write.topic().tenant());
    }

    void await(ProducedBatch write, long baseOffset) {
        await(write, baseOffset, false);
    }

    /** It waits like its original, which may not have committed yet. */
    void awaitRepeat(ProducedBatch write, long baseOffset) {
        await(write, baseOffset, true);
    }

    private void await(ProducedBatch write, long baseOffset, boolean isRepeat) {
        window.take(write.topic().tenant(), write.cost());
        appendedCost += write.cost();
        appended.add(new Appended(write, kind, replica.end(), baseOffset, isRepeat, nanos.getAsLong()));
    }

    List<Appended> takeAll() {
        List<Appended> all = new ArrayList<>();
        while (!appended.isEmpty()) {
            all.add(release());
        }
        return all;
    }

    void answerCommitted() {
        if (appended.isEmpty() || appended.getFirst().end() > replica.committedEnd()) {
            return;
        }
        long nowNanos = nanos.getAsLong();
        while (!appended.isEmpty() && appended.getFirst().end() <= replica.committedEnd()) {
            Appended done = release();
            commitDelays.accept(nowNanos - done.admittedNanos());
            long tookNanos = nowNanos - done.write().arrivedNanos();
            telemetry.acknowledged(done.write().topic().tenant(), done.write().batch(), kind, tookNanos);
            if (done.isRepeat()) {
                DuplicateBatches.acknowledge(led, done.write(), done.baseOffset());
            } else {
                long startOffset =
                        replica.state().firstRetainedOffset(done.write().pieceId());
                done.write().done().accept(new AppendResult(Outcome.OK, done.baseOffset(), startOffset));
            }
        }
    }

    /** For a journal that is stuck, whose tenants' other journals must not wait with it. The rest go on waiting. */
    void giveUpOn(Predicate<ProducedBatch> isOverdue, Outcome outcome) {
        for (Appended one : takeAll()) {
            if (isOverdue.test(one.write())) {
                one.write().refuse(outcome, telemetry);
            } else {
                appended.add(one);
            }
        }
        outOfWindow = appended.size();
    }

    private Appended release() {
        Appended first = appended.remove();
        if (outOfWindow > 0) {
            outOfWindow--;
        } else {
            appendedCost -= first.write().cost();
            window.release(first.write().topic().tenant(), first.write().cost());
        }
        return first;
    }
}
