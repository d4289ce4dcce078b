package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.usage.Balance;
import quire.feature.usage.Charge;
import quire.feature.usage.HourlyBills;
import quire.feature.usage.LedgerHour;
import quire.feature.usage.Payer;
import quire.feature.usage.Traffic;
import quire.feature.usage.UsageArchive;
import quire.feature.usage.UsageEntry.Carried;
import quire.feature.usage.UsageMessage.ReportSaved;
import quire.feature.usage.UsageMessage.SaveReport;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;
import quire.simulator.Attempt;
import quire.simulator.Bills;
import quire.simulator.MoveWatch;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

class BillingTest {
    private static final List<Charge> ONE_REQUEST = List.of(new Charge(new Payer("acme", 0), new Traffic(0, 0, 1)));

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(4).start();
    private final SimulatedPartition orders = cluster.createPartition("acme.orders");

    private Traffic bill() {
        return Bills.of(cluster).getOrDefault("acme", Traffic.NONE);
    }

    private long storedBytes() {
        return Objects.requireNonNull(orders.ledBy(orders.leader()))
                .retainedBytes(orders.route().pieceId());
    }

    @Test
    void bytesThatWereAcknowledgedJustBeforeEveryNodeLostPowerAreBilledThoughNoTenantWasEverCreated() {
        orders.produce("paid").awaitAcknowledged();
        long written = storedBytes();

        cluster.nodes().forEach(SimulatedNode::losePower);
        cluster.healAndSettle();

        assertThat(bill().bytesIn()).isPositive().isEqualTo(written);
    }

    @Test
    @ExpectedToFail(
            value = "Saving each before its reply would add a commit to every request",
            withExceptions = AssertionError.class)
    void aRequestCountedJustBeforeACrashIsBilledToo() {
        var _ = Bills.countAndSave(cluster.node(3), ONE_REQUEST);

        cluster.node(3).kill();
        cluster.healAndSettle();

        assertThat(bill().requests()).isOne();
    }

    @Test
    void aRetriedBatchIsBilledOnce() {
        var content = Attempt.Content.idempotent("once", 7, 0);
        orders.produce(content).awaitAcknowledged();
        orders.produce(content).awaitAcknowledged();

        assertThat(orders.consumeAll()).containsExactly("once");
        assertThat(bill().bytesIn()).isEqualTo(storedBytes());
    }

    @Test
    void aBillStaysThroughAMoveLostDisksAndTheTopicsDeletion() {
        orders.fill(20);
        orders.moveTo(anotherJournal());
        orders.fill(20);
        long written = storedBytes();

        cluster.administer(new AdminCommand.DeleteTopic(orders.topic().number()));
        for (SimulatedNode node : cluster.nodes()) {
            node.wipeDisk();
            cluster.healAndSettle();
        }

        assertThat(bill().bytesIn()).isEqualTo(written);
    }

    @ParameterizedTest
    @EnumSource(MoveWatch.Step.class)
    void storedBytesAreBilledOnceAtEveryStepOfAMove(MoveWatch.Step step) {
        orders.fill(20);
        long stored = storedBytes();

        orders.moveAsFarAs(step, anotherJournal());

        assertThat(billedAsStored()).isPositive().isEqualTo(stored);
    }

    @Test
    void storedBytesFollowATrimOfAMovedPartitionAndItsDeletion() {
        orders.fill(20);
        orders.moveTo(anotherJournal());
        orders.fill(20);
        long untrimmed = billedAsStored();

        cluster.await(orders.trimVia(orders.leader(), 10));
        cluster.runFor(ofSeconds(5));
        assertThat(billedAsStored()).isEqualTo(storedBytes()).isLessThan(untrimmed);

        cluster.administer(new AdminCommand.DeleteTopic(orders.topic().number()));
        cluster.runFor(ofSeconds(5));
        assertThat(billedAsStored()).isZero();
    }

    /** Journals are made as partitions need them. */
    private int anotherJournal() {
        cluster.createTopic("other.wide", 100, Map.of());
        cluster.healAndSettle();
        return orders.journal() + 1;
    }

