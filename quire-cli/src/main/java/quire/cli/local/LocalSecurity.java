package quire.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import quire.cli.operate.OperatorCommand;
import quire.cli.support.SettingsText;
import quire.http.client.HttpAccess;
import quire.model.metadata.Tenant;
import quire.node.config.Settings;
import quire.security.AccessKeys;
import quire.security.ClientLogin;
import quire.security.DevelopmentSecrets;
import quire.security.Secrets;

/**
 * What makes a local cluster secure, beside its {@link LocalLayout}.
 *
 * <pre>
 * security/           the nodes' certificates, the operator's verifier, and the secret for access keys
 * client.properties   the operator's login, for Java clients and for quire's own commands
 * kcat.conf           the same for librdkafka
 * </pre>
 */
public record LocalSecurity(LocalLayout layout) {
    /** Returns the layout with security on. What an earlier call made is kept. */
    LocalLayout setUp() {
        Path folder = layout.dir().resolve("security");
        try {
            if (!Files.exists(javaConfig())) {
                DevelopmentSecrets.makeCertificates(folder);
                String password = OperatorCommand.add(Tenant.OPERATOR, folder.resolve(Secrets.OPERATORS));
                var login = new ClientLogin(Tenant.OPERATOR, password, folder.resolve(Secrets.AUTHORITIES));
                Secrets.writePrivately(kcatConfig(), SettingsText.forLibrdkafka(login.forLibrdkafka()));
                Secrets.writePrivately(javaConfig(), SettingsText.forJava(login.forJava()));
            }
            if (!Files.exists(folder.resolve(Secrets.SQS_KEY))) {
                Secrets.writePrivately(folder.resolve(Secrets.SQS_KEY), AccessKeys.newSecret() + "\n");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return layout.set(Settings.AUTH.key(), "scram").set(Settings.SECURITY_DIR.key(), folder);
    }

    /** Null unless {@link #setUp} has secured this cluster. */
    public @Nullable Path clientConfig() {
        return isOn() && Files.exists(javaConfig()) ? javaConfig() : null;
    }

    /** Enough to ask about health. */
    HttpAccess access() throws IOException {
        return isOn()
                ? HttpAccess.trusting(
                        Path.of(layout.settings().getOrDefault(Settings.SECURITY_DIR.key(), ""), Secrets.AUTHORITIES))
                : HttpAccess.OPEN;
    }

    /** For a person who has just started the cluster. */
    String instructions() throws IOException {
        if (clientConfig() == null) {
            return "";
        }
        return "\n\nThe operator's login, for Java clients and `quire --client-config`, is in %s:\n\n%s\nFor kcat: kcat -F %s -b %s -L"
                .formatted(
                        javaConfig(),
                        Files.readString(javaConfig()),
                        kcatConfig(),
                        new LocalFrontDoor(layout).bootstrap());
    }

    boolean isOn() {
        return "scram".equals(layout.settings().get(Settings.AUTH.key()));
    }

    private Path javaConfig() {
        return layout.dir().resolve("client.properties");
    }

    private Path kcatConfig() {
        return layout.dir().resolve("kcat.conf");
    }
}
