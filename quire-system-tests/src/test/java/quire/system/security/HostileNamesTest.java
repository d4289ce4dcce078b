package quire.system.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import quire.security.ClientLogin;
import quire.security.Pem;
import quire.system.Directories;
import quire.system.SecureCluster;

/** A tenant's strings are data: they can't forge, evade or flood the audit log, or act on an operator's terminal. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HostileNamesTest {
    private static final String FORGED = "audit who=\"operator.ada\" action=\"Revoke\"";
    /** Each ~ is sent as a byte that isn't UTF-8, and so takes three when it is encoded again. */
    private static final String SWELLS = "~".repeat(11_000);

    private final Path dir = Directories.temporary("quire-names");
    private final SecureCluster cluster = new SecureCluster(dir.resolve("cluster"));

    @AfterAll
    void stop() {
        cluster.close();
        Directories.delete(dir);
    }

    @Test
    void aDeletionBesideANameThatCannotBeEncodedIsRecordedAndAClientIdForgesNothing() throws Exception {
        ClientLogin acme = cluster.createTenantWithFullNames("acme");
        try (Admin admin = Admin.create(cluster.settings(acme));
                Socket socket = logIn(acme)) {
            admin.createTopics(List.of(new NewTopic("acme.evidence", 1, (short) 3)))
                    .all()
                    .get();
            var delete = new DeleteTopicsRequestData().setTopicNames(List.of("acme.evidence", "acme." + SWELLS));
            call(socket, delete, 1, "\n" + FORGED + "\n");

            boolean deleted = !admin.listTopics().names().get().contains("acme.evidence");
            assertThat(cluster.logs().contains("DeleteTopics acme.evidence")).isEqualTo(deleted);
            assertThat(cluster.logs()).doesNotContain(FORGED);
        }
    }

    @Test
    void aDryRunIsNotRecordedAsAChange() throws Exception {
        ClientLogin carol = cluster.createTenantWithFullNames("carol");
        try (Admin admin = Admin.create(cluster.settings(carol));
                Socket socket = logIn(carol)) {
            admin.createTopics(List.of(new NewTopic("carol.t", 1, (short) 3)))
                    .all()
                    .get();
            byte topic = ConfigResource.Type.TOPIC.id();
            var create = new CreateTopicsRequestData().setValidateOnly(true);
            create.topics()
                    .add(new CreatableTopic()
                            .setName("carol.dry")
                            .setNumPartitions(1)
                            .setReplicationFactor((short) 3));
            var grow = new CreatePartitionsRequestData().setValidateOnly(true);
            grow.topics().add(new CreatePartitionsTopic().setName("carol.t").setCount(2));
            var replace = new AlterConfigsRequestData().setValidateOnly(true);
            replace.resources()
                    .add(new AlterConfigsRequestData.AlterConfigsResource()
                            .setResourceType(topic)
                            .setResourceName("carol.t"));
            var alter = new IncrementalAlterConfigsRequestData().setValidateOnly(true);
            alter.resources()
                    .add(new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                            .setResourceType(topic)
                            .setResourceName("carol.t"));
            for (ApiMessage request : List.of(create, grow, replace, alter)) {
                call(socket, request, request.highestSupportedVersion(), "");
            }
        }
        assertThat(cluster.logs())
                .contains(
                        "CreateTopics carol.t\" outcome=\"done\"",
                        "CreateTopics carol.dry\" outcome=\"dry run\"",
                        "CreatePartitions carol.t {partitions=2}\" outcome=\"dry run\"",
                        "\"AlterConfigs carol.t\" outcome=\"dry run\"",
                        "IncrementalAlterConfigs carol.t\" outcome=\"dry run\"");
    }

    @Test
    void aGroupsNameIsShownToTheOperatorOnOneLineWithoutItsEscapes() throws Exception {
        String group = "bob.g\u001b]52;c;aGk=\u0007\u009b2J\u202e\nfake.group  classic  stable";
        try (Admin admin = Admin.create(cluster.settings(cluster.createTenantWithFullNames("bob")))) {
            admin.createTopics(List.of(new NewTopic("bob.t", 1, (short) 3)))
                    .all()
                    .get();
            admin.alterConsumerGroupOffsets(group, Map.of(new TopicPartition("bob.t", 0), new OffsetAndMetadata(0)))
                    .all()
                    .get();
        }
        assertThat(cluster.quire("", "group", "list", "bob.").checked())
                .hasLineCount(2)
                .matches("[ -~\n]*");
        assertThat(cluster.quire("", "group", "list", "bob.", "--json").checked())
                .matches("[ -~\n]*");
    }

    @Test
    void aTenantWritesOnlyItsShareOfTheAuditLog() throws Exception {
        var absent = new DeleteGroupsRequestData()
                .setGroupsNames(IntStream.range(0, 100)
                        .mapToObj(i -> "mallory." + "x".repeat(200) + i)
                        .toList());
        try (Socket socket = logIn(cluster.createTenantWithFullNames("mallory"))) {
            int before = cluster.logs().length();
            long began = System.nanoTime();
            while (System.nanoTime() - began < Duration.ofSeconds(3).toNanos()) {
                call(socket, absent, 0, "flood");
            }
            long seconds = Duration.ofNanos(System.nanoTime() - began).toSeconds();
            assertThat((long) cluster.logs().length() - before).isBetween(20_000L, (seconds + 3) * 40_000);
        }
    }

    private Socket logIn(ClientLogin login) throws IOException, GeneralSecurityException {
        Socket socket = Pem.trusting(Files.readString(cluster.authorities()))
                .getSocketFactory()
                .createSocket("127.0.0.1", cluster.layout.address(1).port());
        socket.setSoTimeout(30_000);
        call(socket, new SaslHandshakeRequestData().setMechanism("PLAIN"), 1, "");
        String token = "\0" + login.name() + "\0" + login.password();
        call(socket, new SaslAuthenticateRequestData().setAuthBytes(Utils.utf8(token)), 0, "");
        return socket;
    }

    /** Returns when the node has answered or hung up. */
    private static void call(Socket socket, ApiMessage request, int version, String clientId) throws IOException {
        var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, clientId, 1);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
        byte[] bytes = new String(Utils.toArray(body), ISO_8859_1)
                .replace(SWELLS, "\u00ff".repeat(SWELLS.length()))
                .getBytes(ISO_8859_1);
        socket.getOutputStream()
                .write(ByteBuffer.allocate(4 + bytes.length)
                        .putInt(bytes.length)
                        .put(bytes)
                        .array());
        byte[] length = socket.getInputStream().readNBytes(4);
        if (length.length == 4) {
            socket.getInputStream().skipNBytes(ByteBuffer.wrap(length).getInt());
        }
    }
}
