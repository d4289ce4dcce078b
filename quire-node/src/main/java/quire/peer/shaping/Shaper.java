package quire.peer.shaping;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Writes a node's bulk bytes as its {@link SendBudget} allows, in slices that take no account of frames. Only for the loop. */
public final class Shaper {
    private static final long STEP_NANOS = 1_000_000;
    public static final int MAX_WAITING_BYTES = 32 << 20;

    /** A connection that has sent less since the last probes can't have made a queue worth finding. */
    private static final int PROBED_BYTES = 1024;

    /** One connection's bytes. */
    public final class Outlet {
        private final Channel channel;
        private final SendBudget.Flow flow;
        private final ShapedWrites writes;
        private long givenBytes;
        private long bytesSinceProbe;

        private Outlet(int node, Channel channel) {
            this.channel = channel;
            this.writes = new ShapedWrites(channel);
            this.flow = budget.addFlow(node, System.nanoTime());
        }

        /** For their turn, or for the connection's loop. */
        public long waitingBytes() {
            return givenBytes - writes.writtenBytes();
        }

        public boolean hasRoom() {
            return waitingBytes() < MAX_WAITING_BYTES;
        }

        /** For a connection on the shaper's own loop. */
        public void write(ByteBuf frames) {
            write(frames.readableBytes(), frames::retain);
            frames.release();
        }

        /**
         * The connection must be on the loop that keeps it.
         *
         * @param bytes about how many the frames will have, and more than 0
         * @param frames is called on that loop, unless the connection has closed
         */
        public void write(int bytes, Supplier<ByteBuf> frames) {
            if (!channel.isOpen()) {
                return;
            }
            onItsLoop(() -> writes.add(bytes, frames));
            givenBytes += bytes;
            flow.waitingBytes += bytes;
            if (!isScheduled) {
                // Later in this turn, so that quiet journals' messages go first.
                isScheduled = true;
                loop.execute(Shaper.this::step);
            }
        }

        private void writeGranted() {
            if (flow.waitingBytes == 0 || flow.grantedBytes == 0) {
                return;
            }
            long grantedBytes = flow.grantedBytes;
            flow.waitingBytes -= grantedBytes;
            bytesSinceProbe += grantedBytes;
            onItsLoop(() -> writes.write(grantedBytes));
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
            outlets.remove(this);
            budget.removeFlow(flow);
        }
    }

    private final EventLoop loop;
    private final Consumer<IntSet> prober;
    private final SendBudget budget = new SendBudget(System.nanoTime());
    private final List<Outlet> outlets = new ArrayList<>();
    private boolean isScheduled;

    /** @param prober sends a probe at once to each of these nodes, and to one other for comparison */
    public Shaper(EventLoop loop, Consumer<IntSet> prober) {
        this.loop = loop;
        this.prober = prober;
    }

    /** What is still waiting when the connection closes is dropped. */
    public Outlet open(int node, Channel channel) {
        var outlet = new Outlet(node, channel);
        outlets.add(outlet);
        // Later, since a write can find the break in the middle of a step.
        channel.closeFuture().addListener(_ -> loop.execute(outlet::close));
        return outlet;
    }

    public void onReport(int node, long sentNanos, long arrivedNanos) {
        budget.onReport(node, sentNanos, arrivedNanos);
    }

    /** The node's next reports may be by another clock. */
    public void forgetDelays(int node) {
        budget.forgetDelays(node);
    }

    private void step() {
        long nowNanos = System.nanoTime();
        budget.grant(nowNanos);
        // Ahead of the slices, so that probes meet only what has been left standing.
        if (budget.takeProbe(nowNanos)) {
            probe();
        }
        boolean areBytesLeft = false;
        for (Outlet outlet : outlets) {
            outlet.writeGranted();
            areBytesLeft |= outlet.flow.waitingBytes > 0;
        }
        isScheduled = areBytesLeft;
        if (areBytesLeft) {
            loop.schedule(this::step, nowNanos + STEP_NANOS - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void probe() {
        IntSet nodes = new IntArraySet();
        for (Outlet outlet : outlets) {
            if (outlet.bytesSinceProbe + outlet.flow.waitingBytes >= PROBED_BYTES) {
                nodes.add(outlet.flow.node);
            }
            outlet.bytesSinceProbe = 0;
        }
        if (!nodes.isEmpty()) {
            prober.accept(nodes);
        }
    }
}
