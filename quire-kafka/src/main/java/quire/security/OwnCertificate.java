package quire.security;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertStore;
import java.security.cert.CertificateException;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import quire.input.PemFile;

/** A certificate that this node shows, with its key, once it has been found fit for that. */
final class OwnCertificate {
    private static final String SERVER_AUTH = "1.3.6.1.5.5.7.3.1";
    private static final String CLIENT_AUTH = "1.3.6.1.5.5.7.3.2";
    private static final String ANY_USE = "2.5.29.37.0";

    private final String file;
    private final List<X509Certificate> chain;
    private final String pem;
    private final Instant expiry;
    private final TlsContext whileValid;

    /** It knows none of the other's sessions, which clients would resume without looking at the certificate again. */
    private final TlsContext afterExpiry;

    /** A node's chain must come from one of the authorities, and serve for dialling too. */
    OwnCertificate(PemFile chainFile, PemFile keyFile, List<X509Certificate> authorities, String host)
            throws GeneralSecurityException, IOException {
        file = chainFile.source().name();
        chain = chainFile.certificates();
        pem = Pem.encode(chain.subList(0, 1));
        PrivateKey key = Pem.keyFor(chain.getFirst(), keyFile);
        whileValid = new TlsContext(chain, key, authorities);
        afterExpiry = new TlsContext(chain, key, authorities);
        require(names(host), "doesn't name this node's host, " + host);
        boolean ofNode = file.equals(Secrets.NODE_CHAIN);
        List<String> uses = chain.getFirst().getExtendedKeyUsage();
        require(
                uses == null
                        || uses.contains(ANY_USE)
                        || (uses.contains(SERVER_AUTH) && (!ofNode || uses.contains(CLIENT_AUTH))),
                ofNode ? "must allow both serverAuth and clientAuth" : "must allow serverAuth");
        // Public chains may end with an expired cross-signature that clients have no need of.
        expiry = (ofNode
                        ? pathOf(chain, authorities)
                                .orElseThrow(() -> new CertificateException(
                                        file + " is not signed by an authority in " + Secrets.AUTHORITIES))
                        : chain.subList(0, Math.min(2, chain.size())))
                .stream()
                        .map(OwnCertificate::endOf)
                        .min(Comparator.naturalOrder())
                        .orElseThrow();
    }

    void requireValidAt(Instant now) throws CertificateException {
        Instant start = chain.getFirst().getNotBefore().toInstant();
        require(!now.isBefore(start), "is not valid until " + start);
        require(!now.isAfter(expiry), "expired at " + expiry);
    }

    String file() {
        return file;
    }

    /** Without the rest of its chain. */
    String pem() {
        return pem;
    }

    /** Its own, or that of an authority above it, whichever comes first. */
    Instant expiry() {
        return expiry;
    }

    boolean names(String host) {
        return HostNames.names(chain.getFirst(), host);
    }

    boolean namesMapped(String address) {
        return HostNames.namesMapped(chain.getFirst(), address);
    }

    boolean suitsBoringSsl() {
        return BoringSslEngines.takes(chain.getFirst().getPublicKey());
    }

    TlsContext contextAt(Instant now) {
        return now.isAfter(expiry) ? afterExpiry : whileValid;
    }

    /** As of the chain's latest start, since whether it is valid now is another question, with another message. */
    static Optional<List<X509Certificate>> pathOf(List<X509Certificate> chain, List<X509Certificate> authorities)
            throws GeneralSecurityException {
        var own = new X509CertSelector();
        own.setCertificate(chain.getFirst());
        // An authority that has been renewed may be listed twice.
        for (X509Certificate authority : authorities.stream()
                .sorted(Comparator.comparing(OwnCertificate::endOf).reversed())
                .toList()) {
            var rules = new PKIXBuilderParameters(Set.of(new TrustAnchor(authority, null)), own);
            rules.setRevocationEnabled(false);
            rules.setDate(Collections.max(
                    chain.stream().map(X509Certificate::getNotBefore).toList()));
            rules.addCertStore(CertStore.getInstance("Collection", new CollectionCertStoreParameters(chain)));
            try {
                var path = CertPathBuilder.getInstance("PKIX").build(rules).getCertPath();
                return Optional.of(Stream.concat(
                                path.getCertificates().stream().map(X509Certificate.class::cast), Stream.of(authority))
                        .toList());
            } catch (CertPathBuilderException _) {
                // The next one may have signed it.
            }
        }
        return Optional.empty();
    }

    private static Instant endOf(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    private void require(boolean condition, String otherwise) throws CertificateException {
        if (!condition) {
            throw new CertificateException(file + " " + otherwise);
        }
    }
}
