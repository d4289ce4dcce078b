package quire.feature.transactions.coordinator;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.coordinator.NextStep.Append;
import quire.feature.transactions.coordinator.NextStep.AppendWithNewId;
import quire.feature.transactions.coordinator.NextStep.Await;
import quire.feature.transactions.coordinator.NextStep.Rule;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.state.CoordinatorEntry;
import quire.feature.transactions.state.CoordinatorEntry.AddPartitions;
import quire.feature.transactions.state.CoordinatorEntry.ReplaceGrant;
import quire.feature.transactions.state.Ending;
import quire.feature.transactions.state.Grant;
import quire.feature.transactions.state.Grant.Cause;
import quire.feature.transactions.state.TransactionRow;

/**
 * Judges each request by its id's committed row, and changes nothing. A request whose entry has committed looks like a repeat of
 * itself, and is granted as one. So a first try and a retry after a lost answer take the same path.
 */
record TransactionRules(TransactionRules.Facts facts) {
    /** What the rules need to know besides the row. */
    interface Facts {
        /** Whether its tenant has been deleted, or the journal has lost entries since it got its producer id. */
        boolean isVoid(TransactionRow row);

        boolean isConfirmed(Ending ending);

        boolean hasRoomForId(String transactionalId);

        boolean hasRoomForPartitions(TransactionRow row, int more);

        long tenantStampOf(String transactionalId);

        int journalEpoch();

        long coordinatesSinceNanos();
    }

    enum Enlistment {
        /** A leader asks, under KIP-890. */
        AT_FIRST_WRITE,
        /** The producer asks, under the older protocol. */
        IN_ADVANCE,
        /** A leader checks that the producer has asked. */
        CHECK
    }

    /** @param requestId is the same each time that this request is judged, and differs from any other's */
    NextStep initProducer(@Nullable TransactionRow row, ProducerSession producer, int timeoutMillis, long requestId) {
        String id = producer.transactionalId();
        if (row == null || facts.isVoid(row)) {
            var first = new Grant(
                    -1, 0, producer.producerId(), producer.epoch(), Cause.INITIALISED, timeoutMillis, requestId, 0, 0);
            return row != null || facts.hasRoomForId(id) ? withNewId(id, row, first) : new Rule(Ruling.OVER_QUOTA);
        }
        Grant grant = row.grant();
        boolean isNew = producer.producerId() < 0;
        if (grant.requestId() == requestId || (grant.follows(producer) && !row.isOpen())) {
            return grant.cause() == Cause.INITIALISED
                    ? onceConfirmed(row, onceUsable(row))
                    : new Append(replace(row, grant.initialisedBy(requestId, timeoutMillis), false));
        }
        if (!isNew && !grant.isHeldBy(producer)) {
            return new Rule(Ruling.FENCED);
        }
        var fence = new Append(replace(row, grant.nextEpoch(!isNew).initialisedBy(requestId, timeoutMillis), false));
        // While a partition is out of reach, retries would otherwise use up the epochs.
        return row.isOpen() ? fence : onceConfirmed(row, fence);
    }

    NextStep enlist(@Nullable TransactionRow row, ProducerSession producer, Enlistment how, List<Long> partitionIds) {
        if (row == null || facts.isVoid(row)) {
            return new Rule(Ruling.UNKNOWN_PRODUCER);
        }
        if (!row.grant().isHeldBy(producer)) {
            return refuse(row.grant(), producer);
        }
        List<Long> missing =
                partitionIds.stream().filter(id -> !row.hasEnlisted(id)).toList();
        if (missing.isEmpty()) {
            // A leader can't tell the batches of one epoch's transactions apart, so it must have ended the last.
            return how == Enlistment.IN_ADVANCE ? onceConfirmed(row, NextStep.GRANT) : NextStep.GRANT;
        }
        if (how == Enlistment.CHECK) {
            return new Rule(Ruling.INVALID_STATE);
        }
        if (!facts.isConfirmed(row.earlier())) {
            return new Await(row.earlier());
        }
        return facts.hasRoomForPartitions(row, missing.size())
                ? new Append(new AddPartitions(producer, row.serial(), missing))
                : new Rule(Ruling.OVER_QUOTA);
    }

