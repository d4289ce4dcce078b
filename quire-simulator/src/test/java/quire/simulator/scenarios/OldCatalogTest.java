package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.usage.Charge;
import quire.feature.usage.Payer;
import quire.feature.usage.Traffic;
import quire.model.metadata.Acl;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.CleanupPolicy;
import quire.model.metadata.GroupSettings;
import quire.model.metadata.Login;
import quire.model.metadata.Quota;
import quire.model.metadata.SqsSettings;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.TenantId;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;
import quire.protocol.ControlMessage;
import quire.simulator.Bills;
import quire.simulator.KeyedRecord;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNetwork;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** The controllers go back to a backup, and the operator accepts the loss of the changes to topics and tenants since. */
class OldCatalogTest {
    private static final Login OLD = new Login("acme", "old");
    private static final Login SPARE = new Login("acme.spare", "spare");

    enum Loss {
        WHILE_NODES_RUN,
        WITH_ALL_NODES_RESTARTED,
        KNOWN_TO_THE_QUORUM
    }

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(5).start();

    @ParameterizedTest
    @EnumSource
    void aRetentionThatWasRaisedStaysRaised(Loss loss) {
        SimulatedPartition byTopic = cluster.createTopic("orders", 1, Map.of(Topic.RETENTION_MS, "20000"))
                .getFirst();
        SimulatedPartition byCap = cluster.createPartition("acme.orders");
        order(new TenantCommand.SetQuotas("acme", Map.of(Quota.RETENTION_MS, 20_000L)));
        Runnable rollBack = cluster.backUpControllers();
        order(new AdminCommand.ConfigureTopic(byTopic.topic().number(), Map.of(Topic.RETENTION_MS, "-1"), List.of()));
        order(new TenantCommand.SetQuotas("acme", Map.of(Quota.RETENTION_MS, -1L)));
        byTopic.produce("paid").awaitAcknowledged();
        byCap.produce("paid").awaitAcknowledged();
        cluster.runFor(ofSeconds(30));

        suffer(loss, rollBack);
        cluster.runFor(ofSeconds(30));

        assertThat(byTopic.consumeAll()).containsExactly("paid");
        assertThat(byCap.consumeAll()).containsExactly("paid");
    }

    @ParameterizedTest
    @CsvSource({
        "WHILE_NODES_RUN, delete",
        "WITH_ALL_NODES_RESTARTED, delete",
        "KNOWN_TO_THE_QUORUM, delete",
        "WHILE_NODES_RUN, ''"
    })
    void aCapTakesNoKeysOfATopicThatHadBecomeCompacted(Loss loss, String oldPolicy) {
        SimulatedPartition table = cluster.createTopic("acme.accounts", 1, Map.of(CleanupPolicy.POLICY, oldPolicy))
                .getFirst();
        order(new TenantCommand.SetQuotas("acme", Map.of(Quota.RETENTION_MS, 20_000L)));
        Runnable rollBack = cluster.backUpControllers();
        setPolicy(table, CleanupPolicy.COMPACT);
        table.produce("a=1").awaitAcknowledged();
        cluster.runFor(ofSeconds(30));

        suffer(loss, rollBack);
        cluster.runFor(ofSeconds(30));

        assertThat(table.readRecords()).extracting(KeyedRecord::text).containsExactly("a=1");
    }

    @Test
    void aTopicThatHadStoppedBeingCompactedKeepsItsKeysEarlierValues() {
        var settings = Map.of(CleanupPolicy.POLICY, CleanupPolicy.COMPACT, CleanupPolicy.MAX_LAG_MS, "100");
        SimulatedPartition events =
                cluster.createTopic("acme.events", 1, settings).getFirst();
        Runnable rollBack = cluster.backUpControllers();
        setPolicy(events, CleanupPolicy.DELETE);
        Stream.of("a=1", "a=2").forEach(text -> events.produce(text).awaitAcknowledged());
        cluster.runFor(ofSeconds(1));

        suffer(Loss.WHILE_NODES_RUN, rollBack);
        cluster.runFor(ofSeconds(30));

        assertThat(events.readRecords()).extracting(KeyedRecord::text).containsExactly("a=1", "a=2");
    }

    private void setPolicy(SimulatedPartition partition, String policy) {
        order(new AdminCommand.ConfigureTopic(
                partition.topic().number(), Map.of(CleanupPolicy.POLICY, policy), List.of()));
    }

