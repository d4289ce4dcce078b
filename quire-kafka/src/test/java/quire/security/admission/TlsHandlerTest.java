package quire.security.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.pacing.Transport;
import quire.security.DevelopmentSecrets;
import quire.security.Secrets;
import quire.security.Tls;
import quire.security.TlsLibrary;
import quire.security.Verifier;

class TlsHandlerTest {
    private static final String HOST = "127.0.0.1";
    private static final int FEW_PLACES = 32;
    private static final int FIRST_REQUEST_BYTES = 1 << 20;

    @TempDir
    static Path folder;

    private final List<Runnable> neverRun = new ArrayList<>();

    @BeforeAll
    static void makeFolder() throws IOException {
        DevelopmentSecrets.makeCertificates(folder);
        Files.writeString(
                folder.resolve(Secrets.OPERATORS),
                "operator:" + Verifier.of("a long password").encode());
    }

    @ParameterizedTest
    @EnumSource
    void aStrangerWhoseHandshakeIsWaitingForItsThreadIsNoLongerReadOnceItHasSentPlenty(TlsLibrary library)
            throws Exception {
        var channel = new EmbeddedChannel(handler(engine(library)));

        channel.writeInbound(hello());
        assertThat(neverRun).hasSize(1);
        assertThat(channel.config().isAutoRead()).isTrue();

        channel.writeInbound(Unpooled.wrappedBuffer(new byte[40_000]));
        assertThat(channel.config().isAutoRead()).isFalse();
        channel.close();
    }

    @ParameterizedTest
    @EnumSource
    void aRecordThatComesAByteAtATimeHoldsOneBuffer(TlsLibrary library) throws Exception {
        var channel = new EmbeddedChannel(handler(engine(library)));
        ByteBuf hello = hello();
        List<ByteBuf> reads = new ArrayList<>();

        while (hello.readableBytes() > 1) {
            reads.add(Unpooled.buffer(32 << 10).writeByte(hello.readByte()));
            channel.writeInbound(reads.getLast());
        }

        assertThat(reads).filteredOn(read -> read.refCnt() > 0).hasSize(1);
        channel.close();
    }

    @Test
    void nativeMemoryIsFreedThoughAHandshakeNeverGetsItsTurn() throws Exception {
        assumeTrue(OpenSsl.isAvailable());
        SSLEngine engine = engine(TlsLibrary.BORINGSSL);
        var channel = new EmbeddedChannel(handler(engine));
        channel.writeInbound(hello());
        assertThat(ReferenceCountUtil.refCnt(engine)).isOne();

        channel.pipeline().firstContext().close();
        channel.runPendingTasks();

        assertThat(ReferenceCountUtil.refCnt(engine)).isZero();
    }

