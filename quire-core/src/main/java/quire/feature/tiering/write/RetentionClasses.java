package quire.feature.tiering.write;

import java.util.Arrays;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;
import quire.spi.BucketSettings;

/** Says which pieces are tiered, and sorts them by how long they are kept, so that most objects die whole. Any thread may ask. */
record RetentionClasses(Catalog catalog, BucketSettings settings) {
    static final int COUNT = 9;

    /** It stays on the disks. */
    static final int UNTIERED = COUNT;

    /** This node has yet to hear of its topic. */
    static final int UNKNOWN = COUNT + 1;

    /** Of five minutes each, these are 3 hours, 36 hours, 8 days and 45 days. Another period of uploads adds bounds of its own. */
    private static final long[] LONGEST_PERIODS = {36, 432, 2304, 12_960};

    private static final long USUAL_PERIOD_MILLIS = 5 * 60_000;

    int of(long pieceId) {
        if (!(catalog.topicOfPartition(pieceId) instanceof Topic topic)) {
            return Topic.numberOf(pieceId) < catalog.nextTopicNumber() ? UNTIERED : UNKNOWN;
        }
        long keptMillis = keptMillis(pieceId);
        return topic.name().equals(Topic.GROUPS)
                        || topic.cleanup().compacts()
                        || keptMillis <= settings.longestUntieredMillis()
                ? UNTIERED
                : ofRetention(keptMillis);
    }

    /** Whether they must go from the bucket however few they are: its topic is deleted, or compaction has removed their keys. */
    boolean erasesDeadBatches(long pieceId) {
        return !(catalog.topicOfPartition(pieceId) instanceof Topic topic)
                || topic.cleanup().compacts();
    }

    int ofRetention(long keptMillis) {
        return boundsBelow(keptMillis, USUAL_PERIOD_MILLIS)
                + boundsBelow(keptMillis, Timetable.of(settings).uploadMillis());
    }

    private static int boundsBelow(long keptMillis, long periodMillis) {
        int found = Arrays.binarySearch(LONGEST_PERIODS, Math.ceilDiv(keptMillis, periodMillis));
        return found < 0 ? -1 - found : found;
    }

    long keptMillis(long pieceId) {
        long millis = catalog.topicOfPartition(pieceId) instanceof Topic topic
                ? catalog.tenants().keptMillis(topic)
                : 0;
        return millis < 0 ? Long.MAX_VALUE : millis;
    }
}