    private long billedAsStored() {
        return Bills.statementOf(cluster).balances().stream()
                .mapToLong(Balance::storedBytes)
                .sum();
    }

    @Test
    void aDeletedTenantsTotalsLastAsLongAsHoursDoAndAnIdleOnesForGood() {
        // The checker knows only clients' batches.
        cluster.createTopic(
                        Topic.USAGE, UsageArchive.PARTITIONS, Map.of(Topic.RETENTION_MS, "" + 60 * LedgerHour.MILLIS))
                .forEach(SimulatedPartition::forfeitPromises);
        var hour = new AtomicInteger(500_000);
        Runnable giveClocks = () -> cluster.nodes()
                .forEach(node -> cluster.await(Bills.ask(node, usage -> {
                    usage.keepHoursWith(Bills.hostWith(() -> hour.get() * LedgerHour.MILLIS));
                    return CompletableFuture.completedFuture(true);
                })));
        IntConsumer passHours = count -> IntStream.range(0, count).forEach(_ -> {
            hour.incrementAndGet();
            cluster.runFor(ofSeconds(3));
            cluster.await(Bills.countAndSave(cluster.node(3), ONE_REQUEST));
        });
        giveClocks.run();
        for (String name : List.of("gone", "idle")) {
            cluster.administer(new TenantCommand.Create(Tenant.unlisted(name), 400));
            long id = cluster.activeController()
                    .broker()
                    .cluster()
                    .catalog()
                    .tenants()
                    .idOf(name)
                    .value();
            cluster.await(Bills.countAndSave(
                    cluster.node(3), List.of(new Charge(new Payer(name, id), new Traffic(0, 0, 1)))));
        }
        cluster.administer(new TenantCommand.Delete("gone", false));

        passHours.accept(60);
        assertThat(Bills.of(cluster)).containsKeys("gone", "idle");

        cluster.nodes().forEach(SimulatedNode::losePower);
        cluster.healAndSettle();
        giveClocks.run();
        passHours.accept(50);
        assertThat(Bills.of(cluster)).containsOnlyKeys("acme", "idle");
        assertThat(bill().requests()).isEqualTo(110);
    }

