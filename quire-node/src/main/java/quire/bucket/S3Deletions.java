package quire.bucket;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.Failures;
import quire.spi.BucketException;
import quire.spi.BucketException.Reason;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Erases objects, also from a store that has no DeleteObjects, or that keeps versions. Its calls block, and any thread may make them. */
final class S3Deletions {
    private static final int CALLS_AT_ONCE = 16;
    private static final Set<Integer> STATUSES_OF_AN_UNKNOWN_CALL = Set.of(400, 404, 405, 501);

    private record Refusal(String key, BucketException why) {}

    private final S3Client client;
    private volatile boolean keepsVersions;

    S3Deletions(S3Client client) {
        this.client = client;
    }

    /** Given what the answer to a PUT says. */
    void noteVersion(@Nullable String versionId) {
        if (versionId != null && !versionId.equals("null")) {
            keepsVersions = true;
        }
    }

    void delete(BucketAddress address, List<String> keys) {
        List<Refusal> refusals = new ArrayList<>(deleteCurrent(address, keys));
        if (keepsVersions) {
            refusals.addAll(forEach(address, keys, key -> deleteVersions(address, key)));
        }
        refusals.removeIf(refusal -> refusal.why.reason() == Reason.NO_SUCH_OBJECT);
        if (!refusals.isEmpty()) {
            BucketException first = refusals.getFirst().why;
            throw new BucketException(
                    first.reason(),
                    Failures.describe(first),
                    refusals.stream().map(Refusal::key).distinct().toList());
        }
    }

    private List<Refusal> deleteCurrent(BucketAddress address, List<String> keys) {
        List<ObjectIdentifier> objects = keys.stream()
                .map(key ->
                        ObjectIdentifier.builder().key(address.prefix() + key).build())
                .toList();
        try {
            return client
                    .deleteObjects(request -> request.bucket(address.name())
                            .delete(all -> all.objects(objects).quiet(true)))
                    .errors()
                    .stream()
                    .map(error -> new Refusal(
                            error.key().substring(address.prefix().length()),
                            S3Errors.of(address, "delete " + error.key(), 0, error.code(), error.message())))
                    .toList();
        } catch (S3Exception e) {
            if (!STATUSES_OF_AN_UNKNOWN_CALL.contains(e.statusCode())) {
                throw e;
            }
            return forEach(
                    address,
                    keys,
                    key -> client.deleteObject(
                            request -> request.bucket(address.name()).key(key)));
        }
    }

    /** In a bucket with versioning, a deletion has only added a marker. */
    private void deleteVersions(BucketAddress address, String key) {
        var listed = client.listObjectVersions(
                request -> request.bucket(address.name()).prefix(key));
        Stream.concat(
                        listed.versions().stream()
                                .filter(version -> version.key().equals(key))
                                .map(ObjectVersion::versionId),
                        listed.deleteMarkers().stream()
                                .filter(marker -> marker.key().equals(key))
                                .map(DeleteMarkerEntry::versionId))
                .forEachOrdered(id -> client.deleteObject(
                        request -> request.bucket(address.name()).key(key).versionId(id)));
    }

    /** The call is given each key with its prefix. */
    private static List<Refusal> forEach(BucketAddress address, List<String> keys, Consumer<String> call) {
        return keys.stream()
                .gather(Gatherers.<String, Optional<Refusal>>mapConcurrent(CALLS_AT_ONCE, key -> {
                    try {
                        call.accept(address.prefix() + key);
                        return Optional.empty();
                    } catch (S3Exception e) {
                        return Optional.of(new Refusal(key, S3Errors.of(address, "delete " + key, e)));
                    }
                }))
                .flatMap(Optional::stream)
                .toList();
    }
}
