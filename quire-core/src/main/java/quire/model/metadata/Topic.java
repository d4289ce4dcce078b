package quire.model.metadata;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import quire.model.PieceIds;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;
import quire.model.entry.BatchBytes;

/** A topic in the catalog. Immutable, and small, since there are tens of thousands. */
public final class Topic {
    public static final String RETENTION_MS = "retention.ms";
    public static final String RETENTION_BYTES = "retention.bytes";
    public static final String MAX_MESSAGE_BYTES = "max.message.bytes";

    /** If "true", balancing may change its partitions' leaders whatever its {@link #writers} are. */
    public static final String LEADER_MOVES = "leader.moves.enable";

    public static final long DEFAULT_RETENTION_MILLIS = Duration.ofDays(7).toMillis();
    public static final long UNLIMITED = -1;
    public static final String DEFAULT_TENANT = "default";
    /** Holds consumer groups' state. It is a tenant of its own, so that commits never queue behind a tenant's writes. */
    public static final String GROUPS = "__consumer_offsets";

    /** The topic with the older hours of bills. No tenant can have its prefix. */
    public static final String USAGE = Tenant.OPERATOR + ".usage";

    /** So that a topic's row fits easily in one controller commit. */
    public static final int MAX_PARTITIONS = 200_000;

    private static final int INDEX_MASK = (1 << PieceIds.INDEX_BITS) - 1;

    private static final long[] NO_ADDITIONS = {};

    private final String name;
    private final String tenant;
    private final long number;
    private final long salt;
    private final UUID id;
    private final long firstNewProducerId;
    private final int[] journals;

    /** For each growth, its number in the high bits and the index of its first partition in the low. */
    private final long[] additions;

    private final Map<String, String> settings;
    private final TopicWriters writers;
    private final int highestBatchLimit;
    private final long retentionMillis;
    private final long retentionBytes;
    private final CleanupPolicy cleanup;

    /**
     * @param number rises from topic to topic and is never reused, so neither are partition ids
     * @param salt the random half of the topic's Kafka id. Unless it is negative, the other half is the number, as in topics
     *     from controller format 3 or earlier.
     * @param firstNewProducerId see {@link #firstNewProducerId()}
     * @param journals each partition's journal
     * @param settings only those that were set explicitly
     */
    public Topic(
            String name,
            long number,
            long salt,
            long firstNewProducerId,
            int[] journals,
            Map<String, String> settings) {
        this(name, number, salt, firstNewProducerId, journals, NO_ADDITIONS, settings, TopicWriters.NONE, 0);
    }

    private Topic(
            String name,
            long number,
            long salt,
            long firstNewProducerId,
            int[] journals,
            long[] additions,
            Map<String, String> settings,
            TopicWriters writers,
            int highestEarlierBatchLimit) {
        this.name = name;
        this.tenant = name.equals(GROUPS) ? GROUPS : tenantOf(name).intern();
        this.number = number;
        this.salt = salt;
        this.id = new UUID(salt, salt < 0 ? HashCommon.murmurHash3(salt + name.hashCode()) : number);
        this.firstNewProducerId = firstNewProducerId;
        this.journals = journals;
        this.additions = additions.length == 0 ? NO_ADDITIONS : additions;
        this.settings = Map.copyOf(settings);
        this.writers = writers;
        this.highestBatchLimit =
                (int) Math.max(highestEarlierBatchLimit, numericSetting(settings, MAX_MESSAGE_BYTES, 0));
        this.retentionMillis = numericSetting(settings, RETENTION_MS, DEFAULT_RETENTION_MILLIS);
        this.retentionBytes = numericSetting(settings, RETENTION_BYTES, UNLIMITED);
        this.cleanup = SharedSettings.of(CleanupPolicy.of(settings));
    }

    /** The tenant that owns a topic or group of this name. */
    public static String tenantOf(String name) {
        int dot = name.indexOf('.');
        return dot < 0 ? DEFAULT_TENANT : name.substring(0, dot);
    }

    /** One of the numbers of the topic to which a partition, or a piece or archive of one, belongs. */
    public static long numberOf(long partitionId) {
        return PieceIds.ownerOf(partitionId) >>> PieceIds.NUMBER_SHIFT;
    }

    private static int firstIndexOf(long addition) {
        return (int) (addition & ((1 << PieceIds.NUMBER_SHIFT) - 1));
    }

    public String name() {
        return name;
    }

    public String tenant() {
        return tenant;
    }

    public long number() {
        return number;
    }

    public UUID id() {
        return id;
    }

    /**
     * Producers with lower ids may come with sequence numbers that they reached on an earlier topic of this name. It is
     * 0 unless one was deleted not long before.
     */
    public long firstNewProducerId() {
        return firstNewProducerId;
    }

    public int partitionCount() {
        return journals.length;
    }

    public long partitionId(int index) {
        int low = 0;
        int high = additions.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (firstIndexOf(additions[middle]) <= index) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        long addition = addition(low - 1);
        long own = numberOf(addition) + spanOf(index) - spanOf(firstIndexOf(addition));
        return own << PieceIds.NUMBER_SHIFT | index & INDEX_MASK;
    }

    /** The index of a partition, from its id or that of any of its pieces; -1 if it isn't this topic's. */
    public int indexOf(long pieceId) {
        long own = numberOf(pieceId);
        int after = -Arrays.binarySearch(additions, ((own + 1) << PieceIds.NUMBER_SHIFT) - 1) - 1;
        long addition = addition(after - 1);
        long span = spanOf(firstIndexOf(addition)) + own - numberOf(addition);
        long index = span << PieceIds.INDEX_BITS | pieceId & INDEX_MASK;
        boolean exists =
                index >= 0 && index < partitionCount() && partitionId((int) index) == PieceIds.partitionOf(pieceId);
        return exists ? (int) index : -1;
    }

