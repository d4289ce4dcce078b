package quire.broker.write;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.ProducerConnection;
import quire.broker.RetryContext;
import quire.broker.status.Telemetry;
import quire.feature.producers.Sequencer;
import quire.feature.transactions.partition.OpenTransaction;
import quire.feature.transactions.partition.TransactionGate;
import quire.feature.transactions.protocol.ProducerSession;
import quire.model.Outcome;

/** Sees that a transactional batch is stored only within an open transaction of its producer's, and acknowledged only if it is. */
final class TransactionalWrites {
    private final TransactionGate gate;
    private final Sequencer sequencer;
    private final Telemetry telemetry;

    TransactionalWrites(TransactionGate gate, Sequencer sequencer, Telemetry telemetry) {
        this.gate = gate;
        this.sequencer = sequencer;
        this.telemetry = telemetry;
    }

    /** Returns false if the write's transaction is open in its partition already. Otherwise it has taken the write over. */
    boolean holdUntilOpen(ProducedBatch write, Consumer<ProducedBatch> submitAgain) {
        TransactionGate.Applicant applicant = applicantOf(write);
        if (olderClientsConnection(write) instanceof ProducerConnection connection) {
            gate.noteWrite(write.route().partitionId(), applicant.producer(), connection.openedNanos());
        }
        if (gate.openFor(write.pieceId(), applicant.producer()) != null && !gate.isHolding(applicant, write.route())) {
            return false;
        }
        gate.hold(applicant, write.route(), new TransactionGate.HeldWrite() {
            @Override
            public void resume() {
                submitAgain.accept(write);
            }

            @Override
            public void refuse(Outcome outcome) {
                write.refuse(outcome, telemetry);
            }
        });
        return true;
    }

    /** It is the write's turn. Returns the write that is to be judged in its place, or null if it has been refused. */
    @Nullable
    ProducedBatch admit(ProducedBatch write) {
        if (!(openFor(write) instanceof OpenTransaction open)) {
            // The transaction ended while the write waited. The retry will be told why by the coordinator.
            write.refuse(Outcome.UNAVAILABLE, telemetry);
            return null;
        }
        // A repeat of a batch from an earlier transaction isn't part of this one, and that one may have been aborted.
        return write.answeredTo(result -> write.done()
                .accept(
                        result.outcome() == Outcome.OK && result.baseOffset() < open.firstOffset()
                                ? AppendResult.refused(Outcome.INVALID_TRANSACTION_STATE)
                                        .afterSearching(result.searchedBytes())
                                : result));
    }

    /** A client that has taken a stored batch's sequence back, and aborted, sends the same again in its next transaction. That is no retry. */
    boolean redoesAbortedWork(ProducedBatch write, Sequencer.Verdict verdict) {
        return write.batch().isTransactional()
                && write.retry().style().reusesSequences()
                && verdict instanceof Sequencer.Repeat(long baseOffset)
                && gate.wasAborted(write.pieceId(), write.batch().producerId(), baseOffset);
    }

    /** For any new batch. If it may belong to an aborted transaction, its connection must close. A client that still wants it sends it again. */
    void closeIfLate(ProducedBatch write) {
        if (olderClientsConnection(write) instanceof ProducerConnection connection
                && gate.mayBeLate(
                        write.route().partitionId(), applicantOf(write).producer(), connection.openedNanos())) {
            connection.close();
        }
    }

    private static @Nullable ProducerConnection olderClientsConnection(ProducedBatch write) {
        return write.batch().isTransactional()
                        && write.retry().transaction() instanceof RetryContext.Transaction transaction
                        && !transaction.addsPartitions()
                ? write.retry().answeredOn()
                : null;
    }

    /** For any new batch. As in Kafka, a producer can't write outside a transaction that it has open in the partition. */
    boolean conflictsWithOpenTransaction(ProducedBatch write) {
        long producerId = write.batch().producerId();
        return write.batch().isTransactional()
                ? reusesSequence(write)
                : producerId >= 0 && gate.hasOpen(write.pieceId(), producerId);
    }

    /** A client that reuses sequences thinks that the earlier batch wasn't stored, so it must not commit both. */
    private boolean reusesSequence(ProducedBatch write) {
        return openFor(write) instanceof OpenTransaction open
                && sequencer.goesBackSince(open.firstOffset(), write.pieceId(), write.batch());
    }

    /** The first offset at which the batch's original could lie, if it were a retry. */
    long earliestOriginalOf(ProducedBatch write) {
        return write.batch().isTransactional() && openFor(write) instanceof OpenTransaction open
                ? open.firstOffset()
                : 0;
    }

    void refuseAll(Outcome outcome) {
        gate.refuseAll(outcome);
    }

    private @Nullable OpenTransaction openFor(ProducedBatch write) {
        return gate.openFor(write.pieceId(), applicantOf(write).producer());
    }

    private static TransactionGate.Applicant applicantOf(ProducedBatch write) {
        RetryContext.Transaction transaction =
                Objects.requireNonNull(write.retry().transaction());
        return new TransactionGate.Applicant(
                write.topic().tenant(),
                new ProducerSession(
                        transaction.id(),
                        write.batch().producerId(),
                        write.batch().producerEpoch()),
                transaction.addsPartitions());
    }
}
