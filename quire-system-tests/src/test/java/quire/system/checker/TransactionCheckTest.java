package quire.system.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quire.system.history.Event;
import quire.system.history.Event.CommittedRead;
import quire.system.history.Event.Read;
import quire.system.history.Event.Transaction;
import quire.system.history.Event.TransactionPart;
import quire.system.history.Event.TransactionalOffset;

/** Transaction 0 writes to two partitions and commits at time 10, 1 is aborted, and 2 asks to commit but gets no answer. */
class TransactionCheckTest {
    private static final CommittedRead SECOND_HALF =
            new CommittedRead(99, Read.FINAL_READER, "t-1", List.of(new TransactionPart(0, "w", 0, 1)));

    private static CommittedRead read(long at, String reader, long... numbers) {
        return new CommittedRead(
                at,
                reader,
                "t-0",
                LongStream.of(numbers)
                        .mapToObj(number -> new TransactionPart(2 * number, "w", number, 0))
                        .toList());
    }

    private static CommittedRead finalRead(long... numbers) {
        return read(99, Read.FINAL_READER, numbers);
    }

    private static Set<Promise> brokenBy(Event... seen) {
        var events = new Events();
        events.add(new Transaction(0, 11, "w", 0, List.of("t-0", "t-1"), 10, true));
        events.add(new Transaction(20, 21, "w", 1, List.of("t-0"), Long.MAX_VALUE, false));
        events.add(new Transaction(30, 40, "w", 2, List.of("t-0"), 31, false));
        List.of(seen).forEach(events::add);
        var report = new CheckReport();
        new TransactionCheck(events, report).run();
        return report.broken();
    }

    @Test
    void anUnansweredCommitMayGoEitherWayIfItsOffsetGoesWithIt() {
        assertThat(brokenBy(read(10, "tail", 0), finalRead(0), SECOND_HALF, new TransactionalOffset(50, "w", 3, 0)))
                .isEmpty();
        assertThat(brokenBy(finalRead(0, 2), SECOND_HALF, new TransactionalOffset(50, "w", 3, 2)))
                .isEmpty();
        assertThat(brokenBy(finalRead(0, 2), SECOND_HALF, new TransactionalOffset(50, "w", 3, 0)))
                .containsExactly(Promise.TRANSACTIONS_ARE_ATOMIC);
    }

    @Test
    void aTornLostRepeatedOrReorderedTransactionIsFound() {
        assertThat(brokenBy(finalRead(0))).containsExactly(Promise.TRANSACTIONS_ARE_ATOMIC);
        assertThat(brokenBy(finalRead(2))).containsExactly(Promise.NOTHING_LOST);
        assertThat(brokenBy(finalRead(0, 0), SECOND_HALF)).containsExactly(Promise.NO_DUPLICATES);
        assertThat(brokenBy(finalRead(2, 0), SECOND_HALF)).containsExactly(Promise.WRITES_IN_ORDER);
    }

    @Test
    void aReadOfAnAbortedOrOpenTransactionIsFound() {
        assertThat(brokenBy(finalRead(0, 1), SECOND_HALF)).containsExactly(Promise.ONLY_COMMITTED_IS_SHOWN);
        assertThat(brokenBy(read(9, "tail", 0), finalRead(0), SECOND_HALF))
                .containsExactly(Promise.ONLY_COMMITTED_IS_SHOWN);
    }

    @Test
    void aQueuesDeliveryOfAnOpenOrAbortedTransactionIsFound() {
        assertThat(brokenBy(delivery(10, 0), finalRead(0), SECOND_HALF)).isEmpty();
        assertThat(List.of(delivery(9, 0), delivery(50, 1), delivery(50, 2)))
                .allSatisfy(wrong -> assertThat(brokenBy(wrong, finalRead(0), SECOND_HALF))
                        .containsExactly(Promise.ONLY_COMMITTED_IS_SHOWN));
    }

    private static Event delivery(long at, long number) {
        return new Event.PartDelivered(at, "t-0", new TransactionPart(2 * number, "w", number, 0));
    }

    @Test
    void aReadThatDisagreesWithTheFinalOneIsFound() {
        assertThat(brokenBy(read(50, "tail", 2), finalRead(0, 2), SECOND_HALF))
                .containsExactly(Promise.READS_WITHOUT_GAPS);
        assertThat(brokenBy(read(50, "tail", 0, 2), finalRead(0), SECOND_HALF))
                .containsExactly(Promise.READS_WITHOUT_GAPS);
    }
}
