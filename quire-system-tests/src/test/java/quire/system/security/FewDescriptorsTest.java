package quire.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import quire.security.ClientLogin;
import quire.security.Pem;
import quire.security.TlsLibrary;
import quire.system.Directories;
import quire.system.SecureCluster;
import quire.system.hostile.StrangerAttack;

/** Under this limit there is room for 256 clients, which is as many as there are places for strangers, and less than one quota. */
@EnabledOnOs(OS.LINUX)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FewDescriptorsTest {
    private static final List<String> UNDER_A_LIMIT = List.of("sh", "-c", "ulimit -n 1024 && exec \"$@\"", "sh");

    private final Path dir = Directories.temporary("quire-descriptors");
    private final SecureCluster cluster =
            new SecureCluster(UNDER_A_LIMIT, dir.resolve("cluster"), List.of(), LoneNode.setting(TlsLibrary.BORINGSSL));
    private final int port = cluster.layout.address(1).port();
    private final List<Socket> sockets = new ArrayList<>();
    private final SSLSocketFactory tls;
    private final ClientLogin quiet;

    FewDescriptorsTest() throws IOException, GeneralSecurityException {
        tls = Pem.trusting(Files.readString(cluster.authorities())).getSocketFactory();
        quiet = cluster.createTenant("quiet");
    }

    @AfterEach
    void hangUp() throws IOException {
        while (!sockets.isEmpty()) {
            sockets.removeLast().close();
        }
    }

    @AfterAll
    void stop() {
        cluster.close();
        Directories.delete(dir);
    }

    @Test
    void strangersKeepNobodyFromLoggingIn() throws IOException {
        InetAddress elsewhere = InetAddress.getByName("127.1.0.1");
        for (int i = 0; i < 128; i++) {
            var speaking = (SSLSocket) tls.createSocket("127.0.0.1", port, elsewhere, 0);
            sockets.add(speaking);
            speaking.startHandshake();
        }
        for (int i = 0; i < 200; i++) {
            sockets.add(new Socket("127.0.0.1", port, elsewhere, 0));
        }

        assertThat(logsIn(quiet)).isTrue();
    }

    @Test
    void aTenantThatTakesAllItCanKeepsNobodyFromLoggingIn() throws IOException {
        ClientLogin greedy = cluster.createTenant("greedy");
        while (logsIn(greedy)) {
            assertThat(sockets).hasSizeLessThanOrEqualTo(256);
        }

        assertThat(sockets).hasSizeGreaterThan(200);
        assertThat(logsIn(quiet)).isTrue();
        assertThat(logsIn(cluster.operator())).isTrue();
    }

    private boolean logsIn(ClientLogin login) throws IOException {
        Socket client = tls.createSocket("127.0.0.1", port);
        sockets.add(client);
        client.setSoTimeout(60_000);
        client.setTcpNoDelay(true);
        String plain = "\0" + login.name() + "\0" + login.password();
        try {
            call(client, StrangerAttack.request(ApiKeys.SASL_HANDSHAKE, 1, "\0\5PLAIN"));
            byte[] proof =
                    StrangerAttack.request(ApiKeys.SASL_AUTHENTICATE, 0, "\0\0\0" + (char) plain.length() + plain);
            // A connection too many is closed only after its login.
            return call(client, proof).getShort(4) == 0
                    && call(client, StrangerAttack.request(ApiKeys.API_VERSIONS, 0, ""))
                                    .getShort(4)
                            == 0;
        } catch (IOException closed) {
            return false;
        }
    }

    private static ByteBuffer call(Socket client, byte[] request) throws IOException {
        client.getOutputStream().write(request);
        var in = new DataInputStream(client.getInputStream());
        return ByteBuffer.wrap(in.readNBytes(in.readInt()));
    }
}