    /** How many partitions it was created with. */
    public int firstPartitionCount() {
        return additions.length == 0 ? partitionCount() : firstIndexOf(additions[0]);
    }

    /** The topic's creation counts as the growth before the first. */
    private long addition(int growth) {
        return growth < 0 ? number << PieceIds.NUMBER_SHIFT : additions[growth];
    }

    /** An id has room for only the low bits of an index, so each span of indexes takes the next number. */
    private static int spanOf(int index) {
        return index >>> PieceIds.INDEX_BITS;
    }

    /** Those besides its own that its partitions' ids have. */
    LongStream addedNumbers() {
        if (additions.length == 0 && partitionCount() <= INDEX_MASK) {
            return LongStream.empty();
        }
        IntStream firstOfSpans = IntStream.rangeClosed(1, spanOf(Math.max(0, partitionCount() - 1)))
                .map(span -> span << PieceIds.INDEX_BITS);
        return LongStream.concat(Arrays.stream(additions), firstOfSpans.mapToLong(this::partitionId))
                .map(Topic::numberOf);
    }

    /** All that its partitions' ids have. */
    public LongStream numbers() {
        return LongStream.concat(LongStream.of(number), addedNumbers());
    }

    /** The highest number that it has taken. */
    public long lastNumber() {
        return addedNumbers().max().orElse(number);
    }

    /**
     * Gives the partitions from an index on a number of their own. Had they the topic's, a growth that the controllers have
     * lost and a later one would give the same ids.
     */
    public Topic numberedFrom(int index, long addedNumber) {
        long[] more = Arrays.copyOf(additions, additions.length + 1);
        more[additions.length] = addedNumber << PieceIds.NUMBER_SHIFT | index;
        return new Topic(name, number, salt, firstNewProducerId, journals, more, settings, writers, highestBatchLimit);
    }

    /** Where the partition was born. Its {@link Route} says where it is now. */
    public int birthJournal(int index) {
        return journals[index];
    }

    public Map<String, String> settings() {
        return settings;
    }

    /** As the topic asks; {@link Tenants#retentionMillis} may cap it. Negative means for ever. */
    public long retentionMillis() {
        return retentionMillis;
    }

    /** For each partition. Negative means unlimited. */
    public long retentionBytes() {
        return retentionBytes;
    }

    /** Says whether those two limits apply at all. */
    public CleanupPolicy cleanup() {
        return cleanup;
    }

    public int batchLimit() {
        return (int) numericSetting(settings, MAX_MESSAGE_BYTES, BatchBytes.USUAL_MAX_BYTES);
    }

    /** The highest limit that it has ever had. A read returns a whole batch however little it asks for, so it needs room for this. */
    public int largestBatchBytes() {
        return Math.clamp(highestBatchLimit, BatchBytes.USUAL_MAX_BYTES, BatchBytes.MAX_BYTES);
    }

    /** How many batches of the usual limit its largest is worth, from 1 to 8. */
    public int batchWeight() {
        return Math.ceilDiv(largestBatchBytes(), BatchBytes.USUAL_MAX_BYTES);
    }

    public Topic withJournals(int[] newJournals) {
        return new Topic(
                name, number, salt, firstNewProducerId, newJournals, additions, settings, writers, highestBatchLimit);
    }

    public Topic withSettings(Map<String, String> newSettings) {
        return new Topic(
                name, number, salt, firstNewProducerId, journals, additions, newSettings, writers, highestBatchLimit);
    }

    /** Its settings stay, and so does the limit for its producers. */
    public Topic withRoomForAnyBatch() {
        return new Topic(
                name, number, salt, firstNewProducerId, journals, additions, settings, writers, BatchBytes.MAX_BYTES);
    }

    public TopicWriters writers() {
        return writers;
    }

    /** Whether balancing must leave each of its partitions with the node that leads it. */
    public boolean keepsLeaders() {
        return (writers == TopicWriters.FRAGILE || writers == TopicWriters.UNKNOWN)
                && !Boolean.parseBoolean(settings.get(LEADER_MOVES));
    }

    public Topic withWriters(TopicWriters seen) {
        return new Topic(
                name, number, salt, firstNewProducerId, journals, additions, settings, seen, highestBatchLimit);
    }

    public void write(ByteWriter out) {
        out.string(name).int64(number).int64(salt).int64(firstNewProducerId).int32(journals.length);
        for (int journal : journals) {
            out.int32(journal);
        }
        out.int32(additions.length);
        for (long first : additions) {
            out.int64(first);
        }
        out.strings(settings).constant(writers).int32(highestBatchLimit);
    }

    public static Topic read(ByteReader in) {
        String name = in.string();
        long number = in.int64();
        long salt = in.int64();
        long firstNewProducerId = in.int64();
        int[] journals = new int[in.count(Integer.BYTES)];
        Arrays.setAll(journals, _ -> in.int32());
        long[] additions = new long[in.count(Long.BYTES)];
        Arrays.setAll(additions, _ -> in.int64());
        return new Topic(
                name,
                number,
                salt,
                firstNewProducerId,
                journals,
                additions,
                SharedSettings.of(in.strings()),
                in.constant(TopicWriters.values()),
                in.int32());
    }

    static long numericSetting(Map<String, String> settings, String key, long fallback) {
        String value = settings.get(key);
        try {
            return value == null ? fallback : Long.parseLong(value);
        } catch (NumberFormatException e) {
            throw new MalformedException(key + " must be a whole number, not '" + value + "'");
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
