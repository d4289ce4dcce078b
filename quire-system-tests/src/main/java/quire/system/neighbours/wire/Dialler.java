package quire.system.neighbours.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import quire.security.ClientLogin;
import quire.security.Pem;

/** Opens one tenant's connections, each with a full TLS handshake and a SCRAM-SHA-256 login. */
public final class Dialler {
    private static final Pattern CHALLENGE = Pattern.compile("r=([^,]+),s=([^,]+),i=(\\d+).*");

    private final ClientLogin login;
    private final List<Integer> ports;
    private final int patienceMillis;
    private final SSLContext tls;
    private final Map<String, byte[]> keyBySalt = new ConcurrentHashMap<>();

    public Dialler(ClientLogin login, List<Integer> ports, Duration patience)
            throws IOException, GeneralSecurityException {
        this.login = login;
        this.ports = ports;
        patienceMillis = (int) patience.toMillis();
        tls = Pem.trusting(Files.readString(Objects.requireNonNull(login.authorities())));
        tls.getClientSessionContext().setSessionCacheSize(1);
    }

    public ClientLogin login() {
        return login;
    }

    /** The nodes' client ports. */
    public List<Integer> ports() {
        return ports;
    }

    /** The nodes in turn. */
    public int port(long turn) {
        return ports.get((int) (turn % ports.size()));
    }

    public TenantConnection open(int port) throws IOException {
        return open(port, new Socket());
    }

    /** @param plain not yet connected */
    public TenantConnection open(int port, Socket plain) throws IOException {
        try {
            plain.setTcpNoDelay(true);
            // A reset leaves no port in TIME_WAIT, of which an endless stream would run out.
            plain.setSoLinger(true, 0);
            plain.setSoTimeout(patienceMillis);
            plain.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), patienceMillis);
            String nonce = UUID.randomUUID().toString();
            // Sessions are kept by the host's name, so under a new one none is resumed.
            var connection = new TenantConnection(
                    plain, (SSLSocket) tls.getSocketFactory().createSocket(plain, nonce, port, false));
            logIn(connection, "n=" + login.name() + ",r=" + nonce);
            return connection;
        } catch (IOException | GeneralSecurityException e) {
            plain.close();
            throw new IOException("no login: " + e, e);
        }
    }

    private void logIn(TenantConnection connection, String opening) throws IOException, GeneralSecurityException {
        var mechanism = ScramMechanism.SCRAM_SHA_256;
        connection.call(Frame.of(new SaslHandshakeRequestData().setMechanism(mechanism.mechanismName()), 1));
        String challenge = say(connection, "n,," + opening);
        Matcher parts = CHALLENGE.matcher(challenge);
        if (!parts.matches()) {
            throw new IOException("the challenge is malformed");
        }
        var scram = new ScramFormatter(mechanism);
        byte[] key = keyBySalt.get(parts.group(2));
        if (key == null) {
            key = scram.clientKey(scram.saltedPassword(
                    login.password(), Base64.getDecoder().decode(parts.group(2)), Integer.parseInt(parts.group(3))));
            keyBySalt.put(parts.group(2), key);
        }
        String closing = "c=biws,r=" + parts.group(1);
        byte[] signature = scram.hmac(
                scram.storedKey(key),
                String.join(",", opening, challenge, closing).getBytes(UTF_8));
        say(connection, closing + ",p=" + Base64.getEncoder().encodeToString(scram.xor(key, signature)));
    }

    private static String say(TenantConnection connection, String message) throws IOException {
        var reply = connection.call(
                new SaslAuthenticateRequestData().setAuthBytes(message.getBytes(UTF_8)),
                1,
                SaslAuthenticateResponseData.class);
        Refusal.check(reply.errorCode());
        return new String(reply.authBytes(), UTF_8);
    }
}
