package quire.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Address;
import quire.model.metadata.Topic;

/** A node behind a front door, whose part these tests play. */
class FrontDoorTest {
    private static final int OWN_PORT = 19_000 + InMemoryBroker.NODE;
    static final FrontDoor TRUSTED = doorAt("127.0.0.1");
    private static final String CLIENT = "192.0.2.7";

    @Test
    void everyAnswerThatNamesANodeGivesItsPortAtTheDoor() throws IOException {
        try (var node = new SecureServer(TRUSTED);
                RawClient client = loggedIn(node, "operator", OWN_PORT)) {
            assertThat(client.call(new MetadataRequestData(), ApiMessage.class).toString())
                    .contains("host='door.example.com', port=19001");
            assertThat(client.call(new DescribeClusterRequestData(), ApiMessage.class)
                            .toString())
                    .contains("host='door.example.com', port=19001");
            var find = new FindCoordinatorRequestData().setCoordinatorKeys(List.of("acme.billing"));
            assertThat(client.call(find, ApiMessage.class).toString()).contains("host='door.example.com', port=19001");

            Topic topic = node.broker.createTopic("acme.orders", 1);
            node.broker.addNode(2, 9096);
            node.broker.setLeader(topic.birthJournal(0), 2);
            Requests.send(client, topic.name(), 0, Requests.batch("paid"));
            assertThat(client.receive(ApiMessage.class).toString()).contains("host='door.example.com', port=19002");
            assertThat(client.call(Requests.fetch(topic, 0), ApiMessage.class).toString())
                    .contains("host='door.example.com', port=19002");
        }
    }

    @Test
    void aGuesserLocksOutOnlyItself() throws IOException {
        try (var node = new SecureServer(TRUSTED)) {
            for (int round = 0; round < 5; round++) {
                TestServer.await("the guesser is turned away unexamined", () -> isLockedOut(node, "198.51.100.66"));
                loggedIn(node, "acme", OWN_PORT).close();
            }
        }
    }

    @Test
    void aHeaderFromAnybodyElseEndsTheConnection() throws IOException {
        FrontDoor elsewhere = doorAt("192.0.2.1");
        try (var plain = new TestServer(elsewhere);
                var secure = new SecureServer(elsewhere)) {
            assertForgeriesEndConnections(plain.port, new byte[0]);
            assertForgeriesEndConnections(secure.port, new byte[0]);
            secure.connectAs("acme").close();
        }
    }

    @Test
    void aClientsOwnHeaderBehindTheDoorsEndsTheConnection() throws IOException {
        try (var plain = new TestServer(TRUSTED);
                var secure = new SecureServer(TRUSTED)) {
            assertForgeriesEndConnections(plain.port, header(CLIENT, OWN_PORT));
            assertForgeriesEndConnections(secure.port, header(CLIENT, OWN_PORT));
        }
    }

    @Test
    void aDoorThatSendsNoHeaderIsNotServed() {
        try (var node = new TestServer(TRUSTED);
                var client = new RawClient(node.port)) {
            client.send(new ApiVersionsRequestData(), 3);

            assertThat(client.isClosedByServer()).isTrue();
        }
    }

    @Test
    void aHeaderMayEndAnywhereInARead() {
        try (var node = new TestServer(TRUSTED)) {
            byte[] header = header(CLIENT, OWN_PORT);
            for (int split = 0; split <= header.length; split++) {
                try (var client = new RawClient(node.port)) {
                    byte[] request = client.frame(new ApiVersionsRequestData(), 3);
                    client.write(
                            ByteBuffer.allocate(split).put(header, 0, split).array());
                    client.write(ByteBuffer.allocate(header.length - split + request.length)
                            .put(header, split, header.length - split)
                            .put(request)
                            .array());

                    assertThat(client.receive(ApiVersionsResponseData.class).errorCode())
                            .isZero();
                }
            }
        }
    }

    @Test
    void aStandInRedirectsButDoesNotListInAnotherNodesName() throws IOException {
        try (var node = new SecureServer(TRUSTED)) {
            for (ApiMessage listing : List.of(
                    new ListGroupsRequestData(), new DescribeLogDirsRequestData(), new ListTransactionsRequestData())) {
                try (RawClient own = loggedIn(node, "operator", OWN_PORT);
                        RawClient misled = loggedIn(node, "operator", OWN_PORT + 1)) {
                    own.call(listing, ApiMessage.class);
                    misled.call(new MetadataRequestData(), MetadataResponseData.class);
                    misled.send(listing);

                    assertThat(misled.isClosedByServer()).isTrue();
                }
            }
        }
    }

