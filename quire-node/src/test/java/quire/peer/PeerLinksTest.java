package quire.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import quire.model.Message;
import quire.model.UnexpectedFailure;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Address;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.MetadataPosition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.pacing.Pace;
import quire.pacing.PacedLoop;
import quire.protocol.ControlMessage;
import quire.protocol.FrontEndMessage;
import quire.protocol.MessageCodec;
import quire.protocol.ReplicationMessage;

class PeerLinksTest {
    static final Message PULL = new ControlMessage.Pull(new MetadataPosition(0, 1, 7));

    private final List<Peer> peers = new ArrayList<>();
    private final Map<Integer, Address> addresses = Map.of(1, freeAddress(), 2, freeAddress());

    @AfterEach
    void stopAll() {
        peers.forEach(Peer::stop);
    }

    @Test
    void aNodeThatStopsIsReportedWithoutAnythingBeingSent() throws Exception {
        Peer one = new Peer(1, 10, 5);
        Peer two = new Peer(2, 20, 5);
        one.sendUntil(2, two, "1/10 " + PULL);
        two.sendUntil(1, one, "2/20 " + PULL);

        two.stop();

        one.await("broken 2");
        one.await("refused 2");
    }

    @Test
    void aNodeIsReachedOnlyIfItAnswersNowThoughItsConnectionIsOpen() throws Exception {
        Peer one = new Peer(1, 10, 5);
        Peer two = new Peer(2, 20, 5);
        two.sendUntil(1, one, "2/20 " + PULL);
        assertThat(IntStream.range(0, 20)
                        .mapToObj(_ -> one.links.reachedAmong(Set.of(2)))
                        .anyMatch(Set.of(2)::equals))
                .isTrue();

        var thaw = new CompletableFuture<Void>();
        two.loop.execute(() -> {
            two.seen.add("frozen");
            thaw.join();
        });
        two.await("frozen");
        try {
            assertThat(one.links.reachedAmong(Set.of(2))).isEmpty();
        } finally {
            thaw.complete(null);
        }
    }

    @Test
    void messagesReachARestartedNodeAndNameItsNewIncarnation() throws Exception {
        Peer one = new Peer(1, 10, 5);
        Peer two = new Peer(2, 20, 5);
        one.sendUntil(2, two, "1/10 " + PULL);
        two.stop();

        Peer restarted = new Peer(2, 21, 5);

        restarted.sendUntil(1, one, "2/21 " + PULL);
        one.sendUntil(2, restarted, "1/10 " + PULL);
    }

    @Test
    void aReplacementThatGreetsOnOneLaneTakesOverThemAll() throws Exception {
        Peer one = leaderOfAHotJournalThatHasReached(new Peer(2, 20, 5));
        Peer replacement = new Peer(2, 21, 5, freeAddress());

        replacement.sendUntil(1, one, "2/21 " + PULL);
        one.links.send(2, append(0, 1, 100));

        replacement.await("append 0/1");
    }

    @Test
    void aReplacementThatIsKnownOnlyFromTheMetadataTakesOverAllLanes() throws Exception {
        Peer one = leaderOfAHotJournalThatHasReached(new Peer(2, 20, 5));
        Address elsewhere = freeAddress();
        Peer replacement = new Peer(2, 21, 5, elsewhere);
        var registered =
                new NodeInfo(new Member(2, 21, 0), elsewhere, "", NodeInfo.Liveness.LIVE, NodeInfo.Duty.NORMAL);

        one.loop.execute(() -> one.links.topologyChanged(
                new Topology(new TreeMap<>(Map.of(2, registered)), List.of(row(0, JournalKind.HOT)))));
        one.links.send(2, append(0, 1, 100));

        replacement.await("append 0/1");
    }

    @Test
    void aReplacementWhosePredecessorFrozeBeforeItHadGreetedTakesOverAllLanes() throws Exception {
        try (var frozen = new ServerSocket(
                address(2).peerPort(), 1, InetAddress.getByName(address(2).host()))) {
            Peer one = new Peer(1, 10, 5);
            one.links.send(2, PULL);
            try (Socket silent = frozen.accept()) {
                assertThat(silent.getInputStream().read()).isNotNegative();
                Address elsewhere = freeAddress();
                Peer replacement = new Peer(2, 21, 5, elsewhere);
                var registered =
                        new NodeInfo(new Member(2, 21, 0), elsewhere, "", NodeInfo.Liveness.LIVE, NodeInfo.Duty.NORMAL);

                one.loop.execute(
                        () -> one.links.topologyChanged(new Topology(new TreeMap<>(Map.of(2, registered)), List.of())));
                one.links.send(2, PULL);

                replacement.await("1/10 " + PULL);
            }
        }
    }

