package quire.bucket;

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

    String withoutPrefix(String wholeKey) {
        return wholeKey.substring(prefix.length());
    }

    @Override
    public String toString() {
        return "bucket " + name + " at " + endpoint;
    }
}
