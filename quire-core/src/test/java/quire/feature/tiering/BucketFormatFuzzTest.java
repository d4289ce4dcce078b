package quire.feature.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.map.MapRun;
import quire.feature.tiering.map.MapRunWriter;
import quire.feature.tiering.object.Envelope;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Place;
import quire.model.codec.MalformedException;
import quire.spi.BucketException;
import quire.spi.ByteRanges;

/**
 * The target of {@code bin/fuzz bucket}. An input is a series of blows, each four bytes: which frame of a sound object, where in
 * it, and what to put there. The checksums are then made right, so that the parsers behind them see the damage.
 */
public class BucketFormatFuzzTest {
    private static final int BLOW_BYTES = 4;
    private static final ObjectName NAME = SampleObject.name(1);
    private static final ObjectWriter.Written MESSAGES =
            SampleObject.of(1, 6, new SplittableRandom(2)).written();
    private static final List<byte[]> MESSAGES_FRAMES = framesOf(MESSAGES.object());
    private static final List<byte[]> MAP_FRAMES = framesOf(map());

    @Test
    void randomBlowsAreRefusedAsMalformedOrDoNoHarm() {
        var random = new SplittableRandom(1);
        int refused = 0;
        for (int input = 0; input < 3000; input++) {
            byte[] blows = new byte[BLOW_BYTES * random.nextInt(1, 4)];
            random.nextBytes(blows);
            refused += refusals(blows) > 0 ? 1 : 0;
        }

        assertThat(refusals(new byte[0])).isZero();
        assertThat(refused).isGreaterThan(300);
    }

    public static void fuzzerInitialize(String[] folder) throws IOException {
        Files.write(Path.of(folder[0], "seed"), new byte[BLOW_BYTES]);
    }

    public static void fuzzerTestOneInput(byte[] blows) {
        var _ = refusals(blows);
    }

    private static int refusals(byte[] blows) {
        return refusals(MESSAGES_FRAMES, Envelope.Kind.MESSAGES, blows)
                + refusals(MAP_FRAMES, Envelope.Kind.MAP_RUN, blows);
    }

    private static Envelope.Sealed map() {
        var map = new MapRunWriter(NAME, 2);
        MESSAGES.extents().forEach(map::add);
        return map.finish();
    }

    private static int refusals(List<byte[]> sound, Envelope.Kind kind, byte[] blows) {
        var bucket = new SimulatedBucket(new SplittableRandom(1), Runnable::run);
        Envelope.Sealed damaged = damage(sound, kind, ByteBuffer.wrap(blows));
        damaged.upload(bucket).join();
        var reader = new ObjectReader(bucket);
        try {
            if (kind == Envelope.Kind.MAP_RUN) {
                new MapRun(damaged.root())
                        .scan(bucket, new PieceKey(0, 0), 0, 100)
                        .join();
            }
            for (Extent extent : reader.directory(NAME, damaged.sizeBytes()).join()) {
                if (extent.span().baseOffset() < extent.span().endOffset()) {
                    reader.read(extent, extent.span().baseOffset(), Integer.MAX_VALUE)
                            .join();
                    reader.read(extent, extent.span().endOffset() - 1, 1).join();
                }
            }
            return 0;
        } catch (CompletionException e) {
            if (e.getCause() instanceof MalformedException || e.getCause() instanceof BucketException) {
                return 1;
            }
            throw e;
        }
    }

    /** The contents of its frames, but for the header and the footer. Each ends where the checksum of all so far follows. */
    private static List<byte[]> framesOf(Envelope.Sealed sound) {
        var whole = ByteBuffer.allocate(sound.sizeBytes());
        sound.parts().forEach(part -> whole.put(part.duplicate()));
        ByteRanges ranges =
                (_, position, length) -> CompletableFuture.completedFuture(whole.slice((int) position, length));
        List<byte[]> frames = new ArrayList<>();
        for (int start = 0, end = Place.CHECKSUM_BYTES; end <= sound.sizeBytes(); end++) {
            if (!new Place(NAME, start, end - start).readFrame(ranges).isCompletedExceptionally()) {
                frames.add(Arrays.copyOfRange(whole.array(), start, end - Place.CHECKSUM_BYTES));
                start = end;
            }
        }
        return frames.subList(1, frames.size() - 1);
    }

    private static Envelope.Sealed damage(List<byte[]> sound, Envelope.Kind kind, ByteBuffer blows) {
        List<ByteBuffer> frames =
                sound.stream().map(frame -> ByteBuffer.wrap(frame.clone())).toList();
        while (blows.remaining() >= BLOW_BYTES) {
            ByteBuffer frame = frames.get(Byte.toUnsignedInt(blows.get()) % frames.size());
            frame.put(Short.toUnsignedInt(blows.getShort()) % frame.remaining(), blows.get());
        }
        var envelope = new Envelope(NAME);
        frames.subList(0, frames.size() - 1).forEach(envelope::add);
        return envelope.seal(kind, frames.getLast());
    }
}