    @Test
    void aControllerThatAdvertisesAnAddressWhereItIsNotIsAnsweredNowhereElse() throws Exception {
        Peer one = new Peer(1, 10, 5);
        try (Socket link = sendAsNodeTwo(freeAddress(), out -> MessageCodec.write(PULL, out))) {
            one.await("2/20 " + PULL);

            one.links.send(2, append(0, 1, 100));

            one.await("refused 2");
            assertThat(link.isConnected()).isTrue();
        }
    }

    /** The follower's sockets stay open afterwards, as a frozen process's do. */
    private Peer leaderOfAHotJournalThatHasReached(Peer follower) throws Exception {
        Peer one = new Peer(1, 10, 5);
        one.loop.execute(() ->
                one.links.topologyChanged(new Topology(new TreeMap<>(), List.of(row(0, JournalKind.HOT)))));
        one.links.send(2, append(0, 0, 100));
        follower.await("append 0/0");
        // The answer follows the follower's greeting on the same connection.
        follower.loop.execute(() ->
                follower.links.topologyChanged(new Topology(new TreeMap<>(), List.of(row(0, JournalKind.HOT)))));
        follower.links.send(1, append(0, 9, 100));
        one.await("append 0/9");
        return one;
    }

    @Test
    void aQuietJournalOvertakesAHotOneWhoseEntriesArriveWholeAndInOrder() throws Exception {
        Peer one = new Peer(1, 10, 5);
        Peer two = new Peer(2, 20, 5);
        var journals = List.of(row(0, JournalKind.QUIET), row(1, JournalKind.HOT));
        one.loop
                .submit(() -> one.links.topologyChanged(new Topology(new TreeMap<>(), journals)))
                .get();
        for (JournalRow row : journals) {
            one.links.send(2, append(row.id(), 0, 100));
            two.await("append %d/0".formatted(row.id()));
        }

        one.loop.execute(() -> {
            IntStream.rangeClosed(1, 20).forEach(position -> one.links.send(2, append(1, position, 500_000)));
            one.links.send(2, append(0, 1, 100));
        });

        List<String> arrived = new ArrayList<>();
        while (arrived.size() < 21) {
            arrived.add(Objects.requireNonNull(two.seen.poll(30, TimeUnit.SECONDS)));
        }
        assertThat(arrived.getLast()).isEqualTo("append 1/20");
        assertThat(arrived.remove("append 0/1")).isTrue();
        assertThat(arrived)
                .isEqualTo(IntStream.rangeClosed(1, 20)
                        .mapToObj("append 1/%d"::formatted)
                        .toList());
    }

    @Test
    void hotEntriesThatOutrunTheEngineAllReachItsLoopInOrder() throws Exception {
        Peer two = new Peer(2, 20, 5);
        Peer one = leaderOfAHotJournalThatHasReached(two);
        int count = HotLoop.MOST_UNDELIVERED_BYTES / 1_000_000 + 8;

        one.loop.execute(() ->
                IntStream.rangeClosed(1, count).forEach(position -> one.links.send(2, append(0, position, 1_000_000))));

        for (int position = 1; position <= count; position++) {
            assertThat(two.seen.poll(30, TimeUnit.SECONDS)).isEqualTo("append 0/" + position);
        }
    }

    @Test
    void aHotLinkThatIsReadSlowlyCountsAsFullAndHoldsOnlySoMuch() throws Exception {
        assumeTrue(Epoll.isAvailable());
        Peer one = new Peer(1, 10, 5);
        one.loop.execute(() ->
                one.links.topologyChanged(new Topology(new TreeMap<>(), List.of(row(0, JournalKind.HOT)))));
        Message large = append(0, 1, 1_000_000);
        long readBytes = 0;
        boolean wasFull = false;

        try (Socket link = sendAsNodeTwo(address(2), Message.Lane.HOT, out -> MessageCodec.write(PULL, out))) {
            one.await("2/20 " + PULL);
            for (int tick = 0; tick < 100; tick++) {
                IntStream.range(0, 5).forEach(_ -> one.links.send(2, large));
                readBytes += link.getInputStream().readNBytes(200_000).length;
                wasFull |= one.loop
                        .submit(() -> {
                            one.links.tick();
                            return one.links.isLinkFull(2);
                        })
                        .get();
            }
        }

        assertThat(wasFull).isTrue();
        assertThat(readBytes).isEqualTo(20_000_000);
        assertThat(one.links.sentBytes()).isBetween(readBytes, readBytes + (100 << 20));
    }

