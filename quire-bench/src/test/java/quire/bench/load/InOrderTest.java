package quire.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InOrderTest {
    private final Ledger ledger = new Ledger();
    private final InOrder acknowledgements = new InOrder();

    @Test
    void aNewLeaderMayAnswerBeforeTheOldOneWithoutAnyMessageBeingMisplaced() {
        acknowledge(2, 2);
        acknowledge(0, 0);
        acknowledge(1, 1);

        assertThat(misplacedAfterReadingThree()).isZero();
    }

    @Test
    void messagesThatWerePromisedEachOthersOffsetsAreStillMisplaced() {
        acknowledge(1, 0);
        acknowledge(0, 1);
        acknowledge(2, 2);

        assertThat(misplacedAfterReadingThree()).isEqualTo(2);
    }

    private void acknowledge(long sequence, long offset) {
        acknowledgements.run(sequence, () -> ledger.acknowledged(offset));
    }

    private long misplacedAfterReadingThree() {
        for (int sequence = 0; sequence < 3; sequence++) {
            ledger.read(sequence, sequence);
        }
        return ledger.verdict(3).misplaced();
    }
}
