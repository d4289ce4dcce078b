package quire.kafka.net;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;

/** Parses requests with Kafka's generated code, which by itself lets three bytes become a hundred on the heap. */
public final class Codec {
    /** Enough to name 150,000 partitions in any request. */
    private static final int MAX_FIELDS = 1_500_000;

    private Codec() {}

    public static <R extends ApiMessage> R parse(R empty, ByteBuffer body, short version) {
        return parse(empty, body, version, MAX_FIELDS);
    }

    public static <R extends ApiMessage> R parse(R empty, ByteBuffer body, short version, int maxFields) {
        empty.read(new Rationed(body.duplicate(), maxFields), version);
        return empty;
    }

    /** The reply that tells a client of this error in every place where its request expects one. */
    static ApiMessage errorReply(RequestHeader header, ByteBuffer body, Throwable error) {
        var reader = new Rationed(body.duplicate(), MAX_FIELDS);
        var request = AbstractRequest.parseRequest(header.apiKey(), header.apiVersion(), reader).request;
        return request.getErrorResponse(error).data();
    }

    /** Counts the lengths and numbers read. Every array element has at least one. */
    private static final class Rationed extends ByteBufferAccessor {
        private int fieldsLeft;

        Rationed(ByteBuffer buffer, int maxFields) {
            super(buffer);
            fieldsLeft = maxFields;
        }

        /** The generated code checks an array's length against this before allocating it. */
        @Override
        public int remaining() {
            return Math.min(super.remaining(), fieldsLeft);
        }

        @Override
        public byte[] readArray(int size) {
            byte[] bytes = new byte[checked(size)];
            buffer().get(bytes);
            return bytes;
        }

        @Override
        public ByteBuffer readByteBuffer(int size) {
            ByteBuffer all = buffer();
            ByteBuffer slice = all.slice(all.position(), checked(size));
            all.position(all.position() + size);
            return slice;
        }

        @Override
        public short readShort() {
            spend();
            return super.readShort();
        }

        @Override
        public int readInt() {
            spend();
            return super.readInt();
        }

        @Override
        public int readUnsignedVarint() {
            spend();
            return super.readUnsignedVarint();
        }

        private int checked(int size) {
            if (size < 0 || size > buffer().remaining()) {
                throw new InvalidRequestException("a field of " + size + " bytes overruns the request");
            }
            return size;
        }

        private void spend() {
            if (--fieldsLeft < 0) {
                throw new InvalidRequestException("the request has too many parts");
            }
        }
    }
}
