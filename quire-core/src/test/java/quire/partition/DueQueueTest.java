package quire.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DueQueueTest {
    @Test
    void partitionsComeOutAtTheEarliestTimeThatEachWasGiven() {
        var random = new Random(1);
        var queue = new DueQueue();
        List<Partition> partitions =
                IntStream.range(0, 200).mapToObj(Partition::new).toList();
        Map<Partition, Long> expected = new HashMap<>();
        for (long now = 0; now < 2000; now++) {
            Partition partition = partitions.get(random.nextInt(partitions.size()));
            long due = now + random.nextInt(300);
            queue.dueBy(partition, due);
            expected.merge(partition, due, Math::min);
            for (Partition out = queue.pollDue(now); out != null; out = queue.pollDue(now)) {
                assertThat(expected.remove(out)).isEqualTo(now);
            }
            assertThat(expected.values()).doesNotContain(now);
        }
    }
}