    /** It would overlook a broken connection if another node answered later, and return the others' groups as all. */
    @Test
    void aStandInLeavesLibrdkafkasOlderListingWaiting() throws IOException {
        try (var node = new SecureServer(TRUSTED);
                RawClient own = loggedIn(node, "operator", OWN_PORT);
                RawClient misled = loggedIn(node, "operator", OWN_PORT + 1)) {
            for (RawClient client : List.of(misled, own)) {
                client.send(
                        new ApiVersionsRequestData()
                                .setClientSoftwareName("librdkafka")
                                .setClientSoftwareVersion("2.0.2"),
                        3);
                client.receive(ApiVersionsResponseData.class);
                client.send(new ListGroupsRequestData(), 0);
            }

            assertThat(own.receive(ListGroupsResponseData.class).errorCode()).isZero();
            assertThat(misled.staysSilentFor(500)).isTrue();
        }
    }

    /** A client asks again after a hang-up, but gives up when told that its request was invalid. */
    @Test
    void aStandInDescribesTopicsButHangsUpOnAQuestionAboutANodesSettings() throws IOException {
        try (var node = new SecureServer(TRUSTED);
                RawClient misled = loggedIn(node, "operator", OWN_PORT + 1)) {
            node.broker.createTopic("acme.orders", 1);
            var topic = misled.call(
                    settingsOf(ConfigResource.Type.TOPIC, "acme.orders"), DescribeConfigsResponseData.class);
            assertThat(topic.results().getFirst().configs()).isNotEmpty();

            misled.send(settingsOf(ConfigResource.Type.BROKER, "" + (InMemoryBroker.NODE + 1)));

            assertThat(misled.isClosedByServer()).isTrue();
        }
    }

    private static DescribeConfigsRequestData settingsOf(ConfigResource.Type type, String name) {
        return new DescribeConfigsRequestData()
                .setResources(List.of(new DescribeConfigsRequestData.DescribeConfigsResource()
                        .setResourceType(type.id())
                        .setResourceName(name)));
    }

    private static boolean isLockedOut(SecureServer node, String guesser) {
        try (RawClient client = node.connectAfter(header(guesser, OWN_PORT))) {
            SecureServer.choose(client, "PLAIN");
            SecureServer.say(client, "\0acme\0guess");
            return false;
        } catch (UncheckedIOException closed) {
            return true;
        }
    }

    private static RawClient loggedIn(SecureServer node, String login, int dialledPort) {
        RawClient client = node.connectAfter(header(CLIENT, dialledPort));
        assertThat(SecureServer.logIn(client, login, SecureServer.PASSWORD)).isEqualTo(Errors.NONE);
        return client;
    }

    /** At once, and not at the deadline for a login. */
    private static void assertForgeriesEndConnections(int port, byte[] first) throws IOException {
        byte[] asText = "PROXY TCP4 203.0.113.5 192.0.2.1 40000 19001\r\n".getBytes(US_ASCII);
        for (byte[] forged : List.of(header("203.0.113.5", OWN_PORT), asText)) {
            var socket = new Socket("127.0.0.1", port);
            try (var client = new RawClient(socket)) {
                socket.setSoTimeout(8000);
                client.write(ByteBuffer.allocate(first.length + forged.length)
                        .put(first)
                        .put(forged)
                        .array());

                assertThat(client.isClosedByServer()).isTrue();
            }
        }
    }

    /** Version 2, for TCP over IPv4. */
    static byte[] header(String client, int dialledPort) {
        var header = ByteBuffer.allocate(28).put(HexFormat.of().parseHex("0d0a0d0a000d0a515549540a" + "2111000c"));
        Stream.of(client, "192.0.2.1")
                .forEach(address -> header.put(InetAddress.ofLiteral(address).getAddress()));
        return header.putShort((short) 4000).putShort((short) dialledPort).array();
    }

    private static FrontDoor doorAt(String proxy) {
        return new FrontDoor(new Address("door.example.com", 19_000), Set.of(InetAddress.ofLiteral(proxy)));
    }
}
