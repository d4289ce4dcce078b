package quire.broker.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DiskOverdraftTest {
    private static final int LETTER_BYTES = 512 << 10;

    private long heldBytes = 1 << 30;
    private long tick;
    private final DiskOverdraft overdraft = new DiskOverdraft(() -> new TenantBytes.Census(0, heldBytes, List.of(), 1));

    @Test
    void aTenantGrowsByTwoMebibytesBeyondWhatIsFreed() {
        assertThat(lettersThatPass()).isEqualTo(4);

        heldBytes -= 10 * LETTER_BYTES;

        assertThat(lettersThatPass()).isEqualTo(10);
    }

    private long lettersThatPass() {
        long before = heldBytes;
        for (int i = 0; i < 100; i++) {
            heldBytes += overdraft.tryTake(LETTER_BYTES, tick++) ? LETTER_BYTES : 0;
        }
        return (heldBytes - before) / LETTER_BYTES;
    }
}
