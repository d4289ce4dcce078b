package quire.http.metrics;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.status.TierStatus;

/** A node without a bucket has only the series that alerts ask for. Sizes and ages are those of the journals that it leads. */
final class BucketMetrics {
    private BucketMetrics() {}

    static void write(@Nullable TierStatus status, Scrape out) {
        out.flag(
                "quire.bucket.behind",
                status != null && status.isBehind(),
                "1 while uploads take over twice as long as they may.");
        out.gauge(
                "quire.bucket.warnings",
                status == null ? 0 : status.warnings().size(),
                "What `quire tier status` warns of on this node.");
        out.gauge(
                "quire.bucket.disk.left.seconds",
                status != null && status.diskSecondsLeft() instanceof Long seconds ? seconds : Double.POSITIVE_INFINITY,
                "How long the disk would take writes if the bucket took no more.");
        if (status == null) {
            return;
        }
        out.flag(
                "quire.bucket.failing",
                !status.trouble().isEmpty(),
                "1 while this node's requests to the bucket fail.");
        out.gauge(
                "quire.bucket.waiting.bytes", status.waitingBytes(), "Committed, and not yet uploaded and read back.");
        out.gauge(
                "quire.bucket.waiting.seconds",
                status.waitedMillis() / 1e3,
                "The age of the oldest message that awaits its upload or read-back.");
        out.gauge("quire.bucket.stored.bytes", status.storedBytes(), "Messages in the bucket, retained or not.");
        out.gauge("quire.bucket.retained.bytes", status.liveBytes(), "Messages in the bucket that are still retained.");
        out.gauge("quire.bucket.evicted.bytes", status.evictedBytes(), "Retained messages that only the bucket has.");
        out.gauge("quire.bucket.retired.objects", status.retiredObjects(), "Waiting to be deleted.");
        out.gauge(
                "quire.bucket.backup.lag.seconds",
                status.backupLagMillis() / 1e3,
                "The age of the oldest change that no backup has.");

        status.requests().forEach((request, counts) -> {
            String kind = request.name().toLowerCase(Locale.ROOT);
            out.counter(
                    "quire.bucket.requests",
                    counts.requests(),
                    "Requests to the bucket, including retries.",
                    "request",
                    kind);
            out.counter("quire.bucket.failures", counts.failures(), "Tries that failed.", "request", kind);
            out.counter("quire.bucket.bytes", counts.bytes(), "Sent or received.", "request", kind);
        });
        out.counter("quire.bucket.damaged.reads", status.damagedReads(), "Answers that failed their checksums.");
        out.counter(
                "quire.bucket.failed.reads",
                status.failedReads(),
                "Reads and searches that the bucket couldn't serve.");
        out.gauge("quire.bucket.read.memory.bytes", status.readMemoryBytes(), "Cached, or read ahead for consumers.");
    }
}
