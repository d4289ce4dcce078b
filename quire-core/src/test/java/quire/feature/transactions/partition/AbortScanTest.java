package quire.feature.transactions.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.OffsetRange;
import quire.model.entry.Abort;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.Marker;
import quire.model.entry.Placeholder;

/** An index and a scan together, on random logs of one message to a batch. */
class AbortScanTest {
    private final List<BatchBytes> log = new ArrayList<>();
    private final Set<Long> aborted = new HashSet<>();
    private final Map<Long, List<Long>> open = new TreeMap<>();
    private AbortIndex index = AbortIndex.EMPTY;
    private int scannedBatches;

    private void write(long producerId) {
        open.computeIfAbsent(producerId, _ -> new ArrayList<>()).add((long) log.size());
        append(new BatchBytes(ByteBuffer.allocate(BatchBytes.HEADER_BYTES)
                .put(22, (byte) 0x10)
                .putLong(43, producerId)
                .array()));
    }

    private void end(long producerId, boolean commits) {
        if (open.remove(producerId) instanceof List<Long> offsets && !commits) {
            aborted.addAll(offsets);
            index = index.listingFewerThan(16).with(new Abort(producerId, offsets.getFirst(), log.size()));
        }
        append(new Marker(producerId, 0, commits).toBatch());
    }

    private void abortMany(long producerId) {
        for (int i = 0; i < 50; i++) {
            IntStream.range(0, 10).forEach(_ -> write(producerId));
            end(producerId, false);
        }
    }

    private void append(BatchBytes batch) {
        batch.stamp(log.size(), 0);
        log.add(batch);
    }

    private Set<Long> hiddenIn(OffsetRange range, AbortScan scan) {
        while (!scan.hasAnswered(range, index.unlisted())) {
            scan.add(log.get((int) scan.position()), range, index);
            scannedBatches++;
        }
        var aborts =
                new Aborts(Stream.concat(index.listedIn(range.from(), range.to()).stream(), scan.take(range).stream())
                        .toList());
        return log.subList((int) range.from(), (int) range.to()).stream()
                .filter(aborts::cover)
                .map(BatchBytes::baseOffset)
                .collect(Collectors.toSet());
    }

    private Set<Long> hiddenFrom(long start, int step) {
        Set<Long> hidden = new HashSet<>();
        var scan = new AbortScan(0, start);
        for (long from = start; from < log.size(); from += step) {
            var range = new OffsetRange(0, from, Math.min(from + step, log.size()));
            scan = scan.canAnswer(range) ? scan : new AbortScan(0, from);
            hidden.addAll(hiddenIn(range, scan));
            assertThat(scan.size()).isLessThan(5000);
        }
        return hidden;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void aReaderFromAnyOffsetLearnsOfExactlyTheAbortedBatchesAndScansEachOnce(int seed) {
        var random = new SplittableRandom(seed);
        for (int i = 0; i < 3000; i++) {
            // The higher a producer's id, the rarer and longer its transactions.
            long producerId = Integer.numberOfTrailingZeros(random.nextInt(1, 1 << seed));
            write(producerId);
            if (random.nextInt(3) == 0) {
                end(producerId, random.nextBoolean());
            }
        }
        List.copyOf(open.keySet()).forEach(producerId -> end(producerId, false));
        assertThat(index.listed()).hasSizeLessThanOrEqualTo(16);

        for (int i = 0; i < 20; i++) {
            long start = random.nextInt(log.size());
            scannedBatches = 0;
            assertThat(hiddenFrom(start, random.nextInt(1, 50)))
                    .isEqualTo(
                            aborted.stream().filter(offset -> offset >= start).collect(Collectors.toSet()));
            assertThat(scannedBatches).isLessThanOrEqualTo(log.size());
        }
    }

    @Test
    void longTransactionsAmongShortAbortsCauseNoLongScan() {
        write(1);
        write(2);
        for (int i = 0; i < 2000; i++) {
            write(3);
            end(3, false);
            if (i == 1000) {
                end(1, false);
                end(2, true);
            }
        }

        assertThat(hiddenIn(new OffsetRange(0, 0, 3), new AbortScan(0, 0))).containsExactlyInAnyOrder(0L, 2L);
        assertThat(scannedBatches).isEqualTo(4);
    }

    @Test
    void aScanThatPassesVeryManyAbortsKeepsOnlySomeAndStillMissesNone() {
        LongStream.range(1, 30).forEach(this::write);
        for (int i = 0; i < 12_000; i++) {
            write(0);
            end(0, false);
        }
        LongStream.range(1, 30).forEach(producerId -> end(producerId, false));

        assertThat(hiddenFrom(0, 100)).isEqualTo(aborted);
    }

    @Test
    void anUnlistedAbortWhoseMarkerIsLostStillCountsButItsProducersNextDoesNot() {
        write(1);
        end(1, false);
        write(1);
        end(1, true);
        index = index.listingFewerThan(1).notingGaps(List.of(1L));
        var range = new OffsetRange(0, 0, 4);
        var scan = new AbortScan(0, 0);

        IntStream.of(0, 2, 3).forEach(offset -> scan.add(log.get(offset), range, index));

        assertThat(scan.take(range)).containsExactly(new Abort(1, 0, 1));
    }

    @Test
    void aCommitWhoseMarkerWasLostIsNotJoinedToItsProducersNextAbort() {
        abortMany(1);
        write(1);
        open.clear();
        append(Placeholder.AMONG_COMMITS.toMarker().toBatch());
        abortMany(1);

        assertThat(hiddenFrom(0, 7)).isEqualTo(aborted);
    }
}
