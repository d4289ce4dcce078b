package quire.security;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.input.PemFile;

/**
 * What a node uses of its security folder. Certificates that aren't fit are passed over, and the old ones kept. The
 * operators are those of the file's last reading. Each of the two is reloaded by one thread at a time; any may ask.
 */
public final class SecurityFolder {
    private static final Logger LOG = LoggerFactory.getLogger(SecurityFolder.class);
    private static final Duration NOTICE = Duration.ofDays(14);
    private static final Duration REMINDER = Duration.ofHours(6);

    /** A revocation takes effect within this, even if the node is paused or the file's disk hangs. */
    private static final Duration OPERATORS_TRUSTED_FOR = Duration.ofSeconds(2);

    private final Path path;
    private final String host;
    private final InstantSource clock;

    /** Settled at the start, by the node's own key, so that no renewal changes which peers it can accept. */
    private final TlsLibrary library;

    private final String whichLibrary;
    private volatile CertificateSet certificates;
    private volatile Operators operators;
    private volatile long operatorsReadAtNanos;
    private volatile String whyPassedOver = "";
    private volatile AccessKeys accessKeys;
    private List<String> logged = List.of();
    private Instant loggedAt = Instant.EPOCH;

    /** @throws IOException with a one-line message, unless all of it is fit for use */
    SecurityFolder(Path path, String host, InstantSource clock, TlsLibrary wanted) throws IOException {
        this.path = path;
        this.host = host;
        this.clock = clock;
        certificates = CertificateSet.of(CertificateSet.readFiles(path), Map.of(), host, clock.instant());
        accessKeys = AccessKeys.read(path.resolve(Secrets.SQS_KEY));
        operatorsReadAtNanos = System.nanoTime();
        operators = Operators.read(path.resolve(Secrets.OPERATORS), new byte[0]);
        if (!operators.flaws().isEmpty()) {
            throw new IOException(operators.flaws().getFirst());
        }
        Engines first = certificates.forNodes().contextAt(clock.instant()).engines(wanted);
        library = first instanceof BoringSslEngines ? TlsLibrary.BORINGSSL : TlsLibrary.JDK;
        whichLibrary = first.describe()
                + (library == TlsLibrary.JDK || certificates.forClients().suitsBoringSsl()
                        ? ""
                        : ", but for clients by " + forClients().describe());
    }

    void reloadOperators() {
        Operators before = operators;
        long began = System.nanoTime();
        operators = Operators.read(path.resolve(Secrets.OPERATORS), before.decoySecret());
        operatorsReadAtNanos = began;
        if (!operators.logins().equals(before.logins())) {
            audit(path.resolve(Secrets.OPERATORS), "done");
        }
    }

    void reloadCertificates() {
        if (AccessKeys.read(path.resolve(Secrets.SQS_KEY)) instanceof AccessKeys latest && !latest.equals(accessKeys)) {
            accessKeys = latest;
            audit(path.resolve(Secrets.SQS_KEY), "done");
        }
        try {
            renew(CertificateSet.readFiles(path));
            whyPassedOver = "";
        } catch (IOException | RuntimeException e) {
            String reason = String.valueOf(e.getMessage());
            if (!whyPassedOver.equals(reason)) {
                whyPassedOver = reason;
                audit(path, "refused: " + reason);
            }
        }
        List<String> warnings = warnings();
        if (!warnings.equals(logged) || clock.instant().isAfter(loggedAt.plus(REMINDER))) {
            warnings.forEach(warning -> LOG.warn("In {}, {}", path, warning));
            logged = warnings;
            loggedAt = clock.instant();
        }
    }

    private void renew(Map<String, PemFile> files) throws IOException {
        try {
            use(files, path);
        } catch (IOException unfit) {
            // Taking an authority out is a revocation, which a bad renewal beside it must not hold up.
            Map<String, PemFile> authoritiesAlone = new HashMap<>(certificates.files());
            authoritiesAlone.compute(Secrets.AUTHORITIES, (name, _) -> files.get(name));
            try {
                use(authoritiesAlone, path.resolve(Secrets.AUTHORITIES));
            } catch (IOException alsoUnfit) {
                unfit.addSuppressed(alsoUnfit);
            }
            throw unfit;
        }
    }

