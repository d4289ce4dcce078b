package quire.bucket;

import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import quire.model.WatchedFuture;
import quire.spi.Bucket;
import quire.spi.BucketException;
import quire.spi.Buffers;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Each call has a virtual thread, so its callers bound how many there are. The endpoint, region and keys are only those that it is
 * given: it reads none of the machine's AWS files, and never asks a metadata service.
 */
public final class S3Bucket implements Bucket, AutoCloseable {
    private static final int PARTIAL_CONTENT = 206;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final BucketAddress address;
    private final S3Client client;
    private final ExecutorService threads;
    private final StoreClock clock;
    private final Duration deadline;

    /** @param deadline for a whole call, which is tried once. One that carries many bytes gets {@linkplain Bucket#transferMillis longer}. */
    public S3Bucket(BucketAddress address, AwsCredentialsProvider keys, Duration deadline) {
        this.address = address;
        this.deadline = deadline;
        this.threads = Executors.newThreadPerTaskExecutor(
                Thread.ofVirtual().name("bucket").factory());
        this.clock = new StoreClock(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), System::currentTimeMillis);
        this.client = S3Client.builder()
                .endpointOverride(address.endpoint())
                .region(Region.of(address.region()))
                .credentialsProvider(keys)
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                // Many compatible servers refuse the SDK's newer checksums and its chunks. Content-MD5 works on all.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                .addPlugin(LegacyMd5Plugin.create())
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(deadline.dividedBy(4))

                        // The answer to a PUT comes only once the socket's buffers have drained.
                        .socketTimeout(deadline.multipliedBy(2)))
                .overrideConfiguration(call -> call.apiCallTimeout(deadline)
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .addExecutionInterceptor(clock)
                        .defaultProfileFile(ProfileFile.aggregator().build()))
                .build();
    }

    private S3Bucket(S3Bucket other, String prefix) {
        this.address =
                new BucketAddress(other.address.endpoint(), other.address.region(), other.address.name(), prefix);
        this.client = other.client;
        this.threads = other.threads;
        this.clock = other.clock;
        this.deadline = other.deadline;
    }

    @Override
    public long clockAheadMillis() {
        return clock.aheadMillis();
    }

    @Override
    public Bucket under(String prefix) {
        return new S3Bucket(this, prefix);
    }

    @Override
    public CompletableFuture<Void> put(String key, List<ByteBuffer> parts) {
        return call("write " + key, () -> {
            long length = parts.stream().mapToLong(ByteBuffer::remaining).sum();
            client.putObject(
                    request -> request.bucket(address.name())
                            .key(address.prefix() + key)
                            .contentMD5(md5(parts))
                            .overrideConfiguration(allowingFor(length)),
                    RequestBody.fromContentProvider(() -> stream(parts), length, "application/octet-stream"));
            return null;
        });
    }

    private AwsRequestOverrideConfiguration allowingFor(long bytes) {
        return AwsRequestOverrideConfiguration.builder()
                .apiCallTimeout(deadline.plusMillis(Bucket.transferMillis(bytes)))
                .build();
    }

    private static InputStream stream(List<ByteBuffer> parts) {
        return new SequenceInputStream(Collections.enumeration(parts.stream()
                .map(part -> new ByteBufferBackedInputStream(part.duplicate()))
                .toList()));
    }

    private static String md5(List<ByteBuffer> parts) {
        try {
            MessageDigest digest = MessageDigest.getInstance("MD5");
            parts.forEach(part -> digest.update(part.duplicate()));
            return Base64.getEncoder().encodeToString(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public CompletableFuture<ByteBuffer> get(String key, long position, int length, Buffers buffers) {
        return download(key, position, length)
                .thenApply(bytes -> buffers.take(length).put(bytes).flip());
    }

    private CompletableFuture<ByteBuffer> download(String key, long position, int length) {
        // An empty range can't be written, and a server answers an invalid one with the whole object.
        String range = "bytes=" + position + "-" + (position + Math.max(length, 1) - 1);
        return call("read " + key, () -> {
            try {
                return client.getObject(
                                request -> request.bucket(address.name())
                                        .key(address.prefix() + key)
                                        .range(range)
                                        .overrideConfiguration(allowingFor(length)),
                                (response, body) -> position == 0
                                                || response.sdkHttpResponse().statusCode() == PARTIAL_CONTENT
                                        ? Optional.of(readAtMost(length, body))
                                        : Optional.<ByteBuffer>empty())
                        .orElseThrow(() -> S3Errors.failure(
                                BucketException.Reason.MISCONFIGURED,
                                address,
                                "read " + key,
                                "the server, or a proxy before it, ignores the Range header"));
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return ByteBuffer.allocate(0);
                }
                throw e;
            }
        });
    }

    private static ByteBuffer readAtMost(int length, InputStream body) throws IOException {
        byte[] bytes = new byte[length];
        return ByteBuffer.wrap(bytes, 0, body.readNBytes(bytes, 0, length));
    }

    @Override
    public CompletableFuture<List<Listed>> list(String startingWith, String after) {
        // A server may give an empty page before the end.
        return call(
                "list " + startingWith,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(address.name())
                                .prefix(address.prefix() + startingWith)
                                .startAfter(after.isEmpty() ? null : address.prefix() + after)
                                .maxKeys(MAX_KEYS))
                        .stream()
                        .flatMap(page -> requireListing(page, startingWith).contents().stream())
                        .filter(object -> !object.key().endsWith("/"))
                        .limit(MAX_KEYS)
                        .map(object -> new Listed(address.withoutPrefix(object.key()), object.size()))
                        .toList());
    }

    /** An answer without a listing in it mustn't pass for an empty one. */
    private ListObjectsV2Response requireListing(ListObjectsV2Response page, String startingWith) {
        if (page.isTruncated() == null || (page.isTruncated() && page.nextContinuationToken() == null)) {
            throw S3Errors.failure(
                    BucketException.Reason.UNAVAILABLE,
                    address,
                    "list " + startingWith,
                    "the answer isn't a whole listing");
        }
        return page;
    }

    @Override
    public CompletableFuture<HiddenPage> listHidden(String startingWith, String after) {
        return call(
                "list the versions of " + startingWith,
                () -> new S3Versions(client, address).hidden(startingWith, after));
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        if (keys.isEmpty()) {
            return WatchedFuture.completedFuture(null);
        }
        return call("delete " + keys.getFirst(), () -> {
            new S3Deletions(client, address).erase(keys);
            return null;
        });
    }

    private <T> CompletableFuture<T> call(String what, Supplier<T> blocking) {
        return WatchedFuture.supplyAsync(
                () -> {
                    try {
                        return blocking.get();
                    } catch (SdkException | UncheckedIOException e) {
                        throw S3Errors.of(address, what, e);
                    }
                },
                threads);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        client.close();
    }
}
