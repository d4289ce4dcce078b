package quire.broker.write;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import quire.broker.Broker;
import quire.broker.replica.LeaderLog;
import quire.broker.status.Telemetry;
import quire.feature.producers.ProducerEntry;
import quire.feature.producers.Sequencer;
import quire.flow.InFlightWindow;
import quire.flow.WindowTurns;
import quire.flow.WriteWaits.Cause;
import quire.model.FairQueue;
import quire.model.Outcome;
import quire.model.RetryStyle;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Catalog;
import quire.model.metadata.ClusterState;
import quire.spi.JournalPart;

/** One leader's writes: waiting their turn, then appended and waiting for their commit. */
public final class WritePath {

    private final int journalId;
    private final LeaderLog log;
    private final JournalPart parts;
    private final Sequencer sequencer;
    private final ClusterState cluster;
    private final Catalog catalog;
    private final SpaceAdmission spaceAdmission;
    private final WaitForRoom waitForRoom;
    private final InFlightWrites inFlight;
    private final OutOfSequenceWrites outOfSequence;
    private final TransactionalWrites transactional;
    private final Runnable settleSoon;
    private final Telemetry telemetry;
    private final Consumer<Cause> waits;
    private final LongSupplier nanos;
    private final FairQueue<ProducedBatch> waiting = new FairQueue<>();
    private final WindowTurns.Journal inLine = this::wantsRoomFor;
    private final WindowTurns.Journal inLineForLarge = _ -> wantsRoomForLarge();

    /** What last kept a write out while the journal was open and had room. */
    private Cause lastObstacle = Cause.WINDOW;

    WritePath(
            int journalId,
            LeaderLog log,
            JournalPart parts,
            Sequencer sequencer,
            ClusterState cluster,
            SpaceAdmission spaceAdmission,
            WaitForRoom waitForRoom,
            InFlightWrites inFlight,
            OutOfSequenceWrites outOfSequence,
            TransactionalWrites transactional,
            Runnable settleSoon,
            Telemetry telemetry,
            Consumer<Cause> waits,
            LongSupplier nanos) {
        this.journalId = journalId;
        this.log = log;
        this.parts = parts;
        this.sequencer = sequencer;
        this.cluster = cluster;
        this.catalog = cluster.catalog();
        this.spaceAdmission = spaceAdmission;
        this.waitForRoom = waitForRoom;
        this.inFlight = inFlight;
        this.outOfSequence = outOfSequence;
        this.transactional = transactional;
        this.settleSoon = settleSoon;
        this.telemetry = telemetry;
        this.waits = waits;
        this.nanos = nanos;
    }

    public void submit(ProducedBatch write) {
        if (cannotOutwaitJournal(write)) {
            write.refuse(Outcome.UNAVAILABLE, telemetry);
        } else if (write.batch().isTransactional() && log.isOpen() && spaceAdmission.lacksHeapFor(write, journalId)) {
            // Beginning its transaction would open the partition.
            refuseOnceConfirmed(write, () -> Outcome.HEAP_FULL);
        } else if (!write.batch().isTransactional() || !transactional.holdUntilOpen(write, this::submitAgain)) {
            admitOrQueue(write);
        }
    }

    private void admitOrQueue(ProducedBatch write) {
        if (log.isOpen() && waiting.isEmpty() && inFlight.hasRoom() && mayGo(write)) {
            admit(write);
        } else {
            waiting.add(write.topic().tenant(), write.sender(), write, write.cost());
        }
    }

    public boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    private boolean cannotOutwaitJournal(ProducedBatch write) {
        return log.isCutOff() || (log.isStuck() && !write.isPatient());
    }

    private boolean mayGo(ProducedBatch write) {
        if (isHeldBack(write)) {
            lastObstacle = log.leader().holdsBackForFollower(write.batch().length()) ? Cause.REJOIN : Cause.SPACE;
            return false;
        }
        if (inFlight.hasRoomFor(write.topic().tenant(), inLine)
                && (!InFlightWindow.isLarge(write.cost()) || inFlight.hasRoomForLarge(inLineForLarge, write.cost()))) {
            return true;
        }
        lastObstacle = Cause.WINDOW;
        return false;
    }

    private boolean wantsRoomForLarge() {
        return log.isOpen()
                && inFlight.hasRoom()
                && waiting.isAnyNext(next -> InFlightWindow.isLarge(next.cost())
                        && !isHeldBack(next)
                        && inFlight.isWithinTenantsLimit(next));
    }

    private boolean wantsRoomFor(String tenant) {
        return log.isOpen()
                && inFlight.hasRoom()
                && waiting.nextOf(tenant) instanceof ProducedBatch next
                && !isHeldBack(next);
    }

