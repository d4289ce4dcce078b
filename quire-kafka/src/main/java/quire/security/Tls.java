package quire.security;

import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Secures a node's connections with whatever its security folder holds now. New files take effect within seconds, for
 * new connections; files that can't be used are reported and ignored.
 *
 * <p>Handshakes' arithmetic is kept off the event loops, and the client port's apart from the rest, so that a storm of
 * connections delays only other new clients.
 */
public final class Tls implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Tls.class);
    private static final int RELOAD_SECONDS = 2;
    private static final String[] MODERN = {"TLSv1.3", "TLSv1.2"};
    private static final String[] BETWEEN_NODES = {"TLSv1.3"};

    static {
        // Or one TLS 1.2 connection could ask for any number of handshakes.
        System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
    }

    private final Path folder;
    private final ExecutorService nodeWork = threads("tls-nodes", 1, 512);
    private final ExecutorService operatorWork = threads("tls-operators", 1, 256);
    private final ExecutorService clientWork =
            threads("tls-clients", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4), 2048);
    private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tls-reload").daemon().factory());
    private volatile Secrets secrets;
    private String lastComplaint = "";

    private Tls(Path folder, Secrets secrets) {
        this.folder = folder;
        this.secrets = secrets;
    }

    /** @throws IOException with a one-line message */
    public static Tls watch(Path folder) throws IOException {
        try {
            Tls tls = new Tls(folder, new Secrets(Secrets.readFiles(folder)));
            tls.reloader.scheduleWithFixedDelay(tls::reload, RELOAD_SECONDS, RELOAD_SECONDS, TimeUnit.SECONDS);
            return tls;
        } catch (IOException e) {
            throw new IOException("can't use the security folder " + folder + ": " + e.getMessage(), e);
        }
    }

    private void reload() {
        try {
            Map<String, String> files = Secrets.readFiles(folder);
            if (!files.equals(secrets.files)) {
                secrets = new Secrets(files);
                Audit.record("the node", "itself", "reload " + folder, "done");
            }
            lastComplaint = "";
        } catch (IOException | RuntimeException e) {
            if (!lastComplaint.equals(e.toString())) {
                lastComplaint = e.toString();
                LOG.warn(
                        "Keeping the old certificates and operators, since {} can't be used: {}",
                        folder,
                        e.getMessage());
            }
        }
    }

    public SslHandler acceptClient() {
        return new TlsHandler(engine(secrets.forClients), clientWork, false);
    }

    /** Asks for a node's certificate, but lets callers without one go on to give a password. */
    public SslHandler acceptOperator() {
        SSLEngine engine = engine(secrets.forNodes);
        engine.setWantClientAuth(true);
        return new TlsHandler(engine, operatorWork, false);
    }

    public SslHandler acceptNode() {
        SSLEngine engine = engine(secrets.forNodes);
        engine.setSSLParameters(betweenNodes(false));
        return new TlsHandler(engine, nodeWork, true);
    }

    public SslHandler dialNode(String host, int port) {
        SSLEngine engine = secrets.forNodes.createSSLEngine(host, port);
        engine.setUseClientMode(true);
        engine.setSSLParameters(betweenNodes(true));
        return new TlsHandler(engine, nodeWork, true);
    }

    /**
     * Layers TLS over a connected socket. The handshake comes with its first use.
     *
     * @param dialledHost null if the socket was accepted
     */
    public Socket betweenNodes(Socket socket, @Nullable String dialledHost) throws IOException {
        var secured = (SSLSocket) nodeSockets().createSocket(socket, dialledHost, socket.getPort(), true);
        secured.setUseClientMode(dialledHost != null);
        secured.setSSLParameters(betweenNodes(dialledHost != null));
        return secured;
    }

    /** For calling another node's HTTP port as a node. */
    public SSLSocketFactory nodeSockets() {
        return secrets.forNodes.getSocketFactory();
    }

    /** As PEM. */
    public String trustedByClients() {
        return secrets.trustedByClients();
    }

    /** Where Kafka clients' passwords are checked. */
    public Executor clientWork() {
        return clientWork;
    }

    /** Where passwords given to the HTTP port are checked. */
    public Executor operatorWork() {
        return operatorWork;
    }

    Secrets secrets() {
        return secrets;
    }

    @Override
    public void close() {
        List.of(nodeWork, operatorWork, clientWork, reloader).forEach(ExecutorService::shutdownNow);
    }

    private static SSLEngine engine(SSLContext context) {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(false);
        engine.setEnabledProtocols(MODERN);
        engine.setEnabledCipherSuites(Stream.of(engine.getEnabledCipherSuites())
                .filter(suite -> !suite.contains("CBC") && !suite.contains("_DHE_"))
                .toArray(String[]::new));
        return engine;
    }

    private static SSLParameters betweenNodes(boolean dialling) {
        var parameters = new SSLParameters(null, BETWEEN_NODES);
        parameters.setNeedClientAuth(true);
        parameters.setEndpointIdentificationAlgorithm(dialling ? "HTTPS" : null);
        return parameters;
    }

    /** The queue is bounded, since a task stays in it after its connection has gone. One too many closes its own. */
    private static ExecutorService threads(String name, int count, int queued) {
        return new ThreadPoolExecutor(
                count,
                count,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(queued),
                Thread.ofPlatform().name(name + "-", 0).daemon().factory());
    }
}
