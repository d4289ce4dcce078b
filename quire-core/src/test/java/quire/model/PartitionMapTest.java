package quire.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PartitionMapTest {
    private final PartitionMap<Long> map = new PartitionMap<>();

    @Test
    void itAgreesWithAPlainMapAsItGrowsAndShrinks() {
        Map<Long, Long> plain = new HashMap<>();
        var random = new SplittableRandom(1);
        for (long step = 0; step < 200_000; step++) {
            long id = (long) random.nextInt(2000) << 20;
            assertThat(map.get(id)).isEqualTo(plain.get(id));
            if (random.nextInt(100) < (step / 20_000 % 2 == 0 ? 80 : 1)) {
                map.put(id, step);
                plain.put(id, step);
            } else {
                map.remove(id);
                plain.remove(id);
            }
            assertThat(map.size()).isEqualTo(plain.size());
        }
        assertThat(map.values()).containsExactlyInAnyOrderElementsOf(plain.values());
    }

    @Test
    void aReaderAlwaysFindsWhatStaysWhileOthersComeAndGo() {
        map.put(0, 42L);
        var writer = CompletableFuture.runAsync(() -> {
            for (long id = 1; id < 1_000_000; id++) {
                map.put(id + 100, id);
                map.remove(id);
            }
        });
        do {
            assertThat(map.get(0)).isEqualTo(42L);
        } while (!writer.isDone());
        writer.join();
    }
}
