package quire.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PenaltiesTest {
    private final Penalties<String> penalties = new Penalties<>(10, 30);

    @Test
    void eachRelapseDoublesThePenaltyUpToTheLongest() {
        assertThat(ticksOutAfterFailingAt(0)).isEqualTo(10);
        assertThat(ticksOutAfterFailingAt(10)).isEqualTo(20);
        assertThat(ticksOutAfterFailingAt(30)).isEqualTo(30);
        assertThat(penalties.isSittingOut("another", 30)).isFalse();
    }

    @Test
    void failingAgainWhileSittingOutAddsNothing() {
        penalties.impose("flaky", 0);
        assertThat(ticksOutAfterFailingAt(9)).isEqualTo(1);
    }

    @Test
    void oneWhoHasDoneWellForLongEnoughStartsAfresh() {
        penalties.impose("flaky", 0);
        assertThat(ticksOutAfterFailingAt(39)).isEqualTo(20);
        assertThat(ticksOutAfterFailingAt(89)).isEqualTo(10);
    }

    private long ticksOutAfterFailingAt(long tick) {
        penalties.impose("flaky", tick);
        return LongStream.range(tick, tick + 100)
                .filter(later -> penalties.isSittingOut("flaky", later))
                .count();
    }
}