    @ParameterizedTest
    @EnumSource
    void aQueueKeepsTheSaferOfEachOfItsSettings(Loss loss) {
        cluster.createPartition("acme.jobs");
        long tenant = tenants().idOf("acme").value();
        var old = Map.of(GroupSettings.LOCK_MS, "5000", GroupSettings.MAX_DELIVERIES, "2");
        order(new AdminCommand.ConfigureGroup("acme.workers", tenant, old, List.of()));
        Runnable rollBack = cluster.backUpControllers();
        var settings = Map.of(
                GroupSettings.LOCK_MS,
                "60000",
                GroupSettings.ISOLATION,
                "read_committed",
                GroupSettings.DELAYS,
                "true");
        order(new AdminCommand.ConfigureGroup("acme.workers", tenant, settings, List.of(GroupSettings.MAX_DELIVERIES)));
        cluster.runFor(ofSeconds(30));

        suffer(loss, rollBack);

        var groups = cluster.activeController().broker().cluster().catalog().groups();
        assertThat(groups.of("acme.workers").values()).isEqualTo(settings);
    }

    @ParameterizedTest
    @EnumSource
    void anSqsQueueKeepsTheSaferOfEachOfItsAttributes(Loss loss) {
        var safer = Map.of(
                SqsSettings.DELAY_SECONDS,
                "600",
                SqsSettings.VISIBILITY_SECONDS,
                "3600",
                SqsSettings.DEAD_LETTER_TOPIC,
                "acme.failed",
                SqsSettings.MAX_RECEIVES,
                "20");
        var riskier = Map.of(
                SqsSettings.VISIBILITY_SECONDS,
                "5",
                SqsSettings.DEAD_LETTER_TOPIC,
                "acme.failed",
                SqsSettings.MAX_RECEIVES,
                "1");
        Topic bare = cluster.createPartition("acme.bare").topic();
        Topic raised = cluster.createTopic("acme.raised", 1, riskier).getFirst().topic();
        Topic lowered = cluster.createTopic("acme.lowered", 1, safer).getFirst().topic();
        Runnable rollBack = cluster.backUpControllers();
        order(new AdminCommand.ConfigureTopic(bare.number(), safer, List.of()));
        order(new AdminCommand.ConfigureTopic(raised.number(), safer, List.of()));
        order(new AdminCommand.ConfigureTopic(lowered.number(), riskier, List.of(SqsSettings.DELAY_SECONDS)));
        cluster.runFor(ofSeconds(30));

        suffer(loss, rollBack);

        var catalog = cluster.activeController().broker().cluster().catalog();
        for (Topic queue : List.of(bare, raised, lowered)) {
            assertThat(requireNonNull(catalog.topic(queue.number())).settings())
                    .as(queue.name())
                    .containsAllEntriesOf(safer);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aQueueKeepsItsDeadLetterTopic(Loss loss) {
        cluster.createPartition("acme.failed");
        Runnable rollBack = cluster.backUpControllers();
        var settings = Map.of(GroupSettings.DEAD_LETTER_TOPIC, "acme.failed");
        order(new AdminCommand.ConfigureGroup(
                "acme.workers", tenants().idOf("acme").value(), settings, List.of()));
        cluster.runFor(ofSeconds(30));

        suffer(loss, rollBack);

        var groups = cluster.activeController().broker().cluster().catalog().groups();
        assertThat(groups.of("acme.workers").values()).isEqualTo(settings);
    }

    @ParameterizedTest
    @EnumSource
    void loginsThatWereRevokedChangedOrSuspendedStayOut(Loss loss) {
        cluster.createPartition("acme.orders");
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD, SPARE), Map.of()), 100));
        List<String> others = List.of("changed", "suspended", "deleted");
        others.forEach(name ->
                order(new TenantCommand.Create(new Tenant(name, List.of(new Login(name, "old")), Map.of()), 200)));
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Revoke(OLD.name()));
        order(new TenantCommand.PutLogin(new Login("changed", "new")));
        order(new TenantCommand.SetSuspended("suspended", true));
        order(new TenantCommand.Delete("deleted", true));
        cluster.runFor(ofSeconds(5));

        suffer(loss, rollBack);

        assertThat(requireNonNull(tenants().named("acme")).logins()).containsExactly(SPARE);
        assertThat(tenants().login("changed")).isNull();
        assertThat(tenants().isSuspended("suspended")).isTrue();
        assertThat(tenants().login("deleted")).isNull();
    }

    @ParameterizedTest
    @EnumSource
    void aclsAllowOnlyWhatBothTheOldAndTheLostMetadataAllowed(Loss loss) {
        Acl kept = new Acl(2, "kept", false, "*", "*", 3, true);
        Acl withdrawn = new Acl(2, "withdrawn", false, "*", "*", 3, true);
        Acl granted = new Acl(2, "granted", false, "*", "*", 3, true);
        Acl lifted = new Acl(2, "lifted", false, "*", "*", 3, false);
        Acl denied = new Acl(2, "denied", false, "*", "*", 3, false);
        Login other = new Login("emptied", "old");
        cluster.createPartition("acme.orders");
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        order(new TenantCommand.Create(new Tenant("emptied", List.of(other), Map.of()), 200));
        order(new TenantCommand.ChangeAcls(OLD, List.of(kept, withdrawn, lifted), List.of()));
        order(new TenantCommand.ChangeAcls(other, List.of(withdrawn), List.of()));
        cluster.runFor(ofSeconds(5));
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.ChangeAcls(OLD, List.of(granted, denied), List.of(withdrawn, lifted)));
        order(new TenantCommand.ChangeAcls(other, List.of(), List.of(withdrawn)));
        cluster.runFor(ofSeconds(1));

        suffer(loss, rollBack);

        assertThat(cluster.nodes())
                .allSatisfy(node -> assertThat(
                                node.broker().cluster().catalog().tenants().aclRows())
                        .singleElement()
                        .satisfies(row -> assertThat(row.acls()).containsExactly(kept, lifted, denied)));
    }

    @ParameterizedTest
    @EnumSource
    void aForgottenTenantStillOwnsTheOffsetsThatItCommitted(Loss loss) {
        cluster.createPartition("acme.orders");
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        long stamp = tenants().idOf("acme").value();
        cluster.runFor(ofSeconds(5));

        suffer(loss, rollBack);

        assertThat(tenants().idOf("acme")).matches(id -> id.owns(stamp) && id.owns(TenantId.FIRST.value()));
    }

    @ParameterizedTest
    @EnumSource
    void aForgottenTenantWithNoOlderTopicKeepsItsBillWhenItIsGivenAPassword(Loss loss) {
        cluster.createPartition("orders");
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        long stamp = tenants().idOf("acme").value();
        cluster.runFor(ofSeconds(5));

        suffer(loss, rollBack);
        order(new TenantCommand.PutLogin(SPARE));

        assertThat(requireNonNull(tenants().named("acme")).logins()).containsExactly(SPARE);
        assertThat(tenants().isSuperseded("acme", stamp)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 4})
    void aNameThatChangedHandsSinceStaysItsLatestOwnersThoughANodeMissedThat(int away) {
        cluster.createPartition("orders");
        Runnable rollBack = cluster.backUpControllers();
        List<String> names = List.of("acme", "gone");
        names.forEach(name -> order(new TenantCommand.Create(new Tenant(name, List.of(), Map.of()), 100)));
        long first = tenants().idOf("acme").value();
        cluster.runFor(ofSeconds(5));
        cluster.node(away).kill();
        cluster.runFor(ofSeconds(5));
        names.forEach(name -> order(new TenantCommand.Delete(name, true)));
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 200));
        long second = tenants().idOf("acme").value();
        cluster.runFor(ofSeconds(5));

        suffer(Loss.WITH_ALL_NODES_RESTARTED, rollBack);

        assertThat(tenants().isSuperseded("acme", first)).isTrue();
        assertThat(tenants().isSuperseded("acme", second)).isFalse();
        assertThat(tenants().login(OLD.name())).isNull();
        assertThat(tenants().named("gone")).isNull();
        assertThat(tenants().isSuperseded("gone", first)).isFalse();
    }

    @Test
    void aTenantThatTookAFreedNameAndLeftSinceKeepsItsLastBill() {
        cluster.createPartition("orders");
        order(new TenantCommand.Create(new Tenant("acme", List.of(), Map.of()), 100));
        order(new TenantCommand.Delete("acme", true));
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Create(new Tenant("acme", List.of(), Map.of()), 200));
        long stamp = tenants().idOf("acme").value();
        order(new TenantCommand.Delete("acme", true));
        cluster.runFor(ofSeconds(5));

        suffer(Loss.WHILE_NODES_RUN, rollBack);

        assertThat(tenants().isSuperseded("acme", stamp)).isFalse();
        assertThat(tenants().named("acme")).isNull();
    }

    @Test
    void aLatestOwnerKeepsItsOwnSuspensionThoughANodeThatKnowsLessAnswersLast() {
        cluster.createPartition("orders");
        order(new TenantCommand.Create(new Tenant("acme", List.of(), Map.of()), 100));
        order(new TenantCommand.Delete("acme", true));
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Create(new Tenant("acme", List.of(), Map.of()), 200));
        cluster.runFor(ofSeconds(5));
        cluster.node(4).kill();
        cluster.runFor(ofSeconds(5));
        order(new TenantCommand.Delete("acme", true));
        order(new TenantCommand.Create(new Tenant("acme", List.of(), Map.of()), 300));
        order(new TenantCommand.SetSuspended("acme", true));
        cluster.runFor(ofSeconds(5));

        accept(Loss.WITH_ALL_NODES_RESTARTED, rollBack);
        var late = cluster.network()
                .hold(sent -> sent.from() == 4 && sent.message() instanceof ControlMessage.Recollection);
        cluster.runFor(ofSeconds(1));
        late.deliver();
        cluster.runFor(ofSeconds(10));
        cluster.healAndSettle();

        assertThat(tenants().isSuspended("acme")).isTrue();
    }

    @Test
    void aNamesLatestOwnerInheritsNoSuspension() {
        cluster.createPartition("orders");
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Create(new Tenant("acme", List.of(), Map.of()), 100));
        order(new TenantCommand.SetSuspended("acme", true));
        cluster.runFor(ofSeconds(5));
        cluster.node(4).kill();
        cluster.runFor(ofSeconds(5));
        order(new TenantCommand.Delete("acme", true));
        order(new TenantCommand.Create(new Tenant("acme", List.of(), Map.of()), 200));
        cluster.runFor(ofSeconds(5));

        suffer(Loss.WITH_ALL_NODES_RESTARTED, rollBack);

        assertThat(tenants().isSuspended("acme")).isFalse();
    }

    @Test
    void aTenantThatWasDeletedOnOldCopiesIsNotRevivedByANodeThatWasAway() {
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        cluster.runFor(ofSeconds(5));
        Runnable rollBack = backUpControllersNodesWhole();
        order(new TenantCommand.PutLogin(SPARE));
        cluster.runFor(ofSeconds(5));
        cluster.nodes().forEach(SimulatedNode::kill);
        rollBack.run();
        cluster.nodes().subList(0, 3).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(10));
        order(new TenantCommand.Delete("acme", true));

        cluster.nodes().subList(3, 5).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(10));
        cluster.acceptLossAtController();
        cluster.runFor(ofSeconds(20));
        cluster.healAndSettle();

        assertThat(tenants().named("acme")).isNull();
    }

    @Test
    void aLastBillOutlastsTheSuspensionOfAStragglerSince() {
        cluster.createPartition("orders");
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        long stamp = tenants().idOf("acme").value();
        order(new TenantCommand.Delete("acme", true));
        Runnable rollBack = cluster.backUpControllers();
        cluster.createPartition("acme.again");
        order(new TenantCommand.SetSuspended("acme", true));
        cluster.runFor(ofSeconds(5));

        suffer(Loss.WHILE_NODES_RUN, rollBack);

        assertThat(tenants().isSuperseded("acme", stamp)).isFalse();
    }

    @Test
    void aLastBillOutlastsTheReturnOfItsNamesEarlierOwner() {
        cluster.createPartition("acme.orders");
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Delete("acme", true));
        order(new TenantCommand.Create(new Tenant("acme", List.of(SPARE), Map.of()), 200));
        long stamp = tenants().idOf("acme").value();
        var used = new Traffic(0, 500, 1);
        cluster.await(Bills.countAndSave(cluster.node(0), List.of(new Charge(new Payer("acme", stamp), used))));
        cluster.runFor(ofSeconds(5));

        suffer(Loss.WHILE_NODES_RUN, rollBack);

        assertThat(Bills.of(cluster)).isEqualTo(Map.of("acme~" + Long.toHexString(stamp), used));
    }

    @ParameterizedTest
    @EnumSource
    void whatTakesSeveralCommitsOutlastsAChangeOfController(Loss loss) {
        List<String> names = IntStream.range(0, 80).mapToObj(i -> "t" + i).toList();
        for (String name : names) {
            var bulky = new Login(name, "v".repeat(30_000));
            order(new TenantCommand.Create(new Tenant(name, List.of(bulky), Map.of()), 100));
        }
        SimulatedPartition orders = cluster.createPartition("orders");
        Runnable rollBack = cluster.backUpControllers();
        names.forEach(name -> order(new TenantCommand.SetSuspended(name, true)));
        orders.produce("paid").awaitAcknowledged();
        cluster.runFor(Duration.ofMinutes(6));

        accept(loss, rollBack);
        long version = cluster.metadataVersion();
        cluster.heal();
        cluster.runUntil(() -> cluster.metadataVersion() > version, ofSeconds(30));
        cluster.deposeController();
        cluster.runFor(ofSeconds(10));
        cluster.acceptLossAtController();
        cluster.runFor(ofSeconds(5));
        cluster.heal();
        cluster.runFor(ofSeconds(5));
        cluster.healAndSettle();

        assertThat(names.stream().filter(name -> !tenants().isSuspended(name))).isEmpty();
        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    @Test
    void aLoginThatWasRevokedJustBeforeEveryNodeStoppedStaysOut() {
        cluster.createPartition("acme.orders");
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        Runnable rollBack = cluster.backUpControllers();
        cluster.runFor(ofSeconds(5));
        order(new TenantCommand.Revoke(OLD.name()));
        cluster.runFor(ofSeconds(1));

        suffer(Loss.WITH_ALL_NODES_RESTARTED, rollBack);

        assertThat(tenants().login(OLD.name())).isNull();
    }

    @Test
    void aLoginThatWasRevokedWhileTheCatalogKeptChangingStaysOut() {
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        SimulatedPartition orders = cluster.createTopic("orders", 1, Map.of(Topic.RETENTION_MS, "20000"))
                .getFirst();
        Runnable rollBack = cluster.backUpControllers();
        cluster.runFor(ofSeconds(5));
        order(new TenantCommand.Revoke(OLD.name()));
        order(new AdminCommand.ConfigureTopic(orders.topic().number(), Map.of(Topic.RETENTION_MS, "-1"), List.of()));
        orders.produce("paid").awaitAcknowledged();
        for (int second = 0; second < 30; second++) {
            cluster.createTopic("churn" + second, 1, Map.of());
            cluster.runFor(ofSeconds(1));
        }

        suffer(Loss.WITH_ALL_NODES_RESTARTED, rollBack);
        cluster.runFor(ofSeconds(30));

        assertThat(tenants().login(OLD.name())).isNull();
        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    @Test
    void nodesThatWereDownWhenTheLossWasAcceptedAreAskedWhenTheyReturn() {
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD, SPARE), Map.of()), 100));
        List<SimulatedNode> others = cluster.nodes().subList(3, 5);
        SimulatedPartition orders = cluster.createPartitionOn(
                "orders", Map.of(Topic.RETENTION_MS, "20000"), cluster.nodes().subList(2, 5));
        cluster.runFor(ofSeconds(5));
        Runnable rollBack = backUpControllersNodesWhole();
        order(new TenantCommand.Revoke(OLD.name()));
        order(new AdminCommand.ConfigureTopic(orders.topic().number(), Map.of(Topic.RETENTION_MS, "-1"), List.of()));
        orders.produce("paid").awaitAcknowledged();
        cluster.runFor(ofSeconds(30));
        cluster.nodes().forEach(SimulatedNode::kill);
        rollBack.run();
        cluster.acceptLossInQuorum();
        cluster.nodes().subList(0, 3).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(60));
        assertThat(tenants().login(OLD.name())).as("nobody has told of it yet").isNotNull();

        others.forEach(SimulatedNode::start);
        cluster.healAndSettle();
        cluster.runFor(ofSeconds(30));

        assertThat(requireNonNull(tenants().named("acme")).logins()).containsExactly(SPARE);
        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    @Test
    void aReturningNodeThatKnowsNoMoreThanTheOthersDidUndoesNoNewPassword() {
        cluster.createTopic("kept", 10, Map.of());
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Revoke(OLD.name()));
        cluster.runFor(ofSeconds(5));
        cluster.nodes().forEach(SimulatedNode::kill);
        rollBack.run();
        cluster.nodes().subList(0, 4).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(10));
        cluster.acceptLossAtController();
        cluster.runFor(ofSeconds(20));
        order(new TenantCommand.PutLogin(SPARE));

        cluster.healAndSettle();

        assertThat(requireNonNull(tenants().named("acme")).logins()).containsExactly(SPARE);
    }

    @Test
    void aNodeThatReturnsLateBringsBackNothingThatWasRevokedSince() {
        SimulatedPartition orders = cluster.createTopic("orders", 10, Map.of(Topic.RETENTION_MS, "20000"))
                .getFirst();
        long number = orders.topic().number();
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD, SPARE), Map.of()), 100));
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Revoke(OLD.name()));
        order(new AdminCommand.ConfigureTopic(number, Map.of(Topic.RETENTION_MS, "900000"), List.of()));
        cluster.runFor(ofSeconds(5));
        cluster.nodes().subList(3, 4).forEach(SimulatedNode::restart);
        cluster.runFor(ofSeconds(10));
        cluster.nodes().forEach(SimulatedNode::kill);
        rollBack.run();
        cluster.acceptLossInQuorum();
        cluster.nodes().subList(0, 3).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(20));
        order(new TenantCommand.Revoke(SPARE.name()));
        order(new AdminCommand.ConfigureTopic(number, Map.of(Topic.RETENTION_MS, "-1"), List.of()));

        cluster.healAndSettle();

        assertThat(tenants().login(SPARE.name())).isNull();
        assertThat(orders.topic().retentionMillis()).isEqualTo(-1);
    }

    @Test
    void nodesThatHaveLostTheirCatalogsDoNotSpeakForTheOthers() {
        cluster.createTopic("kept", 10, Map.of());
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Revoke(OLD.name()));
        cluster.runFor(ofSeconds(5));
        cluster.nodes().forEach(SimulatedNode::kill);
        rollBack.run();
        cluster.acceptLossInQuorum();
        for (SimulatedNode node : cluster.nodes().subList(0, 3)) {
            node.saveCatalog(new byte[0]);
            node.start();
        }
        cluster.runFor(ofSeconds(20));

        cluster.healAndSettle();

        assertThat(tenants().login(OLD.name())).isNull();
    }

    @Test
    void aRevocationIsKeptThoughTheBackupHasNoJournalToVerify() {
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Revoke(OLD.name()));
        cluster.runFor(ofSeconds(5));
        cluster.nodes().forEach(SimulatedNode::kill);
        rollBack.run();
        cluster.acceptLossInQuorum();
        for (SimulatedNode node : cluster.nodes().subList(0, 3)) {
            node.wipeDisk();
            node.saveCatalog(new byte[0]);
            node.start();
        }
        cluster.runFor(ofSeconds(20));

        cluster.healAndSettle();

        assertThat(tenants().login(OLD.name())).isNull();
    }

    /** Versions are used again after a loss, so its high one says nothing of the second lost history. */
    @Test
    void aNodeThatWasAwayThroughTwoLossesDoesNotSpeakForThoseThatKnewTheSecond() {
        loseTheLastNodesMetadata(100);
        Runnable rollBack = backUpControllersNodesWhole();
        order(new TenantCommand.Revoke(SPARE.name()));
        loseMetadata(rollBack, 0, 1, 2, 4);

        cluster.healAndSettle();

        assertThat(requireNonNull(tenants().named("acme")).logins()).isEmpty();
    }

    @Test
    void nodesThatKnewTheSecondLossDoNotSpeakForOneThatWasAwayThroughBoth() {
        loseTheLastNodesMetadata(1);
        Runnable rollBack = cluster.backUpControllers();
        changeQuotas(100);
        loseMetadata(rollBack, 0, 1, 2, 3);

        cluster.healAndSettle();

        assertThat(requireNonNull(tenants().named("acme")).logins()).containsExactly(SPARE);
    }

    /** It stays down, and no other node knows that the old login was revoked. */
    private void loseTheLastNodesMetadata(int laterCommits) {
        cluster.createTopic("kept", 10, Map.of());
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD, SPARE), Map.of()), 100));
        cluster.node(3).kill();
        cluster.runFor(ofSeconds(5));
        Runnable rollBack = backUpControllersNodesWhole();
        order(new TenantCommand.Revoke(OLD.name()));
        changeQuotas(laterCommits);
        loseMetadata(rollBack, 0, 1, 2, 3);
        assertThat(tenants().login(OLD.name())).as("nobody has told of it yet").isNotNull();
    }

    private void changeQuotas(int times) {
        for (long limit = 1; limit <= times; limit++) {
            order(new TenantCommand.SetQuotas("acme", Map.of(Quota.CONNECTIONS, limit)));
        }
    }

    private void loseMetadata(Runnable rollBack, int... returning) {
        cluster.runFor(ofSeconds(5));
        cluster.nodes().forEach(SimulatedNode::kill);
        rollBack.run();
        cluster.acceptLossInQuorum();
        IntStream.of(returning).mapToObj(cluster::node).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(20));
    }

    @Test
    void aWitnessThatFallsSilentHoldsUpTheNewEraOnlyForSeconds() {
        SimulatedNode witness = cluster.nodes().getLast();
        var questions = holdQuestionsAfterALoss(witness);
        witness.start();
        cluster.runUntil(() -> questions.size() > 0, ofSeconds(20));

        witness.losePower();

        cluster.runUntil(() -> cluster.topology().journals().getFirst().isUnverified(), ofSeconds(20));
    }

    @Test
    void aLateNodeThatDiesBeforeItHasAnsweredIsNotAskedForEver() {
        SimulatedNode late = cluster.nodes().getLast();
        var questions = holdQuestionsAfterALoss(late);
        cluster.runFor(ofSeconds(20));
        late.start();
        cluster.runUntil(() -> questions.size() > 0, ofSeconds(20));

        late.losePower();
        cluster.runFor(ofSeconds(30));
        int asked = questions.size();
        cluster.runFor(ofSeconds(30));

        assertThat(questions.size()).isEqualTo(asked);
    }

    /** Starts all nodes but that one. */
    private SimulatedNetwork.Hold holdQuestionsAfterALoss(SimulatedNode unasked) {
        cluster.createTopic("kept", 10, Map.of());
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        cluster.runFor(ofSeconds(5));
        cluster.nodes().forEach(SimulatedNode::kill);
        rollBack.run();
        cluster.acceptLossInQuorum();
        cluster.nodes().stream().filter(node -> node != unasked).forEach(SimulatedNode::start);
        return cluster.network()
                .hold(sent -> sent.to() == unasked.id() && sent.message() instanceof ControlMessage.Recall);
    }

    /** With all that their nodes have saved of the metadata. */
    private Runnable backUpControllersNodesWhole() {
        Runnable rollBack = cluster.backUpControllers();
        List<Runnable> files = cluster.nodes().subList(0, 3).stream()
                .map(SimulatedNode::backUpMetadataFiles)
                .toList();
        return () -> {
            rollBack.run();
            files.forEach(Runnable::run);
        };
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForgottenTopicsMessagesAreSetAside(boolean isItsJournalKnown) {
        if (isItsJournalKnown) {
            cluster.createTopic("kept", 5, Map.of());
        }
        Runnable rollBack = cluster.backUpControllers();
        cluster.createPartition("forgotten").produce("irreplaceable").awaitAcknowledged();
        cluster.runFor(ofSeconds(5));

        suffer(Loss.WHILE_NODES_RUN, rollBack);
        cluster.runFor(ofSeconds(200));

        assertThat(cluster.nodes().stream().flatMap(node -> node.filesHolding("irreplaceable").stream()))
                .anyMatch(file -> file.startsWith("given-up-"));
    }

    @ParameterizedTest
    @EnumSource
    void deletingATenantErasesWhatWasSetAsideOfItsForgottenTopics(Loss loss) {
        cluster.createTopic("kept", 5, Map.of());
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        Runnable rollBack = cluster.backUpControllers();
        forget(loss, rollBack, "acme", "unlisted", "bystander");

        SimulatedNode away = cluster.nodes().stream()
                .filter(node -> !node.filesHolding("secret of acme").isEmpty())
                .findFirst()
                .orElseThrow();
        away.kill();
        order(new TenantCommand.Delete("acme", true));
        order(new TenantCommand.Delete("unlisted", true));
        cluster.compactControllers();
        cluster.healAndSettle();
        cluster.runFor(ofSeconds(200));

        assertThat(filesHolding("secret of acme")).isEmpty();
        assertThat(filesHolding("secret of unlisted")).isEmpty();
        assertThat(filesHolding("secret of bystander")).anyMatch(file -> file.startsWith("given-up-"));
    }

    @Test
    void deletingATenantErasesItsForgottenTopicsEvenIfNoControllerHadATopicOrATenant() {
        forget(Loss.WHILE_NODES_RUN, cluster.backUpControllers(), "acme");

        order(new TenantCommand.Delete("acme", true));
        cluster.runFor(ofSeconds(200));

        assertThat(filesHolding("secret of acme")).isEmpty();
    }

    /** The runbook says to delete a tenant again if it has come back. */
    @Test
    void deletingAnEarlierTenantOfTheSameNameErasesNothingOfTheLaterOnes() {
        order(new TenantCommand.Create(new Tenant("acme", List.of(OLD), Map.of()), 100));
        Runnable rollBack = cluster.backUpControllers();
        order(new TenantCommand.Delete("acme", true));
        order(new TenantCommand.Create(new Tenant("acme", List.of(SPARE), Map.of()), 200));
        forget(Loss.WHILE_NODES_RUN, rollBack, "acme");

        order(new TenantCommand.Delete("acme", true));
        cluster.runFor(ofSeconds(200));

        assertThat(filesHolding("secret of acme")).anyMatch(file -> file.startsWith("given-up-"));
    }

    @Test
    void deletingATopicErasesWhatWasSetAsideOfItsForgottenPartitions() {
        Topic topic = cluster.createTopic("acme.orders", 5, Map.of()).getFirst().topic();
        Runnable rollBack = cluster.backUpControllers();
        order(new AdminCommand.GrowTopic(topic.number(), 6));
        cluster.runFor(ofSeconds(1));
        cluster.partitions().getLast().produce("secret of the sixth").awaitAcknowledged();
        forget(Loss.WHILE_NODES_RUN, rollBack);
        assertThat(filesHolding("secret of the sixth")).anyMatch(file -> file.startsWith("given-up-"));

        order(new AdminCommand.DeleteTopic(topic.number()));
        cluster.runFor(ofSeconds(200));

        assertThat(filesHolding("secret of the sixth")).isEmpty();
    }

    private void forget(Loss loss, Runnable rollBack, String... owners) {
        for (String owner : owners) {
            cluster.createPartition(owner + ".new")
                    .produce("secret of " + owner)
                    .awaitAcknowledged();
        }
        cluster.runFor(ofSeconds(5));
        suffer(loss, rollBack);
        cluster.runFor(ofSeconds(200));
        for (String owner : owners) {
            assertThat(filesHolding("secret of " + owner)).anyMatch(file -> file.startsWith("given-up-"));
        }
    }

    private List<String> filesHolding(String text) {
        return cluster.nodes().stream()
                .flatMap(node -> node.filesHolding(text).stream())
                .toList();
    }

    private void order(AdminCommand command) {
        assertThat(cluster.administer(command)).matches(AdminResult::isOk);
    }

    private Tenants tenants() {
        return cluster.activeController().broker().cluster().catalog().tenants();
    }

    private void suffer(Loss loss, Runnable rollBack) {
        accept(loss, rollBack);
        cluster.heal();
        cluster.runFor(ofSeconds(5));
        cluster.healAndSettle();
    }

    private void accept(Loss loss, Runnable rollBack) {
        if (loss == Loss.WITH_ALL_NODES_RESTARTED) {
            cluster.nodes().forEach(SimulatedNode::kill);
        }
        rollBack.run();
        if (loss == Loss.KNOWN_TO_THE_QUORUM) {
            cluster.acceptLossInQuorum();
        } else {
            cluster.heal();
            cluster.runFor(ofSeconds(10));
            cluster.acceptLossAtController();
        }
    }
}
