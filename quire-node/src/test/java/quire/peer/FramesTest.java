package quire.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quire.buffers.BufferLoans;
import quire.model.OffsetRange;
import quire.model.codec.ByteReader;
import quire.model.codec.Lender;
import quire.model.codec.MalformedException;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.protocol.CopyMessage;
import quire.protocol.MessageCodec;

class FramesTest {
    private static final int MAX_BYTES = 1 << 20;

    private final Frames frames = new Frames();
    private final byte[] sent = new byte[10_000];
    private final ByteBuf request = Unpooled.wrappedBuffer(sent);
    private final ByteBuf wire = Unpooled.buffer();
    private BatchBytes batch;

    @BeforeEach
    void lendABatch() {
        new Random(1).nextBytes(sent);
        batch = BatchBytes.from(request.nioBuffer(), new BufferLoans(4 << 20, _ -> {}).ownerOf(request));
    }

    @Test
    void aDerivedChecksumCoversTheLeadersStamp() {
        batch.stamp(77, 3);
        frames.write(batch::write, wire);

        ByteReader body = Objects.requireNonNull(frames.read(wire, MAX_BYTES, Lender.NONE));
        assertThat(BatchBytes.read(body).array()).isEqualTo(batch.array());
    }

    @Test
    void bytesThatWereSpoiledAfterTheirArrivalAreRefusedByTheReceiver() {
        sent[5000] ^= 1;
        frames.write(batch::write, wire);

        assertThatThrownBy(() -> frames.read(wire, MAX_BYTES, Lender.NONE)).isInstanceOf(MalformedException.class);
    }

    @Test
    void aReplyToAReplicaThatCatchesUpFitsTheRoomThatIsExpectedForIt() {
        var reply = new CopyMessage.SomeBatches(
                1,
                0,
                7,
                1,
                Collections.nCopies(100, new CommittedBatch(1, 0, 0, batch)),
                Collections.nCopies(1000, new OffsetRange(2, 0, 5)));

        frames.write(out -> MessageCodec.write(reply, out), wire);

        assertThat(wire.readableBytes()).isBetween(100 * sent.length, Frames.expectedBytes(reply));
    }

    @Test
    void aMessageWhoseBatchIsGoneIsLostWhole() {
        Objects.requireNonNull(batch.body()).moveTo((_, _, _) -> false, 0, _ -> {});
        frames.write(batch::write, wire);

        assertThat(wire.readableBytes()).isZero();
    }
}