    private boolean isHeldBack(ProducedBatch write) {
        return log.leader().holdsBackForFollower(write.batch().length())
                || waitForRoom.holdsBack(write)
                || spaceAdmission.holdsBack(write, archiveBytes(write));
    }

    private long archiveBytes(ProducedBatch write) {
        return sequencer.archiveBytesIfNewProducer(write.pieceId(), write.batch());
    }

    /** Gives up, in order, the waiting writes of a partition that has been routed away. */
    public List<ProducedBatch> withdraw(String tenant, long partitionId) {
        return waiting.removeIf(tenant, write -> write.route().partitionId() == partitionId);
    }

    /** Returns whether any write got its turn. */
    public boolean admitWaiting() {
        boolean any = false;
        ProducedBatch write;
        while (!waiting.isEmpty() && inFlight.hasRoom() && (write = waiting.pollByNext(this::mayGo)) != null) {
            admit(write);
            any = true;
        }
        return any;
    }

    private void admit(ProducedBatch write) {
        if (catalog.isDeleted(write.topic().number())) {
            write.refuse(Outcome.DELETED, telemetry);
            return;
        }
        if (!catalog.routes().latest(write.route()).equals(write.route()) || !sequencer.isOpen(write.route())) {
            write.refuse(Outcome.NOT_LEADER, telemetry);
            return;
        }
        if (!write.batch().isTransactional()) {
            judge(write);
        } else if (transactional.admit(write) instanceof ProducedBatch admitted) {
            judge(admitted);
        }
    }

    private void judge(ProducedBatch write) {
        // Repeats are answered even on a full disk or over a quota: they must not be told that they were never
        // appended.
        boolean isOldest = outOfSequence.hasGoneBack(write) || write.retry().wentBackInEpoch() == Broker.CANNOT_GO_BACK;
        var sender = new Sequencer.Sender(
                isOldest, write.retry().style(), outOfSequence.isNotInLog(write), outOfSequence.recalled(write));
        switch (sequencer.judge(write.pieceId(), write.batch(), write.topic().firstNewProducerId(), sender)) {
            case Sequencer.Verdict verdict
            when transactional.redoesAbortedWork(write, verdict) ->
                admitNew(write, new Sequencer.Fresh(sequencer.nextOffset(write.pieceId())), sender);
            case Sequencer.Repeat(long baseOffset) -> inFlight.awaitRepeat(write, baseOffset);
            case Sequencer.OldRepeat repeat -> outOfSequence.answerFromLog(write, repeat, this::submitAgain);
            case Sequencer.MayBeForgotten search -> outOfSequence.recall(write, search, this::submitAgain);
            case Sequencer.Refusal refusal
            when refusal == Sequencer.Refusal.DOES_NOT_FOLLOW && outOfSequence.hasGoneBack(write) ->
                admitNew(write, sequencer.judgeGap(write.pieceId(), write.batch(), sender, lossesOf(write)), sender);
            case Sequencer.Verdict verdict -> admitNew(write, verdict, sender);
        }
    }

    private Sequencer.Losses lossesOf(ProducedBatch write) {
        if (cluster.acceptedLosses().offsetFloor() != 0
                && !cluster.acceptedLosses().anyCameAfter(write.topic())) {
            return new Sequencer.Losses(0, false);
        }
        return new Sequencer.Losses(
                Math.max(
                        cluster.topology().journal(journalId).lossEpoch(),
                        cluster.lineage().era().number()),
                write.route().hasMoved() && cluster.hasAcceptedLoss());
    }

    private void submitAgain(ProducedBatch write) {
        submit(write);
        settleSoon.run();
    }

    /** Space comes first: the batches that follow one that was refused for it would otherwise be called out of order. */
    private void admitNew(ProducedBatch write, Sequencer.Verdict verdict, Sequencer.Sender sender) {
        Outcome space = spaceAdmission.check(write, journalId, log.leader());
        if (verdict instanceof Sequencer.Fresh && mayBeStored(write, sender)) {
            refuseOnceConfirmed(write, () -> Outcome.MAY_BE_STORED);
        } else if (space == Outcome.OVER_QUOTA || space == Outcome.SUSPENDED || space == Outcome.HEAP_FULL) {
            spaceAdmission
                    .sync()
                    .thenAccept(isCurrent ->
                            refuseOnceConfirmed(write, () -> isCurrent ? reconsider(write) : Outcome.UNAVAILABLE));
        } else if (space != Outcome.OK) {
            waitForRoom.requestMoveIfCrowdedOut(write);
            write.refuse(space, telemetry);
        } else if (verdict instanceof Sequencer.Fresh(long baseOffset)) {
            append(write, baseOffset, sender);
        } else if (verdict instanceof Sequencer.Refusal refusal) {
            switch (refusal) {
                case STALE_EPOCH -> refuseOnceConfirmed(write, () -> Outcome.STALE_PRODUCER_EPOCH);
                case DOES_NOT_FOLLOW -> outOfSequence.refuse(write);
            }
        }
    }

