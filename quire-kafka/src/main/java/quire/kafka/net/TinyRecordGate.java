package quire.kafka.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import quire.kafka.net.share.LoopTime;

/**
 * A TLS record costs much the same however little it holds, and no request need come of it for a long time. So this stands
 * in front of the decryption. It charges a tenant for tiny records, and once they have used up a slice of the loop's time
 * it makes all that tenant's connections take turns.
 */
final class TinyRecordGate extends ChannelInboundHandlerAdapter {
    /** Less than any Produce request. */
    private static final int TINY_BYTES = 100;

    private static final int RECORDS_PER_CHARGE = 64;
    private static final int NANOS_PER_RECORD = 1500;
    private static final int LAST_STEP_BYTES = 16 << 10;

    private final Connection connection;
    private final Queue<ByteBuf> held = new ArrayDeque<>(0);
    private final Runnable resume = this::resume;
    private @Nullable ChannelHandlerContext context;
    private int tinyRecords;

    /** By how much all the records so far have been larger than tiny ones. It falls while they are tiny on average. */
    private long surplusBytes;

    TinyRecordGate(Connection connection) {
        this.connection = connection;
    }

    /** While it is, nothing more should be read. */
    boolean isHolding() {
        return !held.isEmpty();
    }

    void decrypted(int recordBytes) {
        tinyRecords += recordBytes < TINY_BYTES ? 1 : 0;
        surplusBytes += recordBytes - TINY_BYTES;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (isHolding() || mustWait()) {
            held.add((ByteBuf) message);
            context.channel().config().setAutoRead(false);
        } else {
            pass(context, message);
        }
    }

    /** Netty's TLS would take this as its cue to ask for more. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!isHolding()) {
            context.fireChannelReadComplete();
        }
    }

    /**
     * What is held may be the last writes of a producer with acks=0, and can't wait for a channel that has gone. But
     * hanging up mustn't be a way past the line, so it is passed on only while its records aren't tiny on average.
     */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
        surplusBytes = (long) RECORDS_PER_CHARGE * TINY_BYTES;
        for (ByteBuf bytes : held) {
            while (bytes.isReadable() && surplusBytes >= 0) {
                pass(context, bytes.readBytes(Math.min(bytes.readableBytes(), LAST_STEP_BYTES)));
            }
            bytes.release();
        }
        held.clear();
        context.fireChannelInactive();
    }

    private boolean mustWait() {
        return connection.share().tinyRecordTime() instanceof LoopTime time && time.mustWait(resume);
    }

    private void pass(ChannelHandlerContext context, Object message) {
        long began = connection.loop.clock().nanos();
        context.fireChannelRead(message);
        if (tinyRecords >= RECORDS_PER_CHARGE) {
            connection.allowance.chargeTime((long) NANOS_PER_RECORD * tinyRecords);
            if (connection.share().tinyRecordTime() instanceof LoopTime time) {
                time.worked(began, connection.loop.clock().nanos());
            }
            tinyRecords = 0;
        }
    }

    private void resume() {
        ChannelHandlerContext next = Objects.requireNonNull(context);
        while (isHolding() && !mustWait()) {
            pass(next, held.remove());
        }
        if (!isHolding() && connection.isConnected()) {
            next.fireChannelReadComplete();
            connection.attendSoon();
        }
    }
}
