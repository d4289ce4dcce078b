package quire.feature.quotas;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Quota;

/** What a tenant's groups hold, as its quotas count it. */
public record Held(long groups, long members, long bytes) {
    public static final Held NOTHING = new Held(0, 0, 0);

    static final List<Quota> QUOTAS = List.of(Quota.GROUPS, Quota.GROUP_MEMBERS, Quota.GROUP_BYTES);

    public long of(Quota quota) {
        return switch (quota) {
            case GROUPS -> groups;
            case GROUP_MEMBERS -> members;
            case GROUP_BYTES -> bytes;
            default -> throw new IllegalArgumentException(quota.key() + " is no quota on groups");
        };
    }

    Held plus(Held more) {
        return new Held(groups + more.groups, members + more.members, bytes + more.bytes);
    }

    /** The larger in each respect. */
    Held max(Held other) {
        return plus(other.beyond(this));
    }

    /** By how much it exceeds another in each respect, if at all. */
    Held beyond(Held other) {
        return new Held(
                Math.max(0, groups - other.groups),
                Math.max(0, members - other.members),
                Math.max(0, bytes - other.bytes));
    }

    void write(ByteWriter out) {
        out.int64(groups).int64(members).int64(bytes);
    }

    static Held read(ByteReader in) {
        return new Held(in.int64(), in.int64(), in.int64());
    }
}
