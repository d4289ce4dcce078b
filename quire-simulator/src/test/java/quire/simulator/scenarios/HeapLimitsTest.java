package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.feature.heap.HeapMessage.HeapUsage;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.model.Outcome;
import quire.model.metadata.Acl;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.CatalogRoom;
import quire.model.metadata.GroupSettings;
import quire.model.metadata.Login;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.TenantId;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.TransactionalProducer;

/** The nodes report the least heap, 64 MiB, which has room for 87,381 written partitions and 43,690 topics. */
class HeapLimitsTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(3).maxProducers(100).start();

    @Test
    void aFirstWriteThatTheHeapHasNoRoomForIsRefusedWhileOtherPartitionsGoOn() {
        List<SimulatedPartition> partitions = cluster.createTopic("wide", 90_000, Map.of());
        for (int from = 0; from < 89_000; from += 500) {
            partitions.subList(from, from + 500).forEach(partition -> partition.produce("first"));
            cluster.runFor(ofMillis(300));
        }

        assertThat(partitions.getLast().produce("first").awaitOutcome()).isEqualTo(Outcome.HEAP_FULL);
        partitions.getFirst().produce("second").awaitAcknowledged();
        assertThat(startQueueOn(partitions.getLast())).isEqualTo(QueueResult.TOO_MANY);
        assertThat(startQueueOn(partitions.getFirst())).isEqualTo(QueueResult.OK);
        var reports =
                cluster.network().hold(sent -> sent.message() instanceof HeapUsage usage && usage.partitions() >= 100);
        cluster.runUntil(() -> reports.size() > 0, ofSeconds(1));
    }

    @Test
    void aFollowerThatHoldsTooMuchStopsItsLeaderFromAddingMore() {
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        var till =
                new TransactionalProducer(cluster, "shop.till", TransactionalProducer.Protocol.KIP_890, ofSeconds(30));
        assertThat(cluster.await(till.init())).isTrue();
        for (SimulatedNode from : cluster.nodes()) {
            cluster.nodes().forEach(to -> to.broker().receive(from.broker().self(), new HeapUsage(100, 0, 200, 0)));
        }
        cluster.runFor(ofMillis(100));

        assertThat(orders.produce("first").awaitOutcome()).isEqualTo(Outcome.HEAP_FULL);
        assertThat(cluster.await(new TransactionalProducer(
                                cluster, "shop.new", TransactionalProducer.Protocol.KIP_890, ofSeconds(30))
                        .init()))
                .isFalse();

        cluster.runFor(ofSeconds(11));
        orders.produce("first").awaitAcknowledged();
    }

    private QueueResult startQueueOn(SimulatedPartition partition) {
        QueueDesk desk = partition.leader().broker().service(QueueDesk.class);
        var start = new QueueOrder(partition.id(), QueueOrder.Verb.START, 0);
        return cluster.await(desk.order("g", 1, List.of(start)))
                .values()
                .iterator()
                .next()
                .result();
    }

    @Test
    void aTopicThatTheHeapHasNoRoomForIsRefused() {
        assertThat(fill(n -> creation("t" + n, Map.of()))).isEqualTo(43_690);
    }

    @Test
    void topicsWithSettingsFillItSooner() {
        Map<String, String> settings =
                IntStream.range(0, 8).boxed().collect(toMap(n -> "a.setting.of.topics." + n, _ -> "86400000"));

        assertThat(fill(n -> creation("t" + n, settings))).isBetween(15_000, 20_000);
    }

    @Test
    void aFullCatalogTakesNoRowOfAnyKindButCanStillBeThinnedOut() {
        var owner = new Login("acme", "secret");
        var acl = new Acl(2, "orders", false, Acl.ANY, Acl.ANY, 3, true);
        cluster.administer(new TenantCommand.Create(new Tenant("acme", List.of(owner), Map.of()), 1));
        long orders = cluster.administer(creation("acme.orders", Map.of())).value();

        assertThat(fill(n -> groupSetting(n + "g".repeat(1000)))).isBetween(5000, 15_000);
        var _ = fill(n -> groupSetting("g" + n));

        String large = "9".repeat(200);
        List<AdminCommand> additions = List.of(
                creation("acme.more", Map.of()),
                new AdminCommand.GrowTopic(orders, 100),
                new AdminCommand.ConfigureTopic(orders, Map.of("a.setting", large), List.of()),
                new TenantCommand.Create(new Tenant("shop", List.of(new Login("shop", large)), Map.of()), 2),
                new TenantCommand.SetVerifier(owner, "acme.app", "", large),
                new TenantCommand.ChangeAcls(owner, List.of(acl), List.of()));
        assertThat(additions)
                .allSatisfy(command -> assertThat(cluster.administer(command)).isEqualTo(CatalogRoom.FULL));
        assertThat(Stream.of(
                                new TenantCommand.PutLogin(new Login("acme", large)),
                                new TenantCommand.SetQuotas("acme", Map.of(Quota.PARTITIONS, 1L)),
                                new TenantCommand.SetSuspended("acme", true),
                                new TenantCommand.Delete("acme", true),
                                groupSetting("room.again"))
                        .map(cluster::administer))
                .allMatch(AdminResult::isOk);
    }

    private static AdminCommand creation(String name, Map<String, String> settings) {
        return new AdminCommand.CreateTopic(name, 1, settings, 1);
    }

    private static AdminCommand groupSetting(String group) {
        return new AdminCommand.ConfigureGroup(
                group, TenantId.NONE, Map.of(GroupSettings.START, "earliest"), List.of());
    }

    /** Returns how many commands were carried out before the heap was full. */
    private int fill(IntFunction<AdminCommand> command) {
        int done = 0;
        while (done < 50_000) {
            List<AdminCommand> some =
                    IntStream.range(done, done + 500).mapToObj(command).toList();
            for (AdminResult result :
                    cluster.await(cluster.activeController().broker().administer(some, 30_000))) {
                if (!result.isOk()) {
                    assertThat(result.message()).contains("heap");
                    return done;
                }
                done++;
            }
        }
        return done;
    }
}
