package quire.kafka.net;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import quire.kafka.screen.ExcessiveRequestException;
import quire.kafka.screen.Screen;

/** Parses what clients send with Kafka's generated code, but only once it has passed the {@link Screen}. */
public final class Codec {
    private static final int MANY_IDS_BYTES = 64 << 10;

    private Codec() {}

    /** For a caller that is trusted, or whose message is small. Others' go through {@link Exchange#parse}. */
    public static <R extends ApiMessage> R parse(R empty, ByteBuffer body, short version) {
        return parse(empty, body, version, Long.MAX_VALUE);
    }

    /** @param partitions how many the caller may have */
    public static <R extends ApiMessage> R parse(R empty, ByteBuffer body, short version, long partitions) {
        Screen.of(empty.getClass(), version).check(body, partitions);
        return parseScreened(empty, body, version);
    }

    static <R extends ApiMessage> R parseScreened(R empty, ByteBuffer body, short version) {
        empty.read(new ByteBufferAccessor(body.duplicate()), version);
        return empty;
    }

    /** The reply that tells a client of this error in every place where its request expects one. */
    static ApiMessage errorReply(Exchange exchange, ByteBuffer body, Throwable error) {
        RequestHeader header = exchange.header();
        Screen screen = Screen.of(header.apiKey(), header.apiVersion());
        ByteBuffer answered = body.duplicate();
        if (error instanceof ExcessiveRequestException || mayNameManyById(header.apiKey(), body)) {
            // Finding that out can take as long as serving the largest request would.
            exchange.allowance().chargeItems(Screen.ITEMS_ON_LOOP);
            answered = screen.excerpt(body);
        } else {
            screen.check(body, exchange.partitionsToAllowFor());
        }
        return AbstractRequest.parseRequest(header.apiKey(), header.apiVersion(), new ByteBufferAccessor(answered))
                .request
                .getErrorResponse(error)
                .data();
    }

    /** Kafka's own error replies would take quadratic time over them: see {@link NamelessTopics}. */
    private static boolean mayNameManyById(ApiKeys key, ByteBuffer body) {
        return (key == ApiKeys.METADATA || key == ApiKeys.DELETE_TOPICS) && body.remaining() > MANY_IDS_BYTES;
    }
}
