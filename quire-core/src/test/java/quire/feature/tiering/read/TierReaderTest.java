package quire.feature.tiering.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.feature.tiering.map.MapRunWriter;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.Place;
import quire.feature.tiering.object.Span;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.BatchQuery;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Payload;
import quire.spi.EvictedBatches.Slack;

class TierReaderTest {
    private static final int BLOCK_BYTES = 4096;
    private static final long ORDERS = 1 << 20;
    private static final long AUDIT = 2 << 20;

    private TieredJournal journal = new TieredJournal(BLOCK_BYTES, 128 * BLOCK_BYTES);

    private void writeRandomHistory(RandomGenerator random) {
        int epoch = 1;
        for (int object = 0; object < 30; object++) {
            for (int i = random.nextInt(4) == 0 ? random.nextInt(300) : random.nextInt(4); i >= 0; i--) {
                journal.nowMillis += random.nextInt(10) == 0 ? 400_000 : random.nextInt(3);
                epoch += random.nextInt(40) / 39;
                journal.write(
                        random.nextInt(4) == 0 ? AUDIT : ORDERS,
                        random.nextInt(1, 4),
                        random.nextInt(30) == 0 ? 9000 : random.nextInt(400),
                        epoch,
                        random.nextInt(20) == 0 ? random.nextLong(2 * journal.nowMillis) : journal.nowMillis);
            }
            journal.uploadAndEvict();
            if (random.nextInt(6) == 0) {
                journal.writeRun(3);
            }
        }
    }

    private void writeEvenly(long pieceId, int objects, int batchesPerObject, int bodyBytes) {
        for (int object = 0; object < objects; object++) {
            for (int i = 0; i < batchesPerObject; i++) {
                journal.write(pieceId, 1, bodyBytes, 1, ++journal.nowMillis);
            }
            journal.uploadAndEvict();
        }
        journal.writeRun(MapRunWriter.FAN_OUT);
    }

    private static List<ByteBuffer> encoded(List<CommittedBatch> batches) {
        return batches.stream()
                .map(batch -> {
                    var out = new ByteWriter();
                    batch.write(out);
                    return ByteBuffer.wrap(out.toArray());
                })
                .toList();
    }

    private void trim(long offset) {
        journal.apply(new Payload.Trims(List.of(new Payload.Trim(ORDERS, offset, 0, 0, 0))));
    }

    private CompletableFuture<Optional<BatchInfo>> find(BatchQuery query, @Nullable Slack slack) {
        return journal.reader.find("acme", journal, ORDERS, query, slack, _ -> completedFuture(Optional.empty()));
    }

