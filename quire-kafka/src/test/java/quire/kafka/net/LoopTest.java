package quire.kafka.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import quire.kafka.FrontEndClock;
import quire.kafka.KafkaConfig;
import quire.kafka.KafkaConfig.Limits;
import quire.kafka.KafkaConfig.Loops;
import quire.kafka.KafkaConfig.NewTopics;
import quire.kafka.net.share.HugeRequests;

class LoopTest {
    @Test
    void aClientIsHeardBeforeTheBulkWorkAheadOfItIsDone() throws Exception {
        var group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var loop = newLoop(group);
        var heard = new CompletableFuture<Integer>();
        var piecesDone = new AtomicInteger();
        Channel listener = new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        heard.complete(piecesDone.get());
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        var working = new CompletableFuture<Boolean>();
        var connected = new CompletableFuture<Boolean>();
        for (int i = 0; i < 100; i++) {
            loop.executeBulk(() -> {
                working.complete(true);
                connected.join();
                LockSupport.parkNanos(2_000_000);
                piecesDone.incrementAndGet();
            });
        }
        working.join();

        try (var client = new Socket()) {
            client.connect(listener.localAddress());
            connected.complete(true);
            assertThat(heard.get(30, TimeUnit.SECONDS)).isLessThan(10);
        } finally {
            connected.complete(false);
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void aTimerThatIsCancelledAfterItHasRungDoesNotRun() throws Exception {
        var group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var loop = newLoop(group);
        var ran = new AtomicInteger();
        var over = new CompletableFuture<Boolean>();
        try {
            group.execute(() -> {
                var cancels = new ArrayList<Runnable>();
                for (int timer = 0; timer < 100; timer++) {
                    cancels.add(loop.after(200, () -> {
                        ran.incrementAndGet();
                        cancels.forEach(Runnable::run);
                    }));
                }
                var _ = loop.after(400, () -> over.complete(true));
            });

            over.get(30, TimeUnit.SECONDS);
            assertThat(ran).hasValue(1);
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    private static Loop newLoop(MultiThreadIoEventLoopGroup group) {
        return new Loop(
                new Loop.Threads(group.next(), Runnable::run),
                ByteBufAllocator.DEFAULT,
                new KafkaConfig("127.0.0.1", 0, Loops.single(), new NewTopics(false, 1), Limits.USUAL),
                FrontEndClock.SYSTEM,
                new DisconnectThrottle(() -> false, 0),
                new HugeRequests());
    }
}
