package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.feature.queues.SqsAnswer;
import quire.model.metadata.NodeInfo;
import quire.simulator.SimulatedCluster;

/** Messages that are never deleted, and are visible again at once. */
class SqsTurnsTest extends SqsStory {
    @Test
    void failingMessagesTakeTurnsWithNewOnesAndWithEachOther() {
        send("bad", 3);
        receive(3, 0);
        send("good", 6);

        assertThat(Stream.generate(this::workOnOne).limit(12))
                .containsExactly(0L, 3L, 1L, 4L, 2L, 5L, 0L, 6L, 1L, 7L, 2L, 8L);
    }

    /** The queue is loaded anew for each receive. */
    @Test
    void theyDoSoForAWorkerThatSeldomAsks() {
        send("bad", 3);
        receive(3, 0);
        send("good", 100);

        List<Long> offsets = Stream.generate(() -> {
                    cluster.runFor(ofSeconds(31));
                    return workOnOne();
                })
                .limit(24)
                .toList();

        assertThat(offsets).contains(0L, 1L, 2L, 3L, 4L, 5L);
    }

    private long workOnOne() {
        long offset = receive(1, 0).getFirst().offset();
        if (offset >= 3) {
            delete(offset);
        }
        return offset;
    }

    @Test
    void moreOfThemThanThereIsRoomForKeepNoMessageOutAndCanStillBeDeleted() {
        int messages = 40_000;
        startOn(SimulatedCluster.withNodes(3).pool(2, 0).maxProducers((64 << 20) / NodeInfo.HEAP_BYTES_PER_PRODUCER));
        queue = createQueue();
        send("bad", messages);
        Set<Long> seen = new HashSet<>();
        for (int round = 0; round < 1000 && seen.size() < messages; round++) {
            receive(256, 0).forEach(each -> seen.add(each.offset()));
        }
        assertThat(seen.size()).isEqualTo(messages);

        long[] deleted = LongStream.range(0, 40).map(i -> i * 1000).toArray();
        LongStream.of(deleted).forEach(this::delete);
        moveQueue();

        assertThat(count()).isEqualTo(new SqsAnswer.Counts(messages - deleted.length, 0, 0));
        seen.clear();
        for (int round = 0; round < 2000 && seen.size() < messages - deleted.length; round++) {
            receive(256, 0).forEach(each -> seen.add(each.offset()));
        }
        assertThat(seen.size()).isEqualTo(messages - deleted.length);
        assertThat(LongStream.of(deleted)).noneMatch(seen::contains);
    }
}
