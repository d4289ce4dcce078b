package quire.groups.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** A commit's answers are gathered under these keys, on an event loop. */
class TopicRefTest {
    /** With no order among them, this takes over ten seconds. */
    @Test
    void idsThatHashAlikeFillATableQuickly() {
        List<TopicRef> alike = IntStream.range(2, 60_000)
                .mapToObj(i -> TopicRef.withId(new Uuid(i, i)))
                .toList();
        assertThat(alike.stream().map(TopicRef::hashCode).distinct()).hasSize(1);
        var threads = ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadCpuTime();
        int distinct = new HashSet<>(alike).size();
        long millis = (threads.getCurrentThreadCpuTime() - before) / 1_000_000;

        assertThat(distinct).isEqualTo(alike.size());
        assertThat(millis).isLessThan(2000);
    }
}
