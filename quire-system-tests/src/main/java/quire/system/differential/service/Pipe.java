package quire.system.differential.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import quire.security.ClientLogin;
import quire.system.Await;

/** A connection to one node, with requests and answers as JSON. It connects again after the node has closed it. */
public final class Pipe implements AutoCloseable {
    /** The only field of what stands for an answer that never came. It says why. */
    public static final String UNANSWERED = "unanswered";

    private static final int TIMEOUT_MILLIS = 90_000;
    private static final int LOGIN_ATTEMPTS = 100;

    /** @param body with every field of its version */
    public record Outgoing(ApiKeys api, short version, String clientId, JsonNode body) {
        boolean isAnswered() {
            return api != ApiKeys.PRODUCE || body.path("acks").asInt() != 0;
        }
    }

    /** Opens a connection that is ready for any request. */
    interface Opener {
        Socket open() throws IOException;
    }

    private final Opener opener;
    private volatile @Nullable Socket socket;

    Pipe(int port) {
        this(() -> new Socket(InetAddress.getLoopbackAddress(), port));
    }

    private Pipe(Opener opener) {
        this.opener = opener;
    }

    static Pipe loggingIn(int port, SSLContext trust, ClientLogin login) {
        return new Pipe(() -> {
            // A node hangs up on a login that it hasn't heard of yet, or while too many are under way.
            for (int attempt = 0; attempt < LOGIN_ATTEMPTS; attempt++) {
                Socket socket = trust.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port);
                if (new Pipe(() -> socket).logIn(login)) {
                    return socket;
                }
                socket.close();
                Await.sleep(Duration.ofMillis(100));
            }
            throw new IOException("could not log in as " + login);
        });
    }

    private boolean logIn(ClientLogin login) {
        byte[] token = ("\0" + login.name() + "\0" + login.password()).getBytes(UTF_8);
        ask(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
        return ask(new SaslAuthenticateRequestData().setAuthBytes(token), 1)
                        .path("errorCode")
                        .asInt(-1)
                == 0;
    }

    /** For the test's own questions. */
    public JsonNode ask(ApiMessage request, int version) {
        var question = new Outgoing(ApiKeys.forId(request.apiKey()), (short) version, "test", toJson(request, version));
        return exchange(List.of(question)).getFirst();
    }

    /** Quire gives that client every group from every node, even when their shares are in doubt after a restart. */
    public Pipe asJavaClient() {
        ask(
                new ApiVersionsRequestData()
                        .setClientSoftwareName("apache-kafka-java")
                        .setClientSoftwareVersion("1"),
                3);
        return this;
    }

    /** Sends all in one write, and then reads their answers. */
    public List<ObjectNode> exchange(List<Outgoing> requests) {
        var frames = new ByteArrayOutputStream();
        for (int i = 0; i < requests.size(); i++) {
            frames.writeBytes(frame(requests.get(i), i));
        }
        List<ObjectNode> answers = new ArrayList<>();
        try {
            Socket open = open();
            open.getOutputStream().write(frames.toByteArray());
            var in = new DataInputStream(open.getInputStream());
            for (Outgoing request : requests) {
                answers.add(
                        request.isAnswered()
                                ? read(in, request, answers.size())
                                : JsonNodeFactory.instance.objectNode());
            }
        } catch (IOException e) {
            close();
            String reason = e instanceof SocketTimeoutException ? "silence" : "closed";
            while (answers.size() < requests.size()) {
                answers.add(JsonNodeFactory.instance.objectNode().put(UNANSWERED, reason));
            }
        }
        return answers;
    }

    private Socket open() throws IOException {
        Socket open = socket;
        if (open == null) {
            open = opener.open();
            open.setTcpNoDelay(true);
            open.setSoTimeout(TIMEOUT_MILLIS);
            socket = open;
        }
        return open;
    }

    private static byte[] frame(Outgoing request, int number) {
        var header = new RequestHeader(request.api(), request.version(), request.clientId(), number);
        var message = (ApiMessage) convert(
                request.api().messageType.newRequest(), "read", JsonNode.class, request.body(), request.version());
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), message, request.version());
        return ByteBuffer.allocate(Integer.BYTES + body.remaining())
                .putInt(body.remaining())
                .put(body)
                .array();
    }

    private static ObjectNode read(DataInputStream in, Outgoing request, int number) throws IOException {
        byte[] frame = new byte[in.readInt()];
        in.readFully(frame);
        ByteBuffer bytes = ByteBuffer.wrap(frame);
        var header = ResponseHeader.parse(bytes, request.api().responseHeaderVersion(request.version()));
        if (header.correlationId() != number) {
            return JsonNodeFactory.instance.objectNode().put(UNANSWERED, "another request's answer came");
        }
        ApiMessage answer = request.api().messageType.newResponse();
        answer.read(new ByteBufferAccessor(bytes), request.version());
        ObjectNode json = toJson(answer, request.version());
        if (answer instanceof FetchResponseData fetched) {
            addRecords(fetched, json);
        }
        return json;
    }

    /** Kafka's converter is meant for logs, and leaves them empty. */
    private static void addRecords(FetchResponseData answer, ObjectNode json) {
        Iterator<JsonNode> converted = json.findParents("records").iterator();
        for (var topic : answer.responses()) {
            for (var partition : topic.partitions()) {
                byte[] bytes = partition.records() instanceof MemoryRecords records
                        ? Utils.toArray(records.buffer())
                        : new byte[0];
                ((ObjectNode) converted.next()).put("records", bytes);
            }
        }
    }

    private static ObjectNode toJson(ApiMessage message, int version) {
        var json = (ObjectNode) convert(message, "write", message.getClass(), message, (short) version);
        if (message instanceof ProduceRequestData produce) {
            // The converter leaves batches out.
            Iterator<JsonNode> places = json.findParents("records").iterator();
            produce.topicData()
                    .forEach(topic -> topic.partitionData()
                            .forEach(partition -> ((ObjectNode) places.next())
                                    .put("records", Utils.toArray(((MemoryRecords) partition.records()).buffer()))));
        }
        return json;
    }

    /** Kafka generates a converter for each message, with no interface in common. */
    private static Object convert(ApiMessage kind, String method, Class<?> from, Object value, short version) {
        try {
            return Class.forName(kind.getClass().getName() + "JsonConverter")
                    .getMethod(method, from, short.class)
                    .invoke(null, value, version);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("can't convert version " + version + " of " + value, e);
        }
    }

    @Override
    public void close() {
        Socket open = socket;
        socket = null;
        try {
            if (open != null) {
                open.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
