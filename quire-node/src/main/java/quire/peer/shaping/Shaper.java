package quire.peer.shaping;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Writes a node's bulk bytes as its {@link SendBudget} allows, in slices that take no account of frames. Only for the loop. */
public final class Shaper {
    private static final long STEP_NANOS = 1_000_000;
    private static final int MAX_WAITING_BYTES = 32 << 20;

    /** A connection that has sent less since the last probes can't have made a queue worth finding. */
    private static final int PROBED_BYTES = 1024;

    /** One connection's bytes. */
    public final class Outlet {
        private final Channel channel;
        private final SendBudget.Flow flow;
        private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();
        private long bytesSinceProbe;

        private Outlet(int node, Channel channel) {
            this.channel = channel;
            this.flow = budget.addFlow(node, System.nanoTime());
        }

        public long waitingBytes() {
            return flow.waitingBytes;
        }

        public boolean hasRoom() {
            return flow.waitingBytes < MAX_WAITING_BYTES;
        }

        public void write(ByteBuf frames) {
            if (!channel.isOpen()) {
                frames.release();
                return;
            }
            buffers.add(frames);
            flow.waitingBytes += frames.readableBytes();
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
            for (long left = flow.grantedBytes; left > 0; ) {
                ByteBuf first = buffers.element();
                ByteBuf slice = first.readableBytes() <= left ? buffers.remove() : first.readRetainedSlice((int) left);
                left -= slice.readableBytes();
                channel.write(slice, channel.voidPromise());
            }
            flow.waitingBytes -= flow.grantedBytes;
            bytesSinceProbe += flow.grantedBytes;
            channel.flush();
        }

        private void close() {
            buffers.forEach(ByteBuf::release);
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
