package quire.system.neighbours.wire;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.RequestHeader;

/** An encoded request, with its length in front. */
@SuppressWarnings("ArrayRecordComponent") // Sockets take arrays, and frames are never compared.
public record Frame(RequestHeader header, byte[] bytes) {
    public static Frame of(ApiMessage request, int version) {
        return of(
                ApiKeys.forId(request.apiKey()),
                version,
                MessageUtil.toByteBufferAccessor(request, (short) version).buffer());
    }

    public static Frame of(ApiKeys key, int version, ByteBuffer body) {
        var header = new RequestHeader(key, (short) version, "neighbours", 0);
        ByteBuffer start = MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion())
                .buffer();
        int length = start.remaining() + body.remaining();
        return new Frame(
                header,
                ByteBuffer.allocate(Integer.BYTES + length)
                        .putInt(length)
                        .put(start)
                        .put(body)
                        .array());
    }
}
