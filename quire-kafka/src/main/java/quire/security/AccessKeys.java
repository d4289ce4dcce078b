package quire.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import quire.input.TextFile;
import quire.model.metadata.Login;

/**
 * Makes logins' keys for SQS's API. A signature needs a shared secret, which a password's verifier isn't. So each key is derived from the
 * cluster's secret and the verifier: nothing is stored, and the key changes with the password.
 *
 * <pre>
 * seed   = HMAC-SHA256(the cluster's secret, the login's name, a line break, its verifier)
 * id     = the login's name, a dash, and 16 hex digits of HMAC(seed, "id")
 * secret = 40 hex digits of HMAC(seed, "secret")
 * </pre>
 *
 * @param secret empty if the node has none that it can use
 * @param flaw what is wrong with the file, if there is one
 */
public record AccessKeys(String secret, Optional<String> flaw) {
    private static final int LEAST_SECRET_CHARS = 32;
    private static final int ID_BYTES = 8;
    private static final int SECRET_BYTES = 20;

    static AccessKeys read(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            String secret =
                    String.join("", TextFile.read(Secrets.SQS_KEY, in).lines()).strip();
            return secret.length() >= LEAST_SECRET_CHARS
                    ? new AccessKeys(secret, Optional.empty())
                    : off("%s has fewer than %d characters".formatted(Secrets.SQS_KEY, LEAST_SECRET_CHARS));
        } catch (NoSuchFileException _) {
            return new AccessKeys("", Optional.empty());
        } catch (IOException _) {
            return off(Secrets.SQS_KEY + " can't be read");
        }
    }

    private static AccessKeys off(String reason) {
        return new AccessKeys("", Optional.of("SQS's API is off, since " + reason));
    }

    public static String newSecret() {
        byte[] bytes = new byte[LEAST_SECRET_CHARS];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    /** The name of the login that an id claims to belong to. */
    public static String loginNameIn(String id) {
        return id.substring(0, Math.max(0, id.lastIndexOf('-')));
    }

    public boolean areOn() {
        return !secret.isEmpty();
    }

    public String whyOff() {
        return flaw.orElse("SQS's API is off, since the node's security folder has no " + Secrets.SQS_KEY);
    }

    /** Only while they are on. */
    public AccessKey of(Login login) {
        byte[] seed = Scram.SHA_256.hmac(secret.getBytes(UTF_8), login.name() + "\n" + login.verifier());
        return new AccessKey(login.name() + "-" + digits(seed, "id", ID_BYTES), digits(seed, "secret", SECRET_BYTES));
    }

    private static String digits(byte[] seed, String purpose, int bytes) {
        return HexFormat.of().formatHex(Scram.SHA_256.hmac(seed, purpose), 0, bytes);
    }

    /** Without the secret. */
    @Override
    public String toString() {
        return areOn() ? "on" : "off";
    }
}
