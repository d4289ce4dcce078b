package quire.feature.retention;

import static quire.feature.retention.TrimMessage.TrimQuery.NO_LIMIT;

import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/** How much of a whole partition is kept. Either may be {@code NO_LIMIT}. */
record RetentionLimits(long ageMillis, long bytes) {
    static final RetentionLimits NONE = new RetentionLimits(NO_LIMIT, NO_LIMIT);

    static RetentionLimits of(Topic topic, Catalog catalog) {
        boolean deletes = topic.cleanup().deletes();
        long age = catalog.tenants().keptMillis(topic);
        return new RetentionLimits(
                ageOrNoLimit(age), !deletes || topic.retentionBytes() < 0 ? NO_LIMIT : topic.retentionBytes());
    }

    /** The operator's alone, without the topic's own. */
    static RetentionLimits capOf(Topic topic, Catalog catalog) {
        return new RetentionLimits(ageOrNoLimit(catalog.tenants().retentionCapMillis(topic)), NO_LIMIT);
    }

    private static long ageOrNoLimit(long millis) {
        return millis < 0 || millis > NO_LIMIT / 4 ? NO_LIMIT : millis;
    }

    boolean keepsMoreThan(RetentionLimits other) {
        return ageMillis > other.ageMillis || bytes > other.bytes;
    }

    long oldestKeptMillis(long nowMillis) {
        return ageMillis == NO_LIMIT ? Long.MIN_VALUE : nowMillis - ageMillis;
    }

    /** What is left of them for an earlier piece, when the later ones retain so much. */
    RetentionLimits before(long laterBytes) {
        return bytes == NO_LIMIT ? this : new RetentionLimits(ageMillis, bytes - laterBytes);
    }
}
