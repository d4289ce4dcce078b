package quire.feature.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Span;
import quire.model.codec.MalformedException;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.spi.BucketException;

class ObjectFormatTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final SimulatedBucket bucket = new SimulatedBucket(random, Runnable::run);
    private final ObjectReader reader = new ObjectReader(bucket);

    @Test
    void everyBatchReadsBackFromItsExtentsWhateverTheLimit() {
        for (int sequence = 0; sequence < 50; sequence++) {
            SampleObject sample = upload(sequence, 12);
            sample.batches().forEach((piece, written) -> {
                List<CommittedBatch> read = new ArrayList<>();
                for (Extent extent : sample.written().extents()) {
                    long offset = extent.span().baseOffset();
                    while (extent.piece().equals(piece)
                            && offset < extent.span().endOffset()) {
                        read.addAll(reader.read(extent, offset, 1 << random.nextInt(17))
                                .join());
                        offset = read.getLast().endOffset();
                    }
                }
                assertSame(read, written);
            });
        }
    }

    @Test
    void aReadFromAnyOffsetBeginsWithItsBatchAndKeepsToTheLimitAfterItsFirstBlock() {
        SampleObject sample = upload(1, 40);
        for (Extent extent : sample.written().extents()) {
            for (long offset = extent.span().baseOffset();
                    offset < extent.span().endOffset();
                    offset++) {
                List<CommittedBatch> read = reader.read(extent, offset, 4000).join();

                assertThat(read).isNotEmpty();
                assertSame(read, sample.from(extent.piece(), offset).subList(0, read.size()));
                assertThat(read.size() == 1
                                || read.stream()
                                                .mapToInt(batch -> batch.bytes().length())
                                                .sum()
                                        <= 4000)
                        .isTrue();
            }
        }
    }

    @Test
    void anExtentThatFitsTakesOneGetAndAnyOtherAtMostTwo() {
        for (Extent extent : upload(1, 40).written().extents()) {
            long before = bucket.gets();
            reader.read(extent, extent.span().baseOffset(), extent.place().length())
                    .join();
            assertThat(bucket.gets() - before).isEqualTo(1);

            reader.read(extent, extent.span().baseOffset(), 1).join();
            assertThat(bucket.gets() - before).isEqualTo(extent.isBlock() ? 2 : 3);
        }
    }

    @Test
    void noBlockSpansMoreThanFiveMinutes() {
        List<Span> blocks = upload(1, 40).written().extents().stream()
                .flatMap(extent -> reader.blocks(extent).join().stream())
                .map(Extent::span)
                .toList();

        assertThat(blocks).allMatch(span -> span.lastMillis() - span.firstMillis() <= 300_000);
    }

    @Test
    void aListingAloneLeadsToEveryExtent() {
        List<Extent> written = new ArrayList<>(upload(9, 10).written().extents());
        written.addAll(upload(10, 10).written().extents());
        ObjectName any = SampleObject.name(0);

        List<Extent> found = bucket.list(ObjectName.folder(any.clusterId(), any.journal()), "").join().stream()
                .flatMap(object ->
                        reader
                                .directory(ObjectName.parse(object.key()).orElseThrow(), object.sizeBytes())
                                .join()
                                .stream())
                .toList();

        assertThat(found).isEqualTo(written);
    }

    @Test
    void aKeyThatQuireDidNotMakeIsNoName() {
        String key = SampleObject.name(5).key();

        assertThat(ObjectName.parse(key)).contains(SampleObject.name(5));
        assertThat(List.of(key + ".bak", "x" + key, key.replace("/7/", "/07/"), "owner/00", ""))
                .allMatch(other -> ObjectName.parse(other).isEmpty());
    }

    @ParameterizedTest
    @EnumSource(names = {"FLIPPED_BIT", "SHORT_READ", "WRONG_RANGE", "UNAVAILABLE"})
    void aBucketThatMisbehavesFailsAReadButNeverChangesIt(Fault fault) {
        SampleObject sample = upload(1, 40);
        upload(2, 40);
        bucket.inject(fault, 0.5);
        int failures = 0;
        for (int read = 0; read < 2000; read++) {
            List<Extent> extents = sample.written().extents();
            Extent extent = extents.get(random.nextInt(extents.size()));
            long offset =
                    random.nextLong(extent.span().baseOffset(), extent.span().endOffset());
            try {
                List<CommittedBatch> batches =
                        reader.read(extent, offset, 1 << random.nextInt(17)).join();
                assertThat(batches).isNotEmpty();
                assertSame(batches, sample.from(extent.piece(), offset).subList(0, batches.size()));
            } catch (CompletionException e) {
                assertThat(e.getCause()).isInstanceOfAny(MalformedException.class, BucketException.class);
                failures++;
            }
        }
        assertThat(failures).isBetween(500, 1700);
    }

    @Test
    void theSameBytesUnderAnotherNameAreRefused() {
        SampleObject original = SampleObject.of(1, 5, new SplittableRandom(3));
        SampleObject twin = SampleObject.of(2, 5, new SplittableRandom(3));
        original.written().object().upload(bucket).join();
        bucket.objects()
                .put(
                        SampleObject.name(2).key(),
                        bucket.objects().get(SampleObject.name(1).key()));

        for (Extent extent : twin.written().extents()) {
            assertThatThrownBy(() ->
                            reader.read(extent, extent.span().baseOffset(), 1).join())
                    .hasMessageContaining("fails its checksum");
        }
    }

    @Test
    void aMapThatPointsAtAnotherPiecesBlockServesNothing() {
        var writer = new ObjectWriter(SampleObject.name(1), 1000);
        writer.add(new PieceKey(1, 0), batch(1, 0));
        writer.add(new PieceKey(2, 0), batch(2, 0));
        ObjectWriter.Written written = writer.finish();
        written.object().upload(bucket).join();
        Extent first = written.extents().getFirst();
        var wrong = new Extent(
                first.piece(), first.span(), written.extents().getLast().place(), 0);

        assertThatThrownBy(() -> reader.read(wrong, 0, 1000).join()).hasCauseInstanceOf(MalformedException.class);
    }

    @Test
    void batchesOutOfOrderAreRefused() {
        var writer = new ObjectWriter(SampleObject.name(1), 1000);
        writer.add(new PieceKey(2, 0), batch(2, 5));

        assertThatThrownBy(() -> writer.add(new PieceKey(2, 0), batch(2, 5)))
                .isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> writer.add(new PieceKey(1, 0), batch(1, 9)))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private static CommittedBatch batch(long pieceId, long offset) {
        byte[] bytes = BatchBytes.around(new byte[] {(byte) pieceId}, 1, 0).array();
        new BatchBytes(bytes).stamp(offset, 1);
        return new CommittedBatch(pieceId, 0, 0, new BatchBytes(bytes));
    }

    private SampleObject upload(long sequence, int pieces) {
        SampleObject sample = SampleObject.of(sequence, pieces, random);
        sample.written().object().upload(bucket).join();
        return sample;
    }

    private static void assertSame(List<CommittedBatch> read, List<CommittedBatch> written) {
        assertThat(read).hasSameSizeAs(written);
        for (int i = 0; i < read.size(); i++) {
            assertThat(read.get(i).partitionId()).isEqualTo(written.get(i).partitionId());
            assertThat(Span.of(read.get(i))).isEqualTo(Span.of(written.get(i)));
            assertThat(read.get(i).bytes().array())
                    .isEqualTo(written.get(i).bytes().array());
        }
    }
}
