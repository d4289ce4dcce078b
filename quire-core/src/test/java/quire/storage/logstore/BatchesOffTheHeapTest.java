package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import quire.model.codec.Lender;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchGoneException;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Payload;
import quire.storage.Replica;

/** What a replica that catches up is sent, and what it stores, lies in the log's cache and nowhere else. */
class BatchesOffTheHeapTest {
    private static final Lender ALWAYS = new Lender() {
        @Override
        public boolean lends(int bytes) {
            return true;
        }

        @Override
        public void lendTo(Borrower borrower) {}
    };

    private final Workload workload = new Workload(1);
    private final ModelledJournal journal = workload.journals.getFirst();
    private final Replica replica = journal.replica();
    private final byte[] original = ((Payload.Batch) journal.history().batch(0, 3000, workload.random))
            .bytes()
            .array();
    private final BatchBytes lent = BatchBytes.from(ByteBuffer.wrap(original), ALWAYS);

    BatchesOffTheHeapTest() throws IOException {}

    @Test
    void aCommittedEntryIsReadFromTheCacheOnlyWhenItIsSent() {
        journal.append(new Payload.Batch(0, lent));
        replica.commit(replica.end());
        var crc = new CRC32C();
        crc.update(original);

        BatchBytes again = ((Payload.Batch) replica.entry(replica.end() - 1).payload()).bytes();

        assertThat(again.array()).isEqualTo(original);
        assertThat(again.checksumAfter(new CRC32C(), 0)).isEqualTo((int) crc.getValue());
        goRound();
        assertThatThrownBy(again::array).isInstanceOf(BatchGoneException.class);
    }

    @Test
    void aStoredCopyIsNotMovedToTheHeapWhenTheCacheComesRound() {
        replica.storeCopies(List.of(new CommittedBatch(0, 1, 0, lent)));

        goRound();

        assertThatThrownBy(lent::array).isInstanceOf(BatchGoneException.class);
    }

    private void goRound() {
        for (int i = 0; i < 100; i++) {
            workload.journals.getLast().produce(0, 440);
            workload.running().drain();
        }
    }
}
