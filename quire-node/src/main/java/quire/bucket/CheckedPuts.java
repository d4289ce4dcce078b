package quire.bucket;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_IMPLEMENTED;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * Sends each object with one checksum that the server verifies. Its calls block.
 *
 * <p>CRC32C costs a twentieth of what MD5 does, but some servers ignore it and some refuse it. So it is used only once the server has
 * refused a wrong one, and for as long as it confirms each right one. Otherwise an object goes with its MD5, which all servers check.
 */
final class CheckedPuts {
    private static final Logger LOG = LoggerFactory.getLogger(CheckedPuts.class);

    /** A trial sends its object twice, and takes one that is to be written anyway. A node's first is its small mark. */
    private static final int MAX_TRIAL_BYTES = 64 << 10;

    /** A trial is repeated, since it may have met a passing failure. A node that sends only large objects then tries with one of those. */
    private static final int PUTS_PER_TRIAL = 64;

    private static final String CRC_HEADER = "x-amz-checksum-crc32c";

    private final S3Endpoint endpoint;
    private final AtomicLong putsSinceTrial = new AtomicLong(PUTS_PER_TRIAL);
    private final AtomicBoolean serverChecksCrc = new AtomicBoolean();

    CheckedPuts(S3Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    /** @param key with its prefix */
    void put(String key, List<ByteBuffer> parts, IntSupplier crc) {
        boolean isTrusted = serverChecksCrc.get();
        boolean isTrial = !isTrusted && isTrialDue(parts);
        if (isTrusted || (isTrial && isRefusedWithWrongCrc(key, parts, crc.getAsInt()))) {
            boolean isConfirmed = isConfirmedWithCrc(key, parts, base64(crc.getAsInt()));
            if (serverChecksCrc.getAndSet(isConfirmed) != isConfirmed) {
                LOG.info("Objects go to the bucket with {}", isConfirmed ? "CRC32C" : "MD5");
            }
            if (isConfirmed) {
                return;
            }
        }
        var _ = send(key, parts, "Content-MD5", md5(parts));
        if (isTrial) {
            // Only now is it known that the trial failed for its checksum, and not for an outage or a wrong login.
            putsSinceTrial.set(0);
        }
    }

    private boolean isTrialDue(List<ByteBuffer> parts) {
        return putsSinceTrial.getAndIncrement()
                >= (S3Endpoint.lengthOf(parts) <= MAX_TRIAL_BYTES ? PUTS_PER_TRIAL : 4 * PUTS_PER_TRIAL);
    }

    private boolean isRefusedWithWrongCrc(String key, List<ByteBuffer> parts, int crc) {
        try {
            var _ = send(key, parts, CRC_HEADER, base64(~crc));
            return false;
        } catch (S3Refusal refusal) {
            return refusal.status() == HTTP_BAD_REQUEST;
        }
    }

    private boolean isConfirmedWithCrc(String key, List<ByteBuffer> parts, String crc) {
        try {
            return crc.equals(send(key, parts, CRC_HEADER, crc).headers().get(CRC_HEADER));
        } catch (S3Refusal refusal) {
            // S3 also says 400 of a connection that was too slow, and of a token that has expired.
            boolean isPassing = refusal.code().matches("RequestTimeout|ExpiredToken");
            if ((refusal.status() == HTTP_BAD_REQUEST && !isPassing) || refusal.status() == HTTP_NOT_IMPLEMENTED) {
                return false;
            }
            throw refusal;
        }
    }

    private HttpCall.Answer send(String key, List<ByteBuffer> parts, String header, String checksum) {
        return endpoint.send(
                endpoint.request(SdkHttpMethod.PUT, key)
                        .putHeader("Content-Type", "application/octet-stream")
                        .putHeader(header, checksum),
                parts);
    }

    static int crc(List<ByteBuffer> parts) {
        var crc = new CRC32C();
        parts.forEach(part -> crc.update(part.duplicate()));
        return (int) crc.getValue();
    }

    private static String base64(int crc) {
        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES).putInt(crc).array());
    }

    static String md5(List<ByteBuffer> parts) {
        try {
            MessageDigest digest = MessageDigest.getInstance("MD5");
            parts.forEach(part -> digest.update(part.duplicate()));
            return Base64.getEncoder().encodeToString(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
