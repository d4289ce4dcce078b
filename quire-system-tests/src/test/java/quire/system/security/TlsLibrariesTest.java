package quire.system.security;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.security.TlsLibrary.BORINGSSL;
import static quire.security.TlsLibrary.JDK;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import quire.security.Tls;
import quire.security.TlsLibrary;
import quire.system.Await;
import quire.system.PortBlock;

/** Handshakes between nodes, in memory, with either library at each end. */
@Execution(ExecutionMode.CONCURRENT)
@EnabledIf("hasBoringSsl")
class TlsLibrariesTest {
    private static final String HOST = "127.0.0.1";

    private final TestAuthority authority = new TestAuthority("nodes");
    private final Path dir;

    TlsLibrariesTest(@TempDir Path dir) throws Exception {
        this.dir = dir;
    }

    /** On the usual platform it must load, or every test of it would pass by testing the JDK. */
    static boolean hasBoringSsl() {
        return OpenSsl.isAvailable()
                || (System.getProperty("os.name") + System.getProperty("os.arch")).equals("Linuxamd64");
    }

    @ParameterizedTest
    @CsvSource({"EC,256,BoringSSL", "EC,384,BoringSSL", "RSA,2048,BoringSSL", "EC,521,the JDK", "EdDSA,255,the JDK"})
    void nodesWithTheSameKindOfKeyMeetWhicheverLibraryEachWants(String algorithm, int bits, String used)
            throws Exception {
        Path folder = folder(authority, HOST, key(algorithm, bits));
        try (Tls boring = Tls.watch(folder, HOST, BORINGSSL);
                Tls jdk = Tls.watch(folder, HOST, JDK)) {
            assertThat(boring.folder().describeLibrary()).startsWith(used);
            assertThat(jdk.folder().describeLibrary()).isEqualTo("the JDK");
            assertThat(meet(boring, boring, HOST)).isTrue();
            assertThat(meet(boring, jdk, HOST)).isTrue();
            assertThat(meet(jdk, boring, HOST)).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"EC,521", "EdDSA,255"})
    void noRenewalCutsANodeOffFromPeersThatHaveNotHadTheirsYet(String algorithm, int bits) throws Exception {
        Path usual = folder(authority, HOST, key("EC", 256));
        Path rare = folder(authority, HOST, key(algorithm, bits));
        try (Tls wasUsual = Tls.watch(usual, HOST, BORINGSSL);
                Tls wasRare = Tls.watch(rare, HOST, BORINGSSL);
                Tls stillUsual = Tls.watch(folder(authority, HOST, key("EC", 256)), HOST, BORINGSSL);
                Tls stillRare = Tls.watch(folder(authority, HOST, key(algorithm, bits)), HOST, BORINGSSL)) {
            var before = wasRare.folder().expiries();
            authority.issue(usual, HOST, Duration.ofDays(80), key(algorithm, bits));
            authority.issue(rare, HOST, Duration.ofDays(80), key("EC", 256));
            Await.until(
                    "one renewal is refused, and the other taken",
                    LoneNode.PATIENCE,
                    () -> wasUsual.folder().warnings().toString().contains("needs security.tls=jdk")
                            && !wasRare.folder().expiries().equals(before));

            assertThat(meet(wasUsual, stillUsual, HOST) && meet(stillUsual, wasUsual, HOST))
                    .isTrue();
            assertThat(meet(wasRare, stillRare, HOST) && meet(stillRare, wasRare, HOST))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource
    void neitherEndTakesAnotherHostOrAnotherAuthority(TlsLibrary library) throws Exception {
        var foreign = new TestAuthority("foreign");
        Path outsiders = folder(foreign, HOST, key("EC", 256));
        Files.writeString(outsiders.resolve("ca.pem"), foreign.pem + authority.pem);
        try (Tls member = Tls.watch(folder(authority, HOST, key("EC", 256)), HOST, library);
                Tls elsewhere = Tls.watch(folder(authority, "127.0.0.2", key("EC", 256)), "127.0.0.2", library);
                Tls outsider = Tls.watch(outsiders, HOST, library)) {
            assertThat(meet(member, member, HOST)).isTrue();
            assertThat(meet(member, elsewhere, "127.0.0.2")).isTrue();

            assertThat(meet(member, elsewhere, HOST)).isFalse();
            assertThat(meet(elsewhere, member, HOST)).isFalse();
            assertThat(meet(member, outsider, HOST)).isFalse();
            assertThat(meet(outsider, member, HOST)).isFalse();
        }
    }

    @Test
    void aNodeWhoseNativeLibraryWillNotLoadSaysSoAndServes() throws Exception {
        try (PortBlock ports = PortBlock.reserve();
                var node = new LoneNode(dir, authority, HOST, ports.first())) {
            node.withJavaOptions("-Dio.netty.handler.ssl.noOpenSsl=true").start();

            assertThat(node.log()).contains("TLS is by the JDK, since BoringSSL can't be used");
            assertThat(node.get("/api/node", "operator.ada")).contains("200 OK");
        }
    }

    /** Whether the caller accepts the other as that host, and is itself known as {@link #HOST}. */
    private static boolean meet(Tls caller, Tls called, String host) {
        var dialling = new SslHandler(caller.engineForDialling(host, 1));
        var from = new EmbeddedChannel(dialling);
        var to = new EmbeddedChannel(new SslHandler(called.engineForNodes()));
        for (int flights = 0; flights < 4; flights++) {
            carry(from, to);
            carry(to, from);
        }
        boolean met = dialling.handshakeFuture().isSuccess() && to.isOpen() && Tls.peerIs(to, HOST);
        from.pipeline().close();
        to.pipeline().close();
        from.releaseOutbound();
        to.releaseOutbound();
        return met;
    }

    private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes; to.isOpen() && (bytes = from.readOutbound()) != null; ) {
            to.pipeline().fireChannelRead(bytes).fireChannelReadComplete();
            to.runPendingTasks();
        }
    }

    private Path folder(TestAuthority signer, String host, KeyPair key) throws Exception {
        Path folder = Files.createTempDirectory(dir, "security");
        signer.issue(folder, host, Duration.ofDays(90), key);
        Files.writeString(folder.resolve("ca.pem"), signer.pem);
        Files.writeString(folder.resolve("operators"), "operator.ada:" + LoneNode.VERIFIER);
        return folder;
    }

    private static KeyPair key(String algorithm, int bits) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
        generator.initialize(bits);
        return generator.generateKeyPair();
    }
}
