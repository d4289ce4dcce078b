package quire.system.hostile;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.apache.kafka.common.protocol.ApiKeys;

/** What somebody with no login and no certificate can do with one connection. Any may be aimed at any port. */
public enum StrangerAttack {
    SILENCE(1500),
    CONNECT_AND_LEAVE(8),
    /** A hello that claims to be long, and stops just short of its end. */
    UNFINISHED_HELLO(1500),
    /** Has the node do its half of a handshake, at no cost to the stranger. */
    HELLO_THEN_SILENCE(1500),
    HELLO_AND_LEAVE(16),
    HANDSHAKE_THEN_SILENCE(1500),
    /** Asks for TLS 1.3 key updates, and reads none of the answers. */
    KEY_UPDATES(32),
    /** The same, with three thousand in each record. */
    PACKED_KEY_UPDATES(32),
    /** Asks for one TLS 1.2 handshake after another. */
    RENEGOTIATION(16),
    /** The one request that needs no login, without end, and with its replies unread. */
    PIPELINED_API_VERSIONS(32),
    WRONG_KAFKA_PASSWORD(32),
    /** Requests that an HTTP library answers by itself, with their replies unread. */
    PIPELINED_HTTP(8),
    WRONG_HTTP_PASSWORD(32);

    private static final byte[] KEY_UPDATE = {24, 0, 0, 1, 1};
    private static final int HELLO_BYTES = 16_000;

    final int usualConnections;

    StrangerAttack(int usualConnections) {
        this.usualConnections = usualConnections;
    }

    /** Returns, or throws, when the connection is of no more use. Most go on for as long as the node lets them. */
    public void carryOut(Socket socket) throws IOException {
        OutputStream plain = socket.getOutputStream();
        switch (this) {
            case SILENCE -> awaitClose(socket);
            case CONNECT_AND_LEAVE -> socket.close();
            case UNFINISHED_HELLO -> {
                plain.write(ByteBuffer.allocate(HELLO_BYTES)
                        .put(new byte[] {BareTls.HANDSHAKE, 3, 1})
                        .putShort((short) HELLO_BYTES)
                        .putInt(1 << 24 | (HELLO_BYTES - 4))
                        .array());
                awaitClose(socket);
            }
            case HELLO_THEN_SILENCE -> {
                BareTls.sayHello(socket);
                awaitClose(socket);
            }
            case HELLO_AND_LEAVE -> {
                BareTls.sayHello(socket);
                socket.getInputStream().readNBytes(1);
            }
            case HANDSHAKE_THEN_SILENCE -> {
                BareTls.handshake(socket);
                awaitClose(socket);
            }
            case KEY_UPDATES -> repeatHandshakes(socket, "TLSv1.3");
            case RENEGOTIATION -> repeatHandshakes(socket, "TLSv1.2");
            case PACKED_KEY_UPDATES -> {
                BareTls.handshake(socket).send(BareTls.HANDSHAKE, times(3000, KEY_UPDATE));
                awaitClose(socket);
            }
            case PIPELINED_API_VERSIONS -> sendForEver(socket, times(1000, request(ApiKeys.API_VERSIONS, 0, "")));
            case PIPELINED_HTTP ->
                sendForEver(socket, times(500, "GET / HTTP/1.1\r\nExpect: x\r\n\r\n".getBytes(US_ASCII)));
            case WRONG_KAFKA_PASSWORD -> {
                BareTls tls = BareTls.handshake(socket);
                tls.send(BareTls.DATA, request(ApiKeys.SASL_HANDSHAKE, 1, "\0\5PLAIN"));
                tls.send(BareTls.DATA, request(ApiKeys.SASL_AUTHENTICATE, 0, "\0\0\0\15\0nobody\0wrong"));
                awaitClose(socket);
            }
            case WRONG_HTTP_PASSWORD -> {
                String login = Base64.getEncoder().encodeToString("nobody:wrong".getBytes(US_ASCII));
                String request = "GET /metrics HTTP/1.1\r\nAuthorization: Basic " + login + "\r\n\r\n";
                BareTls.handshake(socket).send(BareTls.DATA, request.getBytes(US_ASCII));
                awaitClose(socket);
            }
        }
    }

    private static void awaitClose(Socket socket) throws IOException {
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }

    private static void sendForEver(Socket socket, byte[] bytes) throws IOException {
        BareTls tls = BareTls.handshake(socket);
        while (!Thread.currentThread().isInterrupted()) {
            tls.send(BareTls.DATA, bytes);
        }
    }

    private static void repeatHandshakes(Socket socket, String protocol) throws IOException {
        var secured = (SSLSocket) Credulous.CONTEXT.getSocketFactory().createSocket(socket, null, 0, true);
        secured.setEnabledProtocols(new String[] {protocol});
        while (!Thread.currentThread().isInterrupted()) {
            secured.startHandshake();
        }
    }

    /** A Kafka request whose header has no client id. */
    public static byte[] request(ApiKeys key, int version, String body) {
        return ByteBuffer.allocate(14 + body.length())
                .putInt(10 + body.length())
                .putShort(key.id)
                .putShort((short) version)
                .putInt(1)
                .putShort((short) 0)
                .put(body.getBytes(US_ASCII))
                .array();
    }

    private static byte[] times(int count, byte[] bytes) {
        ByteBuffer all = ByteBuffer.allocate(count * bytes.length);
        while (all.hasRemaining()) {
            all.put(bytes);
        }
        return all.array();
    }

    /** A stranger doesn't care whom it has reached. */
    private static final class Credulous implements X509TrustManager {
        static final SSLContext CONTEXT = context();

        private static SSLContext context() {
            try {
                SSLContext context = SSLContext.getInstance("TLS");
                context.init(null, new TrustManager[] {new Credulous()}, null);
                return context;
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type) {}

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type) {}

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