    private boolean mayBeStored(ProducedBatch write, Sequencer.Sender sender) {
        return sequencer.mayBeStored(
                write.pieceId(),
                write.batch(),
                sender,
                cluster.restoration().firstNewProducerId(),
                transactional.earliestOriginalOf(write));
    }

    /** For a refusal that clients don't retry. A successor may have made room, or stored this very batch. */
    private void refuseOnceConfirmed(ProducedBatch write, Supplier<Outcome> reason) {
        log.confirm().thenAccept(leading -> write.refuse(leading ? reason.get() : Outcome.NOT_LEADER, telemetry));
    }

    /** A batch that now fits is left to be sent again, since later ones have been judged without it. */
    private Outcome reconsider(ProducedBatch write) {
        Outcome space = spaceAdmission.check(write, journalId, log.leader());
        return space == Outcome.OK ? Outcome.UNAVAILABLE : space;
    }

    private void append(ProducedBatch write, long baseOffset, Sequencer.Sender sender) {
        if (write.expectedOffset() != Broker.ANY_OFFSET && write.expectedOffset() != baseOffset) {
            write.refuse(Outcome.UNEXPECTED_OFFSET, telemetry);
            return;
        }
        if (transactional.conflictsWithOpenTransaction(write)) {
            write.refuse(Outcome.INVALID_TRANSACTION_STATE, telemetry);
            return;
        }
        transactional.closeIfLate(write);
        if (!write.isInOrder()) {
            write.refuse(Outcome.UNAVAILABLE, telemetry);
            return;
        }
        parts.beforeBatch(write.topic(), write.pieceId(), log);
        ProducedBatch charged = spaceAdmission.charge(write, journalId, archiveBytes(write));
        if (sequencer.restorationFor(write.pieceId(), write.batch(), sender, log.isArchiving())
                instanceof ProducerEntry.RestoreProducer restored) {
            sequencer.appended(log.leader().append(restored), restored);
        }
        long fingerprint = sender.style().fingerprint();
        if (fingerprint != RetryStyle.NO_FINGERPRINT && write.batch().producerId() >= 0) {
            log.leader().append(new ProducerEntry.NextFingerprint(fingerprint));
        }
        write.batch().stamp(baseOffset, write.route().clientEpoch(log.epoch()));
        Payload.Batch batch = new Payload.Batch(write.pieceId(), write.batch());
        sequencer.appended(log.leader().append(batch), batch, fingerprint);
        outOfSequence.onAppended(write);
        inFlight.await(charged, baseOffset);
    }

    public void onApplied(Entry entry, Payload.Batch batch) {
        sequencer.committed(entry, batch);
    }

    public void answerCommitted() {
        inFlight.answerCommitted();
    }

    public void tick() {
        spaceAdmission.observe(log.headroom());
        if (waitForRoom.review()) {
            waiting.forEach(waitForRoom::requestMoveIfCrowdedOut);
        }
        long nowNanos = nanos.getAsLong();
        Predicate<ProducedBatch> isOverdue = write -> cannotOutwaitJournal(write) || write.hasTimedOut(nowNanos);
        if (log.isStuck()) {
            inFlight.giveUpOn(ProducedBatch.andThoseBehind(isOverdue), Outcome.TIMED_OUT);
            outOfSequence.refuseAll(Outcome.TIMED_OUT);
            transactional.refuseAll(Outcome.UNAVAILABLE);
        }
        if (hasWaiting()) {
            waits.accept(!log.isOpen() ? Cause.CLOSED : inFlight.hasRoom() ? lastObstacle : inFlight.whyNoRoom());
            waiting.removeIf(ProducedBatch.andThoseBehind(isOverdue.or(ProducedBatch::isAbandoned)))
                    .forEach(write -> write.refuse(Outcome.UNAVAILABLE, telemetry));
        }
        outOfSequence.tick();
    }

    public void leaveTo(UndecidedWrites heir) {
        inFlight.answerCommitted();
        inFlight.takeAll().forEach(appended -> heir.addAppended(appended, log.epoch()));
        waiting.removeIf(_ -> true).forEach(heir::addBehind);
    }

    public void refuseAll(Outcome outcome) {
        inFlight.giveUpOn(_ -> true, outcome);
        outOfSequence.refuseAll(outcome);
        transactional.refuseAll(outcome);
        waiting.removeIf(_ -> true).forEach(write -> write.refuse(outcome, telemetry));
    }
}