    @Test
    void whatIsSentOnlyWhileBytesAreSpareAllArrives() throws Exception {
        Peer one = new Peer(1, 10, 5);
        Message large = new FrontEndMessage.Answer(1, false, new byte[1_000_000]);

        try (Socket link = sendAsNodeTwo(address(2), Message.Lane.BULK, out -> MessageCodec.write(PULL, out))) {
            one.await("2/20 " + PULL);
            int sent = one.loop
                    .submit(() -> {
                        int count = 0;
                        for (; count < 100 && one.links.spareBytes(2, Message.Lane.BULK) > 0; count++) {
                            one.links.send(2, large);
                        }
                        return count;
                    })
                    .get();

            assertThat(sent).isBetween(1, 32);
            assertThat(link.getInputStream().readNBytes(sent * 1_000_000)).hasSize(sent * 1_000_000);
        }
    }

    @Test
    void aHotConnectionThatBreaksIsReportedAndMadeAgain() throws Exception {
        Peer two = new Peer(2, 20, 5);
        Peer one = leaderOfAHotJournalThatHasReached(two);

        two.stop();
        Peer restarted = new Peer(2, 21, 5);
        one.await("broken 2");
        one.links.send(2, append(0, 1, 100));

        restarted.await("append 0/1");
    }

    @Test
    void framesOfEverySizeArriveWholeAndInOrder() throws Exception {
        Peer one = new Peer(1, 10, 5);
        Peer two = new Peer(2, 20, 5);

        for (int bytes : new int[] {100, 2000, 300_000, 1 << 20, 8 << 20, 600_000, 20 << 20, 100}) {
            one.loop.execute(() -> {
                one.links.send(2, append(0, 1, 100));
                one.links.send(2, append(0, bytes, bytes));
                one.links.send(2, append(0, 2, 100));
            });
            for (int position : new int[] {1, bytes, 2}) {
                two.await("append 0/" + position);
            }
        }
    }

    private static JournalRow row(int id, JournalKind kind) {
        return new JournalRow(id, 1, 1, 1, List.of(1, 2), List.of(), JournalRow.NOBODY, 0, kind);
    }

    private static Message append(int journal, long position, int bytes) {
        var entry = new Entry(position, 1, 9, new Payload.Batch(7, new BatchBytes(new byte[bytes])));
        return new ReplicationMessage.Append(journal, 1, position, 1, 0, 0, 9, List.of(entry));
    }

