package quire.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Message;
import quire.model.UnexpectedFailure;
import quire.model.metadata.Address;
import quire.model.metadata.Member;
import quire.pacing.Pace;
import quire.pacing.PacedLoop;
import quire.protocol.LinkMessage;

/** Node 1 dials node 2 through a proxy, which acknowledges all bytes and may pass none on. Each test runs the nodes' ticks itself. */
class StalledConnectionTest {
    private static final List<Message.Lane> LANES = List.of(Message.Lane.values());
    private static final int TICKS_TO_NOTICE = 70;

    private final ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.2"));
    private final Map<Integer, Address> addresses = Map.of(
            1,
            new Address("127.0.0.3", proxy.getLocalPort() - 1),
            2,
            new Address("127.0.0.2", proxy.getLocalPort() - 1));
    private final List<Flow> flows = new CopyOnWriteArrayList<>();
    private final List<Peer> peers = new ArrayList<>();

    private volatile boolean passesOnlyGreetings;

    StalledConnectionTest() throws IOException {}

    @AfterEach
    void stopAll() throws IOException {
        proxy.close();
        flows.forEach(Flow::close);
        peers.forEach(Peer::stop);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyLaneIsDialledAgainIfOneDirectionStalls(boolean isOutward) throws Exception {
        Peer one = connectAllLanes(Long.MAX_VALUE);
        List<Flow> stalled =
                flows.stream().filter(flow -> flow.isOutward == isOutward).toList();
        stalled.forEach(flow -> flow.isDropping = true);

        for (int tick = 0; tick < 10 * TICKS_TO_NOTICE && stalled.stream().anyMatch(Flow::isOpen); tick++) {
            tickAll();
        }

        assertThat(stalled).hasSize(LANES.size()).noneMatch(Flow::isOpen);
        for (Message.Lane lane : LANES) {
            one.sendUntilHeard(lane);
        }
    }

    @Test
    void aReplacementThatStallsJustAfterItsGreetingIsReplacedToo() throws Exception {
        Peer one = connectAllLanes(Long.MAX_VALUE);
        for (int tick = 0; tick < 20; tick++) {
            tickAll();
        }
        passesOnlyGreetings = true;
        flows.forEach(Flow::close);
        flows.clear();
        while (flows.isEmpty()) {
            one.run(() -> one.links.link(2, Message.Lane.DATA).send(PeerLinksTest.PULL));
            tickAll();
        }
        List<Flow> stalled = List.copyOf(flows);

        for (int tick = 0; tick < 3 * TICKS_TO_NOTICE && stalled.stream().anyMatch(Flow::isOpen); tick++) {
            tickAll();
        }

        assertThat(stalled).noneMatch(Flow::isOpen);
    }

    @Test
    void idleConnectionsStay() throws Exception {
        connectAllLanes(Long.MAX_VALUE);

        for (int tick = 0; tick < TICKS_TO_NOTICE; tick++) {
            tickAll();
        }

        assertThat(flows).hasSize(2 * LANES.size()).allMatch(Flow::isOpen);
    }

    @Test
    void linksThatAreNotReadShareOneLimit() throws Exception {
        int limit = 8 << 20;
        Peer one = connectAllLanes(limit);
        flows.forEach(flow -> flow.isHolding = flow.isOutward);
        long before = one.links.sentBytes();
        Link link = one.links.link(2, Message.Lane.DATA);

        for (int tick = 0; tick < 40; tick++) {
            one.run(() -> {
                for (int message = 0; message < 80_000; message++) {
                    link.send(new LinkMessage.Echo(1, true));
                }
                link.flush();
                one.links.tick();
            });
        }

        // The kernel's buffers take some megabytes too. One link by itself may queue 32.
        assertThat(one.links.sentBytes() - before).isBetween(limit / 2L, 3L * limit);
    }

    private Peer connectAllLanes(long mostQueuedBytes) throws Exception {
        Thread.startVirtualThread(this::accept);
        var one = new Peer(1, mostQueuedBytes);
        new Peer(2, mostQueuedBytes);
        for (Message.Lane lane : LANES) {
            one.sendUntilHeard(lane);
        }
        tickAll();
        return one;
    }

    private void tickAll() throws Exception {
        Thread.sleep(100);
        for (Peer peer : peers) {
            peer.run(peer.links::tick);
        }
    }

    private void accept() {
        try {
            while (true) {
                Socket caller = proxy.accept();
                var callee = new Socket("127.0.0.4", proxy.getLocalPort());
                for (Flow flow : List.of(new Flow(caller, callee, true), new Flow(callee, caller, false))) {
                    flow.passesOnlyGreeting = passesOnlyGreetings && flow.isOutward;
                    flows.add(flow);
                    Thread.startVirtualThread(flow::pump);
                }
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private static final class Flow {
        final Socket source;
        final Socket sink;
        final boolean isOutward;
        volatile boolean isDropping;
        volatile boolean isHolding;
        volatile boolean passesOnlyGreeting;

        Flow(Socket source, Socket sink, boolean isOutward) {
            this.source = source;
            this.sink = sink;
            this.isOutward = isOutward;
        }

        void pump() {
            byte[] bytes = new byte[4096];
            try {
                if (passesOnlyGreeting) {
                    byte[] header = source.getInputStream().readNBytes(8);
                    sink.getOutputStream().write(header);
                    sink.getOutputStream()
                            .write(source.getInputStream()
                                    .readNBytes(ByteBuffer.wrap(header).getInt()));
                    isDropping = true;
                }
                for (int count; (count = source.getInputStream().read(bytes)) >= 0; ) {
                    if (isHolding) {
                        return;
                    }
                    if (!isDropping) {
                        sink.getOutputStream().write(bytes, 0, count);
                    }
                }
            } catch (IOException _) {
                // The other direction has closed both.
            }
            close();
        }

        boolean isOpen() {
            return !source.isClosed();
        }

        void close() {
            try (source;
                    sink) {
                isDropping = true;
            } catch (IOException _) {
                // It is closed all the same.
            }
        }
    }

    private final class Peer implements PeerLinks.Receiver {
        final PacedLoop loop = new PacedLoop("peer", Pace.NO_RESTS, UnexpectedFailure::report);
        final Semaphore heard = new Semaphore(0);
        final PeerLinks links;

        Peer(int id, long mostQueuedBytes) throws IOException {
            Address address = addresses.getOrDefault(id, new Address("", 0));
            links = new PeerLinks(
                    loop,
                    1,
                    mostQueuedBytes,
                    new Member(id, id, 0),
                    address,
                    "127.0.0." + (2 + id),
                    null,
                    addresses,
                    this);
            peers.add(this);
            links.listen();
        }

        void sendUntilHeard(Message.Lane lane) throws Exception {
            Semaphore arrivals = peers.getLast().heard;
            arrivals.drainPermits();
            for (int attempt = 0; attempt < 100; attempt++) {
                run(() -> {
                    links.greeter().clusterBefore(PeerLinksTest.PULL);
                    links.link(2, lane).send(PeerLinksTest.PULL);
                });
                if (arrivals.tryAcquire(300, TimeUnit.MILLISECONDS)) {
                    return;
                }
            }
            throw new AssertionError("nothing arrives on the lane " + lane);
        }

        void run(Runnable task) throws Exception {
            loop.submit(task).get();
        }

        void stop() {
            links.close();
            loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        }

        @Override
        public void receive(Member from, Message message) {
            heard.release();
        }

        @Override
        public long clusterId() {
            return 5;
        }

        @Override
        public void broken(Member peer) {}

        @Override
        public void refused(int node) {}

        @Override
        public void foreign(int node) {}

        @Override
        public void fail(String reason) {}
    }
}