    NextStep end(@Nullable TransactionRow row, ProducerSession producer, boolean commits, boolean endsEpoch) {
        if (row == null || facts.isVoid(row)) {
            return new Rule(Ruling.UNKNOWN_PRODUCER);
        }
        Grant grant = row.grant();
        Cause asked = Cause.ofEnd(commits);
        if (!grant.isHeldBy(producer)) {
            return grant.follows(producer) && !row.isOpen()
                    ? repeatEnd(row, asked, endsEpoch)
                    : refuse(grant, producer);
        }
        // An abort ends the epoch even if nothing is open, since a first write may still be on its way.
        if (row.isOpen() || (endsEpoch && !commits)) {
            return new Append(
                    replace(row, (endsEpoch ? grant.nextEpoch(true) : grant.withoutFormer()).because(asked), commits));
        }
        return !endsEpoch && grant.cause() == asked ? NextStep.GRANT : new Rule(Ruling.INVALID_STATE);
    }

    /** For a producer whose epoch has ended. Only under KIP-890 can the answer tell it of the next. */
    private NextStep repeatEnd(TransactionRow row, Cause asked, boolean endsEpoch) {
        return switch (row.grant().cause()) {
            case COMMITTED, ABORTED -> row.grant().cause() == asked ? onceUsable(row) : new Rule(Ruling.INVALID_STATE);
            case TIMED_OUT -> asked == Cause.ABORTED && endsEpoch ? onceUsable(row) : new Rule(Ruling.EPOCH_ENDED);
            case INITIALISED -> new Rule(Ruling.EPOCH_ENDED);
        };
    }

    NextStep describe(@Nullable TransactionRow row) {
        return row == null || facts.isVoid(row) ? new Rule(Ruling.UNKNOWN_PRODUCER) : NextStep.GRANT;
    }

    static CoordinatorEntry timeOut(TransactionRow open) {
        return replace(open, open.grant().nextEpoch(true).because(Cause.TIMED_OUT), false);
    }

    /** {@link Decision#NONE} while the transaction is open, and null if the row doesn't tell of it. */
    static @Nullable Decision recall(@Nullable TransactionRow row, long producerId, long serial) {
        if (row == null) {
            return null;
        }
        if (row.isOpen() && row.grant().producerId() == producerId && row.serial() == serial) {
            return Decision.NONE;
        }
        return Stream.of(row.latest().decision(), row.earlier().decision())
                .filter(decision -> decision.producerId() == producerId && decision.serial() == serial)
                .findFirst()
                .orElse(null);
    }

    private static NextStep refuse(Grant grant, ProducerSession producer) {
        if (grant.follows(producer)) {
            return new Rule(Ruling.EPOCH_ENDED);
        }
        boolean isKnown = producer.producerId() >= 0
                && (producer.producerId() == grant.producerId() || producer.producerId() == grant.formerProducerId());
        return new Rule(isKnown ? Ruling.FENCED : Ruling.UNKNOWN_PRODUCER);
    }

    private NextStep onceConfirmed(TransactionRow row, NextStep then) {
        return Stream.of(row.earlier(), row.latest())
                .filter(ending -> !facts.isConfirmed(ending))
                .findFirst()
                .<NextStep>map(Await::new)
                .orElse(then);
    }

    private NextStep onceUsable(TransactionRow row) {
        return row.grant().isExhausted() ? withNewId(row.transactionalId(), row, row.grant()) : NextStep.GRANT;
    }

    private NextStep withNewId(String id, @Nullable TransactionRow row, Grant grant) {
        long stamp = facts.tenantStampOf(id);
        return new AppendWithNewId(producerId -> {
            Grant next = grant.withProducerId(producerId, stamp, facts.journalEpoch());
            return row == null
                    ? new ReplaceGrant(id, TransactionRow.ABSENT, next, Decision.NONE)
                    : replace(row, next, false);
        });
    }

    /** @param commits what becomes of the open transaction, if there is one */
    private static CoordinatorEntry replace(TransactionRow row, Grant next, boolean commits) {
        Grant held = row.grant();
        int markerEpoch = next.producerId() == held.producerId() ? next.epoch() : held.epoch() + 1;
        return new ReplaceGrant(
                row.transactionalId(),
                row.revision(),
                next,
                row.isOpen() ? new Decision(held.producerId(), markerEpoch, row.serial(), commits) : Decision.NONE);
    }
}
