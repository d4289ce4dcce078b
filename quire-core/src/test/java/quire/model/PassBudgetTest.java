package quire.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PassBudgetTest {
    private final PassBudget budget = new PassBudget(100);

    @Test
    void smallPassesShareATickUpToItsRows() {
        assertThat(IntStream.range(0, 50).filter(_ -> budget.tryBegin(10))).hasSize(10);
    }

    @Test
    void largePassesAreAsManyTicksApartAsEachIsWorth() {
        IntStream begunAt = IntStream.range(0, 10).filter(_ -> {
            budget.tick();
            return budget.tryBegin(300);
        });

        assertThat(begunAt).containsExactly(0, 3, 6, 9);
    }
}
