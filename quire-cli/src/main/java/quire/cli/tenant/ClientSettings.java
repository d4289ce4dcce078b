package quire.cli.tenant;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quire.admin.BootstrapServers;
import quire.cli.support.Bootstrap;
import quire.cli.support.CommandFailure;
import quire.cli.support.KafkaClients;
import quire.cli.support.SettingsText;
import quire.input.PemFile;
import quire.input.TextFile;
import quire.security.ClientLogin;
import quire.security.Pem;
import quire.security.Secrets;

/** Writes all that a tenant's clients need in order to connect. */
final class ClientSettings {
    @Option(
            names = "--client-settings",
            paramLabel = "DIR",
            description =
                    "Write LOGIN.properties for Java clients, LOGIN.conf for librdkafka and kcat, and ca.pem there.")
    @Nullable
    Path folder;

    interface Writer {
        void write(String login, String password) throws IOException;
    }

    /** Does first whatever is likely to fail, so that a mistake changes no login. */
    Writer prepare(Bootstrap cluster) throws IOException {
        if (folder == null) {
            return (_, _) -> {};
        }
        if (cluster.access().login() == null) {
            throw new CommandFailure(
                    CommandFailure.MISUSED, "--client-settings is for a cluster with logins; give --client-config too");
        }
        String servers = advertisedBy(cluster);
        Path dir = folder.toAbsolutePath();
        List<X509Certificate> trusted = cluster.authorities();
        Path authorities = trusted.isEmpty() ? null : dir.resolve(Secrets.AUTHORITIES);
        try {
            Files.createDirectories(dir);
            Files.delete(Files.createTempFile(dir, ".quire", null));
            if (authorities != null) {
                writeOnce(trusted, authorities);
            }
        } catch (IOException e) {
            throw new CommandFailure("nothing was changed, since " + dir + " can't be written: " + e);
        }
        return (name, password) -> {
            var login = new ClientLogin(name, password, authorities);
            Secrets.writePrivately(
                    dir.resolve(name + ".properties"), SettingsText.forJava(with(servers, login.forJava())));
            Secrets.writePrivately(
                    dir.resolve(name + ".conf"), SettingsText.forLibrdkafka(with(servers, login.forLibrdkafka())));
            System.err.println("Wrote %s.properties and %s.conf in %s.".formatted(name, name, dir));
        };
    }

    private static void writeOnce(List<X509Certificate> trusted, Path to) throws IOException {
        if (!Files.exists(to)) {
            Files.writeString(to, Pem.encode(trusted));
        } else if (!Set.copyOf(new PemFile(TextFile.read(to)).certificates()).equals(Set.copyOf(trusted))) {
            throw new CommandFailure(
                    "nothing was changed, since " + to + " has other certificates than --client-config trusts");
        }
    }

    private static String advertisedBy(Bootstrap cluster) {
        try (Admin admin = KafkaClients.of(cluster).admin()) {
            return String.join(",", BootstrapServers.advertisedTo(admin));
        } catch (KafkaException e) {
            throw KafkaClients.explain(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CommandFailure("interrupted, and nothing was changed");
        }
    }

    private static Map<String, String> with(String servers, SortedMap<String, String> settings) {
        settings.put("bootstrap.servers", servers);
        return settings;
    }
}
