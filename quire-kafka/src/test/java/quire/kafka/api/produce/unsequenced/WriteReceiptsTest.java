package quire.kafka.api.produce.unsequenced;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteReceiptsTest {
    private long nanos;
    private final WriteReceipts receipts = new WriteReceipts(() -> nanos);

    @Test
    void aReceiptAnswersOneRetryToItsOwnPartition() {
        receipts.add(1, 77, 500);

        assertThat(receipts.take(2, 77)).isEmpty();
        assertThat(receipts.take(1, 77)).hasValue(500);
        assertThat(receipts.take(1, 77)).isEmpty();
    }

    @Test
    void receiptsThatNobodyClaimsAreBoundedInNumberAndAge() {
        for (int batch = 0; batch <= WriteReceipts.MAX_KEPT; batch++) {
            receipts.add(1, batch + 1, batch);
        }
        assertThat(receipts.take(1, 1)).isEmpty();
        assertThat(receipts.take(1, 2)).hasValue(1);

        nanos += WriteReceipts.KEPT_NANOS + 1;

        assertThat(receipts.take(1, 3)).isEmpty();
    }
}
