package quire.feature.usage;

import java.util.Comparator;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Tenants;

/**
 * A tenant, told from all others that have had its name. Every name begins with id 0, so the id alone won't do.
 *
 * @param tenantId the name's {@link quire.model.metadata.TenantId#value} when the use was counted
 */
public record Payer(String tenant, long tenantId) implements Comparable<Payer> {
    /** For what is on no bill. */
    static final Payer NOBODY = new Payer("", 0);

    /** No tenant's name has it. */
    private static final char FORMER = '~';

    private static final Comparator<Payer> ORDER =
            Comparator.comparing(Payer::tenant).thenComparingLong(Payer::tenantId);

    /** Its tenant's name, until that is given to another. From then on the id is added, as in {@code acme~3f9}. */
    public String billName(Tenants tenants) {
        return tenants.isSuperseded(tenant, tenantId) ? tenant + FORMER + Long.toHexString(tenantId) : tenant;
    }

    /** The inverse of {@link #billName}, as far as the name goes. */
    public static String tenantOf(String billName) {
        int end = billName.indexOf(FORMER);
        return end < 0 ? billName : billName.substring(0, end);
    }

    @Override
    public int compareTo(Payer other) {
        return ORDER.compare(this, other);
    }

    void write(ByteWriter out) {
        out.string(tenant).int64(tenantId);
    }

    /** A node has a tenant's name in several journals' ledgers, and keeps one copy. */
    Payer withSharedName() {
        return new Payer(tenant.intern(), tenantId);
    }

    static Payer read(ByteReader in) {
        return new Payer(in.string(), in.int64());
    }
}
