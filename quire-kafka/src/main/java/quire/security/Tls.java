package quire.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Secures a node's new connections with whatever its {@link SecurityFolder} holds now, which it keeps reloading. */
public final class Tls implements AutoCloseable {
    private static final int RELOAD_SECONDS = 2;
    private static final int OPERATORS_RELOAD_MILLIS = 250;
    private static final int QUEUED_DIALS = 2048;

    static {
        // Or one TLS 1.2 connection could ask for any number of handshakes.
        System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
    }

    private final SecurityFolder folder;
    private final TrustedLinks links = new TrustedLinks();

    /** The queue is bounded, since a task stays in it after its connection has gone. One too many closes its own. */
    private final ExecutorService diallingWork = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUED_DIALS),
            Thread.ofPlatform().name("tls-dialling").daemon().factory());

    /** Two threads, so that certificates that are slow to read lock no operator out. */
    private final ScheduledExecutorService reloader = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().name("tls-reload").daemon().factory());

    private Tls(SecurityFolder folder) {
        this.folder = folder;
    }

    /**
     * @param host which the node's certificates must name
     * @throws IOException with a one-line message
     */
    public static Tls watch(Path path, String host, TlsLibrary wanted) throws IOException {
        try {
            Tls tls = new Tls(new SecurityFolder(path, host, InstantSource.system(), wanted));
            tls.reloader.scheduleWithFixedDelay(tls::reloadCertificates, 0, RELOAD_SECONDS, TimeUnit.SECONDS);
            tls.reloader.scheduleWithFixedDelay(
                    tls.folder::reloadOperators, 0, OPERATORS_RELOAD_MILLIS, TimeUnit.MILLISECONDS);
            return tls;
        } catch (IOException e) {
            throw new IOException("can't use the security folder " + path + ": " + e.getMessage(), e);
        }
    }

    private void reloadCertificates() {
        folder.reloadCertificates();
        links.closeUnlessSignedBy(folder.authorities());
    }

    /** For a link to another node, once its handshake is over. */
    public void closeWhenDistrusted(Channel channel, SSLEngine engine) {
        links.add(engine.getSession(), channel::isOpen, channel::close);
    }

    public SecurityFolder folder() {
        return folder;
    }

    public SSLEngine engineForClients() {
        return folder.forClients().accepting();
    }

    /**
     * Asks for a node's certificate, but lets callers without one go on to give a password. A caller that uses a name which only the
     * public certificate has is shown that one. It can be no node, command or front door, since those go by the node's own host.
     *
     * @param serverName from its hello, or empty
     */
    public SSLEngine engineForHttp(String serverName) {
        if (!serverName.isEmpty() && folder.namesOnlyInPublic(serverName)) {
            return engineForClients();
        }
        SSLEngine engine = folder.forNodes().accepting();
        engine.setWantClientAuth(true);
        return engine;
    }

    public SSLEngine engineForNodes() {
        SSLEngine engine = folder.forNodes().accepting();
        engine.setEnabledProtocols(new String[] {Engines.TLS_1_3});
        engine.setNeedClientAuth(true);
        return engine;
    }

    public SSLEngine engineForDialling(String host, int port) {
        return folder.forNodes().dialling(host, port);
    }

    /** For the handshakes that this node begins, which no stranger can delay. */
    public Executor diallingWork() {
        return diallingWork;
    }

    /** Layers TLS over a socket that is connected to another node. The handshake comes with its first use. */
    public Socket dial(Socket socket, String host) throws IOException {
        var secured = (SSLSocket) nodeSockets().createSocket(socket, host, socket.getPort(), true);
        secured.setSSLParameters(JdkEngines.forDialling());
        secured.addHandshakeCompletedListener(done -> links.add(done.getSession(), () -> !socket.isClosed(), socket));
        return secured;
    }

    /** For calling another node's HTTP port as a node. */
    public SSLSocketFactory nodeSockets() {
        return folder.nodeSockets();
    }

    /**
     * Whether the other end has shown a certificate from the nodes' authority that names this host. Its dates are checked
     * again, since a resumed session only remembers it.
     */
    public static boolean peerIs(Channel channel, String host) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        if (handler == null) {
            return false;
        }
        try {
            var certificate = (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
            certificate.checkValidity();
            return HostNames.names(certificate, host);
        } catch (SSLPeerUnverifiedException | CertificateException _) {
            return false;
        }
    }

    @Override
    public void close() {
        diallingWork.shutdownNow();
        reloader.shutdownNow();
    }
}
