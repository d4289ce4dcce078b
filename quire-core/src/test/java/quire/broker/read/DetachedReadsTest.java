package quire.broker.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quire.broker.read.DetachedReads.Position;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;

class DetachedReadsTest {
    private static final int MEGABYTE = 1 << 20;

    private final DetachedReads reads = new DetachedReads(8 * MEGABYTE);
    private final Map<Long, CompletableFuture<List<CommittedBatch>>> started = new LinkedHashMap<>();
    private final List<Long> woken = new ArrayList<>();

    private static Position at(long offset) {
        return new Position("piece", 0, offset);
    }

    private final List<CommittedBatch> all = LongStream.range(0, 3)
            .mapToObj(offset -> {
                BatchBytes bytes = BatchBytes.around(new byte[1000 - BatchBytes.HEADER_BYTES], 1, 0);
                bytes.stamp(offset, 1);
                return new CommittedBatch(1, 0, 1000 * offset, bytes);
            })
            .toList();

    private List<CommittedBatch> batches(int from, int to) {
        return all.subList(from, to);
    }

    private @Nullable Runnable prepare(String tenant, long offset) {
        return reads.prepare(
                tenant,
                at(offset),
                MEGABYTE,
                _ -> started.compute(offset, (_, _) -> new CompletableFuture<>()),
                () -> woken.add(offset));
    }

    private CompletableFuture<List<CommittedBatch>> read(long offset) {
        return requireNonNull(started.get(offset));
    }

    @Test
    void aLaterFetchGetsTheResultOfTheReadThatAnEarlierOneBegan() {
        requireNonNull(prepare("acme", 0)).run();
        read(0).complete(batches(0, 3));

        assertThat(woken).isEmpty();
        assertThat(prepare("acme", 0)).isNull();
        assertThat(reads.take(at(0), MEGABYTE)).isCompletedWithValue(batches(0, 3));
        assertThat(reads.take(at(0), MEGABYTE)).isNull();
    }

    @Test
    void theFirstReadAfterARestIsGivenAMomentButOnlyOnceInAnOutage() {
        prepare("acme", 0);
        assertThat(reads.areMoving()).isTrue();

        for (int tick = 0; tick < DetachedReads.FIRST_READ_TICKS; tick++) {
            reads.tick();
        }
        prepare("acme", 1);
        assertThat(reads.areMoving()).isFalse();

        started.values().forEach(read -> read.completeExceptionally(new IllegalStateException("no answer")));
        prepare("acme", 2);
        assertThat(reads.areMoving()).isFalse();
    }

    @Test
    void batchesThatDoNotFitStayForTheNextFetch() {
        prepare("acme", 0);
        read(0).complete(batches(0, 3));

        assertThat(woken).containsExactly(0L);
        assertThat(reads.take(at(0), 2500)).isCompletedWithValue(batches(0, 2));
        assertThat(reads.take(at(2), 1)).isCompletedWithValue(batches(2, 3));
    }

    @Test
    void aFailureIsReportedOnceAndThenTheReadIsDoneAgain() {
        prepare("acme", 0);
        read(0).completeExceptionally(new IOException("the bucket is down"));

        assertThat(reads.take(at(0), MEGABYTE)).isCompletedExceptionally();
        assertThat(prepare("acme", 0)).isNotNull();
        assertThat(read(0)).isNotDone();
    }

    @Test
    void aTenantWithManyReadsLeavesMemoryForAnother() {
        LongStream.range(0, 100).forEach(offset -> prepare("greedy", offset));
        prepare("quiet", 1000);
        assertThat(started).containsOnlyKeys(0L, 1L, 2L, 3L, 1000L);
    }

    @Test
    void aConsumerThatComesBackAfterItsResultWasDroppedReadsInTheOrdinaryWay() {
        requireNonNull(prepare("acme", 0)).run();
        read(0).complete(batches(0, 3));
        IntStream.range(0, DetachedReads.KEPT_TICKS).forEach(_ -> reads.tick());

        assertThat(prepare("acme", 0)).isNull();
        assertThat(reads.take(at(0), MEGABYTE)).isNull();
        assertThat(prepare("acme", 0)).isNotNull();
    }
}
