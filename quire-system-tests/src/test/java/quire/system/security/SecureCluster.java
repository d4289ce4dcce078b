package quire.system.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quire.cli.LocalCluster;
import quire.cli.LocalLayout;
import quire.cli.LocalNode;
import quire.security.ClientLogin;
import quire.security.Pem;
import quire.security.Secrets;
import quire.system.Distribution;
import quire.system.PortBlock;
import quire.system.Processes;

/** What {@code quire cluster up --secure} starts, and ways to talk to it. */
final class SecureCluster implements AutoCloseable {
    final Path dir;
    final LocalLayout layout;
    final String printed;
    private final PortBlock ports = PortBlock.reserve();

    SecureCluster(Path dir) {
        this.dir = dir;
        printed = Distribution.run("cluster", "up", "--secure", "--dir", dir.toString(), "--port", "" + ports.first())
                .checked();
        layout = LocalLayout.read(dir).orElseThrow();
    }

    Path authorities() {
        return dir.resolve("security").resolve(Secrets.AUTHORITIES);
    }

    /** As the operator. */
    Processes.Result quire(String input, String... arguments) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(List.of(
                "--bootstrap",
                layout.bootstrap(),
                "--client-config",
                dir.resolve("client.properties").toString()));
        return Processes.run(input, Distribution.command(command));
    }

    ClientLogin operator() throws IOException {
        return ClientLogin.fromJava(Map.of(
                        "sasl.jaas.config",
                        Files.readString(dir.resolve("client.properties")),
                        "ssl.truststore.location",
                        authorities().toString()))
                .orElseThrow();
    }

    /** Returns once every node knows of it. */
    ClientLogin createTenant(String name) throws IOException {
        String password = quire("", "tenant", "create", name)
                .checked()
                .lines()
                .filter(line -> line.startsWith("Password: "))
                .findFirst()
                .orElseThrow()
                .substring("Password: ".length());
        for (int node : layout.ids()) {
            assertThat(get(node, "api/tenant?name=" + name, operator()).statusCode())
                    .isEqualTo(200);
        }
        return new ClientLogin(name, password, authorities());
    }

    Map<String, Object> settings(ClientLogin login) {
        Map<String, Object> settings = new HashMap<>(login.forJava());
        settings.put("bootstrap.servers", layout.bootstrap());
        return settings;
    }

    HttpResponse<String> get(int node, String path, @Nullable ClientLogin login) throws IOException {
        var request = HttpRequest.newBuilder(
                URI.create("https://127.0.0.1:" + layout.address(node).httpPort() + "/" + path));
        if (login != null) {
            request.header(
                    "Authorization",
                    "Basic "
                            + Base64.getEncoder()
                                    .encodeToString((login.name() + ":" + login.password()).getBytes(UTF_8)));
        }
        try (HttpClient http = HttpClient.newBuilder()
                .sslContext(Pem.trusting(Files.readString(authorities())))
                .build()) {
            return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        } catch (GeneralSecurityException | InterruptedException e) {
            throw new IOException(e);
        }
    }

    String logs() {
        return LocalCluster.open(dir).nodes().stream().map(LocalNode::log).collect(Collectors.joining());
    }

    @Override
    public void close() {
        LocalCluster.open(dir).close();
        ports.close();
    }
}
