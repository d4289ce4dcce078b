package quire.model.metadata;

import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Coded;

/** A limit on one tenant. All but {@link #CONNECTIONS} and {@link #TRANSACTIONAL_IDS} apply to the whole cluster. */
public enum Quota implements Coded {
    /** A second. */
    BYTES_IN(0, 32L << 20),
    /** A second. */
    BYTES_OUT(1, 64L << 20),
    /** A second. */
    REQUESTS(2, 10_000),
    /** A tenant may have an event loop go through four items for each. So up to here, it can hold one no longer than any tenant can. */
    PARTITIONS(3, 4000),
    /** What they cost a node is bounded by {@link #GROUP_BYTES}, of which so many with an offset each take half. */
    GROUPS(4, 10_000),
    /** On each node, since a client needs one to every node that it uses. */
    CONNECTIONS(5, 1000),
    /** Counting each message once, however many replicas it has. */
    STORED_BYTES(6, 100L << 30),
    /**
     * How long any of its topics may keep a message, whatever the topic's own setting. A cap frees disk space; how much
     * was not measured. It is the one quota that is off by default, since it deletes messages that a tenant has asked
     * to keep. Set it if the service's terms limit retention, or to free a full disk. It has no journal entry.
     */
    RETENTION_MS(7, Long.MAX_VALUE),
    /** Of memory, for the groups' offsets, members and assignments. */
    GROUP_BYTES(8, 32L << 20),
    /** In all the groups together, with those that are still joining. */
    GROUP_MEMBERS(9, 2000),
    /** Those that the node coordinates. */
    TRANSACTIONAL_IDS(10, 10_000);

    public static final long UNLIMITED = Long.MAX_VALUE;

    private final int code;
    private final long builtIn;

    Quota(int code, long builtIn) {
        this.code = code;
        this.builtIn = builtIn;
    }

    @Override
    public int code() {
        return code;
    }

    /** For a tenant that can log in, unless an operator has said otherwise. */
    public long builtIn() {
        return builtIn;
    }

    public boolean isForCluster() {
        return this != CONNECTIONS && this != TRANSACTIONAL_IDS;
    }

    /** As operators write it, such as {@code bytes-in}. */
    public String key() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static Optional<Quota> withKey(String key) {
        return Stream.of(values()).filter(quota -> quota.key().equals(key)).findFirst();
    }

    static void write(Map.Entry<Quota, Long> limit, ByteWriter out) {
        out.constant(limit.getKey()).int64(limit.getValue());
    }

    /** For a command, which must not seem to succeed with a part of it left out. */
    static Map<Quota, Long> read(ByteReader in) {
        return toMap(in.structs(i -> Map.entry(i.constant(values()), i.int64())).stream());
    }

    /** For a row. It leaves out the quotas of newer versions, which this one couldn't enforce. */
    static Map<Quota, Long> readKnown(ByteReader in) {
        return toMap(in
                .structs(
                        i -> Optional.ofNullable(i.constantIfKnown(values())).map(quota -> Map.entry(quota, i.int64())))
                .stream()
                .flatMap(Optional::stream));
    }

    private static Map<Quota, Long> toMap(Stream<Map.Entry<Quota, Long>> limits) {
        return limits.collect(
                Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue, (_, later) -> later));
    }
}
