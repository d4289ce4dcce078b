package quire.system.neighbours.wire;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;

/** One TLS connection to a node, for one thread at a time. */
public final class TenantConnection implements AutoCloseable {
    private final Socket plain;
    private final SSLSocket secured;
    private final DataInputStream in;

    TenantConnection(Socket plain, SSLSocket secured) throws IOException {
        this.plain = plain;
        this.secured = secured;
        in = new DataInputStream(secured.getInputStream());
    }

    public <R extends ApiMessage> R call(ApiMessage request, int version, Class<R> reply) throws IOException {
        return reply.cast(call(Frame.of(request, version)).data());
    }

    public AbstractResponse call(Frame frame) throws IOException {
        send(frame.bytes());
        return receive(frame);
    }

    public void send(byte[] bytes) throws IOException {
        secured.getOutputStream().write(bytes);
    }

    public AbstractResponse receive(Frame asked) throws IOException {
        byte[] reply = new byte[in.readInt()];
        in.readFully(reply);
        return AbstractResponse.parseResponse(ByteBuffer.wrap(reply), asked.header());
    }

    public void updateKeys() throws IOException {
        secured.startHandshake();
    }

    @Override
    public void close() {
        try {
            plain.close();
        } catch (IOException _) {
            // It is of no more use either way.
        }
    }
}
