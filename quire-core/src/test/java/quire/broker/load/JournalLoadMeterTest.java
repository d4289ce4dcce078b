package quire.broker.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Piece;
import quire.model.Ticks;
import quire.protocol.NodeReport.HotPartition;
import quire.protocol.NodeReport.Load;

class JournalLoadMeterTest {
    private static final int MIB = 1 << 20;

    private int lookUps;
    private final List<HotPartition> everHot = new ArrayList<>();
    private final JournalLoadMeter meter = new JournalLoadMeter(
            0,
            new JournalLoadMeter.OpenPieces() {
                @Override
                public Piece get(long pieceId) {
                    lookUps++;
                    return Piece.FIRST;
                }

                @Override
                public long retainedBytes() {
                    return 0;
                }

                @Override
                public List<Long> ids() {
                    throw new AssertionError("a quiet journal's partitions were listed");
                }
            },
            _ -> false);

    private Load run(int ticks, int partitions, IntUnaryOperator costAtTick) {
        for (int tick = 0; tick < ticks; tick++) {
            for (int partition = 0; partition < partitions && costAtTick.applyAsInt(tick) > 0; partition++) {
                meter.written(partition, costAtTick.applyAsInt(tick));
            }
            meter.tick();
            if (meter.load() instanceof Load load) {
                everHot.addAll(load.hot());
            }
        }
        return Objects.requireNonNull(meter.load());
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 21, 22, 23})
    void aSingleBurstOfAnySizeIsNotHotWhereverItBegins(int start) {
        run(700, 1, tick -> tick >= start && tick < start + 9 ? 100 * MIB : 0);

        assertThat(everHot).isEmpty();
    }

    @Test
    void largeBatchesWithPausesBetweenThemAreHotWithinTenSecondsAndGiveASteadyRate() {
        assertThat(run(100, 1, tick -> tick % 20 == 0 ? 2 * MIB : 0).hot()).hasSize(1);
        run(40, 1, tick -> tick % 20 == 0 ? 2 * MIB : 0);
        everHot.clear();

        run(200, 1, tick -> tick % 20 == 0 ? 2 * MIB : 0);

        assertThat(everHot).allSatisfy(hot -> assertThat(hot.costPerSecond()).isBetween(900_000L, 1_200_000L));
    }

    @Test
    void aFewLukewarmPartitionsStayButACrowdOfThemGoes() {
        int lukewarm = (int) JournalLoadMeter.HOT / 2 / Ticks.PER_SECOND;

        Load few = run(200, 5, _ -> lukewarm);
        assertThat(everHot).isEmpty();
        assertThat(few.otherCostPerSecond()).isEqualTo(5L * lukewarm * Ticks.PER_SECOND);

        assertThat(run(20, 30, _ -> lukewarm).hot()).hasSize(30);
    }

    @Test
    void aReportIsBoundedButItsTotalIsWhole() {
        Load load = run(20, 500, _ -> MIB);

        assertThat(load.hot()).hasSize(JournalLoadMeter.MOST_REPORTED);
        assertThat(load.costPerSecond()).isEqualTo(500L * MIB * Ticks.PER_SECOND);
    }

    @Test
    void quietPartitionsAreNeverLookedAtAndNorAreThoseThatHaveFallenSilent() {
        run(100, 500, tick -> tick % 30 == 0 ? 2048 : 0);
        assertThat(lookUps).isZero();

        run(200, 1, tick -> tick == 0 ? MIB : 0);
        lookUps = 0;
        run(100, 0, _ -> 0);
        assertThat(lookUps).isZero();
    }
}
