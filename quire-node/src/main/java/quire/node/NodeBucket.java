package quire.node;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.bucket.BucketAddress;
import quire.bucket.CredentialsFile;
import quire.bucket.S3Bucket;
import quire.feature.tiering.object.ObjectWriter;
import quire.input.InputException;
import quire.node.config.NodeConfig;
import quire.node.config.Settings;
import quire.spi.BucketHost;
import quire.spi.BucketSettings;

/** Makes a node's bucket from its settings. It sends no request, so a bucket that is down delays no start. */
final class NodeBucket {
    private static final Duration DEADLINE = Duration.ofSeconds(60);
    private static final Duration REREAD_KEYS = Duration.ofSeconds(1);
    private static final int MAX_OBJECT_BYTES = 64 << 20;
    private static final long MAX_MEMORY_BYTES = 1L << 30;

    private static final int MIN_SECRET_BYTES = 16;
    private static final int MAX_SECRET_BYTES = 4096;

    /** Twelve hours' worth, with the default settings. */
    private static final int BACKUPS_KEPT = 144;

    private NodeBucket() {}

    /** Null unless a bucket is set. */
    static @Nullable BucketHost open(NodeConfig config, long heapBytes, Supplier<Executor> worker) {
        Settings settings = config.settings();
        if (settings.get(Settings.BUCKET_NAME).isEmpty()) {
            return null;
        }
        var address = new BucketAddress(
                URI.create(settings.get(Settings.BUCKET_ENDPOINT)),
                settings.get(Settings.BUCKET_REGION),
                settings.get(Settings.BUCKET_NAME),
                settings.get(Settings.BUCKET_PREFIX));
        var keys = new CredentialsFile(Path.of(settings.get(Settings.BUCKET_CREDENTIALS)), REREAD_KEYS);
        byte[] secret = readSecret(settings.get(Settings.BUCKET_KEY));
        return new BucketHost(
                new S3Bucket(address, keys, DEADLINE, config.tlsLibrary()),
                new BucketSettings(
                        1000L * settings.get(Settings.BUCKET_LOCAL_SECONDS),
                        1000L * settings.get(Settings.BUCKET_UPLOAD_SECONDS),
                        (int) Math.min(MAX_OBJECT_BYTES, heapBytes / 32),
                        ObjectWriter.BLOCK_BYTES,
                        Math.min(MAX_MEMORY_BYTES, heapBytes / 8),
                        1000L * BACKUPS_KEPT * settings.get(Settings.BUCKET_UPLOAD_SECONDS),
                        settings.get(Settings.BUCKET_SAMPLE_BLOCKS),
                        DirectMemory.bucketBytes(heapBytes)),
                worker.get(),
                new Random(),
                System::currentTimeMillis,
                () -> secret);
    }

    /** Any bytes will do. A line end after them is left out, since editors and secret stores add and drop those. */
    private static byte[] readSecret(String file) {
        if (file.isEmpty()) {
            return new byte[0];
        }
        try (InputStream in = Files.newInputStream(Path.of(file))) {
            byte[] bytes = in.readNBytes(MAX_SECRET_BYTES + 1);
            int length = bytes.length;
            while (length > 0 && (bytes[length - 1] == '\n' || bytes[length - 1] == '\r')) {
                length--;
            }
            if (length == 0) {
                throw new EOFException();
            }
            if (length < MIN_SECRET_BYTES || bytes.length > MAX_SECRET_BYTES) {
                throw new InputException(
                        "bucket.key: %s must hold %d to %d random bytes; `openssl rand -hex 32` makes some"
                                .formatted(file, MIN_SECRET_BYTES, MAX_SECRET_BYTES));
            }
            return Arrays.copyOf(bytes, length);
        } catch (IOException e) {
            // No wrong setting, after which a node isn't started again: whatever writes the file may only be late.
            throw new UncheckedIOException(new IOException(
                    "bucket.key: can't read " + file + " (" + e.getClass().getSimpleName() + ")", e));
        }
    }
}
