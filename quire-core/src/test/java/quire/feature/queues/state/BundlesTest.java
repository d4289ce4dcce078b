package quire.feature.queues.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.Deliveries;
import quire.feature.queues.delivery.Lease;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.delivery.Window;
import quire.model.OffsetGaps;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/** A queue's leader and its committed row, beside a plain record of each unfinished message. */
class BundlesTest {
    private record Failed(int deliveries, long atMillis) {}

    private final NavigableMap<Long, Failed> unfinished = new TreeMap<>();
    private QueueState committed = new QueueState(QueueRow.started("g", 1, 0, List.of()));
    private Deliveries leader = new Deliveries(committed.row(), QueueSettings.DEFAULTS, 0);
    private long startOffset;
    private long nowMillis;

    @Test
    void aHundredThousandScatteredFailuresFitInTheLeastRoomThatATenantHas() {
        var random = new Random(1);
        while (leader.nextOffset() < 200_000) {
            fetch(200_000, offset -> unfinished.containsKey(offset) || random.nextBoolean());
            commit();
            assertThat(committed.weight()).isLessThan(256 << 10);
        }

        assertThat(unfinished).hasSizeGreaterThan(99_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void everyFailingMessageKeepsComingWithItsCountThroughTrimsAndFailovers(int seed) {
        var random = new Random(seed);
        long expired = 0;
        for (int step = 0; step < 40_000; step++) {
            fetch(step / 4, offset -> random.nextInt(100) < (offset % seed == 0 ? 97 : 60));
            if (random.nextInt(3) == 0) {
                commit();
            }
            if (random.nextInt(1000) == 0) {
                failOver();
            }
            if (random.nextInt(2000) == 0) {
                expired += trimTo(Math.min(leader.nextOffset(), startOffset + random.nextInt(100)));
            }
        }
        commit();
        assertThat(committed.row().bundles()).isNotEmpty();
        assertThat(offsetsOf(committed.row())).isEqualTo(List.copyOf(unfinished.keySet()));
        assertThat(offsetsOf(committed.row().before(3000)))
                .isEqualTo(List.copyOf(unfinished.headMap(3000L).keySet()));

        long end = leader.nextOffset();
        long since = nowMillis;
        for (int step = 0; step < 40_000; step++) {
            fetch(end, _ -> true);
        }
        assertThat(unfinished.values()).allMatch(failed -> failed.atMillis() > since);

        for (int step = 0; step < 20_000; step++) {
            fetch(end, _ -> false);
        }
        commit();
        assertThat(committed.totals()).isEqualTo(new Totals(end - expired, 0, 0, expired));
        assertThat(committed.row().bundles()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1000})
    void everyFailingMessageHasItsTurnThoughEachWorkerTakesOnlyOne(int messages) {
        while (unfinished.isEmpty() || unfinished.values().stream().anyMatch(failed -> failed.deliveries() < 5)) {
            fetch(messages, _ -> true);
        }
        long since = nowMillis;

        for (int worker = 0; worker < 2 * messages; worker++) {
            nowMillis += 70_000;
            failOver();
            leader.bundleFailing(() -> false, nowMillis);
            fetch(messages, _ -> true);
        }

        assertThat(unfinished.values()).allMatch(failed -> failed.atMillis() > since);
    }

    @Test
    @ExpectedToFail(value = "Each takes at least a bit of a tenant's room", withExceptions = AssertionError.class)
    void twentyMillionFailuresFitInTheMostRoomThatATenantHas() {
        var all = new Range(0, 20_000_000, Fate.AVAILABLE, 5, 0);
        leader = new Deliveries(QueueRow.started("g", 1, all.to(), List.of(all)), QueueSettings.DEFAULTS, 0);

        leader.bundleFailing(() -> true, nowMillis);

        assertThat(leader.weight("g")).isLessThan(2 << 20);
    }

    @Test
    void shortBackOffWaitsForNoLongOne() {
        List<Range> waiting = List.of(
                new Range(0, 300, Fate.AVAILABLE, 20, 86_400_000), new Range(300, 600, Fate.AVAILABLE, 5, 16_000));
        var patient = QueueSettings.of(Map.of(QueueSettings.MAX_BACKOFF_MS, "86400000"));
        leader = new Deliveries(QueueRow.started("g", 1, 600, waiting), patient, 0);
        leader.bundleFailing(() -> false, 0);

        leader.advanceTo(16_000);

        var lease = new Lease(this, 1000, () -> 16_000, false);
        leader.lock(lease, 1, true, 1, new Window(0, 600), OffsetGaps.NONE);
        assertThat(lease.deliveries()).containsExactly(new Lease.Delivery(300, 301, 6));
    }

    private void fetch(long endOffset, LongPredicate fails) {
        nowMillis += 100;
        if (leader.dueMillis() <= nowMillis) {
            leader.advanceTo(nowMillis);
        }
        var lease = new Lease(this, 1000, () -> nowMillis, false);
        leader.lock(lease, 500, true, leader.room(), new Window(0, endOffset), OffsetGaps.NONE);
        assertThat(lease.trySend()).isTrue();
        List<Acknowledgement> verdicts = new ArrayList<>();
        for (Lease.Delivery delivery : lease.deliveries()) {
            for (long offset = delivery.from(); offset < delivery.to(); offset++) {
                verdicts.add(judge(offset, delivery.deliveries(), fails.test(offset)));
            }
        }
        assertThat(leader.acknowledge(this, verdicts, nowMillis)).isTrue();
        leader.bundleFailing(() -> false, nowMillis);
    }

    private Acknowledgement judge(long offset, int deliveries, boolean fails) {
        Failed before = fails ? unfinished.put(offset, new Failed(deliveries, nowMillis)) : unfinished.remove(offset);
        assertThat(deliveries).isEqualTo(before == null ? 1 : before.deliveries() + 1);
        if (before != null) {
            assertThat(nowMillis - before.atMillis())
                    .isGreaterThanOrEqualTo(Math.min(60_000, 500L << Math.min(9, before.deliveries())));
        }
        return new Acknowledgement(
                offset, offset + 1, fails ? Acknowledgement.Type.RELEASE : Acknowledgement.Type.ACCEPT);
    }

    private void commit() {
        committed.update(leader.takeUpdate(1), startOffset);
        assertThat(leader.unfinishedCount()).isEqualTo(unfinished.size());
        assertThat(leader.weight("g")).isEqualTo(committed.weight());
    }

    private void failOver() {
        commit();
        var out = new ByteWriter();
        committed.row().write(out);
        committed = new QueueState(QueueRow.read(new ByteReader(out.toArray())));
        leader = new Deliveries(committed.row(), QueueSettings.DEFAULTS, nowMillis);
    }

    private int trimTo(long offset) {
        commit();
        int before = unfinished.size();
        startOffset = offset;
        unfinished.headMap(offset).clear();
        committed.expireBefore(offset, OffsetGaps.NONE);
        leader.expireBefore(offset);
        return before - unfinished.size();
    }

    private static List<Long> offsetsOf(QueueRow row) {
        return LongStream.range(0, row.nextOffset())
                .filter(new UnfinishedOffsets(row)::contains)
                .boxed()
                .toList();
    }
}
