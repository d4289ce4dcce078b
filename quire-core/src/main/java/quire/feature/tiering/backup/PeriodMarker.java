package quire.feature.tiering.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.NodeMarks;
import quire.model.metadata.Restoration;
import quire.spi.NodeContext;

/**
 * Tells a {@link TakeOver} how long it must wait for this node, by a key {@code nodes/CLUSTER/period-MILLIS} under each prefix that the
 * node uses. The longest counts, so a mark that is out of date only makes it wait longer. It belongs to the engine thread.
 */
final class PeriodMarker {
    private static final String NAME = "period-";
    private static final Pattern MARK = Pattern.compile(NAME + "([0-9]{1,15})");

    private final NodeContext node;
    private final BucketService bucket;
    private final BackupRhythm tries;
    private @Nullable Restoration markedFor;

    PeriodMarker(NodeContext node) {
        this.node = node;
        this.bucket = node.service(BucketService.class);
        this.tries = new BackupRhythm(
                BackupTimes.of(bucket.settings()),
                () -> TimeUnit.NANOSECONDS.toMillis(node.elapsedNanos()),
                node.engine());
    }

    /** Empty for a cluster of 0.4.0 or earlier. */
    static CompletableFuture<OptionalLong> longestMillis(NodeMarks marks) {
        return marks.list()
                .thenApply(listed -> listed.names().stream()
                        .map(MARK::matcher)
                        .filter(Matcher::matches)
                        .mapToLong(mark -> Long.parseLong(mark.group(1)))
                        .max());
    }

    void tick() {
        Restoration restoration = node.cluster().restoration();
        if (bucket.mayWrite() && !restoration.equals(markedFor) && tries.isReady()) {
            tries.run(() -> markAll(restoration).thenRunAsync(() -> markedFor = restoration, node.engine()));
        }
    }

    private CompletableFuture<Void> markAll(Restoration restoration) {
        CompletableFuture<Void> done =
                mark(new NodeMarks(bucket.bucket(), node.cluster().clusterId()), true);
        for (Restoration.Source source :
                restoration.ownsSources() ? List.<Restoration.Source>of() : restoration.sources()) {
            done = done.thenCompose(_ ->
                    mark(new NodeMarks(bucket.bucket().under(source.prefix()), source.clusterId()), false));
        }
        return done;
    }

    /** @param isOwnPrefix under a predecessor's, a first mark would pass for that cluster's own */
    private CompletableFuture<Void> mark(NodeMarks marks, boolean isOwnPrefix) {
        long millis = bucket.settings().uploadMillis();
        return longestMillis(marks)
                .thenCompose(longest -> (longest.isEmpty() ? isOwnPrefix : longest.getAsLong() < millis)
                        ? marks.bucket()
                                .put(
                                        marks.folder() + NAME + millis,
                                        List.of(US_ASCII.encode("How often a Quire node uploads.\n")))
                        : completedFuture(null));
    }
}
