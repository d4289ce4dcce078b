package quire.feature.transactions.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.state.CoordinatorEntry;
import quire.feature.transactions.state.Ending;
import quire.feature.transactions.state.TransactionRow;
import quire.feature.transactions.state.TransactionTable;
import quire.model.entry.Entry;

/** The rules and their table, with every entry committed at once. */
final class LoneCoordinator implements TransactionRules.Facts {
    static final int TIMEOUT_MILLIS = 60_000;

    final TransactionTable table = new TransactionTable();
    final TransactionRules rules = new TransactionRules(this);
    long nowMillis;
    int lossEpoch;
    boolean arePartitionsReachable = true;
    private long counter;

    /** A request that must wait is {@link Ruling#BUSY}. */
    Ruling serve(String id, ActiveCoordinator.Request request) {
        for (int steps = 0; steps < 4; steps++) {
            NextStep step = request.judge(rules, table.row(id));
            if (step instanceof NextStep.Rule(Ruling ruling)) {
                return ruling;
            }
            if (step instanceof NextStep.Await) {
                return Ruling.BUSY;
            }
            carryOut(step);
        }
        throw new AssertionError("it goes on appending");
    }

    void carryOut(NextStep step) {
        apply(
                step instanceof NextStep.AppendWithNewId(var entry)
                        ? entry.apply(++counter)
                        : ((NextStep.Append) step).entry());
    }

    void apply(CoordinatorEntry entry) {
        table.apply(new Entry(++counter, 1, nowMillis, entry));
    }

    Ruling init(ProducerSession producer) {
        long requestId = ++counter;
        return serve(
                producer.transactionalId(), (_, row) -> rules.initProducer(row, producer, TIMEOUT_MILLIS, requestId));
    }

    ProducerSession start(String id) {
        assertThat(init(new ProducerSession(id, -1, -1))).isEqualTo(Ruling.GRANTED);
        return holder(id);
    }

    Ruling enlist(ProducerSession producer, TransactionRules.Enlistment how, Long... partitionIds) {
        return serve(producer.transactionalId(), (_, row) -> rules.enlist(row, producer, how, List.of(partitionIds)));
    }

    Ruling write(ProducerSession producer, Long... partitionIds) {
        return enlist(producer, TransactionRules.Enlistment.AT_FIRST_WRITE, partitionIds);
    }

    Ruling end(ProducerSession producer, boolean commits, boolean endsEpoch) {
        return serve(producer.transactionalId(), (_, row) -> rules.end(row, producer, commits, endsEpoch));
    }

    TransactionRow row(String id) {
        return Objects.requireNonNull(table.row(id));
    }

    ProducerSession holder(String id) {
        return new ProducerSession(
                id, row(id).grant().producerId(), row(id).grant().epoch());
    }

    @Override
    public boolean isVoid(TransactionRow row) {
        return row.grant().journalEpoch() < lossEpoch;
    }

    @Override
    public boolean isConfirmed(Ending ending) {
        return ending.isSettled() || arePartitionsReachable;
    }

    @Override
    public boolean hasRoomForId(String transactionalId) {
        return true;
    }

    @Override
    public boolean hasRoomForPartitions(TransactionRow row, int more) {
        return true;
    }

    @Override
    public long tenantStampOf(String transactionalId) {
        return 0;
    }

    @Override
    public long coordinatesSinceNanos() {
        return 0;
    }

    @Override
    public int journalEpoch() {
        return lossEpoch;
    }
}
