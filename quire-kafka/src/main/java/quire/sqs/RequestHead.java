package quire.sqs;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;

/** A request's line and headers. */
record RequestHead(HttpRequest http) {
    /** A MiB of text can take three as JSON or in a form. */
    static final int MAX_BODY_BYTES = 4 << 20;

    /** Every queue's URL repeats it, so it also has nothing that would grow by being escaped. */
    private static final int MAX_HOST_CHARS = 300;

    private static final int MEMORY_PER_HEADER = 128;

    String method() {
        return http.method().name();
    }

    /** As it was sent, as is the query. */
    String path() {
        int query = http.uri().indexOf('?');
        return query < 0 ? http.uri() : http.uri().substring(0, query);
    }

    String query() {
        int query = http.uri().indexOf('?');
        return query < 0 ? "" : http.uri().substring(query + 1);
    }

    /** Empty if there is none. */
    String header(String name) {
        return http.headers().get(name, "");
    }

    String target() {
        return header("x-amz-target");
    }

    WireForm form() {
        return target().isEmpty() && !header("content-type").contains("json") ? new QueryForm() : new JsonForm();
    }

    /** Only once it has passed {@link #requireServable}. */
    int bodyBytes() {
        return (int) HttpUtil.getContentLength(http, 0L);
    }

    /** What it keeps of the heap. A form's parameters may be in its line, and are kept again once parsed. */
    int memoryBytes() {
        int bytes = 3 * http.uri().length();
        for (var headers = http.headers().iteratorCharSequence(); headers.hasNext(); ) {
            var header = headers.next();
            bytes += MEMORY_PER_HEADER
                    + header.getKey().length()
                    + header.getValue().length();
        }
        return bytes;
    }

    /** @throws SqsException unless its body can be read and answered */
    void requireServable() {
        if (http.decoderResult().isFailure()) {
            throw SqsError.MALFORMED_QUERY_STRING.because(
                    "The request isn't HTTP/1.1, or its line or its headers are too long or too many.");
        }
        if (!method().equals("POST") && !method().equals("GET")) {
            throw SqsError.INVALID_ACTION.because("Requests must be POST or GET.");
        }
        if (http.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)
                || http.headers().contains(HttpHeaderNames.CONTENT_ENCODING)) {
            throw SqsError.UNSUPPORTED_OPERATION.because("A body must come with a Content-Length, and uncompressed.");
        }
        if (HttpUtil.getContentLength(http, 0L) > MAX_BODY_BYTES) {
            throw SqsError.REQUEST_ENTITY_TOO_LARGE.because("A request may have at most " + MAX_BODY_BYTES + " bytes.");
        }
        String host = header("host");
        if (host.isEmpty()
                || host.length() > MAX_HOST_CHARS
                || !host.chars().allMatch(each -> each > ' ' && each <= '~' && "/\\\"&<>".indexOf(each) < 0)) {
            throw SqsError.MALFORMED_QUERY_STRING.because("The request needs a Host header with a host's name.");
        }
    }
}
