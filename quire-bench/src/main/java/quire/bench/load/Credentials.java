package quire.bench.load;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import quire.bench.wire.BenchException;
import quire.bench.wire.ClientIdentity;
import quire.bench.wire.LoginTurns;
import quire.bench.wire.NameStyle;
import quire.bench.wire.SaltedPasswords;
import quire.input.ClientConfigFile;
import quire.input.InputException;
import quire.input.TenantList;
import quire.input.TextFile;

/** The logins of a run against a secure cluster. Without {@code --client-config} it has none. */
public final class Credentials {
    private final Map<String, Object> stockSettings = new HashMap<>();
    private final Map<String, String> passwordsByTenant = new HashMap<>();
    private @Nullable ClientIdentity shared;

    Credentials(@Nullable Path clientConfig, @Nullable Path tenantPasswords) {
        try {
            if (clientConfig != null) {
                readClientConfig(clientConfig);
            }
            if (tenantPasswords != null) {
                readPasswords(TextFile.read(tenantPasswords));
            }
        } catch (IOException | GeneralSecurityException | InputException e) {
            throw new BenchException("could not read the logins: " + e.getMessage());
        }
    }

    private void readPasswords(TextFile file) {
        for (TenantList.Row row : TenantList.of(file).rows()) {
            if (row.password().isEmpty()) {
                throw file.error(row.line(), "the password is missing");
            }
            passwordsByTenant.put(row.name(), row.password());
        }
    }

    private void readClientConfig(Path file) throws IOException, GeneralSecurityException {
        ClientConfigFile settings = ClientConfigFile.read(file);
        stockSettings.putAll(settings.connection());
        if (!(settings.login().orElse(null) instanceof ClientConfigFile.Login login)
                || !(settings.trust().orElse(null) instanceof ClientConfigFile.Trust trust)) {
            throw new BenchException(file + " must have security.protocol=SASL_SSL, and a login in sasl.jaas.config");
        }
        var authorities = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        authorities.init(trust.authorities());
        // BoringSSL wherever it loads: journal/decisions/the-benchmark-behaves-as-javas-client.md.
        var tls = SslContextBuilder.forClient()
                .trustManager(authorities)
                .endpointIdentificationAlgorithm(trust.checksHostNames() ? "HTTPS" : null);
        shared = new ClientIdentity(
                tls.build(),
                login.name(),
                login.password(),
                new LoginTurns(),
                new SaltedPasswords(),
                NameStyle.asCreated());
    }

    /** For set-up and side loads, and for clients that serve several tenants. */
    public @Nullable ClientIdentity shared() {
        return shared;
    }

    public @Nullable ClientIdentity of(List<String> tenants) {
        if (shared == null || tenants.size() != 1 || passwordsByTenant.isEmpty()) {
            return shared;
        }
        String password = passwordsByTenant.get(tenants.getFirst());
        if (password == null) {
            throw new BenchException("--tenant-passwords has no line for " + tenants.getFirst());
        }
        return shared.as(tenants.getFirst(), password);
    }

    Map<String, Object> stockSettings() {
        return stockSettings;
    }
}
