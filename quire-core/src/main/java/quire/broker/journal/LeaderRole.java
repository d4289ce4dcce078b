package quire.broker.journal;

import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.broker.load.JournalLoadMeter;
import quire.broker.replica.LeaderLog;
import quire.broker.replica.LocalJournal;
import quire.broker.scheduling.SendScheduler.Backlog;
import quire.broker.status.ByteRateMeter;
import quire.broker.status.FollowerLatencyProbe;
import quire.broker.status.TakeoverTimer;
import quire.broker.write.ProducedBatch;
import quire.broker.write.UndecidedWrites;
import quire.broker.write.WritePath;
import quire.flow.InFlightWindow;
import quire.model.Outcome;
import quire.model.PieceIds;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.protocol.NodeReport;
import quire.replication.JournalLeader;

/** This node's time as one journal's leader, from its election to the end of that epoch. */
public final class LeaderRole {
    private final LocalJournal journal;
    private final LeaderLog log;
    private final LedJournal view;
    private final WritePath writes;
    private final FollowerLatencyProbe probe;
    private final JournalLoadMeter meter;
    private final TakeoverTimer takeover;
    private final LeadershipCheck check;
    private final LedJournals led;
    private final Broker.Listener listeners;
    private final ByteRateMeter committed = new ByteRateMeter();
    private boolean published;

    public LeaderRole(
            LocalJournal journal,
            LeaderLog log,
            LedJournal view,
            WritePath writes,
            FollowerLatencyProbe probe,
            JournalLoadMeter meter,
            TakeoverTimer takeover,
            LeadershipCheck check,
            LedJournals led,
            Broker.Listener listeners) {
        this.journal = journal;
        this.log = log;
        this.view = view;
        this.writes = writes;
        this.probe = probe;
        this.meter = meter;
        this.takeover = takeover;
        this.check = check;
        this.led = led;
        this.listeners = listeners;
    }

    public LeaderLog log() {
        return log;
    }

    public JournalLeader leader() {
        return log.leader();
    }

    /** Whether it may have been deposed unawares. It then serves nobody, but stays ready to go on in the same epoch. */
    boolean hasStoodDown() {
        return check.hasFailed();
    }

    public void submit(ProducedBatch write) {
        writes.submit(write);
    }

    List<ProducedBatch> withdraw(String tenant, long partitionId) {
        return writes.withdraw(tenant, partitionId);
    }

    void leaveWritesTo(UndecidedWrites heir) {
        writes.leaveTo(heir);
    }

    void onApplied(Entry entry) {
        log.proofs().onCommitted(entry.position());
        if (log.isServing()
                && entry.payload() instanceof Payload.Batch batch
                && !PieceIds.isAnnex(batch.partitionId())) {
            writes.onApplied(entry, batch);
            committed.add(batch.bytes().length());
            meter.written(batch.partitionId(), InFlightWindow.costOf(batch.bytes()));
            listeners.committed(PieceIds.partitionOf(batch.partitionId()));
        } else if (entry.payload() instanceof Payload.ContinuePieces(var handoffs)) {
            handoffs.forEach(handoff -> meter.arrived(handoff.route().pieceId()));
        }
    }

    /** Acts on whatever has happened since the last call: answers what is done, admits what fits, sends the news. */
    public Backlog settle() {
        if (log.startServing()) {
            takeover.onServing();
        }
        publish(log.isServing() && !hasStoodDown());
        log.noteProgress();
        writes.answerCommitted();
        boolean hasAdmitted = log.isOpen() && writes.admitWaiting();
        if (hasAdmitted) {
            // A repeat may have found its original committed already.
            writes.answerCommitted();
        }
        log.answerWaiters();
        log.sendNews();
        probe.observe();
        log.resignIfDrained();
        if (!writes.hasWaiting()) {
            return Backlog.NONE;
        }
        return hasAdmitted ? Backlog.SHORTENED : Backlog.UNTOUCHED;
    }

    public void tick() {
        log.tick(writes.hasWaiting());
        probe.tick();
        check.tick();
        writes.tick();
        committed.tick();
        meter.tick();
    }

    long committedBytesPerSecond() {
        return committed.bytesPerSecond();
    }

    /** Null until it has measured for a while. */
    public NodeReport.@Nullable Load load() {
        return meter.load() instanceof NodeReport.Load load
                ? load.withBytesPerSecond(committed.bytesPerSecond())
                : null;
    }

    /** See {@link JournalLoadMeter#forEachWatched}. */
    public void forEachBusyPiece(LongLongBiConsumer action) {
        meter.forEachWatched(action);
    }

    public void end() {
        writes.answerCommitted();
        log.end();
        // Writers first: telling the consumers of hundreds of partitions keeps the front end busy for a while.
        writes.refuseAll(Outcome.NOT_LEADER);
        log.refuseWaiters(Outcome.NOT_LEADER);
        log.stopServing();
        publish(false);
    }

    private void publish(boolean serves) {
        if (published != serves) {
            published = serves;
            led.publish(journal.id(), serves ? view : null);
        }
    }
}
