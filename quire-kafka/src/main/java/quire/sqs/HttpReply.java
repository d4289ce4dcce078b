package quire.sqs;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** @param error null for a success */
@SuppressWarnings("ArrayRecordComponent")
record HttpReply(@Nullable SqsError error, String contentType, String requestId, byte[] body) {
    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM uuuu HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);

    static HttpReply of(WireForm form, String action, Map<String, Object> result, String requestId) {
        return new HttpReply(null, form.contentType(), requestId, form.write(action, result, requestId));
    }

    static HttpReply of(WireForm form, SqsException refusal, String requestId) {
        return new HttpReply(refusal.error, form.contentType(), requestId, form.write(refusal, requestId));
    }

    /** SDKs correct their clocks by a refusal's date. */
    ByteBuf encode(ByteBufAllocator allocator, boolean closes, long nowMillis) {
        var head = new StringBuilder("HTTP/1.1 ")
                .append(error == null ? HttpResponseStatus.OK : HttpResponseStatus.valueOf(error.status))
                .append("\r\nContent-Type: ")
                .append(contentType)
                .append("\r\nContent-Length: ")
                .append(body.length)
                .append("\r\nx-amzn-RequestId: ")
                .append(requestId);
        if (error != null) {
            head.append("\r\nx-amzn-query-error: ")
                    .append(error.xmlName)
                    .append(';')
                    .append(error.culprit())
                    .append("\r\nDate: ")
                    .append(DATE.format(Instant.ofEpochMilli(nowMillis)));
        }
        head.append(closes ? "\r\nConnection: close\r\n\r\n" : "\r\n\r\n");
        ByteBuf bytes = allocator.directBuffer(head.length() + body.length);
        bytes.writeCharSequence(head, US_ASCII);
        return bytes.writeBytes(body);
    }
}
