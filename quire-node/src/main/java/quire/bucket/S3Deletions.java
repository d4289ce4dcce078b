package quire.bucket;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.bucket.S3Versions.Version;
import quire.feature.tiering.bucket.Failures;
import quire.spi.Bucket;
import quire.spi.BucketException;
import quire.spi.BucketException.Reason;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * One erasure of some keys, also from a store that keeps versions, or has no DeleteObjects. It blocks, and knows of the bucket only what
 * its own calls tell it.
 *
 * <p>It first deletes the keys as every store and login can. A bucket that has ever had versioning answers that it has added delete
 * markers, and those keys count as refused unless their versions are then listed and deleted.
 */
final class S3Deletions {
    private static final int CALLS_AT_ONCE = 16;

    /** @param versionId empty for the key itself */
    private record Target(String key, String versionId) {
        String action() {
            return (versionId.isEmpty() ? "delete " : "delete a version of ") + key;
        }
    }

    private record Outcome(
            String key, boolean isMarker, @Nullable BucketException refusal) {}

    private final S3Endpoint endpoint;
    private final BucketAddress address;
    private final SequencedMap<String, BucketException> refusals = new LinkedHashMap<>();

    S3Deletions(S3Endpoint endpoint, BucketAddress address) {
        this.endpoint = endpoint;
        this.address = address;
    }

    void erase(List<String> keys) {
        Set<String> marked =
                delete(keys.stream().map(key -> new Target(key, "")).toList());
        List<Version> versions = versionsOf(keys, marked);
        deleteVersions(versions, version -> !version.isMarker());
        // Last, or an object of which a version is refused would come back.
        deleteVersions(versions, Version::isMarker);
        if (!refusals.isEmpty()) {
            BucketException first = refusals.firstEntry().getValue();
            throw new BucketException(first.reason(), Failures.describe(first), List.copyOf(refusals.keySet()));
        }
    }

    /** It asks even if no key is marked, since a store can keep versions without markers. */
    private List<Version> versionsOf(List<String> keys, Set<String> marked) {
        try {
            List<Version> versions = new S3Versions(endpoint, address).of(keys, !marked.isEmpty());
            Set<String> unlisted = new HashSet<>(marked);
            versions.forEach(version -> unlisted.remove(version.key()));
            unlisted.forEach(key -> refusals.putIfAbsent(
                    key,
                    S3Errors.failure(
                            Reason.UNAVAILABLE,
                            address,
                            "erase " + key,
                            "it has versions that the server doesn't list")));
            return versions;
        } catch (S3Refusal e) {
            marked.forEach(key -> refusals.putIfAbsent(key, S3Errors.of(address, "list the versions of " + key, e)));
            return List.of();
        }
    }

    private void deleteVersions(List<Version> versions, Predicate<Version> isWanted) {
        List<Target> targets = versions.stream()
                .filter(isWanted.and(version -> !refusals.containsKey(version.key())))
                .map(version -> new Target(version.key(), version.id()))
                .toList();
        for (List<Target> some :
                targets.stream().gather(Gatherers.windowFixed(Bucket.MAX_KEYS)).toList()) {
            try {
                var _ = delete(some);
            } catch (S3Refusal e) {
                some.forEach(target -> refusals.putIfAbsent(target.key, S3Errors.of(address, target.action(), e)));
            }
        }
    }

    /** Returns the keys for which the server speaks of a delete marker. */
    private Set<String> delete(List<Target> targets) {
        List<Outcome> outcomes;
        try {
            outcomes = deleteTogether(targets);
        } catch (S3Refusal e) {
            if (!S3Errors.isUnknownCall(e)) {
                throw e;
            }
            outcomes = targets.stream()
                    .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, this::deleteAlone))
                    .toList();
        }
        Set<String> marked = new HashSet<>();
        for (Outcome outcome : outcomes) {
            if (outcome.refusal instanceof BucketException refusal && refusal.reason() != Reason.NO_SUCH_OBJECT) {
                refusals.putIfAbsent(outcome.key, refusal);
            } else if (outcome.isMarker) {
                marked.add(outcome.key);
            }
        }
        return marked;
    }

    private List<Outcome> deleteTogether(List<Target> targets) {
        List<ByteBuffer> body = List.of(StandardCharsets.UTF_8.encode(targets.stream()
                .map(target -> "<Object>" + XmlElement.write("Key", address.prefix() + target.key)
                        + (target.versionId.isEmpty() ? "" : XmlElement.write("VersionId", target.versionId))
                        + "</Object>")
                .collect(Collectors.joining(
                        "", "<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">", "</Delete>"))));
        XmlElement response = endpoint.ask(
                endpoint.request(SdkHttpMethod.POST, "")
                        .putRawQueryParameter("delete", "")
                        .putHeader("Content-Type", "application/xml")
                        .putHeader("Content-MD5", CheckedPuts.md5(body)),
                body);
        return Stream.concat(
                        response.children("Deleted")
                                .map(each -> new Outcome(
                                        address.withoutPrefix(each.text("Key")), each.isTrue("DeleteMarker"), null)),
                        response.children("Error").map(error -> {
                            var target = new Target(address.withoutPrefix(error.text("Key")), error.text("VersionId"));
                            return new Outcome(
                                    target.key, false, S3Errors.of(address, target.action(), S3Refusal.of(0, error)));
                        }))
                .toList();
    }

    private Outcome deleteAlone(Target target) {
        var request = endpoint.request(SdkHttpMethod.DELETE, address.prefix() + target.key);
        if (!target.versionId.isEmpty()) {
            request.putRawQueryParameter("versionId", target.versionId);
        }
        try {
            String isMarker = endpoint.send(request, List.of()).headers().get("x-amz-delete-marker");
            return new Outcome(target.key, Boolean.parseBoolean(isMarker), null);
        } catch (S3Refusal e) {
            return new Outcome(target.key, false, S3Errors.of(address, target.action(), e));
        }
    }
}
