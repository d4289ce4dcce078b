package quire.security;

import java.io.Closeable;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import quire.input.PemFile;

/** The open links to other nodes, which last only while an authority vouches for the other end. Any thread may add one. */
final class TrustedLinks {
    private static final class Link {
        final List<X509Certificate> chain;
        final BooleanSupplier isOpen;
        final Closeable socket;

        @Nullable
        PemFile checkedAgainst;

        Link(List<X509Certificate> chain, BooleanSupplier isOpen, Closeable socket) {
            this.chain = chain;
            this.isOpen = isOpen;
            this.socket = socket;
        }
    }

    private final Queue<Link> links = new ConcurrentLinkedQueue<>();

    void add(SSLSession session, BooleanSupplier isOpen, Closeable socket) {
        try {
            var chain = Stream.of(session.getPeerCertificates())
                    .map(X509Certificate.class::cast)
                    .toList();
            links.add(new Link(chain, isOpen, socket));
        } catch (SSLPeerUnverifiedException _) {
            close(socket);
        }
    }

    /** A new link is checked too, since its handshake may have begun under earlier authorities. For one thread at a time. */
    void closeUnlessSignedBy(PemFile authorities) {
        links.removeIf(link -> !link.isOpen.getAsBoolean());
        for (Link link : links) {
            if (!authorities.equals(link.checkedAgainst) && !isSigned(link.chain, authorities)) {
                String subject = link.chain.getFirst().getSubjectX500Principal().getName();
                Audit.record("the node", "itself", "close a link to " + subject + ", whose authority is gone", "done");
                close(link.socket);
            }
            link.checkedAgainst = authorities;
        }
    }

    private static boolean isSigned(List<X509Certificate> chain, PemFile authorities) {
        try {
            return OwnCertificate.pathOf(chain, authorities.certificates()).isPresent();
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static void close(Closeable socket) {
        try {
            socket.close();
        } catch (IOException _) {
            // Nothing more can be done with it either way.
        }
    }
}
