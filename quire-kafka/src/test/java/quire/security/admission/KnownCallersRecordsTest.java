package quire.security.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.security.DevelopmentSecrets;
import quire.security.Secrets;
import quire.security.Tls;
import quire.security.TlsLibrary;
import quire.security.Verifier;

/** A client with the JDK's TLS talks to a {@link RecordDecrypter} and a {@link RecordEncrypter}. */
class KnownCallersRecordsTest {
    @TempDir
    static Path folder;

    private final Random random = new Random(1);
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final EmbeddedChannel server = new EmbeddedChannel();
    private final EmbeddedChannel client = new EmbeddedChannel();
    private boolean isKnown = true;

    @BeforeAll
    static void makeFolder() throws IOException {
        assumeTrue(OpenSsl.isAvailable());
        DevelopmentSecrets.makeCertificates(folder);
        Files.writeString(
                folder.resolve(Secrets.OPERATORS),
                "operator:" + Verifier.of("a long password").encode());
    }

    @AfterEach
    void noBufferIsLeft() {
        server.finishAndReleaseAll();
        client.finishAndReleaseAll();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
    void bytesArriveWholeBothWaysHoweverTheyAreCutAndWheneverTheLoginEnds(String version) throws Exception {
        isKnown = false;
        connect(version);
        var asked = new ByteArrayOutputStream();
        var answered = new ByteArrayOutputStream();
        List<ChannelFuture> writes = new ArrayList<>();

        for (int round = 0; round < 200; round++) {
            for (int i = random.nextInt(1, 5); i > 0; i--) {
                byte[] bytes = bytes(isKnown ? random.nextInt(1 << random.nextInt(19)) : 100);
                asked.writeBytes(bytes);
                client.writeOutbound(Unpooled.wrappedBuffer(bytes));
                answered.writeBytes(bytes);
                writes.add(server.write(allocator.directBuffer().writeBytes(bytes)));
                isKnown = true;
            }
            server.flush();
            ByteBuf sent = Unpooled.wrappedBuffer(drain(client.outboundMessages()));
            while (sent.isReadable()) {
                int cut = Math.min(sent.readableBytes(), 1 + random.nextInt(1 << random.nextInt(18)));
                server.writeInbound(allocator.directBuffer(cut).writeBytes(sent, cut));
            }
            exchange();
        }

        assertThat(drain(server.inboundMessages())).isEqualTo(asked.toByteArray());
        assertThat(drain(client.inboundMessages())).isEqualTo(answered.toByteArray());
        assertThat(writes).allMatch(ChannelFuture::isSuccess);
    }

    @Test
    void fullRecordsArePassedOnTogetherAndTinyOnesEachByItself() throws Exception {
        connect("TLSv1.3");

        for (int size : new int[] {100_000, 20, 20, 20}) {
            client.writeOutbound(Unpooled.wrappedBuffer(bytes(size)));
        }
        exchange();

        assertThat(server.inboundMessages())
                .extracting(data -> ((ByteBuf) data).readableBytes())
                .containsExactly(100_020, 20, 20);
    }

    @Test
    void aReplyInPiecesTakesOneRecord() throws Exception {
        connect("TLSv1.3");

        server.writeOutbound(
                allocator.directBuffer().writeZero(60), allocator.directBuffer().writeZero(5000));
        exchange();

        assertThat(client.inboundMessages()).hasSize(1);
    }

    @Test
    void dataThatComesWithTheGoodbyeIsPassedOn() throws Exception {
        SslHandler tls = connect("TLSv1.3");
        byte[] last = bytes(30_000);

        client.writeOutbound(Unpooled.wrappedBuffer(last));
        tls.closeOutbound();
        exchange();

        assertThat(drain(server.inboundMessages())).isEqualTo(last);
        assertThat(tls.sslCloseFuture().isSuccess()).as("answered").isTrue();
    }

    @Test
    void aFewKeyUpdatesAreFollowedAndManyCloseTheConnection() throws Exception {
        SslHandler tls = connect("TLSv1.3");
        int updates = 0;

        for (; updates < 100; updates++) {
            tls.engine().beginHandshake();
            byte[] bytes = bytes(updates % 2 == 0 ? 10 : 200_000);
            client.writeOutbound(Unpooled.wrappedBuffer(bytes));
            exchange();
            if (!server.isOpen()) {
                break;
            }
            server.writeOutbound(allocator.directBuffer().writeBytes(drain(server.inboundMessages())));
            exchange();
            assertThat(drain(client.inboundMessages())).isEqualTo(bytes);
        }

        assertThat(updates).isBetween(10, 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 100})
    void aDamagedRecordClosesTheConnection(int damagedByte) throws Exception {
        connect("TLSv1.3");
        client.writeOutbound(Unpooled.wrappedBuffer(bytes(2000)));
        byte[] record = drain(client.outboundMessages());
        record[damagedByte] ^= 0x70;

        server.writeInbound(allocator.directBuffer().writeBytes(record));

        assertThat(server.isOpen()).isFalse();
        assertThat(server.inboundMessages()).isEmpty();
    }

    @Test
    void aConnectionThatHasPausedIsReadOnlyToFinishARecordAndLeavesNothingWhenItCloses() throws Exception {
        connect("TLSv1.3");
        var reads = new AtomicInteger();
        server.config().setAutoRead(false);
        server.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void read(ChannelHandlerContext context) {
                reads.incrementAndGet();
            }
        });
        client.writeOutbound(Unpooled.wrappedBuffer(bytes(20_000)));

        byte[] sent = drain(client.outboundMessages());
        server.writeInbound(allocator.directBuffer().writeBytes(sent, 0, 100));
        assertThat(reads).hasValue(1);
        server.writeInbound(allocator.directBuffer().writeBytes(sent, 100, 18_000));
        ChannelFuture unflushed = server.write(allocator.directBuffer().writeZero(10));
        server.close();

        assertThat(reads).hasValue(1);
        assertThat(unflushed.cause()).isNotNull();
    }

    private SslHandler connect(String version) throws Exception {
        server.config().setAllocator(allocator);
        try (Tls tls = Tls.watch(folder, "127.0.0.1", TlsLibrary.BORINGSSL)) {
            server.pipeline()
                    .addLast(new TlsHandler(
                            tls.engineForClients(), server.eventLoop(), PortKind.CLIENTS, () -> isKnown));
        }
        SslHandler tls = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .protocols(version)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build()
                .newHandler(client.alloc());
        client.pipeline().addLast(tls);
        exchange();
        assertThat(tls.handshakeFuture().isSuccess()).isTrue();
        return tls;
    }

    private void exchange() {
        while (server.isOpen()
                && !(client.outboundMessages().isEmpty()
                        && server.outboundMessages().isEmpty())) {
            server.writeInbound(allocator.directBuffer().writeBytes(drain(client.outboundMessages())));
            client.writeInbound(Unpooled.wrappedBuffer(drain(server.outboundMessages())));
        }
    }

    private static byte[] drain(Queue<Object> buffers) {
        var all = new ByteArrayOutputStream();
        while (buffers.poll() instanceof ByteBuf buffer) {
            all.writeBytes(ByteBufUtil.getBytes(buffer));
            buffer.release();
        }
        return all.toByteArray();
    }

    private byte[] bytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
