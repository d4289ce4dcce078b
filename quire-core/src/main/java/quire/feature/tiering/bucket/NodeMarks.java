package quire.feature.tiering.bucket;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.model.WatchedFuture;
import quire.spi.Bucket;
import quire.spi.BucketException;
import quire.spi.BucketSettings;

/**
 * The keys by which one cluster's nodes show each other, and a restored cluster, that they use a prefix. Their names say all.
 *
 * <pre>
 * nodes/CLUSTER/node-ID-FINGERPRINT   this node has this bucket and prefix, and a bucket.key with that fingerprint
 * nodes/CLUSTER/finalised             every node answers probes from now on
 * nodes/CLUSTER/probe-HEIR-MILLIS     a restored cluster asks whether any node still uses the prefix
 * nodes/CLUSTER/probe-HEIR-MILLIS-alive   one does
 * nodes/CLUSTER/period-MILLIS   a node that uses the prefix has this bucket.upload.seconds
 * nodes/CLUSTER/trial-ID   this node is finding out whether its login can erase
 * </pre>
 */
public record NodeMarks(Bucket bucket, long clusterId) {
    private static final Pattern NODE = Pattern.compile("node-([0-9]{1,10})-([0-9a-f]+)");
    private static final Pattern PROBE = Pattern.compile("probe-([0-9a-f]{16})-([0-9]{1,18})");
    private static final String ALIVE = "-alive";
    private static final String FINALISED = "finalised";

    /** @param askedMillis by the bucket's clock */
    public record Probe(String name, String heir, long askedMillis, boolean isAnswered) {}

    public record Listing(List<String> names) {
        /** By node. */
        Map<Integer, String> fingerprints() {
            return matching(NODE)
                    .collect(Collectors.toMap(
                            mark -> (int) Long.parseLong(mark.group(1)), mark -> mark.group(2), (first, _) -> first));
        }

        /** A node's own mark doesn't show that, since it stays if the node goes back to 0.2.0. */
        public boolean canNodesBeAsked() {
            return names.contains(FINALISED);
        }

        List<String> marksOf(int node) {
            return names.stream()
                    .filter(name -> name.startsWith(nameOf(node, "")))
                    .toList();
        }

        public List<Probe> probes() {
            return matching(PROBE)
                    .map(probe -> new Probe(
                            probe.group(),
                            probe.group(1),
                            Long.parseLong(probe.group(2)),
                            names.contains(probe.group() + ALIVE)))
                    .toList();
        }

        private Stream<Matcher> matching(Pattern pattern) {
            return names.stream().map(pattern::matcher).filter(Matcher::matches);
        }
    }

    /** How often each node looks: half a minute, by default. */
    public static long checkMillis(BucketSettings settings) {
        return checkMillis(settings.uploadMillis());
    }

    public static long checkMillis(long uploadMillis) {
        return Math.clamp(uploadMillis, 1000, 30_000);
    }

    public String folder() {
        return "nodes/" + PrefixOwner.nameOf(clusterId) + "/";
    }

    static String nameOf(int node, String fingerprint) {
        return "node-" + node + "-" + fingerprint;
    }

    /** It tells no more of the secret than a backup that is sealed with it does. */
    String fingerprintOf(byte[] secret) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(US_ASCII.encode(folder()));
            return HexFormat.of().formatHex(digest.digest(secret), 0, Long.BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }

    public CompletableFuture<Listing> list() {
        return PrefixOwner.marks(bucket, folder()).thenApply(Listing::new);
    }

    CompletableFuture<Void> put(String name) {
        return bucket.put(folder() + name, List.of(US_ASCII.encode("A mark of a Quire node.\n")));
    }

    CompletableFuture<Void> noteFinalised() {
        return put(FINALISED);
    }

    /** The same, unless the mark is there. It fails unless the bucket then lists it. */
    public CompletableFuture<Void> ensureFinalised() {
        return list().thenCompose(listed -> listed.canNodesBeAsked()
                        ? WatchedFuture.completedFuture(listed)
                        : noteFinalised().thenCompose(_ -> list()))
                .thenAccept(listed -> {
                    if (!listed.canNodesBeAsked()) {
                        throw new BucketException(
                                BucketException.Reason.UNAVAILABLE,
                                "the bucket doesn't list " + folder() + FINALISED + " yet");
                    }
                });
    }

    List<String> keysOf(List<String> names) {
        return names.stream().map(folder()::concat).toList();
    }

    public CompletableFuture<Void> ask(long heirId, long nowMillis) {
        return put("probe-" + PrefixOwner.nameOf(heirId) + "-" + nowMillis);
    }

    CompletableFuture<Void> answerAllBut(long ownClusterId, Listing listing) {
        return WatchedFuture.allOf(listing.probes().stream()
                .filter(probe -> !probe.isAnswered && !probe.heir.equals(PrefixOwner.nameOf(ownClusterId)))
                .map(probe -> put(probe.name + ALIVE))
                .toArray(CompletableFuture<?>[]::new));
    }

    public CompletableFuture<Void> withdraw(Probe probe) {
        return bucket.delete(keysOf(List.of(probe.name, probe.name + ALIVE)));
    }
}
