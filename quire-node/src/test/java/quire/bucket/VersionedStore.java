package quire.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Answers ListObjectVersions and DeleteObjects for a bucket that keeps versions. */
final class VersionedStore implements HttpHandler {
    private static final Pattern PARAMETER = Pattern.compile("([^&=]+)=([^&]*)");
    private static final Pattern OBJECT = Pattern.compile("<Key>(.*?)</Key>(?:<VersionId>(.*?)</VersionId>)?");

    /** A later one has a lower id. */
    private record Version(String key, int id, boolean isMarker) {}

    final AtomicInteger requests = new AtomicInteger();
    volatile int listingStatus = 200;
    volatile boolean mayDeleteVersions = true;

    private final NavigableSet<Version> versions =
            new TreeSet<>(Comparator.comparing(Version::key).thenComparing(Version::id));
    private final boolean usesMarkers;
    private final int pageSize;
    private int nextId = 1_000_000;

    VersionedStore(boolean usesMarkers, int pageSize) {
        this.usesMarkers = usesMarkers;
        this.pageSize = pageSize;
    }

    synchronized void add(String... keys) {
        for (String key : keys) {
            versions.add(new Version(key, nextId--, false));
        }
    }

    /** One for each version and marker. */
    synchronized List<String> keys() {
        return versions.stream().map(Version::key).toList();
    }

    @Override
    public synchronized void handle(HttpExchange exchange) throws IOException {
        requests.incrementAndGet();
        if (exchange.getRequestMethod().equals("POST")) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            S3BucketTest.reply(
                    exchange,
                    200,
                    OBJECT.matcher(body)
                            .results()
                            .map(this::delete)
                            .collect(Collectors.joining("", "<DeleteResult>", "</DeleteResult>")));
        } else {
            Map<String, String> query = PARAMETER
                    .matcher(exchange.getRequestURI().getQuery())
                    .results()
                    .collect(Collectors.toMap(match -> match.group(1), match -> match.group(2)));
            S3BucketTest.reply(exchange, listingStatus, listingStatus == 200 ? list(query) : "");
        }
    }

    private String delete(MatchResult object) {
        String key = object.group(1);
        if (object.group(2) == null) {
            boolean isMarked = usesMarkers && versions.add(new Version(key, nextId--, true));
            return "<Deleted><Key>%s</Key><DeleteMarker>%s</DeleteMarker></Deleted>".formatted(key, isMarked);
        }
        if (!mayDeleteVersions) {
            return "<Error>%s<Code>AccessDenied</Code></Error>".formatted(object.group());
        }
        versions.remove(new Version(key, Integer.parseInt(object.group(2)), false));
        return "<Deleted>%s</Deleted>".formatted(object.group());
    }

    private String list(Map<String, String> query) {
        var after = new Version(
                query.getOrDefault("key-marker", ""),
                Integer.parseInt(query.getOrDefault("version-id-marker", "" + Integer.MAX_VALUE)),
                false);
        List<Version> page = versions.tailSet(after, false).stream()
                .filter(version -> version.key.startsWith(query.getOrDefault("prefix", "")))
                .limit(pageSize)
                .toList();
        var xml = new StringBuilder(
                "<ListVersionsResult><IsTruncated>%s</IsTruncated>".formatted(page.size() == pageSize));
        if (page.size() == pageSize) {
            xml.append("<NextKeyMarker>%s</NextKeyMarker><NextVersionIdMarker>%d</NextVersionIdMarker>"
                    .formatted(page.getLast().key, page.getLast().id));
        }
        for (Version version : page) {
            boolean isLatest = version.equals(versions.ceiling(new Version(version.key, 0, false)));
            xml.append("<%1$s><Key>%2$s</Key><VersionId>%3$d</VersionId><IsLatest>%4$s</IsLatest></%1$s>"
                    .formatted(version.isMarker ? "DeleteMarker" : "Version", version.key, version.id, isLatest));
        }
        return xml.append("</ListVersionsResult>").toString();
    }
}
