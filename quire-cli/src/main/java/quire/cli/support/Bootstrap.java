package quire.cli.support;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quire.cli.local.LocalLayout;
import quire.cli.local.LocalSecurity;
import quire.http.client.HttpAccess;
import quire.input.ClientConfigFile;
import quire.input.HostPort;
import quire.input.InputException;
import quire.model.metadata.Address;

/** Says which cluster a command is for. */
public final class Bootstrap {
    @Option(
            names = {"-b", "--bootstrap"},
            paramLabel = "HOST:PORT,...",
            defaultValue = "${env:QUIRE_BOOTSTRAP}",
            description = "Client ports of any nodes. Default: $QUIRE_BOOTSTRAP, else those in --client-config, else"
                    + " the cluster in ./.quire, else 127.0.0.1:9092.")
    @Nullable
    String given;

    @Option(
            names = "--client-config",
            paramLabel = "FILE",
            defaultValue = "${env:QUIRE_CLIENT_CONFIG}",
            description =
                    "A Java client's settings, of which the connection and the login are used. Default: $QUIRE_CLIENT_CONFIG, else those of the cluster in ./.quire.")
    @Nullable
    Path clientConfig;

    private @Nullable ClientConfigFile settings;
    private @Nullable HttpAccess access;

    public static Bootstrap of(LocalLayout layout) {
        var bootstrap = new Bootstrap();
        bootstrap.given = layout.bootstrap();
        bootstrap.clientConfig = new LocalSecurity(layout).clientConfig();
        return bootstrap;
    }

    public List<Address> addresses() {
        List<HostPort> inFile =
                given == null ? settings().map(ClientConfigFile::bootstrap).orElse(List.of()) : List.of();
        List<HostPort> all = !inFile.isEmpty()
                ? inFile
                : HostPort.parseList(
                        "--bootstrap",
                        Optional.ofNullable(given)
                                .or(() -> localCluster().map(LocalLayout::bootstrap))
                                .orElse("127.0.0.1:9092"));
        return all.stream().map(Bootstrap::addressOf).toList();
    }

    /** A mistake in them is reported here, with its line, and not by a Kafka client. */
    Map<String, String> clientSettings() {
        var _ = access();
        return settings().map(ClientConfigFile::connection).orElse(Map.of());
    }

    /** The keys in the client settings that no command takes from there. */
    List<String> ignoredSettings() {
        return settings().map(ClientConfigFile::otherKeys).orElse(List.of());
    }

    public synchronized HttpAccess access() {
        if (access == null) {
            access = settings().map(HttpAccess::of).orElse(HttpAccess.OPEN);
        }
        return access;
    }

    /** For a command that outlives certificates and passwords. If the files can't be read now, it keeps what it has. */
    public synchronized HttpAccess rereadAccess() {
        HttpAccess before = access();
        ClientConfigFile read = settings;
        try {
            settings = null;
            access = null;
            return access();
        } catch (InputException | UncheckedIOException _) {
            settings = read;
            access = before;
            return before;
        }
    }

    /** Those in the trust store of the client settings, if they have one. */
    public List<X509Certificate> authorities() {
        return settings()
                .flatMap(ClientConfigFile::trust)
                .map(ClientConfigFile.Trust::certificates)
                .orElse(List.of());
    }

    private synchronized Optional<ClientConfigFile> settings() {
        if (settings == null) {
            Optional<Path> file = clientConfig != null || given != null
                    ? Optional.ofNullable(clientConfig)
                    : localCluster().map(layout -> new LocalSecurity(layout).clientConfig());
            settings = file.map(ClientConfigFile::read).orElse(null);
        }
        return Optional.ofNullable(settings);
    }

    private static Optional<LocalLayout> localCluster() {
        return LocalLayout.read(Path.of(LocalLayout.DEFAULT_DIR));
    }

    /** For one that a node has reported. */
    static Address parse(String text) {
        return addressOf(HostPort.parse("a node's address", text));
    }

    private static Address addressOf(HostPort written) {
        return new Address(written.host(), written.port());
    }

    CommandFailure unreachable() {
        return new CommandFailure(
                CommandFailure.UNREACHABLE,
                "no node answers at " + this
                        + "; check --bootstrap, which takes nodes' client ports and not the console's or a front door's, and --client-config if the"
                        + " cluster is secure, or start one with `quire cluster up`");
    }

    @Override
    public String toString() {
        return addresses().stream().map(Address::toString).collect(Collectors.joining(","));
    }
}
