package quire.bucket;

import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.net.URI;

/**
 * Where a cluster's objects are.
 *
 * @param prefix empty, or ending in a slash
 */
public record BucketAddress(URI endpoint, String region, String name, String prefix) {
    public BucketAddress {
        prefix = folder(prefix);
    }

    /** A prefix as people write it, made empty or to end in a slash. */
    public static String folder(String prefix) {
        String bare = prefix.replaceAll("^/+|/+$", "");
        return bare.isEmpty() ? "" : bare + "/";
    }

    /** Of a key in a server's answer. */
    String withoutPrefix(String wholeKey) {
        if (!wholeKey.startsWith(prefix)) {
            throw new UncheckedIOException(new ProtocolException("the answer has a key that wasn't asked for"));
        }
        return wholeKey.substring(prefix.length());
    }

    @Override
    public String toString() {
        return "bucket " + name + " at " + endpoint;
    }
}