    @Test
    @ExpectedToFail(
            value = "Its row keeps a later tenant of that name from its groups",
            withExceptions = AssertionError.class)
    void aDeletedTenantLeavesNothingInTheCatalog() {
        cluster.administer(new TenantCommand.Create(Tenant.unlisted("gone"), 400));
        cluster.administer(new TenantCommand.Delete("gone", false));
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.activeController()
                        .broker()
                        .cluster()
                        .catalog()
                        .tenants()
                        .row("gone"))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {-9000, 9000})
    void aLeaderWhoseClockIsAYearOffBillsTheRightHoursEvenAfterAnOutage(int errorHours) {
        int first = 500_000;
        var hour = new AtomicInteger(first);
        SimulatedNode wrong = orders.leader();
        Runnable giveClocks = () -> {
            cluster.nodes()
                    .forEach(node -> cluster.await(Bills.ask(node, usage -> {
                        usage.keepHoursWith(Bills.hostWith(
                                () -> (hour.get() + (node.equals(wrong) ? errorHours : 0)) * LedgerHour.MILLIS
                                        + cluster.elapsed().toMillis()));
                        return CompletableFuture.completedFuture(true);
                    })));
            cluster.runFor(ofSeconds(3));
        };
        orders.fill(1);
        long one = storedBytes();
        giveClocks.run();
        hour.incrementAndGet();
        cluster.runFor(ofSeconds(3));
        orders.fill(2);
        long three = storedBytes();

        cluster.nodes().forEach(SimulatedNode::losePower);
        hour.addAndGet(2);
        cluster.healAndSettle();
        giveClocks.run();
        orders.fill(4);

        assertThat(new HourlyBills(
                                Bills.statementOf(cluster),
                                first - 1,
                                first + 9,
                                0,
                                payer -> Optional.of(payer.tenant()))
                        .bills())
                .singleElement()
                .satisfies(bill -> {
                    assertThat(bill.bytesIn()).containsExactly(0, one, three - one, 0, storedBytes() - three);
                    assertThat(bill.storedBytes()).containsExactly(0, one, three, three, storedBytes());
                });
    }

    @Test
    void groupsRecordsAreOnNobodysBill() {
        cluster.createPartition(Topic.GROUPS).fill(3);

        assertThat(Bills.of(cluster)).isEmpty();
    }

    @Test
    void aTenantTakesOverItsNamesBillAndTheNextOfThatNameErasesNothingOfIt() {
        orders.fill(1);
        cluster.administer(new TenantCommand.Create(new Tenant("acme", List.of(), Map.of()), 4 * 0xabc));
        cluster.runFor(ofSeconds(1));
        orders.fill(2);
        long first = storedBytes();
        cluster.administer(new TenantCommand.Delete("acme", true));
        assertThat(bill().bytesIn()).isEqualTo(first);

        cluster.administer(new TenantCommand.Create(new Tenant("acme", List.of(), Map.of()), 400));
        cluster.runFor(ofSeconds(1));

        Map<String, Traffic> bills = Bills.of(cluster);
        assertThat(bills).containsOnlyKeys("acme~0", "acme~abc");
        assertThat(bills.values().stream().mapToLong(Traffic::bytesIn).sum()).isEqualTo(first);
    }

    @Test
    void aNamesSecondTenantInheritsNothingEvenOnceItIsDeletedToo() {
        for (long id = 1; id <= 2; id++) {
            cluster.administer(new TenantCommand.Create(new Tenant("bob", List.of(), Map.of()), 4 * 0x100 * id));
            var used = new Charge(new Payer("bob", 0x100 * id), new Traffic(0, 0, id));
            cluster.administer(new TenantCommand.Delete("bob", true));
            cluster.await(Bills.countAndSave(cluster.node(3), List.of(used)));
        }

        assertThat(Bills.of(cluster)).isEqualTo(Map.of("bob~100", new Traffic(0, 0, 1), "bob", new Traffic(0, 0, 2)));
    }

    @Test
    void aDecommissionedNodeSavesItsLastCountsThoughItHoldsNoJournal() {
        SimulatedNode leaver = cluster.node(3);
        cluster.await(Bills.countAndSave(leaver, ONE_REQUEST));
        leaver.setDuty(NodeInfo.Duty.DECOMMISSION);
        cluster.runUntil(() -> leaver.replicasHeld() == 0, ofSeconds(60));

        assertThat(cluster.await(Bills.countAndSave(leaver, ONE_REQUEST))).isTrue();
        leaver.retire();
        cluster.runUntil(() -> cluster.topology().node(leaver.id()) == null, ofSeconds(15));

        assertThat(bill().requests()).isEqualTo(2);
    }

    @Test
    void whatIsCountedWhileEveryDiskIsFullIsBilledOnceThereIsRoom() {
        cluster.await(Bills.countAndSave(cluster.node(3), ONE_REQUEST));
        cluster.nodes().forEach(node -> node.fillDisk(0));
        cluster.runFor(ofSeconds(5));

        for (int i = 0; i < 10; i++) {
            boolean isSaved = cluster.await(Bills.countAndSave(cluster.node(3), ONE_REQUEST));
            assertThat(!isSaved || bill().requests() == i + 2).isTrue();
        }
        cluster.healAndSettle();

        assertThat(cluster.await(Bills.countAndSave(cluster.node(3), List.of())))
                .isTrue();
        assertThat(bill().requests()).isEqualTo(11);
    }

    @Test
    void countsOutlastTheReturnOfTheirNodeOnAnOldDiskAndNoneIsBilledTwice() {
        SimulatedNode counter = orders.leader();
        cluster.await(Bills.countAndSave(counter, ONE_REQUEST));
        var backup = counter.copyDisk();
        cluster.await(Bills.countAndSave(counter, ONE_REQUEST));

        counter.restoreDisk(backup);
        cluster.healAndSettle();
        cluster.await(Bills.countAndSave(counter, ONE_REQUEST));

        assertThat(bill().requests()).isEqualTo(3);
    }

    @Test
    void aReportWhoseAnswersAreLostCountsOnceHoweverOftenItIsRepeated() {
        SimulatedNode counter = cluster.node(3);
        assertThat(cluster.await(Bills.countAndSave(counter, ONE_REQUEST))).isTrue();
        var answers = cluster.network().hold(sent -> sent.message() instanceof ReportSaved);

        assertThat(cluster.await(Bills.countAndSave(counter, ONE_REQUEST))).isFalse();
        assertThat(answers.size()).isGreaterThan(3);
        answers.deliver();

        assertThat(cluster.await(Bills.countAndSave(counter, ONE_REQUEST))).isTrue();
        assertThat(bill().requests()).isEqualTo(3);
    }

    @Test
    void aNodeWhoseJournalDoesNotAnswerSavesItsLaterCountsInAnother() {
        cluster.createPartition("in.another.journal");
        SimulatedNode counter = cluster.node(3);
        cluster.await(Bills.countAndSave(counter, ONE_REQUEST));
        int[] chosen = {-1};
        var requests = cluster.network().hold(sent -> {
            if (sent.message() instanceof SaveReport save && chosen[0] < 0) {
                chosen[0] = save.journal();
            }
            return sent.message() instanceof SaveReport save && save.journal() == chosen[0];
        });
        cluster.await(Bills.countAndSave(counter, ONE_REQUEST));

        assertThat(cluster.await(Bills.countAndSave(counter, ONE_REQUEST))).isFalse();
        assertThat(bill().requests()).isEqualTo(2);

        requests.deliver();
        cluster.runFor(ofSeconds(1));
        assertThat(bill().requests()).isEqualTo(3);
    }

    @Test
    void thirtyThousandTenantsAreSavedInOneGoAndThenNothingIsWritten() {
        List<Charge> many = IntStream.range(0, 30_000)
                .mapToObj(number -> new Charge(new Payer("t" + number, 0), new Traffic(0, 5, 1)))
                .toList();

        assertThat(cluster.await(Bills.countAndSave(cluster.node(0), many))).isTrue();
        assertThat(Bills.of(cluster))
                .hasSize(30_000)
                .allSatisfy((_, bill) -> assertThat(bill).isEqualTo(new Traffic(0, 5, 1)));

        cluster.runFor(ofSeconds(10));
        long messages = cluster.network().replicationMessages();
        cluster.runFor(ofSeconds(60));
        assertThat(cluster.network().replicationMessages()).isEqualTo(messages);
    }

    @Test
    void aReplacedLeaderGivesNoStatementOfItsJournal() {
        SimulatedNode old = orders.leader();
        orders.fill(1);
        cluster.isolate(old);

        assertThat(Bills.statementOf(cluster, old).journals()).isEmpty();
    }

    @Test
    void anOldTotalOfANamesEarlierTenantDoesNotHideThePresentOnes() {
        cluster.administer(new TenantCommand.Create(new Tenant("bob", List.of(), Map.of()), 400));
        cluster.administer(new TenantCommand.Delete("bob", true));
        cluster.administer(new TenantCommand.Create(new Tenant("bob", List.of(), Map.of()), 800));

        cluster.await(Bills.ask(cluster.node(3), usage -> usage.carryOver(List.of(copyOf(100, 999), copyOf(200, 5)))));

        assertThat(Bills.of(cluster)).isEqualTo(Map.of("bob", new Traffic(5, 0, 0)));
    }

    private static Carried copyOf(long tenantId, long bytesIn) {
        var total = new Charge(new Payer("bob", tenantId), new Traffic(bytesIn, 0, 0));
        return new Carried(1, 1, Carried.COMMON_RUN, List.of(), List.of(total));
    }
}
