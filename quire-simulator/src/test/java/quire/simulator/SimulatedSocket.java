package quire.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import quire.model.RequestCancellation;

/** A node's end of a client's connection. Bytes wait here until its loop reads, and replies until the client's window has room. */
final class SimulatedSocket extends AbstractChannel implements DuplexChannel, RequestCancellation {
    /** Nothing is ever bound or dialled. */
    static final InetSocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

    private static final ChannelMetadata METADATA = new ChannelMetadata(false);

    /** The way back to the client. */
    interface Peer {
        /** @param onDelivery makes room in the window */
        void send(byte[] bytes, Runnable onDelivery);

        /** Behind all that was sent. */
        void sendEnd();
    }

    private final World world;
    private final SimulatedEventLoop loop;
    private final Peer peer;
    private final ChannelConfig config = new DefaultChannelConfig(this);
    private final ArrayDeque<byte[]> unread = new ArrayDeque<>();
    private long windowBytes;
    private long lastArrival;
    private boolean hasClientHungUp;
    private boolean isOutputShutdown;
    private boolean isClosed;

    SimulatedSocket(World world, SimulatedEventLoop loop, Peer peer, long windowBytes) {
        super(null);
        this.world = world;
        this.loop = loop;
        this.peer = peer;
        this.windowBytes = windowBytes;
    }

    void onBytes(byte[] bytes) {
        unread.add(bytes);
        lastArrival = world.now();
        loop.execute(this::readWhatMayBeRead);
    }

    void onHangUp() {
        hasClientHungUp = true;
        loop.execute(this::readWhatMayBeRead);
    }

    /** As with epoll, a hang-up has all that came before it read, whether the connection is reading or not. */
    private void readWhatMayBeRead() {
        while (!isClosed && !unread.isEmpty() && (config.isAutoRead() || hasClientHungUp)) {
            byte[] bytes = unread.remove();
            pipeline().fireChannelRead(alloc().buffer(bytes.length).writeBytes(bytes));
        }
        if (hasClientHungUp && !isClosed) {
            var _ = close();
        }
    }

    @Override
    public long silentMillis() {
        return hasClientHungUp || isClosed ? GONE : (world.now() - lastArrival) / World.MILLI;
    }

    @Override
    protected void doBeginRead() {
        loop.execute(this::readWhatMayBeRead);
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer pending) {
        while (windowBytes > 0 && pending.current() instanceof ByteBuf piece) {
            byte[] bytes = ByteBufUtil.getBytes(piece);
            pending.remove();
            windowBytes -= bytes.length;
            peer.send(bytes, () -> widenWindow(bytes.length));
        }
        world.reachIf(!pending.isEmpty(), Situation.REPLY_WAITS_FOR_ITS_READER);
    }

    private void widenWindow(int bytes) {
        if (windowBytes <= 0) {
            loop.execute(() -> ((Internals) unsafe()).writeWhatWasFlushed());
        }
        windowBytes += bytes;
    }

    @Override
    protected void doClose() {
        isClosed = true;
        peer.sendEnd();
    }

    @Override
    public ChannelFuture shutdownOutput(ChannelPromise promise) {
        isOutputShutdown = true;
        peer.sendEnd();
        return promise.setSuccess();
    }

    @Override
    public ChannelFuture shutdownOutput() {
        return shutdownOutput(newPromise());
    }

    @Override
    public boolean isOutputShutdown() {
        return isOutputShutdown || isClosed;
    }

    @Override
    public boolean isInputShutdown() {
        return isClosed;
    }

    @Override
    public boolean isShutdown() {
        return isClosed;
    }

    @Override
    public boolean isOpen() {
        return !isClosed;
    }

    @Override
    public boolean isActive() {
        return !isClosed;
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }

    @Override
    protected boolean isCompatible(EventLoop other) {
        return other == loop;
    }

    @Override
    protected SocketAddress localAddress0() {
        return ADDRESS;
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return ADDRESS;
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new Internals();
    }

    private final class Internals extends AbstractUnsafe {
        void writeWhatWasFlushed() {
            flush0();
        }

        @Override
        public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
            throw new UnsupportedOperationException();
        }
    }

    @Override
    protected void doBind(SocketAddress address) {
        throw new UnsupportedOperationException();
    }

    @Override
    protected void doDisconnect() {
        throw new UnsupportedOperationException();
    }

    @Override
    public ChannelFuture shutdownInput() {
        throw new UnsupportedOperationException();
    }

    @Override
    public ChannelFuture shutdownInput(ChannelPromise promise) {
        throw new UnsupportedOperationException();
    }

    @Override
    public ChannelFuture shutdown() {
        throw new UnsupportedOperationException();
    }

    @Override
    public ChannelFuture shutdown(ChannelPromise promise) {
        throw new UnsupportedOperationException();
    }
}
