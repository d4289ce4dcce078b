package quire.bucket;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.input.InputException;
import quire.input.TextFile;
import quire.spi.BucketException;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/**
 * The bucket's keys, from a file that may be written or replaced while the node runs. The last good ones stay in use. Until there are any,
 * each call to the bucket fails with the reason, as it does with a wrong login, and the node serves all that needs no bucket.
 */
public final class CredentialsFile implements AwsCredentialsProvider {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialsFile.class);

    private final Path file;
    private final long rereadNanos;
    private @Nullable AwsCredentials keys;
    private long readNanos;
    private String trouble = "";

    public CredentialsFile(Path file, Duration rereadAfter) {
        this.file = file;
        this.rereadNanos = rereadAfter.toNanos();
        read();
    }

    @Override
    public synchronized AwsCredentials resolveCredentials() {
        if (System.nanoTime() - readNanos >= rereadNanos) {
            read();
        }
        if (keys == null) {
            throw new BucketException(BucketException.Reason.DENIED, "bucket.credentials has no keys: " + trouble);
        }
        return keys;
    }

    private void read() {
        readNanos = System.nanoTime();
        try {
            keys = AwsProfiles.keysIn(TextFile.read(file));
            trouble = "";
        } catch (InputException e) {
            String cause = Objects.toString(e.getMessage());
            if (!trouble.equals(cause)) {
                LOG.warn(
                        "{}: {}",
                        keys == null
                                ? "The bucket can't be used until it has keys"
                                : "The bucket's earlier keys stay in use",
                        cause);
            }
            trouble = cause;
        }
    }
}