    private void use(Map<String, PemFile> files, Path changed) throws IOException {
        if (!files.equals(certificates.files())) {
            CertificateSet next = CertificateSet.of(files, certificates.files(), host, clock.instant());
            if (library == TlsLibrary.BORINGSSL && !next.forNodes().suitsBoringSsl()) {
                throw new IOException(Secrets.NODE_KEY + " is of a kind that needs security.tls=jdk on every node");
            }
            certificates = next;
            audit(changed, "done");
        }
    }

    private static void audit(Path changed, String outcome) {
        Audit.record("the node", "itself", "reload " + changed, outcome);
    }

    /** When each certificate in use expires, by its file's name. */
    public Map<String, Instant> expiries() {
        return certificates.shown().stream().collect(Collectors.toMap(OwnCertificate::file, OwnCertificate::expiry));
    }

    /** Why callers that check certificates can't connect; empty if they can. */
    public List<String> expired() {
        return certificates.shown().stream()
                .filter(own -> clock.instant().isAfter(own.expiry()))
                .map(this::describeExpiry)
                .toList();
    }

    /** All that an operator should see to, expiries included. */
    public List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        certificates.shown().stream()
                .filter(own -> clock.instant().plus(NOTICE).isAfter(own.expiry()))
                .forEach(own -> warnings.add(describeExpiry(own)));
        String reason = whyPassedOver;
        if (!reason.isEmpty()) {
            warnings.add("the old certificates are still in use, since the new ones can't be: " + reason);
        }
        warnings.addAll(operators.flaws());
        accessKeys.flaw().ifPresent(warnings::add);
        return warnings;
    }

    /** Whether a certificate that this node shows is for that host. */
    public boolean names(String otherHost) {
        return certificates.shown().stream().anyMatch(own -> own.names(otherHost));
    }

    boolean namesOnlyInPublic(String otherHost) {
        CertificateSet shown = certificates;
        return shown.forClients().names(otherHost) && !shown.forNodes().names(otherHost);
    }

    /** Whether the certificate that Kafka clients are shown names this IPv4 address in its IPv6 form too. */
    public boolean showsClientsMapped(String address) {
        return certificates.forClients().namesMapped(address);
    }

    /** What a Kafka client of this cluster should trust, as PEM. */
    public String trustedByClients() {
        return Pem.encode(Stream.of(Secrets.AUTHORITIES, Secrets.PUBLIC_CHAIN)
                .flatMap(name -> Stream.ofNullable(certificates.files().get(name)))
                .flatMap(file -> file.certificates().stream())
                .toList());
    }

    PemFile authorities() {
        return Objects.requireNonNull(certificates.files().get(Secrets.AUTHORITIES));
    }

    /** As PEM; null if Kafka clients are shown the node's own. */
    public @Nullable String publicCertificate() {
        OwnCertificate shown = certificates.forClients();
        return shown.file().equals(Secrets.PUBLIC_CHAIN) ? shown.pem() : null;
    }

    private String describeExpiry(OwnCertificate own) {
        return "the certificate in %s %s at %s"
                .formatted(own.file(), clock.instant().isAfter(own.expiry()) ? "expired" : "expires", own.expiry());
    }

    /** Which TLS library it began with, and why, if that is not the one that was wanted. */
    public String describeLibrary() {
        return whichLibrary;
    }

    SSLSocketFactory nodeSockets() {
        return certificates.forNodes().contextAt(clock.instant()).sockets();
    }

    Engines forNodes() {
        return certificates.forNodes().contextAt(clock.instant()).engines(library);
    }

    Engines forClients() {
        return certificates.forClients().contextAt(clock.instant()).engines(library);
    }

    /** Whether the last reading is recent enough to go by. Ask this first, and then for {@link #operators}. */
    boolean knowsOperators() {
        return System.nanoTime() - operatorsReadAtNanos < OPERATORS_TRUSTED_FOR.toNanos();
    }

    /** It is another object after each change. */
    public AccessKeys accessKeys() {
        return accessKeys;
    }

    Operators operators() {
        return operators;
    }
}
