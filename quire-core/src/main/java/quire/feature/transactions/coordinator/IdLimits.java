package quire.feature.transactions.coordinator;

import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quire.feature.transactions.state.TransactionRow;
import quire.feature.transactions.state.TransactionTable;
import quire.feature.transactions.state.TransactionTable.IdOwner;
import quire.model.metadata.Quota;
import quire.model.metadata.TenantId;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;

/** Bounds what one journal's table holds, and picks the ids that it forgets. */
final class IdLimits {
    static final int MAX_PARTITIONS = 10_000;

    /** A journal's state travels in one message. Transactions may use twice this, so that ids which exist can go on. */
    private static final long JOURNAL_BYTES = 8 << 20;

    private static final long TENANT_BYTES = JOURNAL_BYTES / 4;

    /** A tenant with less than this goes on for a while after others have filled the heap's share. */
    private static final long SMALL_TENANT_BYTES = 16 << 10;

    private static final long KEPT_MILLIS = Duration.ofDays(7).toMillis();

    /** Some applications take a new id for every transaction, and would otherwise fill any quota. */
    private static final long KEPT_MILLIS_WHEN_CROWDED = Duration.ofHours(1).toMillis();

    private final Tenants tenants;
    private final Supplier<TransactionTable> table;
    private final Supplier<Stream<TransactionTable>> ledTables;
    private final DoubleSupplier heapFullness;

    /**
     * @param ledTables those of all the journals that this node leads
     * @param heapFullness see {@link quire.spi.HeapRoom}
     */
    IdLimits(
            Tenants tenants,
            Supplier<TransactionTable> table,
            Supplier<Stream<TransactionTable>> ledTables,
            DoubleSupplier heapFullness) {
        this.heapFullness = heapFullness;
        this.tenants = tenants;
        this.table = table;
        this.ledTables = ledTables;
    }

    boolean hasRoomForId(String tenant) {
        return fullness(tenant) < 1 && table.get().weight() < JOURNAL_BYTES && hasHeapFor(tenant, 1);
    }

    boolean hasRoomForPartitions(TransactionRow row, int more) {
        return row.enlisted().size() + more <= MAX_PARTITIONS
                && fullnessInBytes(Topic.tenantOf(row.transactionalId())) < 2
                && table.get().weight() < 2 * JOURNAL_BYTES
                && hasHeapFor(Topic.tenantOf(row.transactionalId()), 1.5);
    }

    private boolean hasHeapFor(String tenant, double shares) {
        return heapFullness.getAsDouble() < shares * (weightOf(tenant) < SMALL_TENANT_BYTES ? 4.0 / 3 : 1);
    }

    private long weightOf(String tenant) {
        return ownersNamed(tenant).mapToLong(table.get()::weightOf).sum();
    }

    /** 1 or more if the tenant has reached a limit. */
    private double fullness(String tenant) {
        long limit = tenants.limit(tenant, Quota.TRANSACTIONAL_IDS);
        long ids = limit == Quota.UNLIMITED
                ? 0
                : ledTables
                        .get()
                        .flatMapToLong(led -> ownersNamed(tenant)
                                .mapToLong(owner -> led.rowsOf(owner).size()))
                        .sum();
        return Math.max(ids >= limit ? 1 : (double) ids / limit, fullnessInBytes(tenant));
    }

    private double fullnessInBytes(String tenant) {
        double share = tenants.limit(tenant, Quota.TRANSACTIONAL_IDS) == Quota.UNLIMITED ? JOURNAL_BYTES : TENANT_BYTES;
        return weightOf(tenant) / share;
    }

    Stream<IdOwner> ownersNamed(String tenant) {
        TenantId id = tenants.idOf(tenant);
        return Stream.of(new IdOwner(tenant, id.value()), new IdOwner(tenant, id.adopted()))
                .distinct();
    }

    boolean isDeleted(IdOwner owner) {
        return !tenants.idOf(owner.tenant()).owns(owner.stamp());
    }

    /** It visits each tenant that has ids here, but only those of its rows that are old enough. */
    Stream<TransactionRow> expiredAt(long nowMillis) {
        return table.get().owners().flatMap(owner -> expiredAt(nowMillis, owner));
    }

    private Stream<TransactionRow> expiredAt(long nowMillis, IdOwner owner) {
        long keptMillis =
                isDeleted(owner) ? 0 : fullness(owner.tenant()) > 0.5 ? KEPT_MILLIS_WHEN_CROWDED : KEPT_MILLIS;
        return table.get().rowsOf(owner).stream()
                .takeWhile(row -> row.changedMillis() + keptMillis <= nowMillis)
                .filter(TransactionRow::isIdle);
    }
}