    @Test
    void nativeMemoryIsFreedIfTheServingLoopCannotTakeAConnection() throws Exception {
        assumeTrue(OpenSsl.isAvailable());
        SSLEngine engine = engine(TlsLibrary.BORINGSSL);
        EventLoopGroup loop = GuardedPort.newLoop("accepting");
        EventLoopGroup serving = GuardedPort.newLoop("serving");
        var removed = new CountDownLatch(1);
        var lostOnTheWay = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelActive(ChannelHandlerContext context) {
                var handover = new ConnectionHandover();
                context.pipeline().addFirst(handler(engine), handover);
                handover.begin((SocketChannel) context.channel(), serving, _ -> {});
            }

            @Override
            public void channelUnregistered(ChannelHandlerContext context) {
                serving.execute(context.channel().unsafe()::closeForcibly);
            }

            @Override
            public void handlerRemoved(ChannelHandlerContext context) {
                removed.countDown();
            }
        };
        try {
            var address = (InetSocketAddress) new ServerBootstrap()
                    .group(loop)
                    .channel(Transport.BEST.listening())
                    .childHandler(lostOnTheWay)
                    .bind(HOST, 0)
                    .sync()
                    .channel()
                    .localAddress();
            try (var _ = new Socket(HOST, address.getPort())) {
                assertThat(removed.await(30, TimeUnit.SECONDS)).isTrue();
            }
            // Handlers are removed from the last to the first, in one task, so TLS's goes just after that one.
            loop.submit(() -> {}).sync();
            serving.submit(() -> {}).sync();
            assertThat(ReferenceCountUtil.refCnt(engine)).isZero();
        } finally {
            serving.shutdownGracefully(0, 1, TimeUnit.SECONDS);
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    @Test
    void inACrowdOfNewAddressesThatIsLargerThanThePlacesEveryHelloIsAnswered() throws Exception {
        byte[] hello = ByteBufUtil.getBytes(hello());
        var go = new Semaphore(0);
        var busyWorkers = new Semaphore(0);
        var accepted = new Semaphore(0);
        var keepsWorkersBusy = new GuardedPort.Service() {
            @Override
            public boolean isOpen() {
                accepted.release();
                return true;
            }

            @Override
            public void serve(SocketChannel channel) {
                for (int i = 0; i < PortKind.CLIENTS.workerThreads(); i++) {
                    UnauthenticatedConnection.on(channel).work(() -> {
                        busyWorkers.release();
                        go.acquireUninterruptibly();
                        return channel;
                    });
                }
            }
        };
        EventLoopGroup serving = GuardedPort.newLoop("serving");
        List<Socket> crowd = new ArrayList<>();
        try (Tls tls = Tls.watch(folder, HOST, TlsLibrary.BORINGSSL);
                var port = new GuardedPort(
                        PortKind.CLIENTS, FEW_PLACES, new InetSocketAddress(HOST, 0), tls, serving, keepsWorkersBusy);
                var first = (SSLSocket) tls.nodeSockets().createSocket(HOST, port.number())) {
            first.startHandshake();
            busyWorkers.acquire(PortKind.CLIENTS.workerThreads());
            for (int i = 1; i <= 4 * FEW_PLACES; i++) {
                accepted.acquire();
                crowd.add(new Socket(HOST, port.number(), InetAddress.getByName("127.1.0." + i), 0));
                crowd.getLast().getOutputStream().write(hello);
            }
            // With several, one could stall in the middle of a handshake until the others had displaced it.
            go.release();

            for (Socket caller : crowd) {
                assertThat(caller.getInputStream().read()).isEqualTo(hello[0]);
            }
        } finally {
            go.release(PortKind.CLIENTS.workerThreads());
            for (Socket caller : crowd) {
                caller.close();
            }
            serving.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLargeFirstRequestIsTakenFromACallerWhoIsKnownByItsBeginning(TlsLibrary library) throws Exception {
        for (int i = 0; i < 10; i++) {
            assertThat(bytesTakenOfFirstRequest(library, true)).isEqualTo(FIRST_REQUEST_BYTES);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLargeFirstRequestIsNotTakenFromAStranger(TlsLibrary library) throws Exception {
        assertThat(bytesTakenOfFirstRequest(library, false)).isLessThan(FIRST_REQUEST_BYTES / 2);
    }

    /** The handshake's last message and the request leave in one write. */
    private static int bytesTakenOfFirstRequest(TlsLibrary library, boolean recognises) throws Exception {
        var taken = new CompletableFuture<Integer>();
        GuardedPort.Service service = channel -> channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            private int bytes;

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                if (recognises) {
                    UnauthenticatedConnection.on(channel).recognise();
                }
                bytes += ((ByteBuf) message).readableBytes();
                ReferenceCountUtil.release(message);
                if (bytes == FIRST_REQUEST_BYTES) {
                    taken.complete(bytes);
                }
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                taken.complete(bytes);
            }
        });
        EventLoopGroup serving = GuardedPort.newLoop("serving");
        try (Tls tls = Tls.watch(folder, HOST, library);
                var port = new GuardedPort(PortKind.CLIENTS, new InetSocketAddress(HOST, 0), tls, serving, service);
                var plain = new HoardingSocket(port.number());
                var caller = tls.nodeSockets().createSocket(plain, HOST, port.number(), true)) {
            caller.getOutputStream().write(new byte[FIRST_REQUEST_BYTES]);
            try {
                plain.sendHoard();
            } catch (SocketException e) {
                assertThat(recognises).as("hung up on: %s", e).isFalse();
            }
            return taken.get(30, TimeUnit.SECONDS);
        } finally {
            serving.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    /** Sends its first write, the hello, and keeps the rest. */
    private static final class HoardingSocket extends Socket {
        private final ByteArrayOutputStream hoard = new ByteArrayOutputStream();
        private boolean hasSaidHello;

        HoardingSocket(int port) throws IOException {
            super(HOST, port);
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    (hasSaidHello ? hoard : out).write(bytes, offset, length);
                    hasSaidHello = true;
                }
            };
        }

        void sendHoard() throws IOException {
            hoard.writeTo(super.getOutputStream());
        }
    }

    private TlsHandler handler(SSLEngine engine) {
        return new TlsHandler(engine, neverRun::add, PortKind.CLIENTS, () -> false);
    }

    private static SSLEngine engine(TlsLibrary library) throws IOException {
        try (Tls tls = Tls.watch(folder, HOST, library)) {
            return tls.engineForClients();
        }
    }

    private static ByteBuf hello() throws Exception {
        SSLEngine client = SSLContext.getDefault().createSSLEngine();
        client.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
        client.wrap(ByteBuffer.allocate(0), hello);
        return Unpooled.wrappedBuffer(hello.flip());
    }
}
