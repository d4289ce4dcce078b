package quire.feature.tiering.backup;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.object.Extent;
import quire.model.PieceIds;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;

/** The topics in a stretch of the catalog's backups, by each of their numbers, and how much they were to keep. */
final class SavedTopics {
    /** Either limit is {@code Long.MAX_VALUE} if there is none. */
    record Kept(Topic topic, long millis, long bytes) {
        boolean compacts() {
            return topic.cleanup().compacts();
        }
    }

    private final Map<Long, Kept> earliest = new HashMap<>();
    private final Map<Long, Kept> latest;
    private final Map<Long, Kept> most = new HashMap<>();
    private final long nextNumber;
    private long earliestNextNumber;

    SavedTopics(SavedCatalog newest) {
        addEarlier(newest);
        this.latest = Map.copyOf(earliest);
        this.nextNumber = newest.nextTopicNumber();
    }

    void addEarlier(SavedCatalog saved) {
        earliestNextNumber = saved.nextTopicNumber();
        Tenants tenants = Tenants.of(saved.rows().tenants());
        for (Topic topic : saved.rows().topics()) {
            long millis = tenants.keptMillis(topic);
            long bytes = topic.cleanup().deletes() ? topic.retentionBytes() : -1;
            var kept = new Kept(topic, millis < 0 ? Long.MAX_VALUE : millis, bytes < 0 ? Long.MAX_VALUE : bytes);
            topic.numbers().forEach(number -> {
                earliest.put(number, kept);
                most.merge(
                        number,
                        kept,
                        (later, _) -> new Kept(
                                topic, Math.max(kept.millis, later.millis), Math.max(kept.bytes, later.bytes)));
            });
        }
    }

    /** The backups don't go back far enough. So any topic may have existed before them, and may have been set to keep everything. */
    void assumeTheWorst() {
        earliestNextNumber = 0;
        earliest.replaceAll((_, kept) -> new Kept(kept.topic, Long.MAX_VALUE, Long.MAX_VALUE));
        most.putAll(earliest);
    }

    /** Those of the newest backup. */
    Stream<Topic> all() {
        return latest.values().stream().map(Kept::topic).distinct();
    }

    /** Whether a number was given out between two backups, of which the later doesn't say what became of it. */
    static boolean mayMissATopic(SavedCatalog earlier, SavedCatalog later) {
        long from = earlier.nextTopicNumber();
        long skipped = later.skips().stream()
                .mapToLong(skip -> Math.max(0, skip.to() - Math.max(from, skip.from())))
                .sum();
        long listed = later.rows().topics().stream()
                .flatMapToLong(Topic::numbers)
                .filter(number -> number >= from)
                .count();
        return from + skipped + listed < later.nextTopicNumber()
                && earlier.restoration().sources().equals(later.restoration().sources());
    }

    /** By the earliest backup that has the topic. */
    @Nullable
    Kept atFirst(long number) {
        return earliest.get(number);
    }

    /** The same, with the highest limits that any backup has. One may have been raised just after the earliest, and before the stated time. */
    @Nullable
    Kept atMost(long number) {
        return most.get(number);
    }

    /** Null if the newest backup lacks the topic. */
    @Nullable
    Kept atLast(long number) {
        return latest.get(number);
    }

    /** Whether the piece is of a table or a groups' shard, or is a cleaned copy. Any thread may ask. */
    boolean holdsState(long pieceId) {
        return atLast(Topic.numberOf(pieceId)) instanceof Kept kept
                && (PieceIds.isCopy(pieceId)
                        || kept.compacts()
                        || kept.topic().name().equals(Topic.GROUPS));
    }

    /** By the newest backup's settings, at that time of its journal. Any thread may ask. */
    boolean hasExpired(Extent extent, long nowMillis) {
        long pieceId = extent.piece().pieceId();
        return !holdsState(pieceId)
                && atLast(Topic.numberOf(pieceId)) instanceof Kept kept
                && nowMillis - extent.span().lastMillis() >= kept.millis;
    }

    /** The numbers of those that an earlier backup has, and the newest lacks. */
    Stream<Long> deleted() {
        return earliest.keySet().stream().filter(number -> !latest.containsKey(number));
    }

    /** Whether it existed at any time from the earliest backup to the newest, even if only between two. */
    boolean hasExisted(long number) {
        return earliest.containsKey(number) || (number >= earliestNextNumber && number < nextNumber);
    }

    String nameOf(long number) {
        return atFirst(number) instanceof Kept kept
                ? kept.topic().name()
                : "a short-lived topic with the number " + number;
    }
}
