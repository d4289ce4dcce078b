package quire.security.admission;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.buffer.ByteBuf;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import quire.security.Tls;

/** What differs between a node's four ports while a caller is unknown. */
public enum PortKind {
    CLIENTS,
    PEERS,
    QUORUM,
    HTTP;

    private static final int MOST_PLACES = 1024;
    private static final int LEAST_PLACES = 64;

    /** A port has four sets of places, so the client port's take an eighth of the limit, and all ports' under a quarter. */
    private static final int DESCRIPTORS_PER_PLACE = 32;

    /** For the store's files, the links to other nodes and the libraries. The four ports' strangers come on top. */
    private static final int OWN_DESCRIPTORS = 1024;

    private static final int HEAP_BYTES_PER_PLACE = 512 << 10;

    private static final int MOST_WAITING_HELLOS = 16_384;
    private static final int HEAP_BYTES_PER_WAITING_HELLO = 128 << 10;

    /** It keeps nothing of the hello's buffer. */
    Supplier<SSLEngine> enginesFor(ByteBuf hello, Tls tls) {
        return switch (this) {
            case CLIENTS -> tls::engineForClients;
            case PEERS, QUORUM -> tls::engineForNodes;
            case HTTP -> {
                String name = ServerName.in(hello);
                yield () -> tls.engineForHttp(name);
            }
        };
    }

    boolean isBetweenNodes() {
        return this == PEERS || this == QUORUM;
    }

    private static long descriptors() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    /** Clients leave some descriptors to the rest of the node, which has to stop if its store can't open a file. */
    long mostConnections() {
        long others = OWN_DESCRIPTORS + 4L * (CLIENTS.places() + 3L * PEERS.places());
        return this == CLIENTS ? Math.max(descriptors() / 4, descriptors() - others) : Long.MAX_VALUE;
    }

    int places() {
        long affordable = Math.min(
                descriptors() / DESCRIPTORS_PER_PLACE, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PLACE);
        return Math.clamp(affordable, LEAST_PLACES, MOST_PLACES) / (this == CLIENTS ? 1 : 4);
    }

    /** Beyond those that have places. One has no TLS state yet, and so takes a few kilobytes. */
    int mostWaitingHellos() {
        return this == CLIENTS
                ? (int) Math.min(MOST_WAITING_HELLOS, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WAITING_HELLO)
                : 0;
    }

    int workerThreads() {
        return this == CLIENTS ? Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4) : 1;
    }

    /** The handshake's included. An HTTP request's body comes before its password has been checked. */
    int strangersBytes() {
        return (this == HTTP ? 96 : 64) << 10;
    }
}
