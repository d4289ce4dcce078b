package quire.feature.tiering.write;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import quire.feature.tiering.object.Extent;
import quire.model.metadata.Tenant;
import quire.model.metadata.Topic;

/**
 * Remembers when topics' retention last changed, to tell what has expired under the settings of every kept backup. A node knows nothing
 * of the time before its start. Any thread may call it.
 */
final class RetentionHistory {
    private static final int MAX_CHANGES = 16_384;

    private record Subject(boolean isTenant, String name) {}

    private final LongSupplier elapsedNanos;

    /** The oldest first. */
    private final SequencedMap<Subject, Long> changedNanos = new LinkedHashMap<>();

    private long knownFromNanos;

    RetentionHistory(LongSupplier elapsedNanos) {
        this.elapsedNanos = elapsedNanos;
        this.knownFromNanos = elapsedNanos.getAsLong();
    }

    void onTopicChanged(Topic before, Topic after) {
        if (before.retentionMillis() != after.retentionMillis() || before.cleanup() != after.cleanup()) {
            note(new Subject(false, after.name()));
        }
    }

    void onCapChanged(String tenant) {
        note(new Subject(true, tenant));
    }

    private synchronized void note(Subject subject) {
        changedNanos.putLast(subject, elapsedNanos.getAsLong());
        if (changedNanos.size() > MAX_CHANGES) {
            knownFromNanos = changedNanos.pollFirstEntry().getValue();
        }
    }

    /**
     * Whether its age alone would have removed it by now, whichever of the backups that name it had been restored.
     *
     * @param ledForMillis the journal's clock may have stood still before that, while this node's went on
     */
    boolean hasExpired(Extent extent, RetentionClasses classes, long nowMillis, long ledForMillis) {
        long pieceId = extent.piece().pieceId();
        if (!(classes.catalog().topicOfPartition(pieceId) instanceof Topic topic)
                || topic.cleanup().compacts()
                || nowMillis - extent.span().lastMillis() < classes.keptMillis(pieceId)) {
            return false;
        }
        // Backups are deleted up to an hour late, and a restore may take the catalog from a little before its
        // manifests.
        long namedForMillis = Math.min(
                nowMillis - extent.span().firstMillis(), classes.settings().backupMillis() / 8 * 9);
        return Math.min(ledForMillis, unchangedForMillis(topic))
                >= namedForMillis + 2 * classes.settings().uploadMillis();
    }

    private synchronized long unchangedForMillis(Topic topic) {
        long now = elapsedNanos.getAsLong();
        return TimeUnit.NANOSECONDS.toMillis(Stream.of(
                        new Subject(false, topic.name()),
                        new Subject(true, topic.tenant()),
                        new Subject(true, Tenant.DEFAULTS))
                .mapToLong(subject -> now - changedNanos.getOrDefault(subject, knownFromNanos))
                .min()
                .orElseThrow());
    }
}
