package quire.broker.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskOverdraftTest {
    @Test
    void aTenantsLettersTakeTwoMebibytesOfAFullDisk() {
        var overdraft = new DiskOverdraft();

        assertThat(IntStream.range(0, 100).filter(_ -> overdraft.tryTake(512 << 10)))
                .hasSize(4);
    }
}
