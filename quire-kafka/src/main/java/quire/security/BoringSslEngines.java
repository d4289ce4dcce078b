package quire.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.security.Key;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/**
 * BoringSSL, through Netty. Certificates are still checked by the JDK's trust manager.
 *
 * <p>Its engines go one record at a time, as the JDK's do, which the limits on records rest on. Those that Netty makes
 * for its own handlers would not.
 */
final class BoringSslEngines implements Engines {
    private static final Cleaner CLEANER = Cleaner.create();

    /** Not P-521, which would let a caller take the accepting loop for several times as long. */
    private static final String[] GROUPS = {"x25519", "secp256r1", "secp384r1"};

    /** Those of TLS 1.3 are fixed, but Netty turns that version off unless one is named. */
    private static final List<String> SUITES = List.of(
            "TLS_AES_128_GCM_SHA256",
            "TLS_AES_256_GCM_SHA384",
            "TLS_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256");

    private static final Set<Integer> CURVE_BITS = Set.of(256, 384);

    private final SslContext server;
    private final SslContext client;

    /** @throws SSLException with the reason, if BoringSSL can't serve here or with this key */
    BoringSslEngines(PrivateKey key, List<X509Certificate> chain, TrustManagerFactory trust) throws SSLException {
        if (!OpenSsl.isAvailable()) {
            throw new SSLException("its library didn't load: " + OpenSsl.unavailabilityCause());
        }
        if (!takes(key)) {
            throw new SSLException("it takes only RSA, P-256 and P-384 keys");
        }
        server = build(SslContextBuilder.forServer(key, chain)
                .trustManager(trust)
                .protocols(TLS_1_3, TLS_1_2)
                .sessionCacheSize(CACHED_SESSIONS));
        client = build(SslContextBuilder.forClient()
                .keyManager(key, chain)
                .trustManager(trust)
                .protocols(TLS_1_3)
                .endpointIdentificationAlgorithm("HTTPS"));
        // So that a node which dials sees the other's certificate again, and notices when it has expired.
        ((OpenSslSessionContext) client.sessionContext()).setSessionCacheEnabled(false);
    }

    /** As Netty sets it up, it can neither show any other kind of key nor accept one from a peer. */
    static boolean takes(Key key) {
        return key instanceof RSAKey
                || (key instanceof ECKey ec
                        && CURVE_BITS.contains(ec.getParams().getOrder().bitLength()));
    }

    /** A renewal can't free it, since another thread may be about to use it. Each engine keeps it for as long as it needs. */
    private SslContext build(SslContextBuilder builder) throws SSLException {
        SslContext context = builder.sslProvider(SslProvider.OPENSSL_REFCNT)
                .ciphers(SUITES)
                .option(OpenSslContextOption.GROUPS, GROUPS)
                .option(OpenSslContextOption.USE_TASKS, true)
                .build();
        CLEANER.register(this, () -> ReferenceCountUtil.release(context));
        return context;
    }

    @Override
    public SSLEngine accepting() {
        try {
            return server.newEngine(ByteBufAllocator.DEFAULT);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    @Override
    public SSLEngine dialling(String host, int port) {
        try {
            return client.newEngine(ByteBufAllocator.DEFAULT, host, port);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    @Override
    public String describe() {
        return "BoringSSL";
    }
}
