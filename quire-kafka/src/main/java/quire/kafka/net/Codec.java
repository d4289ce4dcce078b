package quire.kafka.net;

import java.nio.ByteBuffer;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import quire.kafka.screen.ExcessiveRequestException;
import quire.kafka.screen.Screen;

/** Parses what clients send with Kafka's generated code, but only once it has passed the {@link Screen}. */
public final class Codec {
    private Codec() {}

    /** For a caller that is trusted, or whose message is small. Others' go through {@link InFlightRequest#parse}. */
    public static <R extends ApiMessage> R parse(R empty, ByteBuffer body, short version) {
        return parse(empty, body, version, Long.MAX_VALUE);
    }

    /** @param partitions how many the caller may have */
    static <R extends ApiMessage> R parse(R empty, ByteBuffer body, short version, long partitions) {
        Screen.of(empty.getClass(), version).check(body, partitions);
        return parseScreened(empty, body, version);
    }

    static <R extends ApiMessage> R parseScreened(R empty, ByteBuffer body, short version) {
        empty.read(new ByteBufferAccessor(body.duplicate()), version);
        return empty;
    }

    /** The reply that tells a client of this error in every place where its request expects one. */
    static ApiMessage errorReply(InFlightRequest inFlight, ByteBuffer body, Throwable error) {
        if (error instanceof ExcessiveRequestException) {
            // Finding that out can take as long as serving the largest request would.
            inFlight.allowance().chargeItems(Screen.ITEMS_ON_LOOP);
            return briefErrorReply(inFlight.header(), body, error);
        }
        RequestHeader header = inFlight.header();
        Screen.of(header.apiKey(), header.apiVersion()).check(body, inFlight.partitionsToAllowFor());
        AbstractRequest request = parseRequest(header, body.duplicate());
        return wouldCrowdErrorReply(request.data())
                ? briefErrorReply(header, body, error)
                : request.getErrorResponse(error).data();
    }

    /** The same for the request's first few items. The rest are never parsed. */
    static ApiMessage briefErrorReply(RequestHeader header, ByteBuffer body, Throwable error) {
        ByteBuffer excerpt = Screen.of(header.apiKey(), header.apiVersion()).excerpt(body);
        return parseRequest(header, excerpt).getErrorResponse(error).data();
    }

    private static AbstractRequest parseRequest(RequestHeader header, ByteBuffer body) {
        return AbstractRequest.parseRequest(header.apiKey(), header.apiVersion(), new ByteBufferAccessor(body)).request;
    }

    /** The screen counts on {@link NamelessTopics} for these, which Kafka's own error replies don't use. */
    private static boolean wouldCrowdErrorReply(ApiMessage request) {
        return switch (request) {
            case MetadataRequestData asked ->
                asked.topics() != null && asked.topics().size() > Screen.FEW_ITEMS;
            case DescribeTopicPartitionsRequestData asked -> asked.topics().size() > Screen.FEW_ITEMS;
            case DeleteTopicsRequestData asked ->
                asked.topics().stream()
                                .filter(topic -> NamelessTopics.isMissing(topic.name()))
                                .count()
                        > Screen.FEW_ITEMS;
            default -> false;
        };
    }
}
