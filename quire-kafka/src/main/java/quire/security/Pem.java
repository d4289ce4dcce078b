package quire.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Turns PEM text into TLS contexts, and back. */
public final class Pem {
    private static final Pattern KEY = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");
    private static final Map<String, String> SIGNATURES =
            Map.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA", "EdDSA", "EdDSA");
    private static final char[] NO_PASSWORD = {};

    private Pem() {}

    /** For a client that has no certificate. */
    public static SSLContext trusting(String authorities) throws GeneralSecurityException, IOException {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust(authorities).getTrustManagers(), null);
        return context;
    }

    static SSLContext context(List<X509Certificate> certificates, PrivateKey key, TrustManagerFactory trust)
            throws GeneralSecurityException, IOException {
        KeyStore store = emptyStore();
        store.setKeyEntry("own", key, NO_PASSWORD, certificates.toArray(Certificate[]::new));
        var keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, NO_PASSWORD);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        context.getServerSessionContext().setSessionCacheSize(Engines.CACHED_SESSIONS);
        // So that a node which dials sees the other's certificate again, and notices when it has expired.
        context.getClientSessionContext().setSessionTimeout(1);
        return context;
    }

    static String encode(String label, byte[] der) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label);
    }

    static TrustManagerFactory trust(String authorities) throws GeneralSecurityException, IOException {
        KeyStore store = emptyStore();
        for (Certificate authority : certificates(authorities)) {
            store.setCertificateEntry("authority-" + store.size(), authority);
        }
        var trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        return trust;
    }

    static List<X509Certificate> certificates(String text) throws GeneralSecurityException {
        var found = CertificateFactory.getInstance("X.509")
                .generateCertificates(new ByteArrayInputStream(text.getBytes(UTF_8)));
        if (found.isEmpty()) {
            throw new GeneralSecurityException("a file that should hold certificates has none");
        }
        return found.stream().map(X509Certificate.class::cast).toList();
    }

    /** Checks that the two belong together, since a renewal replaces one file before the other. */
    static PrivateKey keyFor(Certificate certificate, String text) throws GeneralSecurityException {
        Matcher found = KEY.matcher(text);
        String algorithm = certificate.getPublicKey().getAlgorithm();
        if (!found.find() || !SIGNATURES.containsKey(algorithm)) {
            throw new GeneralSecurityException(
                    "a key must be RSA, EC or EdDSA, in unencrypted PKCS #8 (BEGIN PRIVATE KEY)");
        }
        PrivateKey key = KeyFactory.getInstance(algorithm)
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(found.group(1))));
        Signature trial = Signature.getInstance(SIGNATURES.get(algorithm));
        trial.initSign(key);
        byte[] signed = trial.sign();
        trial.initVerify(certificate.getPublicKey());
        if (!trial.verify(signed)) {
            throw new GeneralSecurityException("a key doesn't match its certificate");
        }
        return key;
    }

    private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
