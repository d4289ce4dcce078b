package quire.system.sqs;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import quire.security.AccessKey;
import quire.security.Scram;

/** One connection that signs and sends JSON requests, at a small part of an SDK's cost. It is for floods and benchmarks. */
public final class BareSqsClient implements AutoCloseable {
    private static final int TIMEOUT_MILLIS = 60_000;
    private static final int LARGE_BYTES = 64 << 10;
    private static final String SIGNED_HEADERS = "host;x-amz-date;x-amz-target";
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    public record Reply(int status, String body) {

        /** Those of a field whose values are strings with nothing escaped. */
        public List<String> values(String field) {
            List<String> values = new ArrayList<>();
            String opening = '"' + field + "\":\"";
            for (int at = body.indexOf(opening); at >= 0; at = body.indexOf(opening, at)) {
                int start = at + opening.length();
                at = body.indexOf('"', start);
                values.add(body.substring(start, at));
            }
            return values;
        }

        public Reply checked() throws IOException {
            if (status != 200) {
                throw new IOException(status + " " + body);
            }
            return this;
        }
    }

    private final Socket socket;
    private final InputStream in;
    private final String host;
    private final AccessKey key;
    private String scope = "";
    private byte[] signingKey = {};

    /** @param tls null to speak in the clear */
    public BareSqsClient(int loopbackPort, AccessKey key, @Nullable SSLContext tls) throws IOException {
        this(new Socket(), "127.0.0.1:" + loopbackPort, loopbackPort, key, tls);
    }

    /** @param plain not yet connected */
    public BareSqsClient(Socket plain, String host, int loopbackPort, AccessKey key, @Nullable SSLContext tls)
            throws IOException {
        plain.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), loopbackPort));
        plain.setTcpNoDelay(true);
        plain.setSoTimeout(TIMEOUT_MILLIS);
        // A reset leaves no port in TIME_WAIT, of which an endless stream would run out.
        plain.setSoLinger(true, 0);
        this.socket = tls == null ? plain : tls.getSocketFactory().createSocket(plain, "127.0.0.1", loopbackPort, true);
        this.in = new BufferedInputStream(socket.getInputStream(), 2048);
        this.host = host;
        this.key = key;
    }

    public Reply call(String action, String json) throws IOException {
        send(action, json);
        return receive();
    }

    public void send(String action, String json) throws IOException {
        send(action, json.getBytes(UTF_8));
    }

    /** @param action empty if the body is a form, which names it */
    public void send(String action, byte[] body) throws IOException {
        byte[] head = headFor(action, body);
        if (body.length > LARGE_BYTES) {
            write(head);
            write(body);
        } else {
            write(ByteBuffer.allocate(head.length + body.length)
                    .put(head)
                    .put(body)
                    .array());
        }
    }

    public void write(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    public byte[] headFor(String action, byte[] body) {
        String time = TIME.format(Instant.now());
        String target = action.isEmpty() ? "" : "AmazonSQS." + action;
        String signature = sign(
                time,
                String.join(
                        "\n",
                        "POST",
                        "/",
                        "",
                        "host:" + host,
                        "x-amz-date:" + time,
                        "x-amz-target:" + target,
                        "",
                        SIGNED_HEADERS,
                        hash(body)));
        return String.join(
                        "\r\n",
                        "POST / HTTP/1.1",
                        "Host: " + host,
                        "X-Amz-Date: " + time,
                        "X-Amz-Target: " + target,
                        "Authorization: AWS4-HMAC-SHA256 Credential=" + key.accessKeyId() + "/" + scope
                                + ", SignedHeaders=" + SIGNED_HEADERS + ", Signature=" + signature,
                        "Content-Type: application/" + (action.isEmpty() ? "x-www-form-urlencoded" : "x-amz-json-1.0"),
                        "Content-Length: " + body.length,
                        "\r\n")
                .getBytes(US_ASCII);
    }

    private String sign(String time, String request) {
        if (!scope.regionMatches(0, time, 0, time.indexOf('T'))) {
            scope = time.substring(0, time.indexOf('T')) + "/any/sqs/aws4_request";
            signingKey = ("AWS4" + key.secretAccessKey()).getBytes(UTF_8);
            for (String part : scope.split("/", -1)) {
                signingKey = Scram.SHA_256.hmac(signingKey, part);
            }
        }
        return HexFormat.of()
                .formatHex(Scram.SHA_256.hmac(
                        signingKey, String.join("\n", "AWS4-HMAC-SHA256", time, scope, hash(request.getBytes(UTF_8)))));
    }

    private static String hash(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    public Reply receive() throws IOException {
        int status = Integer.parseInt(line().split(" ", 3)[1]);
        int length = 0;
        for (String header = line(); !header.isEmpty(); header = line()) {
            if (header.toLowerCase(Locale.ROOT).startsWith("content-length:")) {
                length = Integer.parseInt(
                        header.substring(header.indexOf(':') + 1).strip());
            }
        }
        byte[] body = new byte[length];
        if (in.readNBytes(body, 0, length) < length) {
            throw new EOFException("the reply is cut short");
        }
        return new Reply(status, new String(body, UTF_8));
    }

    private String line() throws IOException {
        var line = new StringBuilder();
        for (int each = in.read(); each != '\n'; each = in.read()) {
            if (each < 0) {
                throw new EOFException("the connection has closed");
            }
            line.append((char) each);
        }
        return line.toString().strip();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
