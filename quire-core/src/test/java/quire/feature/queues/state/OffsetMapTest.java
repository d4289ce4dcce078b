package quire.feature.queues.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OffsetMapTest {
    @Test
    void randomChangesLeaveTheFewestRunsThatGiveEachOffsetItsLastValue() {
        var random = new Random(1);
        OffsetMap<Integer> map = new OffsetMap<>();
        TreeMap<Long, Integer> model = new TreeMap<>();
        for (int step = 0; step < 20_000; step++) {
            long from = random.nextInt(300);
            long to = from + random.nextInt(random.nextInt(50) == 0 ? 300 : 5);
            Integer value = random.nextInt(3);
            int dice = random.nextInt(100);
            if (dice < 65) {
                map.add(from, to, value);
                LongStream.range(from, to).forEach(offset -> model.put(offset, value));
            } else if (dice < 99) {
                assertThat(spread(map.remove(from, to))).isEqualTo(model.subMap(from, to));
                model.subMap(from, to).clear();
            } else {
                map.removeIf(value::equals);
                model.values().removeIf(value::equals);
            }

            assertThat(spread(map.runs())).isEqualTo(model);
            assertThat(map.count()).isEqualTo(model.size());
            assertThat(map.runs())
                    .map(OffsetMap.Run::from)
                    .isEqualTo(model.keySet().stream()
                            .filter(offset -> !Objects.equals(model.get(offset), model.get(offset - 1)))
                            .toList());
        }
    }

    private static Map<Long, Integer> spread(List<OffsetMap.Run<Integer>> runs) {
        Map<Long, Integer> values = new TreeMap<>();
        runs.forEach(run -> LongStream.range(run.from(), run.to()).forEach(offset -> values.put(offset, run.value())));
        return values;
    }
}
