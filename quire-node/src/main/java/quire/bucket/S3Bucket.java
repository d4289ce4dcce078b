package quire.bucket;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import quire.model.WatchedFuture;
import quire.security.TlsLibrary;
import quire.spi.Bucket;
import quire.spi.BucketException;
import quire.spi.Buffers;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * Each call has a virtual thread, so its callers bound how many there are. The endpoint, region and keys are only those that it is
 * given: it reads none of the machine's AWS files, and never asks a metadata service.
 */
public final class S3Bucket implements Bucket, AutoCloseable {
    private static final int PARTIAL_CONTENT = 206;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final BucketAddress address;
    private final S3Endpoint endpoint;
    private final CheckedPuts puts;
    private final ExecutorService threads;

    /** @param deadline for a request, which is tried once. One that carries many bytes gets {@linkplain Bucket#transferMillis longer}. */
    public S3Bucket(BucketAddress address, AwsCredentialsProvider keys, Duration deadline, TlsLibrary library) {
        this.address = address;
        this.endpoint = new S3Endpoint(address, keys, deadline, library);
        this.puts = new CheckedPuts(endpoint);
        this.threads = Executors.newThreadPerTaskExecutor(
                Thread.ofVirtual().name("bucket").factory());
    }

    private S3Bucket(S3Bucket other, String prefix) {
        this.address =
                new BucketAddress(other.address.endpoint(), other.address.region(), other.address.name(), prefix);
        this.endpoint = other.endpoint;
        this.puts = other.puts;
        this.threads = other.threads;
    }

    @Override
    public long clockAheadMillis() {
        return endpoint.clockAheadMillis();
    }

    @Override
    public Bucket under(String prefix) {
        return new S3Bucket(this, prefix);
    }

    @Override
    public CompletableFuture<Void> put(String key, List<ByteBuffer> parts) {
        return put(key, parts, () -> CheckedPuts.crc(parts));
    }

    @Override
    public CompletableFuture<Void> put(String key, List<ByteBuffer> parts, int checksum) {
        return put(key, parts, () -> checksum);
    }

    private CompletableFuture<Void> put(String key, List<ByteBuffer> parts, IntSupplier checksum) {
        return call("write " + key, () -> {
            puts.put(address.prefix() + key, parts, checksum);
            return null;
        });
    }

    @Override
    public CompletableFuture<ByteBuffer> get(String key, long position, int length, Buffers buffers) {
        return call("read " + key, () -> {
            ByteBuffer into = buffers.take(length);
            try {
                download(key, position, Download.into(into));
                return into.flip();
            } catch (RuntimeException e) {
                buffers.giveBack(into);
                throw e;
            }
        });
    }

    @Override
    public CompletableFuture<Void> scan(String key, List<Part> parts, Buffers buffers) {
        return call("read " + key, () -> {
            ByteBuffer buffer =
                    buffers.take(parts.stream().mapToInt(Part::length).max().orElse(0));
            try {
                download(key, 0, new Download(buffer, parts));
                return null;
            } finally {
                buffers.giveBack(buffer);
            }
        });
    }

    private void download(String key, long position, Download into) {
        // An empty range can't be written, and a server answers an invalid one with the whole object.
        String range = "bytes=" + position + "-" + (position + Math.max(into.sizeBytes(), 1) - 1);
        var request =
                endpoint.request(SdkHttpMethod.GET, address.prefix() + key).putHeader("Range", range);
        try {
            if (endpoint.download(request, into).status() != PARTIAL_CONTENT && position != 0) {
                throw S3Errors.failure(
                        BucketException.Reason.MISCONFIGURED,
                        address,
                        "read " + key,
                        "the server, or a proxy before it, ignores the Range header");
            }
        } catch (S3Refusal e) {
            if (e.status() != RANGE_NOT_SATISFIABLE) {
                throw e;
            }
        }
    }

    @Override
    public CompletableFuture<List<Listed>> list(String startingWith, String after) {
        return call("list " + startingWith, () -> {
            var request = endpoint.request(SdkHttpMethod.GET, "")
                    .putRawQueryParameter("list-type", "2")
                    .putRawQueryParameter("max-keys", Integer.toString(MAX_KEYS))
                    .putRawQueryParameter("prefix", address.prefix() + startingWith);
            if (!after.isEmpty()) {
                request.putRawQueryParameter("start-after", address.prefix() + after);
            }
            List<Listed> found = new ArrayList<>();
            // A server may give a short or an empty page before the end.
            while (true) {
                XmlElement page = requireListing(endpoint.ask(request, List.of()), startingWith);
                page.children("Contents")
                        .filter(object -> !object.text("Key").endsWith("/"))
                        .limit(MAX_KEYS - found.size())
                        .map(object -> new Listed(
                                address.withoutPrefix(object.text("Key")),
                                Long.parseLong(object.text("Size").strip())))
                        .forEach(found::add);
                if (found.size() == MAX_KEYS || !page.isTrue("IsTruncated")) {
                    return found;
                }
                request.putRawQueryParameter("continuation-token", page.text("NextContinuationToken"));
            }
        });
    }

    /** An answer without a listing in it mustn't pass for an empty one. */
    private XmlElement requireListing(XmlElement page, String startingWith) {
        if (!page.text("IsTruncated").strip().matches("(?i)true|false")
                || (page.isTrue("IsTruncated")
                        && page.text("NextContinuationToken").isEmpty())
                || !page.children("Contents")
                        .allMatch(object -> object.text("Size").strip().matches("[0-9]{1,18}"))) {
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
                () -> new S3Versions(endpoint, address).hidden(startingWith, after));
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        if (keys.isEmpty()) {
            return WatchedFuture.completedFuture(null);
        }
        return call("delete " + keys.getFirst(), () -> {
            new S3Deletions(endpoint, address).erase(keys);
            return null;
        });
    }

    private <T> CompletableFuture<T> call(String what, Supplier<T> blocking) {
        return WatchedFuture.supplyAsync(
                () -> {
                    try {
                        return blocking.get();
                    } catch (S3Refusal | UncheckedIOException e) {
                        throw S3Errors.of(address, what, e);
                    }
                },
                threads);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        endpoint.close();
    }
}
