package quire.security;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import quire.input.PemFile;
import quire.input.TextFile;

/** Makes TLS contexts of PEM files, and writes PEM. */
public final class Pem {
    private static final Map<String, String> SIGNATURES =
            Map.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA", "EdDSA", "EdDSA");
    private static final char[] NO_PASSWORD = {};

    private Pem() {}

    /** For a client that has no certificate. */
    public static SSLContext trusting(String authorities) throws GeneralSecurityException, IOException {
        return trusting(
                new PemFile(new TextFile("the authorities", authorities.lines().toList())));
    }

    public static SSLContext trusting(PemFile authorities) throws GeneralSecurityException, IOException {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust(authorities.certificates()).getTrustManagers(), null);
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
        // The JDK drops expired sessions only when the cache is full.
        context.getClientSessionContext().setSessionCacheSize(1);
        return context;
    }

    static String encode(String label, byte[] der) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label);
    }

    static TrustManagerFactory trust(List<X509Certificate> authorities) throws GeneralSecurityException, IOException {
        KeyStore store = emptyStore();
        for (Certificate authority : authorities) {
            store.setCertificateEntry("authority-" + store.size(), authority);
        }
        var trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        return trust;
    }

    /** Without whatever else their files held, which may be a key. */
    public static String encode(List<X509Certificate> certificates) {
        var text = new StringBuilder();
        for (X509Certificate certificate : certificates) {
            try {
                text.append(encode("CERTIFICATE", certificate.getEncoded()));
            } catch (CertificateEncodingException e) {
                throw new IllegalStateException("It was parsed from its encoding", e);
            }
        }
        return text.toString();
    }

    /** Checks that the two belong together, since a renewal replaces one file before the other. */
    static PrivateKey keyFor(Certificate certificate, PemFile file) throws GeneralSecurityException {
        String algorithm = certificate.getPublicKey().getAlgorithm();
        if (!SIGNATURES.containsKey(algorithm)) {
            throw file.source().error("a key and its certificate must be RSA, EC or EdDSA");
        }
        PrivateKey key = file.privateKey(algorithm);
        Signature trial = Signature.getInstance(SIGNATURES.get(algorithm));
        trial.initSign(key);
        byte[] signed = trial.sign();
        trial.initVerify(certificate.getPublicKey());
        if (!trial.verify(signed)) {
            throw file.source().error("the key doesn't match its certificate, which must be the first in its chain");
        }
        return key;
    }

    private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
