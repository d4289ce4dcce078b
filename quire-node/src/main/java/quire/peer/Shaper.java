package quire.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quire.flow.Pacer;

/** Writes a node's bulk bytes as its {@link Pacer} allows, in slices that take no account of frames. Only for the loop. */
final class Shaper {
    static final int MAX_WAITING_BYTES = 32 << 20;

    /** One connection's bytes. */
    final class Outlet {
        private final Channel channel;
        private final Pacer.Flow flow;
        private final ShapedWrites writes;
        private long givenBytes;

        private Outlet(int node, Channel channel) {
            this.channel = channel;
            this.writes = new ShapedWrites(channel);
            this.flow = pacer.open(node, System.nanoTime(), bytes -> onItsLoop(() -> writes.write(bytes)));
        }

        /** For their turn, or for the connection's loop. */
        long waitingBytes() {
            return givenBytes - writes.writtenBytes();
        }

        boolean hasRoom() {
            return waitingBytes() < MAX_WAITING_BYTES;
        }

        /** For a connection on the shaper's own loop. */
        void write(ByteBuf frames) {
            write(frames.readableBytes(), frames::retain);
            frames.release();
        }

        /**
         * The connection must be on the loop that keeps it.
         *
         * @param bytes about how many the frames will have, and more than 0
         * @param frames is called on that loop, unless the connection has closed
         */
        void write(int bytes, Supplier<ByteBuf> frames) {
            if (!channel.isOpen()) {
                return;
            }
            onItsLoop(() -> writes.add(bytes, frames));
            givenBytes += bytes;
            flow.add(bytes);
            if (!isScheduled) {
                // Later in this turn, so that quiet journals' messages go first.
                isScheduled = true;
                loop.execute(Shaper.this::step);
            }
        }

        private void onItsLoop(Runnable task) {
            if (channel.eventLoop().inEventLoop()) {
                task.run();
            } else {
                channel.eventLoop().execute(task);
            }
        }

        private void close() {
            onItsLoop(writes::discard);
            flow.close();
        }
    }

    private final EventLoop loop;
    private final Pacer pacer;
    private boolean isScheduled;

    /** @param prober see {@link Pacer#Pacer} */
    Shaper(EventLoop loop, Consumer<Set<Integer>> prober) {
        this.loop = loop;
        this.pacer = new Pacer(System.nanoTime(), prober);
    }

    /** What is still waiting when the connection closes is dropped. */
    Outlet open(int node, Channel channel) {
        var outlet = new Outlet(node, channel);
        // Later, since a write can find the break in the middle of a step.
        channel.closeFuture().addListener(_ -> loop.execute(outlet::close));
        return outlet;
    }

    void onReport(int node, long sentNanos, long arrivedNanos) {
        pacer.onReport(node, sentNanos, arrivedNanos);
    }

    /** The node's next reports may be by another clock. */
    void forgetDelays(int node) {
        pacer.forgetDelays(node);
    }

    private void step() {
        long nowNanos = System.nanoTime();
        isScheduled = pacer.step(nowNanos);
        if (isScheduled) {
            loop.schedule(this::step, nowNanos + Pacer.STEP_NANOS - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }
}