    /** Returns how many rounds of GETs it took. */
    private int consumeAll(int maxBytes) {
        List<CommittedBatch> all = new ArrayList<>();
        int rounds = 0;
        for (long offset = 0;
                offset < journal.localStart(ORDERS);
                offset = all.getLast().endOffset()) {
            var read = journal.read("acme", ORDERS, offset, maxBytes);
            rounds += journal.runUntilDone(read);
            all.addAll(read.join());
        }
        assertThat(encoded(all)).isEqualTo(encoded(journal.batchesOf(ORDERS)));
        return rounds;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void consumersOfAFaultyBucketGetExactlyTheirNextBatchesOrAFailure(int seed) {
        var random = new SplittableRandom(seed);
        writeRandomHistory(random);
        List.of(Fault.DENIED, Fault.FLIPPED_BIT, Fault.SHORT_READ, Fault.WRONG_RANGE)
                .forEach(fault -> journal.bucket.inject(fault, 0.1));
        long end = journal.localStart(ORDERS);
        long[] offsets = random.longs(5, 0, end / 2).toArray();
        while (Arrays.stream(offsets).anyMatch(offset -> offset < end)) {
            var reads = IntStream.range(0, offsets.length)
                    .filter(i -> offsets[i] < end)
                    .mapToObj(i -> {
                        int maxBytes = 1 << random.nextInt(17);
                        return journal.read("tenant" + i % 2, ORDERS, offsets[i], maxBytes)
                                .handle((batches, _) -> {
                                    if (batches != null) {
                                        assertThat(encoded(batches))
                                                .isNotEmpty()
                                                .isEqualTo(encoded(journal.batchesOf(ORDERS).stream()
                                                        .filter(batch -> batch.endOffset() > offsets[i])
                                                        .limit(batches.size())
                                                        .toList()));
                                        assertThat(batches.size() == 1
                                                        || batches.stream()
                                                                        .mapToInt(batch -> batch.bytes()
                                                                                .length())
                                                                        .sum()
                                                                <= maxBytes)
                                                .isTrue();
                                        offsets[i] = batches.getLast().endOffset();
                                    }
                                    return i;
                                });
                    });
            journal.await(CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new)));
            assertThat(journal.reader.heapBytes()).isLessThan(128 * BLOCK_BYTES);
        }
        assertThat(journal.reader.failedReads()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void aSearchFindsTheSameBatchAsAWalkThroughAllOfThem(int seed) {
        var random = new SplittableRandom(seed);
        writeRandomHistory(random);
        List<CommittedBatch> all = journal.batchesOf(ORDERS);
        long start = random.nextLong(all.getLast().endOffset() / 3);
        trim(start);
        LongUnaryOperator sometimes =
                most -> random.nextInt(3) == 0 ? random.nextLong(most + most / 10 + 1) : BatchQuery.ANY;
        for (int i = 0; i < 500; i++) {
            Span last = Span.of(all.getLast());
            var query = new BatchQuery(
                    sometimes.applyAsLong(last.endOffset()),
                    sometimes.applyAsLong(last.lastMillis()),
                    sometimes.applyAsLong(last.bytesAfter()),
                    sometimes.applyAsLong(last.lastEpoch()),
                    sometimes.applyAsLong(2 * last.lastMillis()));
            Optional<BatchInfo> expected = all.stream()
                    .filter(batch -> batch.endOffset() > Math.max(start, query.offset())
                            && batch.timeMillis() >= query.timeMillis()
                            && batch.bytesBefore() + batch.bytes().length() > query.bytesBefore()
                            && batch.bytes().leaderEpoch() >= query.epoch()
                            && batch.bytes().maxTimestamp() >= query.timestamp())
                    .findFirst()
                    .map(batch -> new BatchInfo(
                            batch.bytes().baseOffset(),
                            batch.bytes().recordCount(),
                            batch.bytes().length(),
                            batch.bytes().maxTimestamp(),
                            batch.timeMillis(),
                            batch.bytesBefore(),
                            batch.bytes().leaderEpoch()));
            assertThat(journal.await(find(query, null))).as("%s", query).isEqualTo(expected);
        }
    }

    @Test
    void aSearchOfTheDiskThatAnEvictionOvertakesGoesOnInTheBucket() {
        journal.write(ORDERS, 1, 10, 1, 77);
        var onDisk = new CompletableFuture<Optional<BatchInfo>>();
        var found = journal.reader.find("acme", journal, ORDERS, BatchQuery.withTimestamp(0, 77), null, _ -> onDisk);
        journal.uploadAndEvict();
        onDisk.complete(Optional.empty());
        assertThat(journal.await(found)).map(BatchInfo::maxTimestamp).contains(77L);
    }

    @Test
    void offsetsThatLeftTheDiskButAreNotInTheMapFailInsteadOfBeingSkipped() {
        writeEvenly(ORDERS, 1, 1, 10);
        journal.write(ORDERS, 1, 10, 1, 0);
        journal.apply(new Payload.Evictions(List.of(new Payload.Eviction(ORDERS, 2, 0))));
        assertThatThrownBy(() -> journal.await(journal.read("acme", ORDERS, 1, 100)))
                .hasMessageContaining("doesn't list offset 1");
        assertThatThrownBy(() -> journal.await(find(BatchQuery.after(1), null)))
                .hasMessageContaining("doesn't list offset 1");
    }

    @Test
    void retentionWithSlackDownloadsOnlyTheMap() {
        writeEvenly(ORDERS, 10, 100, 500);
        var query =
                new BatchQuery(0, journal.batchesOf(ORDERS).get(450).timeMillis(), 0, BatchQuery.ANY, BatchQuery.ANY);
        assertThat(journal.await(find(query, new Slack(100, 0))))
                .map(BatchInfo::baseOffset)
                .contains(400L);
        assertThat(journal.bucket.gets()).isEqualTo(1);
    }

    @Test
    void aLostObjectFailsItsReadAndRaisesTheAlarm() {
        writeEvenly(ORDERS, 3, 1, 10);
        journal.bucket.objects().remove(new ObjectName(1, 0, TieredJournal.EPOCH, 5, 1).key());
        assertThat(journal.await(journal.read("acme", ORDERS, 0, 1 << 20))).hasSize(1);
        assertThat(journal.reader.warnings()).isEmpty();
        assertThatThrownBy(() -> journal.await(journal.read("acme", ORDERS, 1, 1 << 20)))
                .hasMessageContaining("doesn't exist");
        assertThat(journal.reader.warnings()).singleElement().asString().contains("quire tier verify");
    }

    @Test
    void aReadWhoseObjectIsMergedAwayUnderItFindsTheNewOne() {
        journal.write(ORDERS, 1, 10, 1, 0);
        journal.uploadAndEvict();
        var read = journal.read("acme", ORDERS, 0, 100);
        journal.runEngine();
        Runnable heldGet = journal.inTransit.removeLast();

        journal.bucket.objects().clear();
        var writer = new ObjectWriter(journal.nextName(), BLOCK_BYTES);
        writer.add(journal.keyOf(ORDERS), journal.batchesOf(ORDERS).getFirst());
        ObjectWriter.Written merged = writer.finish();
        journal.await(merged.object().upload(journal.bucket));
        journal.replaceRuns(0, merged.extents().stream(), 3);

        heldGet.run();
        assertThat(encoded(journal.await(read))).isEqualTo(encoded(journal.batchesOf(ORDERS)));
        assertThat(journal.reader.warnings()).isEmpty();
    }

    /** A pass of release 0.3.0 could join a restored piece's last extent with what the backup's map listed after it. */
    @Test
    void nothingIsServedBeyondAPiecesEndThoughItsLastBlockGoesOn() {
        journal.write(ORDERS, 1, 10, 1, 0);
        journal.uploadAndEvict();
        CommittedBatch last = journal.batchesOf(ORDERS).getLast();
        BatchBytes lost = BatchBytes.around(new byte[10], 1, 0);
        lost.stamp(last.endOffset(), 1);
        var writer = new ObjectWriter(journal.nextName(), BLOCK_BYTES);
        writer.add(journal.keyOf(ORDERS), last);
        writer.add(
                journal.keyOf(ORDERS),
                new CommittedBatch(ORDERS, last.timeMillis(), last.bytes().length(), lost));
        ObjectWriter.Written joined = writer.finish();
        journal.await(joined.object().upload(journal.bucket));
        journal.replaceRuns(0, joined.extents().stream(), 3);

        assertThat(encoded(journal.await(journal.read("acme", ORDERS, 0, 1000))))
                .isEqualTo(encoded(List.of(last)));
    }

    @Test
    void aReadThatATrimOvertakesGivesNothing() {
        writeEvenly(ORDERS, 1, 5, 10);
        var read = journal.read("acme", ORDERS, 0, 1000);
        journal.runEngine();
        trim(2);
        assertThat(journal.await(read)).isEmpty();
    }

    @Test
    void consumersAtOnePlaceShareItsDownloads() {
        writeEvenly(ORDERS, 1, 5, 10);
        var reads = Stream.generate(() -> journal.read("acme", ORDERS, 0, 1000))
                .limit(20)
                .toList();
        reads.forEach(read -> assertThat(journal.await(read)).hasSize(5));
        assertThat(journal.bucket.gets()).as("the map's root and the extent").isEqualTo(2);
    }

    @Test
    void aDownloadOutlivesTheReadThatBeganIt() {
        writeEvenly(ORDERS, 1, 5, 10);
        for (int round = 0; round < 2; round++) {
            var impatient = journal.read("acme", ORDERS, 0, 1000);
            journal.runEngine();
            impatient.cancel(false);
            journal.answerRound();
        }
        assertThat(journal.runUntilDone(journal.read("acme", ORDERS, 0, 1000))).isZero();
        assertThat(journal.bucket.gets()).isEqualTo(2);
    }

    @Test
    void aSingleLookUpReadsNothingAhead() {
        writeEvenly(ORDERS, 5, 500, 500);
        journal.await(journal.read("acme", ORDERS, 700, 1));
        journal.answerRound();
        assertThat(journal.bucket.gets()).as("the root, a table and a block").isEqualTo(3);
    }

    @Test
    void aTenantDoesNotWaitBehindAThousandReadsOfAnother() {
        writeEvenly(ORDERS, 1000, 1, 10);
        journal.write(AUDIT, 1, 10, 1, 0);
        journal.uploadAndEvict();
        var crowd = LongStream.range(0, 1000)
                .mapToObj(offset -> journal.read("greedy", ORDERS, offset, 1))
                .toList();
        journal.await(crowd.getFirst());
        assertThat(journal.inTransit).hasSize(Downloads.MAX_REQUESTS_FOR_BUSY_TENANTS);
        assertThat(journal.runUntilDone(journal.read("quiet", AUDIT, 0, 1)))
                .as("rounds for the map and the extent")
                .isEqualTo(2);
    }

    /** 100 rounds of 30 ms are 3 s. */
    @Test
    void eachOfThousandsOfSparsePartitionsGetsItsFirstBatchBeforeOthersGetTheirLast() {
        int pieces = 3000;
        var roomy = new TieredJournal(1 << 20, 128 << 20);
        for (int object = 0; object < 20; object++) {
            LongStream.range(0, pieces).forEach(id -> roomy.write(id, 1, 100, 1, 0));
            roomy.uploadAndEvict();
        }
        roomy.writeRun(MapRunWriter.FAN_OUT);

        // The memory for their results lets about so many be under way.
        int atOnce = 96;
        var lanes = new CompletableFuture<?>[atOnce];
        Arrays.fill(lanes, completedFuture(null));
        for (int id = 0; id < pieces; id++) {
            long pieceId = id;
            lanes[id % atOnce] = lanes[id % atOnce]
                    .thenCompose(_ -> roomy.read("tenant" + pieceId / 5, pieceId, 0, 256 << 10))
                    .thenAccept(batches -> assertThat(batches).isNotEmpty());
        }

        var all = CompletableFuture.allOf(lanes);
        assertThat(roomy.runUntilDone(all)).isLessThan(100);
        assertThat(all).isCompleted();
    }

    /** With blocks of 1 MiB and 50 ms for a round, fifteen blocks a round are 300 MB/s. */
    @ParameterizedTest
    @ValueSource(ints = {3, 32})
    void aHotBacklogComesAtFifteenBlocksForEachRoundTrip(int blocksPerExtent) {
        int blocks = 960;
        int blockBytes = 32 << 10;
        journal = new TieredJournal(blockBytes, 128 * blockBytes);
        writeEvenly(ORDERS, blocks / blocksPerExtent, 4 * blocksPerExtent, blockBytes / 4 - BatchBytes.HEADER_BYTES);
        assertThat(consumeAll(blockBytes)).isLessThan(blocks / 15);
        long tables = blocks / blocksPerExtent;
        assertThat(journal.bucket.gets() - tables).as("GETs of blocks").isLessThan(blocks * 2 / 3);
    }

    /** 200 rounds of 50 ms are 10 s. Merging leaves far fewer extents than this. */
    @Test
    void aWeekOfUnmergedSparseExtentsTakesUnderAHundredRoundTrips() {
        var roomy = new TieredJournal(1 << 20, 64 << 20);
        for (int object = 0; object < 2016; object++) {
            roomy.write(ORDERS, 1, 1000, 1, 0);
            roomy.uploadAndEvict();
            if (object % 300 == 0) {
                roomy.writeRun(MapRunWriter.FAN_OUT);
            }
        }
        List<Integer> rounds = new ArrayList<>();
        for (long offset = 0; offset < 2016; ) {
            var read = roomy.read("acme", ORDERS, offset, 1 << 20);
            rounds.add(roomy.runUntilDone(read));
            offset = read.join().getLast().endOffset();
        }
        assertThat(rounds.getFirst()).isEqualTo(2);
        assertThat(rounds.stream().mapToInt(each -> each).sum()).isLessThan(100);
    }

    /** A node that leads 90 TB has about 1.4 million extents. */
    @ParameterizedTest
    @ValueSource(ints = {1, 90})
    void theHeapThatLookUpsTakeDoesNotFollowTheTerabytesInTheMap(int terabytes) {
        var large = new TieredJournal(1 << 20, 128 << 20);
        int pieces = 5000;
        int extents = 3 * terabytes;
        long extentBytes = 64 << 20;
        LongStream.range(0, pieces).forEach(id -> large.write(id, extents, 0, 1, 0));
        large.uploadAndEvict();
        large.replaceRuns(
                0,
                LongStream.range(0, (long) pieces * extents).mapToObj(row -> {
                    long i = row % extents;
                    var span = new Span(i, i + 1, i * extentBytes, (i + 1) * extentBytes, 1000 * i, 1000 * i, 1, 1, i);
                    return new Extent(
                            large.keyOf(row / extents),
                            span,
                            new Place(large.nextName(), 64, (int) extentBytes + 4000),
                            2000);
                }),
                MapRunWriter.FAN_OUT);

        for (long id = 0; id < pieces; id++) {
            long offset = id % extents;
            var found = large.reader.find(
                    "acme",
                    large,
                    id,
                    BatchQuery.after(offset),
                    new Slack(0, 0),
                    _ -> completedFuture(Optional.empty()));
            assertThat(large.runUntilDone(found)).isLessThanOrEqualTo(3);
            assertThat(found.join()).map(BatchInfo::bytesBefore).contains(offset * extentBytes);
        }
        assertThat(large.reader.heapBytes()).isBetween(3L << 20, 12L << 20);
    }
}
