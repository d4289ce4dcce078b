package quire.bucket;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.spi.Bucket;
import quire.spi.Bucket.HiddenPage;
import software.amazon.awssdk.http.SdkHttpMethod;

/** Lists the versions and delete markers under one prefix. Its calls block. */
record S3Versions(S3Endpoint endpoint, BucketAddress address) {
    private static final int FORBIDDEN = 403;

    /** @param isCurrent whether it is the object that a GET of the key gives */
    record Version(String key, String id, boolean isMarker, boolean isCurrent) {}

    /** @param last the key that it has reached, which may have more versions on the next page */
    private record Page(List<Version> versions, String last, XmlElement response) {
        boolean hasMore() {
            return response.isTrue("IsTruncated") && !last.isEmpty();
        }
    }

    HiddenPage hidden(String startingWith, String after) {
        try {
            Page page = page(startingWith, after.isEmpty() ? "" : address.prefix() + after, "");
            Set<String> current = page.versions.stream()
                    .filter(Version::isCurrent)
                    .map(Version::key)
                    .collect(Collectors.toSet());
            // A key's latest version is listed first, so the next page can leave out the rest of the last key's.
            return new HiddenPage(
                    page.versions.stream()
                            .map(Version::key)
                            .filter(key -> !current.contains(key))
                            .distinct()
                            .toList(),
                    page.hasMore() && page.last.compareTo(after) > 0 ? page.last : "");
        } catch (S3Refusal e) {
            if (e.status() == FORBIDDEN || S3Errors.isUnknownCall(e)) {
                return HiddenPage.NONE;
            }
            throw e;
        }
    }

    /**
     * Keys that lie together share a request, and it skips what lies between the others.
     *
     * @param areExpected if not, and the first page has none, it looks no further
     */
    List<Version> of(Collection<String> keys, boolean areExpected) {
        NavigableSet<String> wanted = new TreeSet<>(keys);
        String common = justBefore(wanted.first());
        while (!wanted.last().startsWith(common)) {
            common = justBefore(common);
        }
        List<Version> found = new ArrayList<>();
        Page page = pageFrom(common, wanted.first());
        while (true) {
            page.versions.stream()
                    .filter(version -> wanted.contains(version.key))
                    .forEach(found::add);
            String next = wanted.ceiling(page.last);
            if (next == null || !page.hasMore() || (found.isEmpty() && !areExpected)) {
                return found;
            }
            page = justBefore(next).compareTo(page.last) > 0
                    ? pageFrom(common, next)
                    : page(common, page.response.text("NextKeyMarker"), page.response.text("NextVersionIdMarker"));
        }
    }

    /** A listing can only begin after a key. */
    private static String justBefore(String key) {
        return key.substring(0, key.length() - 1);
    }

    private Page pageFrom(String startingWith, String key) {
        return page(startingWith, justBefore(key).equals(startingWith) ? "" : address.prefix() + justBefore(key), "");
    }

    private Page page(String startingWith, String keyMarker, String versionMarker) {
        var request = endpoint.request(SdkHttpMethod.GET, "")
                .putRawQueryParameter("versions", "")
                .putRawQueryParameter("prefix", address.prefix() + startingWith)
                .putRawQueryParameter("max-keys", Integer.toString(Bucket.MAX_KEYS));
        if (!keyMarker.isEmpty()) {
            request.putRawQueryParameter("key-marker", keyMarker);
        }
        if (!versionMarker.isEmpty()) {
            request.putRawQueryParameter("version-id-marker", versionMarker);
        }
        XmlElement response = endpoint.ask(request, List.of());
        List<Version> versions = Stream.concat(
                        response.children("Version").map(each -> versionOf(each, false)),
                        response.children("DeleteMarker").map(each -> versionOf(each, true)))
                .sorted(Comparator.comparing(Version::key))
                .toList();
        if (!versions.isEmpty()) {
            return new Page(versions, versions.getLast().key, response);
        }
        // A server may give an empty page before the end.
        String next = response.text("NextKeyMarker");
        return new Page(versions, next.isEmpty() ? "" : address.withoutPrefix(next), response);
    }

    private Version versionOf(XmlElement listed, boolean isMarker) {
        return new Version(
                address.withoutPrefix(listed.text("Key")),
                listed.text("VersionId"),
                isMarker,
                !isMarker && listed.isTrue("IsLatest"));
    }
}
