package quire.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.cli.local.LocalLayout;
import quire.model.metadata.Address;
import quire.security.DevelopmentSecrets;
import quire.security.Pem;
import quire.security.Secrets;
import quire.security.Tls;
import quire.security.TlsLibrary;
import quire.system.Await;
import quire.system.Distribution;
import quire.system.Processes;
import quire.system.SecureCluster;

class NodeCertificatesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private static final Duration GLANCE = Duration.ofMillis(300);

    @TempDir
    Path dir;

    @ParameterizedTest
    @EnumSource
    @Execution(ExecutionMode.CONCURRENT)
    void aProcessJoinsOnlyOnceTheNodesTrustItsCertificateAndNobodyRestartsForThat(TlsLibrary library) throws Exception {
        try (var cluster = new SecureCluster(dir.resolve("cluster"), LoneNode.setting(library))) {
            Path trusted = cluster.dir.resolve("security");
            Path foreign = dir.resolve("foreign");
            DevelopmentSecrets.makeCertificates(foreign);
            String foreignAuthority = Files.readString(foreign.resolve(Secrets.AUTHORITIES));
            String both = Files.readString(cluster.authorities()) + foreignAuthority;
            // The stranger trusts the cluster, so that every refusal is the cluster's.
            Files.writeString(foreign.resolve(Secrets.AUTHORITIES), both);
            Files.copy(trusted.resolve(Secrets.OPERATORS), foreign.resolve(Secrets.OPERATORS));

            Address first = cluster.layout.address(1);
            try (Tls stranger = Tls.watch(foreign, "127.0.0.1", library);
                    Tls member = Tls.watch(trusted, "127.0.0.1", library)) {
                for (int port : List.of(first.peerPort(), first.quorumPort())) {
                    assertThat(isAdmitted(member.nodeSockets(), port, GLANCE)).isTrue();
                    assertThat(isAdmitted(stranger.nodeSockets(), port, PATIENCE))
                            .isFalse();
                    assertThat(isAdmitted(Pem.trusting(both).getSocketFactory(), port, PATIENCE))
                            .isFalse();
                }
            }

            LocalLayout five = cluster.layout.withNodes(5);
            Process impostor = start(five.set("security.dir", foreign), 4);
            Process plain = start(five.setAll(Map.of("auth", "none", "security.dir", "")), 5);
            try {
                Await.until(
                        "both are running",
                        PATIENCE,
                        () -> Files.readString(five.log(4)).contains("is listening")
                                && Files.readString(five.log(5)).contains("is listening"));
                long refusals = refusals(cluster);
                Await.until(
                        "the impostor has been turned away many times",
                        PATIENCE,
                        () -> refusals(cluster) > refusals + 30);
                assertThat(nodes(cluster)).containsExactly(1, 2, 3);

                Secrets.writePrivately(cluster.authorities(), both);
                Await.until(
                        "the newly trusted node has joined",
                        PATIENCE,
                        () -> nodes(cluster).equals(List.of(1, 2, 3, 4)));

                Files.copy(
                        foreign.resolve(Secrets.NODE_CHAIN),
                        trusted.resolve(Secrets.NODE_CHAIN),
                        StandardCopyOption.REPLACE_EXISTING);
                Await.until(
                        "half a renewal is noticed",
                        PATIENCE,
                        () -> cluster.logs().contains("doesn't match its certificate"));
                assertThat(cluster.get(1, "health/live", null).statusCode()).isEqualTo(200);

                Files.copy(
                        foreign.resolve(Secrets.NODE_KEY),
                        trusted.resolve(Secrets.NODE_KEY),
                        StandardCopyOption.REPLACE_EXISTING);
                Await.until(
                        "clients are shown the new certificate",
                        PATIENCE,
                        () -> isAdmitted(Pem.trusting(foreignAuthority).getSocketFactory(), first.port(), GLANCE));
                assertThat(cluster.logs()).doesNotContain("restarted", "Node 5 joined");
            } finally {
                Stream.of(impostor, plain)
                        .forEach(process -> process.destroyForcibly().onExit().join());
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    @Execution(ExecutionMode.CONCURRENT)
    void removingAnAuthorityCutsOffItsNodeAndTheRenewedOnesGoOn(TlsLibrary library) throws Exception {
        try (var cluster = new SecureCluster(dir.resolve("cluster"), LoneNode.setting(library))) {
            Path trusted = cluster.dir.resolve("security");
            Path stolen = Files.createDirectory(dir.resolve("stolen"));
            for (String name : List.of(Secrets.AUTHORITIES, Secrets.NODE_CHAIN, Secrets.NODE_KEY, Secrets.OPERATORS)) {
                Files.copy(trusted.resolve(name), stolen.resolve(name));
            }
            Path next = dir.resolve("next");
            DevelopmentSecrets.makeCertificates(next);
            String nextAuthority = Files.readString(next.resolve(Secrets.AUTHORITIES));
            Process thief = start(cluster.layout.withNodes(4).set("security.dir", stolen), 4);
            try {
                Await.until("it has joined", PATIENCE, () -> nodes(cluster).equals(List.of(1, 2, 3, 4)));

                Secrets.writePrivately(cluster.authorities(), Files.readString(cluster.authorities()) + nextAuthority);
                for (String name : List.of(Secrets.NODE_CHAIN, Secrets.NODE_KEY)) {
                    Secrets.writePrivately(trusted.resolve(name), Files.readString(next.resolve(name)));
                }
                for (int node : List.of(1, 2, 3)) {
                    int port = cluster.layout.address(node).port();
                    Await.until(
                            "it shows the new certificate",
                            PATIENCE,
                            () -> isAdmitted(Pem.trusting(nextAuthority).getSocketFactory(), port, GLANCE));
                }
                assertThat(cluster.logs()).doesNotContain("whose authority is gone");
                Secrets.writePrivately(cluster.authorities(), nextAuthority);

                Await.until("only it has gone", PATIENCE, () -> nodes(cluster).equals(List.of(1, 2, 3)));
            } finally {
                thief.destroyForcibly().onExit().join();
            }
        }
    }

    /** In TLS 1.3 a client hears that it was refused from an alert, when it reads. One that was admitted hears nothing. */
    private static boolean isAdmitted(SSLSocketFactory sockets, int port, Duration wait) throws IOException {
        try (var socket = (SSLSocket) sockets.createSocket("127.0.0.1", port)) {
            socket.startHandshake();
            socket.setSoTimeout((int) wait.toMillis());
            socket.getInputStream().read();
            return true;
        } catch (java.net.SocketTimeoutException _) {
            return true;
        } catch (SSLException | java.net.SocketException _) {
            return false;
        }
    }

    private static Process start(LocalLayout layout, int id) {
        return Processes.start(new ProcessBuilder(Distribution.command(layout.arguments(id)))
                .redirectErrorStream(true)
                .redirectOutput(layout.log(id).toFile()));
    }

    private static long refusals(SecureCluster cluster) {
        return cluster.logs()
                .lines()
                .filter(line -> line.contains("a would-be node"))
                .count();
    }

    private static List<Integer> nodes(SecureCluster cluster) throws Exception {
        try (Admin admin = Admin.create(cluster.settings(cluster.operator()))) {
            return admin.describeCluster().nodes().get().stream()
                    .map(node -> node.id())
                    .sorted()
                    .toList();
        }
    }
}