    /** Losing a connection's last packets takes root, so this asks the kernel whether it would notice. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void theKernelProbesAConnectionThatIsOnlyRead() throws Exception {
        Peer one = new Peer(1, 10, 5);
        Peer two = new Peer(2, 20, 5);
        two.sendUntil(1, one, "2/20 " + PULL);

        // An established socket on node 1's port, whose pending timer is the one for keepalive.
        Pattern probed =
                Pattern.compile(":%04X \\S+ 01 \\S+ 02:".formatted(address(1).peerPort()));
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(10);
        while (!probed.matcher(kernelsSockets()).find()) {
            assertThat(System.nanoTime() - deadline)
                    .as("time past the deadline")
                    .isNegative();
            Thread.sleep(50);
        }
    }

    private static String kernelsSockets() throws IOException {
        Path six = Path.of("/proc/net/tcp6");
        return Files.readString(Path.of("/proc/net/tcp")) + (Files.exists(six) ? Files.readString(six) : "");
    }

    @Test
    void nodesOfDifferentClustersExchangeNothing() throws Exception {
        Peer one = new Peer(1, 10, 5);
        Peer stranger = new Peer(2, 20, 6);

        one.sendUntil(2, one, "foreign 2");

        assertThat(stranger.seen).isEmpty();
    }

    @Test
    void aPeerFromALaterProtocolIsRefused() {
        var out = new ByteWriter();
        new Greeting(5, new Member(1, 2, 3), new Address("host", 1), 2, Message.Lane.DATA).write(out);
        ByteBuffer later =
                ByteBuffer.wrap(out.toArray()).putInt(4, Greeting.VERSION + 2).putInt(8, Greeting.VERSION + 1);

        assertThatThrownBy(() -> Greeting.read(new ByteReader(later)))
                .hasMessageContaining("versions %d to %d", Greeting.VERSION + 1, Greeting.VERSION + 2);
    }

    @Test
    void aMessageFromALaterVersionIsIgnoredAndTheLinkIsKept() throws Exception {
        Peer one = new Peer(1, 10, 5);

        Socket link = sendAsNodeTwo(out -> out.int8(200).string("new"), out -> MessageCodec.write(PULL, out));

        try (link) {
            one.await("2/20 " + PULL);
        }
    }

    @Test
    void anEntryFromALaterVersionStopsTheNode() throws Exception {
        Peer one = new Peer(1, 10, 5);
        var append = new ReplicationMessage.Append(
                1, 2, 5, 2, 4, 1, 9, List.of(new Entry(5, 2, 9, new Payload.EpochStart())));

        Socket link = sendAsNodeTwo(out -> {
            MessageCodec.write(append, out);
            out.view().put(out.size() - 17, (byte) 100);
        });

        try (link) {
            one.await(
                    "can't follow node 2: a journal entry of kind 100 was written by a newer version of Quire; upgrade this node");
        }
    }

    @SafeVarargs
    private Socket sendAsNodeTwo(Consumer<ByteWriter>... bodies) throws IOException {
        return sendAsNodeTwo(address(2), bodies);
    }

    @SafeVarargs
    private Socket sendAsNodeTwo(Address advertised, Consumer<ByteWriter>... bodies) throws IOException {
        return sendAsNodeTwo(advertised, Message.Lane.DATA, bodies);
    }

    @SafeVarargs
    private Socket sendAsNodeTwo(Address advertised, Message.Lane lane, Consumer<ByteWriter>... bodies)
            throws IOException {
        ByteBuf bytes = Unpooled.buffer();
        new Frames().write(new Greeting(5, new Member(2, 20, 0), advertised, 1, lane)::write, bytes);
        for (Consumer<ByteWriter> body : bodies) {
            new Frames().write(body, bytes);
        }
        var socket = new Socket("127.0.0.1", address(1).peerPort());
        socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
        return socket;
    }

    @Test
    void garbageClosesItsOwnConnectionOnly() throws Exception {
        Peer one = new Peer(1, 10, 5);
        try (var socket = new Socket("127.0.0.1", address(1).peerPort())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        new Peer(2, 20, 5).sendUntil(1, one, "2/20 " + PULL);
    }

    private Address address(int node) {
        return Objects.requireNonNull(addresses.get(node));
    }

    private static Address freeAddress() {
        try (var socket = new ServerSocket(0)) {
            return new Address("127.0.0.1", socket.getLocalPort() - 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Peer implements PeerLinks.Receiver {
        final BlockingQueue<String> seen = new LinkedBlockingQueue<>();
        private final PacedLoop loop = new PacedLoop("peer", Pace.NO_RESTS, UnexpectedFailure::report);
        private final long clusterId;
        private final PeerLinks links;

        Peer(int id, long incarnation, long clusterId) throws IOException {
            this(id, incarnation, clusterId, address(id));
        }

        Peer(int id, long incarnation, long clusterId, Address address) throws IOException {
            this.clusterId = clusterId;
            this.links = new PeerLinks(
                    loop,
                    2,
                    Long.MAX_VALUE,
                    new Member(id, incarnation, 0),
                    address,
                    "127.0.0.1",
                    null,
                    addresses,
                    this);
            peers.add(this);
            links.listen();
        }

        @Override
        public void fail(String reason) {
            seen.add(reason);
        }

        /** Links may drop messages, so senders repeat them. */
        void sendUntil(int to, Peer observer, String event) throws InterruptedException {
            for (int attempt = 0; attempt < 300; attempt++) {
                links.send(to, PULL);
                if (event.equals(observer.seen.poll(100, TimeUnit.MILLISECONDS))) {
                    return;
                }
            }
            throw new AssertionError("never saw " + event);
        }

        void await(String event) throws InterruptedException {
            for (String next = ""; !event.equals(next); next = seen.poll(30, TimeUnit.SECONDS)) {
                assertThat(next).as("waiting for " + event).isNotNull();
            }
        }

        /** As a node does it. The loops' end alone would miss a connection that is on its way from one to another. */
        void stop() {
            if (!loop.isShuttingDown()) {
                links.close();
            }
            loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        }

        @Override
        public void receive(Member from, Message message) {
            assertThat(loop.inEventLoop()).isTrue();
            seen.add(
                    message instanceof ReplicationMessage.Append append
                            ? "append " + append.journal() + "/" + append.position()
                            : from.node() + "/" + from.incarnation() + " " + message);
        }

        @Override
        public void broken(Member peer) {
            assertThat(loop.inEventLoop()).isTrue();
            seen.add("broken " + peer.node());
        }

        @Override
        public void refused(int node) {
            seen.add("refused " + node);
        }

        @Override
        public void foreign(int node) {
            seen.add("foreign " + node);
        }

        @Override
        public long clusterId() {
            return clusterId;
        }
    }
}
