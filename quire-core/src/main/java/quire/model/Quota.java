package quire.model;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A limit on one tenant. Some apply on each node separately, and others to the whole cluster. Stored by ordinal. */
public enum Quota {
    /** A second. */
    BYTES_IN(32L << 20),
    /** A second. */
    BYTES_OUT(64L << 20),
    /** A second. */
    REQUESTS(10_000),
    PARTITIONS(1000),
    GROUPS(100),
    CONNECTIONS(1000),
    /** Counting each message once, however many replicas it has. */
    STORED_BYTES(100L << 30),
    /** How long any of its topics may keep a message, whatever the topic's own setting. */
    RETENTION_MS(Long.MAX_VALUE),
    /** Of memory, for the groups' offsets, members and assignments. */
    GROUP_BYTES(32L << 20),
    /** In all the groups together, with those that are still joining. */
    GROUP_MEMBERS(2000);

    public static final long UNLIMITED = Long.MAX_VALUE;

    private final long builtIn;

    Quota(long builtIn) {
        this.builtIn = builtIn;
    }

    /** For a tenant that can log in, unless an operator has said otherwise. */
    public long builtIn() {
        return builtIn;
    }

    public boolean isForCluster() {
        return this == PARTITIONS || this == STORED_BYTES || this == RETENTION_MS;
    }

    /** As operators write it, such as {@code bytes-in}. */
    public String key() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static Optional<Quota> withKey(String key) {
        return Stream.of(values()).filter(quota -> quota.key().equals(key)).findFirst();
    }

    static void write(Map<Quota, Long> limits, ByteWriter out) {
        out.list(
                new TreeMap<>(limits).entrySet(),
                (limit, o) -> o.constant(limit.getKey()).int64(limit.getValue()));
    }

    static Map<Quota, Long> read(ByteReader in) {
        Map<Quota, Long> limits = new EnumMap<>(Quota.class);
        for (int i = in.count(); i > 0; i--) {
            limits.put(in.constant(values()), in.int64());
        }
        return Map.copyOf(limits);
    }
}
