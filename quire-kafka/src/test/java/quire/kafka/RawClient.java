package quire.kafka;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** Speaks the protocol with no retries and no manners, and checks that replies come in order. */
final class RawClient implements AutoCloseable {
    private final Socket socket;
    private final Queue<RequestHeader> awaited = new ArrayDeque<>();
    private int correlationId;
    private long bytesWritten;

    RawClient(int port) {
        this(port, SocketFactory.getDefault());
    }

    RawClient(int port, SocketFactory sockets) {
        this(connect(port, sockets));
    }

    private static Socket connect(int port, SocketFactory sockets) {
        try {
            return sockets.createSocket("127.0.0.1", port);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    RawClient(Socket socket) {
        this.socket = socket;
        try {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout((int) TestServer.PATIENCE.toMillis());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    <R extends ApiMessage> R call(ApiMessage request, Class<R> type) {
        send(request);
        return receive(type);
    }

    /** Returns once the server has started all that was sent before, and answered it. */
    void ping() {
        send(new ApiVersionsRequestData(), 3);
        receive(ApiVersionsResponseData.class);
    }

    void send(ApiMessage request) {
        send(request, ApiKeys.forId(request.apiKey()).latestVersion(false));
    }

    void send(ApiMessage request, int version) {
        write(frame(request, version));
    }

    /** The bytes of a request, whose reply is then expected. */
    byte[] frame(ApiMessage request, int version) {
        var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "test", ++correlationId);
        awaited.add(header);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
        return ByteBuffer.allocate(4 + body.remaining())
                .putInt(body.remaining())
                .put(body)
                .array();
    }

    /** For a body that Kafka's classes couldn't hold. False if the server hangs up rather than answer. */
    boolean isAnswered(ApiKeys key, short version, ByteBuffer body) {
        var header = new RequestHeader(key, version, "test", ++correlationId);
        ByteBuffer head = MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion())
                .buffer();
        int bytes = head.remaining() + body.remaining();
        try {
            write(ByteBuffer.allocate(4 + bytes)
                    .putInt(bytes)
                    .put(head)
                    .put(body.duplicate())
                    .array());
            receiveFrame();
            return true;
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof SocketTimeoutException) {
                throw e;
            }
            return false;
        }
    }

    void write(byte[] bytes) {
        try {
            socket.getOutputStream().write(bytes);
            bytesWritten += bytes.length;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Unlike closing, it never waits for the server. */
    void hangUp() throws IOException {
        socket.shutdownOutput();
    }

    /** Hangs up behind as much of a large request as the sockets take. */
    void hangUpBehind(ApiMessage request) throws IOException {
        var writing = CompletableFuture.runAsync(
                () -> send(request, Requests.PRODUCE_BY_NAME), task -> new Thread(task).start());
        writing.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
        socket.close();
        // The kernel closes it only once the writer has woken.
        writing.exceptionally(_ -> null).join();
    }

    long bytesWritten() {
        return bytesWritten;
    }

    <R extends ApiMessage> R receive(Class<R> type) {
        RequestHeader request = awaited.remove();
        ByteBuffer frame = receiveFrame();
        var header = ResponseHeader.parse(frame, request.toResponseHeader().headerVersion());
        if (header.correlationId() != request.correlationId()) {
            throw new AssertionError("Got the reply to " + header.correlationId() + " instead of " + request);
        }
        ApiMessage response = ApiMessageType.fromApiKey(request.apiKey().id).newResponse();
        response.read(new ByteBufferAccessor(frame), request.apiVersion());
        return type.cast(response);
    }

    ByteBuffer receiveFrame() {
        try {
            DataInputStream in = new DataInputStream(socket.getInputStream());
            return ByteBuffer.wrap(in.readNBytes(in.readInt()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits for the next byte or the end of the stream. */
    boolean isClosedByServer() {
        try {
            return socket.getInputStream().read() < 0;
        } catch (SocketException _) {
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether neither a byte nor the end of the stream comes. It is of no more use afterwards. */
    boolean staysSilentFor(int millis) throws SocketException {
        socket.setSoTimeout(millis);
        try {
            isClosedByServer();
            return false;
        } catch (UncheckedIOException e) {
            return e.getCause() instanceof SocketTimeoutException;
        }
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
