package quire.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.model.Message;
import quire.model.UnexpectedFailure;
import quire.model.metadata.Address;
import quire.model.metadata.Member;
import quire.pacing.Pace;
import quire.pacing.PacedLoop;
import quire.protocol.ControlMessage;

/** The links of a node whose disk has joined no cluster, beside two clusters whose nodes have the same ids. */
class BlankNodeTest {
    private static final long OURS = 5;
    private static final long THEIRS = 6;

    private final List<Peer> peers = new ArrayList<>();
    private final Map<Integer, Address> ours = threeAddresses();
    private final Map<Integer, Address> theirs = threeAddresses();

    @AfterEach
    void stopAll() {
        peers.forEach(
                peer -> peer.loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly());
    }

    @Test
    void itExchangesNothingWithAClusterThatDialsItBeforeOrAfterItHasFoundItsOwn() throws Exception {
        theirs.put(3, at(ours, 3));
        Peer stranger = new Peer(1, THEIRS, theirs, 3);
        Peer blank = new Peer(3, 0, ours, 1, 2);

        staysTrue(() -> blank.heard.isEmpty() && stranger.heard.isEmpty());
        assertThat(blank.links.greeter().answersFor(THEIRS, false)).isFalse();

        Peer one = new Peer(1, OURS, ours, 3);
        Peer two = new Peer(2, OURS, ours);
        await(() -> one.heard.contains(blank.self) && two.heard.contains(blank.self) && !blank.heard.isEmpty());
        staysTrue(() -> blank.heard.equals(Set.of(one.self)) && stranger.heard.isEmpty());
        assertThat(blank.links.greeter().answersFor(THEIRS, false)).isFalse();
        assertThat(blank.links.greeter().answersFor(OURS, true)).isTrue();
    }

    @Test
    void itExchangesNothingWithAClusterThatHasTheAddressOfOneOfItsControllers() throws Exception {
        theirs.put(3, at(ours, 3));
        Peer stranger = new Peer(3, THEIRS, theirs);
        Peer blank = new Peer(4, 0, ours, 1, 2, 3);

        staysTrue(stranger.heard::isEmpty);

        Peer one = new Peer(1, OURS, ours);
        new Peer(2, OURS, ours);
        await(() -> one.heard.contains(blank.self));
        staysTrue(stranger.heard::isEmpty);
    }

    @Test
    void itFindsItsClusterOnceTheVotersHaveFoundedIt() throws Exception {
        Peer one = new Peer(1, 0, ours, 2);
        Peer two = new Peer(2, 0, ours, 1);
        Peer blank = new Peer(4, 0, ours, 1, 2, 3);
        staysTrue(one.heard::isEmpty);

        one.votersClusterId = OURS;
        two.votersClusterId = OURS;

        await(() -> one.heard.equals(Set.of(two.self, blank.self)));
        assertThat(two.calledBy)
                .as("callers that would make its disk count as lost")
                .isEmpty();
    }

    @Test
    void emptyControllersAnswerForTheClusterThatCallsThemOnlyIfNoneOfThemKnowsAnother() throws Exception {
        Peer one = new Peer(1, 0, ours, 2, 3);
        new Peer(2, 0, ours);
        new Peer(4, THEIRS, ours, 1);
        await(() -> one.links.greeter().answersFor(THEIRS, false));
        assertThat(one.calledBy).containsExactly(THEIRS);
        assertThat(one.links.greeter().answersFor(THEIRS, true))
                .as("for a cluster that has a controller")
                .isFalse();

        new Peer(3, OURS, ours);

        await(() -> one.links.greeter().answersFor(OURS, true));
        assertThat(one.links.greeter().answersFor(THEIRS, false)).isFalse();
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        for (int tenths = 0; !condition.getAsBoolean(); tenths++) {
            assertThat(tenths).as("tenths of a second waited").isLessThan(300);
            Thread.sleep(100);
        }
    }

    /** For several rounds of dialling. */
    private static void staysTrue(BooleanSupplier condition) throws InterruptedException {
        Thread.sleep(700);
        assertThat(condition.getAsBoolean()).isTrue();
    }

    private static Address at(Map<Integer, Address> addresses, int node) {
        return Objects.requireNonNull(addresses.get(node));
    }

    private static Map<Integer, Address> threeAddresses() {
        return new HashMap<>(Map.of(1, freeAddress(), 2, freeAddress(), 3, freeAddress()));
    }

    private static Address freeAddress() {
        try (var socket = new ServerSocket(0)) {
            return new Address("127.0.0.1", socket.getLocalPort() - 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Peer implements PeerLinks.Receiver {
        final Set<Member> heard = ConcurrentHashMap.newKeySet();
        final Set<Long> calledBy = ConcurrentHashMap.newKeySet();
        final PacedLoop loop = new PacedLoop("peer", Pace.NO_RESTS, UnexpectedFailure::report);
        final Member self;
        final PeerLinks links;
        volatile long votersClusterId;
        private final long clusterId;

        /** @param knocksAt the nodes that it keeps sending to */
        Peer(int id, long clusterId, Map<Integer, Address> controllers, int... knocksAt) throws IOException {
            this.clusterId = clusterId;
            self = new Member(id, peers.size() + 1, 0);
            Address address = controllers.getOrDefault(id, freeAddress());
            links = new PeerLinks(loop, 1, Long.MAX_VALUE, self, address, "127.0.0.1", null, controllers, this);
            peers.add(this);
            links.listen();
            for (int node : knocksAt) {
                var _ = loop.scheduleWithFixedDelay(
                        () -> links.send(node, new ControlMessage.Knock(false)), 0, 20, TimeUnit.MILLISECONDS);
            }
        }

        @Override
        public void receive(Member from, Message message) {
            heard.add(from);
        }

        @Override
        public void calledBy(int node, long callersCluster) {
            calledBy.add(callersCluster);
        }

        @Override
        public long clusterId() {
            return clusterId;
        }

        @Override
        public long votersClusterId() {
            return votersClusterId;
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
