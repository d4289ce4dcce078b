package quire.bucket;

import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quire.security.TlsLibrary;
import quire.spi.Bucket;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Signs requests to one bucket with the AWS SDK, and sends them through {@link HttpConnections}. The SDK's whole client costs several
 * times as much for each request and for each byte: journal/decisions/cheap-uploads.md.
 *
 * <p>Its calls block. Each throws an {@link S3Refusal} for an answer that isn't a success, and an {@link UncheckedIOException} for none.
 */
final class S3Endpoint implements AutoCloseable {
    private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
    private final StoreClock clock =
            new StoreClock(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), System::currentTimeMillis);
    private final BucketAddress address;
    private final AwsCredentialsProvider keys;
    private final Duration deadline;
    private final HttpConnections connections;

    S3Endpoint(BucketAddress address, AwsCredentialsProvider keys, Duration deadline, TlsLibrary library) {
        this.address = address;
        this.keys = keys;
        this.deadline = deadline;
        this.connections = new HttpConnections(HttpRoute.to(address.endpoint()), library, deadline.dividedBy(4));
    }

    long clockAheadMillis() {
        return clock.aheadMillis();
    }

    /** @param key with its prefix, or empty for the bucket itself */
    SdkHttpRequest.Builder request(SdkHttpMethod method, String key) {
        String path = key.isEmpty() ? address.name() : address.name() + "/" + key;
        return SdkHttpRequest.builder()
                .method(method)
                .uri(address.endpoint())
                .encodedPath(SdkHttpUtils.appendUri(
                        address.endpoint().getRawPath(), SdkHttpUtils.urlEncodeIgnoreSlashes(path)));
    }

    /** @param body isn't signed, so the request must have its checksum in a header, which is */
    HttpCall.Answer send(SdkHttpRequest.Builder request, List<ByteBuffer> body) {
        return call(request, body, null);
    }

    HttpCall.Answer download(SdkHttpRequest.Builder request, Download into) {
        return call(request, List.of(), into);
    }

    XmlElement ask(SdkHttpRequest.Builder request, List<ByteBuffer> body) {
        var answer = XmlElement.parse(send(request, body).body());
        // A server that fails after it has sent its status can say so only in the body.
        if (answer.isNamed("Error")) {
            throw S3Refusal.of(HTTP_INTERNAL_ERROR, answer);
        }
        return answer;
    }

    private HttpCall.Answer call(SdkHttpRequest.Builder request, List<ByteBuffer> body, @Nullable Download into) {
        long sentBytes = lengthOf(body);
        long bytes = sentBytes + (into == null ? 0 : into.sizeBytes());
        HttpRequest head = headOf(sign(request.build()), sentBytes);
        long sentMillis = clock.elapsedMillis();
        try {
            // The answer to a PUT comes only once the socket's buffers have drained, which looks like silence from
            // here.
            HttpCall.Answer answer = connections.call(new HttpCall(
                    head, body, into, deadline.plusMillis(Bucket.transferMillis(bytes)), deadline.multipliedBy(2)));
            if (answer.dateMillis() instanceof Long dateMillis) {
                clock.onAnswer(sentMillis, dateMillis);
            }
            if (!answer.isSuccess()) {
                throw S3Refusal.of(answer.status(), answer.body());
            }
            return answer;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** By the store's clock, so that a node whose own is wrong is refused only once. */
    private SdkHttpRequest sign(SdkHttpRequest request) {
        AwsCredentials identity = keys.resolveCredentials();
        return signer.sign(signing -> signing.identity(identity)
                        .request(request)
                        .putProperty(
                                AwsV4HttpSigner.SIGNING_CLOCK,
                                Clock.offset(Clock.systemUTC(), Duration.ofMillis(clock.aheadMillis())))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, address.region())
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
                .request();
    }

    private static HttpRequest headOf(SdkHttpRequest signed, long bodyBytes) {
        var head = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(signed.method().name()),
                signed.encodedPath()
                        + signed.encodedQueryParameters().map("?"::concat).orElse(""));
        signed.forEachHeader((name, values) -> head.headers().set(name, values));
        head.headers().set(HttpHeaderNames.USER_AGENT, "Quire");
        if (signed.method() == SdkHttpMethod.PUT || signed.method() == SdkHttpMethod.POST) {
            head.headers().set(HttpHeaderNames.CONTENT_LENGTH, bodyBytes);
        }
        return head;
    }

    static long lengthOf(List<ByteBuffer> body) {
        return body.stream().mapToLong(ByteBuffer::remaining).sum();
    }

    @Override
    public void close() {
        connections.close();
    }
}
