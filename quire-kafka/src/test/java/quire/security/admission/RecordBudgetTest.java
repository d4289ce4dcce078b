package quire.security.admission;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class RecordBudgetTest {
    private long nanos;
    private final RecordBudget budget = new RecordBudget(1000, () -> nanos);

    @Test
    void keyUpdatesMayComeNowAndThenForEverButDataEarnsNoMore() throws SSLException {
        for (int i = 0; i < 1000; i++) {
            nanos += TimeUnit.SECONDS.toNanos(10);
            budget.chargeRecord(0);
        }
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 16; i++) {
                        budget.chargeRecord(16_384);
                        budget.chargeRecord(0);
                    }
                })
                .hasMessageContaining("without data");
    }

    @Test
    void aLengthMayHaveARecordOfItsOwnButNotEveryByte() throws SSLException {
        for (int i = 0; i < 100_000; i++) {
            budget.chargeRecord(4);
            budget.chargeRecord(10);
        }
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 6000; i++) {
                        budget.chargeRecord(1);
                    }
                })
                .hasMessageContaining("tiny");
    }
}
