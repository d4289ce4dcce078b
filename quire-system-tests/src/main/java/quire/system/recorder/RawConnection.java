package quire.system.recorder;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;
import quire.kafka.compat.ClientSoftware;

/**
 * Sends Kafka requests to one node, whatever the cluster's metadata says of it.
 *
 * <p>It has no handshake and gives up quickly, so a frozen node always has a fresh question waiting in its socket
 * at the moment that it wakes: the moment at which it is most likely to answer wrongly.
 */
public final class RawConnection implements AutoCloseable {
    private static final int TIMEOUT_MILLIS = 2000;

    private final InetSocketAddress address;
    private @Nullable Socket socket;

    private final int timeoutMillis;
    private String clientId = "probe";

    public RawConnection(String host, int port) {
        this(host, port, TIMEOUT_MILLIS);
    }

    public RawConnection(String host, int port, int timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
        address = new InetSocketAddress(host, port);
    }

    /** So that balancing goes on moving the partitions that it asks about. */
    RawConnection pinningNothing() {
        clientId = ClientSoftware.BENCH_ID;
        return this;
    }

    /** The node's answer, or nothing if it was silent or closed the connection. */
    public <R extends ApiMessage> Optional<R> ask(ApiMessage request, int version, R response) {
        var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, clientId, 0);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
        try {
            if (socket == null) {
                socket = new Socket();
                socket.setTcpNoDelay(true);
                socket.setSoTimeout(timeoutMillis);
                socket.connect(address, timeoutMillis);
            }
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(Integer.BYTES + body.remaining())
                            .putInt(body.remaining())
                            .put(body)
                            .array());
            var in = new DataInputStream(socket.getInputStream());
            byte[] frame = new byte[in.readInt()];
            in.readFully(frame);
            ByteBuffer answer = ByteBuffer.wrap(frame);
            ResponseHeader.parse(answer, header.apiKey().responseHeaderVersion((short) version));
            response.read(new ByteBufferAccessor(answer), (short) version);
            return Optional.of(response);
        } catch (IOException silence) {
            close();
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        try {
            if (socket != null) {
                socket.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            socket = null;
        }
    }
}
