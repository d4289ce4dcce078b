package quire.broker.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AllowanceTest {
    /** Other nodes compare that with their own batches, to find whose turn it is. */
    @Test
    void aNodeThatKeepsItsTurnDeclaresTheSizeOfItsBatch() {
        int batch = 1000;
        var allowance = new Allowance();
        allowance.setSlice(550);
        allowance.claimUpTo(550 + batch, batch, 1);
        assertThat(allowance.declared(1)).isEqualTo(batch);

        allowance.settleClaim(1150 - 2 * batch, 2 * batch, batch, 1);

        assertThat(allowance.left(1)).isLessThan(batch);
        assertThat(allowance.declared(1)).isEqualTo(batch);
    }
}
