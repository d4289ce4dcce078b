package quire.feature.transactions.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.state.CoordinatorEntry;
import quire.feature.transactions.state.TransactionRow;
import quire.feature.transactions.state.TransactionTable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.Topic;
import quire.spi.JournalStateMachine.Scope;

class IdLimitsTest {
    private static final long HOUR = Duration.ofHours(1).toMillis();

    private final LoneCoordinator coordinator = new LoneCoordinator();
    private final ClusterState cluster = new ClusterState();
    private double heapFullness;
    private final IdLimits limits = new IdLimits(
            cluster.catalog().tenants(),
            () -> coordinator.table,
            () -> Stream.of(coordinator.table),
            () -> heapFullness);

    @Test
    void fullHeapsRefuseLargeTenantsFirstAndNewIdsBeforeTransactions() {
        IntStream.range(0, 200).forEach(number -> coordinator.start("acme." + number));
        TransactionRow row = coordinator.row("acme.0");

        heapFullness = 1;
        assertThat(limits.hasRoomForId("acme")).isFalse();
        assertThat(limits.hasRoomForId("globex")).isTrue();
        heapFullness = 1.4;
        assertThat(limits.hasRoomForId("globex")).isFalse();
        assertThat(limits.hasRoomForPartitions(row, 1)).isTrue();
        heapFullness = 1.5;
        assertThat(limits.hasRoomForPartitions(row, 1)).isFalse();
    }

    @Test
    void anIdExpiresAfterSevenIdleDaysUnlessAPartitionHasYetToHearOfItsDecision() {
        coordinator.start("acme.idle");
        ProducerSession unsettled = coordinator.start("acme.unsettled");
        coordinator.write(unsettled, 1L);
        coordinator.end(unsettled, true, true);

        assertThat(expiredAt(168 * HOUR - 1)).isEmpty();
        assertThat(expiredAt(168 * HOUR)).containsExactly("acme.idle");
    }

    @Test
    void anIdThatIsUsedWhileItsExpiryIsOnItsWayStays() {
        ProducerSession producer = coordinator.start("acme.a");
        var expiry = new CoordinatorEntry.ForgetId(
                "acme.a", coordinator.row("acme.a").revision());

        coordinator.write(producer, 1L);
        coordinator.apply(expiry);

        assertThat(coordinator.end(producer, true, true)).isEqualTo(Ruling.GRANTED);
    }

    @Test
    void onlyATenantNearItsQuotaLosesIdsAfterAnHour() {
        change(new Change.PutTenant(new Tenant("acme", List.of(), Map.of(Quota.TRANSACTIONAL_IDS, 2L))));
        List.of("acme.a", "acme.b", "globex.a").forEach(coordinator::start);
        IntStream.range(0, 5000).forEach(number -> coordinator.start("huge." + "x".repeat(800) + number));

        assertThat(limits.hasRoomForId("acme")).isFalse();
        assertThat(limits.hasRoomForId("globex")).isTrue();
        assertThat(expiredAt(HOUR - 1)).isEmpty();
        assertThat(expiredAt(HOUR).map(Topic::tenantOf).distinct()).containsOnly("acme", "huge");
    }

    @Test
    void aDeletedTenantsIdsGoAtOnce() {
        coordinator.start("acme.a");

        change(new Change.RemoveTenant("acme"));

        assertThat(expiredAt(0)).containsExactly("acme.a");
    }

    @Test
    void aTransactionHasALimitedNumberOfPartitions() {
        coordinator.write(coordinator.start("acme.a"), 1L);

        assertThat(limits.hasRoomForPartitions(coordinator.row("acme.a"), IdLimits.MAX_PARTITIONS - 1))
                .isTrue();
        assertThat(limits.hasRoomForPartitions(coordinator.row("acme.a"), IdLimits.MAX_PARTITIONS))
                .isFalse();
    }

    @Test
    void aTableReadFromCheckpointsWeighsAndOwesWhatTheOriginalDoes() {
        var restarted = new TransactionTable();
        var random = new Random(1);
        for (int step = 0; step < 2000; step++) {
            String id = "acme." + random.nextInt(20);
            coordinator.nowMillis += 100;
            switch (coordinator.table.row(id) == null ? 0 : random.nextInt(4)) {
                case 0 -> coordinator.start(id);
                case 1 -> coordinator.write(coordinator.holder(id), random.nextLong(5));
                case 2 -> coordinator.end(coordinator.holder(id), random.nextBoolean(), true);
                default ->
                    coordinator.apply(new CoordinatorEntry.ForgetId(
                            id, coordinator.row(id).revision()));
            }
            if (step % 10 == 0) {
                restarted.read(new ByteReader(bytesOf(coordinator.table, Scope.CHANGED)));
                assertThat(bytesOf(restarted, Scope.WHOLE)).isEqualTo(bytesOf(coordinator.table, Scope.WHOLE));
                assertThat(restarted.weight()).isEqualTo(coordinator.table.weight());
                assertThat(restarted.unsettled().toList())
                        .isEqualTo(coordinator.table.unsettled().toList());
                assertThat(restarted.overdueAt(HOUR).toList())
                        .isEqualTo(coordinator.table.overdueAt(HOUR).toList());
            }
        }
    }

    private static byte[] bytesOf(TransactionTable table, Scope scope) {
        var out = new ByteWriter();
        table.write(out, scope);
        return out.toArray();
    }

    private Stream<String> expiredAt(long millis) {
        return limits.expiredAt(millis).map(TransactionRow::transactionalId);
    }

    private void change(Change change) {
        assertThat(cluster.apply(new ChangeSet(cluster.version() + 1, List.of(change)), ClusterState.Observer.NONE))
                .isTrue();
    }
}
