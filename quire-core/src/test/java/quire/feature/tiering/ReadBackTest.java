package quire.feature.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.object.Envelope;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.ReadBack;
import quire.flow.AmpleBudget;
import quire.model.codec.MalformedException;
import quire.model.metadata.Restoration;
import quire.spi.BucketException;
import quire.spi.BucketHost;
import quire.spi.BucketSettings;

class ReadBackTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final ObjectWriter.Written written = SampleObject.of(1, 5, random).written();
    private final String key = written.object().name().key();
    private UnaryOperator<byte[]> damage = UnaryOperator.identity();
    private final SimulatedBucket bucket = new SimulatedBucket(random, this::callAndDamage);
    private final BucketService service = new BucketService(
            new BucketHost(
                    bucket,
                    new BucketSettings(1000, 1000, 4000, 500, 1 << 20),
                    Runnable::run,
                    random,
                    () -> 0,
                    () -> new byte[0]),
            () -> 1,
            () -> Restoration.NONE,
            () -> SimulatedBucket.ALONE,
            Runnable::run,
            AmpleBudget.create());

    private void callAndDamage(Runnable call) {
        call.run();
        bucket.objects().computeIfPresent(key, (_, bytes) -> damage.apply(bytes));
        damage = UnaryOperator.identity();
    }

    @Test
    void anUploadThatWasConfirmedButNotKeptOrWasCutShortFails() {
        bucket.inject(Fault.PUT_FORGOTTEN, 1);
        assertThatThrownBy(() -> written.store(service).join()).hasCauseInstanceOf(BucketException.class);

        bucket.heal();
        assertThat(written.store(service)).isCompleted();

        damage = bytes -> Arrays.copyOf(bytes, bytes.length - 1);
        assertThatThrownBy(() -> written.store(service).join()).hasCauseInstanceOf(MalformedException.class);
    }

    @Test
    void anObjectKnowsTheChecksumOfAllItsBytes() {
        var large = new Envelope(written.object().name());
        for (int length : new int[] {0, 1, 255, 70_001, 3 << 20}) {
            byte[] frame = new byte[length];
            random.nextBytes(frame);
            large.add(ByteBuffer.wrap(frame));
        }
        for (Envelope.Sealed object :
                List.of(written.object(), large.seal(Envelope.Kind.MAP_RUN, ByteBuffer.allocate(3)))) {
            var whole = new CRC32C();
            object.parts().forEach(part -> whole.update(part.duplicate()));
            assertThat(object.checksum()).isEqualTo((int) whole.getValue());
        }
    }

    @Test
    void oneGetShowsThatAnObjectIsCutShort() {
        written.store(service).join();
        long gets = bucket.gets();
        assertThat(new ReadBack(service).lastFrameOf(written.extents())).isCompleted();
        assertThat(bucket.gets()).isEqualTo(gets + 1);

        bucket.objects()
                .computeIfPresent(
                        key,
                        (_, bytes) -> Arrays.copyOf(
                                bytes, written.extents().getLast().place().end() - 1));
        assertThat(new ReadBack(service).lastFrameOf(written.extents())).isCompletedExceptionally();
    }

    @Test
    void aProofTakesOneGetBesideTheLargeExtentsTablesAndFailsIfTheLastByteIsMissing() {
        written.store(service).join();
        var readBack = new ReadBack(service);
        long tables = written.extents().stream()
                .filter(extent -> !extent.isBlock() && extent.place().length() > readBack.getBytes())
                .count();
        long gets = bucket.gets();

        assertThat(readBack.object(written.extents())).isCompleted();
        assertThat(tables).isPositive();
        assertThat(bucket.gets()).isEqualTo(gets + tables + 1);

        bucket.objects().computeIfPresent(key, (_, bytes) -> Arrays.copyOf(bytes, bytes.length - 1));
        assertThatThrownBy(() -> readBack.object(written.extents()).join())
                .hasCauseInstanceOf(MalformedException.class);
    }

    @Test
    void oneWrongByteAnywhereFailsTheUploadAndAnywhereInAnExtentFailsTheLaterCheck() {
        IntStream.iterate(0, position -> position < written.object().sizeBytes(), position -> position + 7)
                .forEach(position -> {
                    damage = bytes -> {
                        bytes[position] ^= 1;
                        return bytes;
                    };
                    assertThat(written.store(service)).isCompletedExceptionally();
                    assertThat(new ReadBack(service).extents(written.extents()).isCompletedExceptionally())
                            .isEqualTo(written.extents().stream()
                                    .map(Extent::place)
                                    .anyMatch(place -> place.position() <= position && position < place.end()));
                    assertThat(new ReadBack(service).object(written.extents()).isCompletedExceptionally())
                            .as("the proof covers all but the heading, which nothing reads")
                            .isEqualTo(position
                                    >= written.extents().getFirst().place().position());
                });
    }
}
