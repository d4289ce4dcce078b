package quire.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import quire.cli.operate.OperatorCommand;
import quire.cli.support.SettingsText;
import quire.http.Json;
import quire.model.metadata.Tenant;
import quire.security.AccessKey;
import quire.security.AccessKeys;
import quire.security.ClientLogin;
import quire.security.DevelopmentSecrets;
import quire.security.Pem;
import quire.security.Secrets;

/** Gives a {@link TestCluster} TLS and logins. Unlike a {@link SecureCluster}'s, its nodes can then be killed and restarted. */
public final class ClusterSecurity {
    public final ClientLogin operator;
    public final SSLContext trust;
    private final TestCluster cluster;
    private final Path operatorsSettings;

    /** Before the cluster starts. */
    public ClusterSecurity(TestCluster cluster) {
        this.cluster = cluster;
        Path folder = cluster.directory().resolve("security");
        Path authorities = folder.resolve(Secrets.AUTHORITIES);
        try {
            DevelopmentSecrets.makeCertificates(folder);
            Secrets.writePrivately(folder.resolve(Secrets.SQS_KEY), AccessKeys.newSecret());
            String password = OperatorCommand.add(Tenant.OPERATOR, folder.resolve(Secrets.OPERATORS));
            operator = new ClientLogin(Tenant.OPERATOR, password, authorities);
            trust = Pem.trusting(Files.readString(authorities));
            operatorsSettings = Files.writeString(
                    cluster.directory().resolve("operator.properties"), SettingsText.forJava(operator.forJava()));
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("could not secure the cluster", e);
        }
        cluster.set("auth", "scram").set("security.dir", folder).trusting(trust);
    }

    /** As the operator. */
    public Processes.Result quire(String... arguments) {
        return cluster.quire(
                Stream.concat(Stream.of(arguments), Stream.of("--client-config", operatorsSettings.toString()))
                        .toArray(String[]::new));
    }

    /** Their logins have short names. */
    public List<ClientLogin> createTenants(List<String> names) {
        try {
            Path list = Files.write(cluster.directory().resolve("tenants.csv"), names);
            return quire("tenant", "import", list.toString())
                    .checked()
                    .lines()
                    .map(line -> line.split(","))
                    .map(row -> new ClientLogin(row[0], row[1], operator.authorities()))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public AccessKey accessKeyOf(String login) {
        try {
            return Json.read(
                    quire("tenant", "access-key", login, "--json").checked().getBytes(UTF_8), AccessKey.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For a stock Java client, to add to. */
    public Map<String, Object> settings(ClientLogin login) {
        Map<String, Object> settings = new HashMap<>(cluster.clientSettings());
        settings.putAll(login.forJava());
        return settings;
    }

    public MoveClient moveClient(NodeProcess node, Duration timeout) {
        return new MoveClient(node.httpAddress(), timeout, new MoveClient.Access(trust, operator));
    }
}
